package io.callswitch.shard.routing;

import io.callswitch.calls.Commands;
import io.callswitch.calls.encoding.CommandCodec;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.Tenants;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.Signal;
import io.callswitch.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import org.jspecify.annotations.Nullable;

/** A command, signal or read for a shard's owner, or a probe of whether a node serves the shard. Any thread may create one. */
public final class ShardRequest {
    private static final MessageDigest UNUSED_SHA_256 = createSha256();
    private static final int OVERHEAD_BYTES = 512;

    private final int shard;
    private final String targetId;
    private final long targetNumber;
    private final @Nullable KeyedCommand command;
    private final @Nullable Signal signal;
    private final String trunk;
    private final String tenant;

    ShardRequest(
            int shard,
            String targetId,
            @Nullable KeyedCommand command,
            @Nullable Signal signal,
            String trunk,
            String tenant) {
        this.targetNumber = CallIds.parseTargetNumber(targetId);
        this.shard = targetId.isEmpty() || targetNumber != CallIds.INVALID ? shard : CallIds.INVALID;
        this.targetId = targetId;
        this.command = command;
        this.signal = signal;
        this.trunk = trunk;
        this.tenant = trunk.isEmpty() ? tenant : Tenants.ALL;
    }

    /** The result has no shard until {@link #selectShard}. */
    public static ShardRequest ofCreation(String application, Command command) {
        return new ShardRequest(
                CallIds.INVALID,
                "",
                addKeys(application, command),
                null,
                "",
                Tenants.selectCreationTenant(Tenants.getTenant(application)));
    }

    /** A command that follows a leg starts at the call that created it, whatever {@code addressedId} is. */
    public static ShardRequest ofCommand(String application, String addressedId, Command command) {
        String legId = command.getFollowedLegId();
        String targetId = legId.isEmpty() ? addressedId : CallIds.parseCreatingCallId(legId);
        boolean followsCall = command.getFollowSuccessors() && legId.isEmpty();
        return new ShardRequest(
                CallIds.parseShard(targetId),
                targetId,
                addKeys(
                        application,
                        followsCall
                                ? command.toBuilder()
                                        .setFollowedCallId(addressedId)
                                        .build()
                                : command),
                null,
                "",
                Tenants.getTenant(application));
    }

    public static ShardRequest ofPostedSignal(String application, Signal signal) {
        return new ShardRequest(
                CallIds.parseShard(signal.getCallId()),
                signal.getCallId(),
                null,
                signal,
                "",
                Tenants.getTenant(application));
    }

    /** A trunk's signal is limited to that trunk's legs, and not to a tenant. */
    public static ShardRequest ofSignal(Signal signal, String trunk) {
        return new ShardRequest(
                CallIds.parseShard(signal.getCallId()), signal.getCallId(), null, signal, trunk, Tenants.ALL);
    }

    public static ShardRequest ofRead(String application, String targetId) {
        return new ShardRequest(CallIds.parseShard(targetId), targetId, null, null, "", Tenants.getTenant(application));
    }

    static ShardRequest ofProbe(int shard) {
        return new ShardRequest(shard, "", null, null, "", Tenants.DEFAULT);
    }

    /** A creation's request id selects one of {@code shardCount} shards, so that a retry finds its outcome. */
    public ShardRequest selectShard(int shardCount) {
        return command != null && Commands.isCreation(command.command)
                ? new ShardRequest(
                        Math.floorMod(command.shardHash, Math.max(1, shardCount)), "", command, null, "", tenant)
                : this;
    }

    public ShardRequest withTarget(Reply.Forward forward) {
        Signal forwarded = signal == null || forward.appliedVersion() == 0
                ? signal
                : signal.toBuilder().setAppliedVersion(forward.appliedVersion()).build();
        return new ShardRequest(
                CallIds.parseShard(forward.callId()), forward.callId(), command, forwarded, trunk, tenant);
    }

    /** Returns {@link CallIds#INVALID} if the target is malformed. */
    public int getShard() {
        return shard;
    }

    /** Returns the addressed call or conference, which is empty for a creation. */
    public String getTargetId() {
        return targetId;
    }

    public long getTargetNumber() {
        return targetNumber;
    }

    public boolean addressesConference() {
        return CallIds.isConferenceId(targetId);
    }

    public boolean isProbe() {
        return command == null && targetId.isEmpty();
    }

    public boolean hasCommand() {
        return command != null;
    }

    public Command getCommand() {
        return command == null ? Command.getDefaultInstance() : command.command;
    }

    /** Returns a command's hash of its application and request id. */
    public long getKey() {
        return command == null ? 0 : command.key;
    }

    public int getFingerprint() {
        return command == null ? 0 : command.fingerprint;
    }

    /** Returns a command's hash of its application, or 0. */
    public int getApplicationKey() {
        return command == null ? 0 : command.applicationKey;
    }

    /** Returns the tenant of the call that a creation makes, or whose calls any other request may address. The latter can be {@link Tenants#ALL}. */
    public String getTenant() {
        return tenant;
    }

    public boolean hasSignal() {
        return signal != null;
    }

    public Signal getSignal() {
        return signal == null ? Signal.getDefaultInstance() : signal;
    }

    /** Returns the trunk that sent the signal, which is empty for the HTTP API. */
    public String getTrunk() {
        return trunk;
    }

    /** Returns the memory that the request takes until it is answered. */
    public int estimateSizeBytes() {
        if (signal != null) {
            return OVERHEAD_BYTES
                    + targetId.length()
                    + signal.getLegId().length()
                    + signal.getText().length()
                    + signal.getUserData().length()
                    + signal.getDigit().length()
                    + signal.getPlaybackId().length();
        }
        return OVERHEAD_BYTES + targetId.length() + (command == null ? 0 : command.sizeBytes);
    }

    private static KeyedCommand addKeys(String application, Command command) {
        ByteBuffer digest = hashRequestId(application, command);
        WireWriter arguments = CommandCodec.encodeArguments(command);
        return new KeyedCommand(
                command,
                // The call ids that resolve to one call share their stored outcomes, but not their request ids. The
                // hash of no id is 0.
                digest.getLong(0) ^ RequestIds.hashName(command.getFollowedCallId()),
                Commands.computeFingerprint(command, arguments),
                RequestIds.computeApplicationKey(application),
                arguments.getSizeBytes(),
                digest.getLong(Long.BYTES));
    }

    private static ByteBuffer hashRequestId(String application, Command command) {
        MessageDigest sha256 = copySha256();
        sha256.update(application.getBytes(StandardCharsets.UTF_8));
        // No UTF-8 text contains this byte, so it separates the two strings.
        sha256.update((byte) 0xff);
        if (!command.getSenderAgentId().isEmpty()) {
            // A browser must neither read nor occupy the request ids of its server or of another agent.
            sha256.update(command.getSenderAgentId().getBytes(StandardCharsets.UTF_8));
            sha256.update((byte) 0xff);
        }
        return ByteBuffer.wrap(sha256.digest(command.getRequestId().getBytes(StandardCharsets.UTF_8)));
    }

    private static MessageDigest createSha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException("The JDK has no SHA-256", exception);
        }
    }

    /** A copy costs much less than the search for a provider. */
    private static MessageDigest copySha256() {
        try {
            return (MessageDigest) UNUSED_SHA_256.clone();
        } catch (CloneNotSupportedException exception) {
            throw new IllegalStateException("The JDK's SHA-256 cannot be copied", exception);
        }
    }

    record KeyedCommand(
            Command command, long key, int fingerprint, int applicationKey, int sizeBytes, long shardHash) {}
}
