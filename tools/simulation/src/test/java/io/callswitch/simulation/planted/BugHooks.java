package io.callswitch.simulation.planted;

import com.google.protobuf.ByteString;
import io.callswitch.calls.signal.SignalResult;
import io.callswitch.feed.proto.SubscriptionState;
import io.callswitch.protocol.InstanceKey;
import io.callswitch.protocol.proto.Adoption;
import io.callswitch.protocol.proto.Directive;
import io.callswitch.replication.message.Append;
import io.callswitch.replication.raft.RaftLog;
import io.callswitch.runtime.DiskFile;
import io.callswitch.runtime.Messages;
import io.callswitch.shard.owner.join.JoinMessage;
import io.callswitch.shard.owner.join.JoinMessage.Abort;
import io.callswitch.shard.owner.join.JoinMessage.Inquiry;
import io.callswitch.shard.proto.ShardEntry;
import io.callswitch.shard.trunk.TrunkEndpoint;
import io.callswitch.storage.WalStorage;
import io.callswitch.testkit.SimulatedDisk;
import io.callswitch.testkit.Simulation;
import java.nio.ByteBuffer;

/** The methods that {@link MutatingClassLoader} inserts. Each returns its last argument unless its bug is active. */
public final class BugHooks {
    private static final ScopedValue<String> ACTIVE_BUG_NAME = ScopedValue.newInstance();
    private static final ThreadLocal<Boolean> ANNOUNCES_TO_PROMPT_FOLLOWER = ThreadLocal.withInitial(() -> false);
    private static final ThreadLocal<Long> RELAY_LAST_INDEX = ThreadLocal.withInitial(() -> 0L);
    private static final ThreadLocal<Boolean> INSTANCE_IS_SILENT = ThreadLocal.withInitial(() -> false);
    private static final int STORAGE_ID_POSITION = 8;

    private BugHooks() {}

    /** Runs {@code seed} under the faults of the named bug, and returns its failure or null. */
    public static Throwable runSeed(String bugName, boolean active, long seed) {
        return ScopedValue.where(ACTIVE_BUG_NAME, active ? bugName : "")
                .call(() -> PlantedBug.valueOf(bugName).runSeed(seed));
    }

    public static Runnable runWithoutSync(Runnable callback) {
        if (!isActive(PlantedBug.REPLY_BEFORE_SYNC)) {
            return callback;
        }
        callback.run();
        return () -> {};
    }

    public static boolean acceptOldEpoch(boolean exemptFromCheck) {
        return exemptFromCheck || isActive(PlantedBug.MISSING_EPOCH_CHECK);
    }

    public static long useCurrentConsumerEpoch(SubscriptionState subscription, long consumerEpoch) {
        return isActive(PlantedBug.MISSING_CONSUMER_EPOCH_CHECK) ? subscription.getConsumerEpoch() : consumerEpoch;
    }

    /** Turns the question about an old lock into an abort that the participant sends to itself. */
    public static JoinMessage abortOwnLock(JoinMessage message) {
        return isActive(PlantedBug.UNLOCK_JOIN_SOURCE_ON_TIMER) && message instanceof Inquiry inquiry
                ? new Abort(inquiry.senderShard(), inquiry.transaction())
                : message;
    }

    /** Gives a follower's vote the event index of a state that lacks the deferred entries. */
    public static JoinMessage forgetLastEvent(JoinMessage message) {
        return isActive(PlantedBug.VOTE_WITH_EARLIER_EVENT_INDEX) && message instanceof JoinMessage.Prepared vote
                ? new JoinMessage.Prepared(vote.transaction(), vote.senderShard(), vote.source(), vote.inheritance(), 1)
                : message;
    }

    public static ByteString dropAddresses(ByteString exported) {
        return isActive(PlantedBug.LEAVE_FOLLOWING_OUTCOMES_IN_OTHER_SHARD) ? ByteString.EMPTY : exported;
    }

    public static String ignoreSuccessor(String successorId) {
        return isActive(PlantedBug.STOP_FOLLOWING_AT_FIRST_CALL) ? null : successorId;
    }

    public static boolean ignoreSendersTenant(boolean visible) {
        return visible || isActive(PlantedBug.RESOLVE_CALL_OF_ANOTHER_TENANT);
    }

    public static boolean ignoreReadersTenant(boolean matches) {
        return matches || isActive(PlantedBug.DELIVER_EVENT_OF_ANOTHER_TENANT);
    }

    public static boolean ignoreKeepAlone(boolean keptAlone) {
        return keptAlone && !isActive(PlantedBug.RELEASE_LEG_WITH_KEEP_ALONE);
    }

    public static SignalResult ignoreFence(SignalResult result) {
        return result instanceof SignalResult.Fenced && isActive(PlantedBug.ACCEPT_SIGNAL_OF_FENCED_INSTANCE)
                ? null
                : result;
    }

