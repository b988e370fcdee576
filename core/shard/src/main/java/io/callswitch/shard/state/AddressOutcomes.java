package io.callswitch.shard.state;

import com.google.protobuf.ByteString;
import io.callswitch.protocol.proto.Command;
import io.callswitch.runtime.Messages;
import io.callswitch.shard.proto.StoredAddresses;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The outcomes of the following commands whose addresses resolve to one call. Each leg has its own scope. The call ids that resolve to
 * the call share {@link #CALL_KEY}, because they can never separate again; the keys of their commands include the addressed id.
 *
 * <p>A scope moves whole to the successor that its address resolves to, so a join or split within a shard copies no leg's outcomes.
 */
public final class AddressOutcomes {
    /** The key of a command that does not follow its call. */
    public static final long NO_KEY = 0;

    private static final long CALL_KEY = 1;
    private static final int SCOPE_OVERHEAD_BYTES = 256;

    private final Long2ObjectSortedMap<ExpiringOutcomes> scopes = new Long2ObjectAVLTreeMap<>();
    private int sizeBytes;
    private long memoryBytes;

    public static long computeKey(Command command) {
        if (!command.getFollowSuccessors()) {
            return NO_KEY;
        }
        return command.getFollowedLegId().isEmpty() ? CALL_KEY : LegLocations.toLegKey(command.getFollowedLegId());
    }

    /** Returns the keys of the scopes that move to a successor with {@code legIds}. */
    static LongList listMovingKeys(List<String> legIds, boolean isOnlySuccessor) {
        var keys = new LongArrayList(legIds.size() + 1);
        legIds.forEach(legId -> keys.add(LegLocations.toLegKey(legId)));
        if (isOnlySuccessor) {
            keys.add(CALL_KEY);
        }
        return keys;
    }

    static @Nullable AddressOutcomes decodeAddresses(ByteString encoded) {
        if (encoded.isEmpty()) {
            return null;
        }
        var addresses = new AddressOutcomes();
        for (StoredAddresses.Address stored :
                Messages.parseKnownMessage(StoredAddresses.parser(), encoded).getAddressesList()) {
            addresses.putScope(
                    stored.getKey(),
                    new ExpiringOutcomes(
                            OutcomeLog.decodeLog(stored.getOutcomes()),
                            stored.getExpiredIdsList(),
                            stored.getExpiredKeys()));
        }
        return addresses;
    }

    ByteString encodeAddresses() {
        var stored = StoredAddresses.newBuilder();
        scopes.forEach((key, scope) -> stored.addAddressesBuilder()
                .setKey(key)
                .setOutcomes(scope.getLog().encodeLog())
                .addAllExpiredIds(scope.encodeExpiredIds())
                .setExpiredKeys(scope.getExpiredKeys()));
        return stored.build().toByteString();
    }

    @Nullable
    ExpiringOutcomes findScope(long key) {
        return scopes.get(key);
    }

    /** Returns the size of the outcomes and the expired keys. */
    int getSizeBytes() {
        return sizeBytes;
    }

    long estimateMemoryBytes() {
        return memoryBytes;
    }

    void addOutcome(long key, Outcome outcome, ShardClock clock) {
        ExpiringOutcomes stored = removeScope(key);
        ExpiringOutcomes scope =
                stored != null ? stored : new ExpiringOutcomes(OutcomeLog.EMPTY, List.of(), ByteString.EMPTY);
        scope.addOutcome(outcome);
        scope.expireOutcomes(clock, /* keepsKeys= */ true);
        putScope(key, scope);
    }

    /** Moves the scopes with {@code keys} to {@code target}. */
    void moveScopes(LongList keys, AddressOutcomes target) {
        keys.forEach(key -> {
            ExpiringOutcomes scope = removeScope(key);
            if (scope != null) {
                target.mergeScope(key, scope);
            }
        });
    }

    /** Returns a copy of the scopes with {@code keys}, which later changes do not affect. */
    AddressOutcomes copyScopes(LongList keys) {
        var copy = new AddressOutcomes();
        keys.forEach(key -> {
            ExpiringOutcomes scope = scopes.get(key);
            if (scope != null) {
                copy.putScope(key, scope.copyOutcomes());
            }
        });
        return copy;
    }

    AddressOutcomes copyAllScopes() {
        return copyScopes(new LongArrayList(scopes.keySet()));
    }

    /** Only {@link #CALL_KEY} can be in both sources of a join. The smaller scope is the one that is copied. */
    private void mergeScope(long key, ExpiringOutcomes added) {
        ExpiringOutcomes stored = removeScope(key);
        if (stored == null) {
            putScope(key, added);
            return;
        }
        boolean keepsStored = stored.getLog().getSizeBytes() >= added.getLog().getSizeBytes();
        ExpiringOutcomes merged = keepsStored ? stored : added;
        merged.addAll(keepsStored ? added : stored);
        putScope(key, merged);
    }

    private void putScope(long key, ExpiringOutcomes scope) {
        scopes.put(key, scope);
        countScope(scope, 1);
    }

    private @Nullable ExpiringOutcomes removeScope(long key) {
        ExpiringOutcomes scope = scopes.remove(key);
        if (scope != null) {
            countScope(scope, -1);
        }
        return scope;
    }

    private void countScope(ExpiringOutcomes scope, int sign) {
        sizeBytes +=
                sign * (scope.getLog().getSizeBytes() + scope.getExpiredKeys().size());
        memoryBytes += sign * (SCOPE_OVERHEAD_BYTES + scope.estimateMemoryBytes());
    }
}