    public static Directive forgetSavedSignals(Directive grant) {
        return isActive(PlantedBug.RESTART_NUMBERS_AT_ADOPTION)
                ? grant.toBuilder().clearLastSignalSequence().build()
                : grant;
    }

    public static boolean grantAnyEpoch(boolean exceedsEpoch) {
        return exceedsEpoch || isActive(PlantedBug.GRANT_EPOCH_TWICE);
    }

    public static InstanceKey recordReachability(TrunkEndpoint trunks, InstanceKey instance) {
        INSTANCE_IS_SILENT.set(isActive(PlantedBug.REASSIGN_LEG_OF_SILENT_INSTANCE) && !trunks.isReachable(instance));
        return instance;
    }

    public static boolean assumeStopped(boolean needsAssignment) {
        return needsAssignment || INSTANCE_IS_SILENT.get();
    }

    public static Adoption forgetAdoption(Adoption adoption) {
        return isActive(PlantedBug.COUNT_ADOPTERS_EARLIER_REPORT) ? Adoption.getDefaultInstance() : adoption;
    }

    public static long skipSegmentSync(long offset) {
        return isActive(PlantedBug.COMPACT_FEED_BEFORE_SEGMENT_SYNC) ? 0 : offset;
    }

    public static long assumePublished(long publishedIndex) {
        return isActive(PlantedBug.COMPACT_SHARD_BEFORE_FEED_COMMIT) ? Long.MAX_VALUE : publishedIndex;
    }

    public static boolean recordPromptFollower(boolean prompt) {
        ANNOUNCES_TO_PROMPT_FOLLOWER.set(prompt);
        return prompt;
    }

    /** Tells a follower that publishes that its own sync commits every entry that it was sent. */
    public static long assumeOwnerSynced(long conditionalCommitIndex) {
        return isActive(PlantedBug.PUBLISH_BEFORE_OWNER_SYNC) && ANNOUNCES_TO_PROMPT_FOLLOWER.get()
                ? Long.MAX_VALUE
                : conditionalCommitIndex;
    }

    public static RaftLog recordRelayLog(RaftLog log) {
        RELAY_LAST_INDEX.set(log.getLastIndex());
        return log;
    }

    public static long assumeReceivedIsCommitted(long commitIndex) {
        return isActive(PlantedBug.RELAY_BEFORE_FEED_COMMIT) ? RELAY_LAST_INDEX.get() : commitIndex;
    }

    public static Append markCommitted(Append append) {
        return isActive(PlantedBug.RELAY_BEFORE_FEED_COMMIT) ? append.setCommitIndex(RELAY_LAST_INDEX.get()) : append;
    }

    public static long ignoreLastEventIndex(long lastEventIndex) {
        return isActive(PlantedBug.RELEASE_JOIN_EARLY) ? 0 : lastEventIndex;
    }

    public static boolean assumeAcknowledged(boolean acknowledged) {
        return acknowledged || isActive(PlantedBug.RELEASE_BARRIER_EARLY);
    }

    public static boolean skipCorrection(boolean correctable) {
        return correctable && !isActive(PlantedBug.SKIP_CORRECTION);
    }

    public static boolean assumeCleared(boolean cleared) {
        return cleared || isActive(PlantedBug.OMIT_BARRIER_FROM_LIST);
    }

    /** Only followers read payloads, so the owner still knows every request id until it fails. */
    public static ByteString dropOutcome(ByteString payload) {
        return isActive(PlantedBug.FORGET_REQUEST_IDS_ON_FAILOVER)
                ? Messages.parseMessage(ShardEntry.parser(), payload).toBuilder()
                        .clearOutcome()
                        .build()
                        .toByteString()
                : payload;
    }

    /** Returns another disk for the caller to wipe. */
    public static SimulatedDisk wipeKeepingStorageId(SimulatedDisk disk) {
        if (!isActive(PlantedBug.VOTE_WITH_EMPTY_DISK) || !disk.exists("identity")) {
            return disk;
        }
        ByteBuffer storageId = ByteBuffer.allocate(Long.BYTES);
        try (DiskFile identity = disk.openFile("identity")) {
            identity.read(STORAGE_ID_POSITION, storageId);
        }
        if (storageId.getLong(0) == 0) {
            return disk;
        }
        SimulatedDisk formatted = new Simulation(0).addMachine("spare").getDisk();
        WalStorage.format(formatted, storageId.getLong(0));
        disk.restoreBackup(formatted.createBackup());
        return formatted;
    }

    public static long ignoreWitness(long witnessedValue) {
        return isActive(PlantedBug.VOTE_WITH_EMPTY_DISK) ? 0 : witnessedValue;
    }

    public static boolean openReplicaForVote(boolean opensReplica) {
        return opensReplica || isActive(PlantedBug.VOTE_WITH_EMPTY_DISK);
    }

    private static boolean isActive(PlantedBug bug) {
        return ACTIVE_BUG_NAME.get().equals(bug.name());
    }
}
