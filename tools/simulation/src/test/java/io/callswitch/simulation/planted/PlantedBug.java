package io.callswitch.simulation.planted;

import static io.callswitch.simulation.fault.FaultType.CLUSTER_POWER_LOSS;
import static io.callswitch.simulation.fault.FaultType.CRASH;
import static io.callswitch.simulation.fault.FaultType.CRASH_DURING_JOIN;
import static io.callswitch.simulation.fault.FaultType.DEGRADED_LINKS;
import static io.callswitch.simulation.fault.FaultType.DISTURBED_CHANNEL;
import static io.callswitch.simulation.fault.FaultType.EMPTY_DISK;
import static io.callswitch.simulation.fault.FaultType.FEED_OUTAGE;
import static io.callswitch.simulation.fault.FaultType.ISOLATION;
import static io.callswitch.simulation.fault.FaultType.PARTITION;
import static io.callswitch.simulation.fault.FaultType.PAUSE;
import static io.callswitch.simulation.fault.FaultType.SLOW_DISK;
import static io.callswitch.simulation.fault.FaultType.TRUNK_CUT;
import static io.callswitch.simulation.fault.FaultType.TRUNK_HANDOFF;
import static io.callswitch.simulation.fault.FaultType.TRUNK_PAUSE;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.callswitch.simulation.InstanceScenariosTest;
import io.callswitch.simulation.SeedRun;
import io.callswitch.simulation.SiteScenarios;
import io.callswitch.simulation.fault.FaultType;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.regex.Pattern;

/** A deliberate bug: its expected symptom, the faults that expose it, and where {@link BugHooks} alter a value. */
@SuppressWarnings("ImmutableEnumChecker") // The lists are immutable.
public enum PlantedBug {
    REPLY_BEFORE_SYNC(
            "OUTCOME_CHANGED|RESULT_MISMATCH|every confirmed event|CALL_NOT_FOUND",
            List.of(CLUSTER_POWER_LOSS, SLOW_DISK),
            Site.beforeCall("replication.raft.Follower", "runAfterSync", "runWithoutSync"),
            Site.beforeCall("replication.raft.Leader", "runAfterSync", "runWithoutSync")),
    MISSING_EPOCH_CHECK(
            "leads? group|conflicts with the local log",
            List.of(PAUSE, ISOLATION),
            Site.afterCall("replication.raft.Replica", "isCurrentTerm", "acceptOldEpoch")),
    MISSING_CONSUMER_EPOCH_CHECK(
            "acknowledged under consumer_epoch",
            List.of(CRASH),
            Site.beforeCall("feed.subscription.Cursors", "requireEpoch", "useCurrentConsumerEpoch")),
    UNLOCK_JOIN_SOURCE_ON_TIMER(
            "EVENT_AFTER_JOIN|Stale read",
            List.of(CRASH_DURING_JOIN, DISTURBED_CHANNEL),
            Site.beforeCall("shard.owner.join.JoinParticipant", "sendToOwner", "abortOwnLock")),
    RELEASE_JOIN_EARLY(
            "JOIN_BEFORE_SOURCE",
            List.of(PARTITION, CRASH),
            Site.afterCall("feed.sequencer.HoldbackQueue", "getLastEventIndex", "ignoreLastEventIndex")),
    SKIP_CORRECTION(
            "and corrections for \\[c",
            List.of(TRUNK_CUT, TRUNK_PAUSE, TRUNK_HANDOFF),
            Site.afterCall("calls.correction.BillCorrections", "getCorrectable", "skipCorrection")),
    RELEASE_BARRIER_EARLY(
            "PARTITION_BEFORE_ANCESTOR",
            List.of(CRASH),
            Site.afterCall("delivery.partition.Barriers", "containsOffset", "assumeAcknowledged")),
    OMIT_BARRIER_FROM_LIST(
            "PARTITION_BEFORE_ANCESTOR",
            List.of(CRASH),
            Site.afterCall("delivery.partition.ClientBarriers", "isCleared", "assumeCleared")),
    COMPACT_FEED_BEFORE_SEGMENT_SYNC(
            "lost the same committed events",
            List.of(CLUSTER_POWER_LOSS),
            Site.beforeCall("feed.FeedStateMachine", "syncThrough", "skipSegmentSync"),
            Site.beforeCall("feed.FeedStateMachine", "isSyncedThrough", "skipSegmentSync")),
    COMPACT_SHARD_BEFORE_FEED_COMMIT(
            "SEQUENCE_MISMATCH",
            List.of(FEED_OUTAGE),
            Site.afterCall("shard.owner.ShardReplica", "getPublishedIndex", "assumePublished")),
    PUBLISH_BEFORE_OWNER_SYNC(
            "OUTCOME_CHANGED|RESULT_MISMATCH|DUPLICATE_RESULT|SEQUENCE_MISMATCH|conflicts with the local log|Stale read",
            SiteScenarios::loseOwnerBeforeItsSync,
            Site.afterCall("replication.raft.AppendSender", "needsPromptCommits", "recordPromptFollower"),
            Site.afterCall("replication.raft.AppendSender", "getConditionalCommitIndex", "assumeOwnerSynced")),
    VOTE_WITH_EARLIER_EVENT_INDEX(
            "JOIN_BEFORE_SOURCE",
            SiteScenarios::joinWhileTheSourcesEventsAreDelayed,
            Site.beforeCall("shard.owner.join.JoinParticipant", "sendToOwner", "forgetLastEvent")),
    RELAY_BEFORE_FEED_COMMIT(
            "conflicts with the local log|different events",
            SiteScenarios::loseFeedEntryThatOneVoterReceived,
            Site.beforeCall("replication.relay.AppendRelay$Learner", "getCommitIndex", "recordRelayLog"),
            Site.afterCall("replication.relay.AppendRelay$Learner", "getCommitIndex", "assumeReceivedIsCommitted"),
            Site.beforeCall("replication.relay.AppendRelay$Learner", "markRelayed", "markCommitted")),
    FORGET_REQUEST_IDS_ON_FAILOVER(
            "OUTCOME_CHANGED|DUPLICATE_RESULT",
            List.of(CRASH),
            Site.beforeCall("shard.owner.DeferredEntries", "appendWithoutEvents", "dropOutcome")),
    LEAVE_FOLLOWING_OUTCOMES_IN_OTHER_SHARD(
            "OUTCOME_CHANGED|DUPLICATE_RESULT",
            List.of(CRASH_DURING_JOIN),
            Site.afterCall("shard.state.InheritedOutcomes", "exportAddresses", "dropAddresses")),
    STOP_FOLLOWING_AT_FIRST_CALL(
            "ADDRESS_MISMATCH",
            List.of(CRASH),
            Site.afterCall("shard.owner.AddressResolver", "followCall", "ignoreSuccessor")),
    RESOLVE_CALL_OF_ANOTHER_TENANT(
            "FOREIGN_COMMAND_APPLIED",
            PlantedBug::runSeedWithTenants,
            List.of(Site.afterCall("shard.owner.proposal.Proposer", "isVisibleTo", "ignoreSendersTenant"))),

    DELIVER_EVENT_OF_ANOTHER_TENANT(
            "FOREIGN_EVENT_DELIVERED",
            PlantedBug::runSeedWithTenants,
            List.of(Site.afterCall("delivery.page.EventPage", "matchesTenant", "ignoreReadersTenant"))),

    RELEASE_LEG_WITH_KEEP_ALONE(
            "KEPT_LEG_RELEASED",
            List.of(CRASH),
            Site.afterCall("calls.hangup.Releases", "isKeptAlone", "ignoreKeepAlone")),
    ACCEPT_SIGNAL_OF_FENCED_INSTANCE(
            "confirmed twice|SIGNAL_",
            List.of(TRUNK_CUT, TRUNK_PAUSE),
            Site.afterCall("calls.signal.Signals", "checkSender", "ignoreFence")),
    RESTART_NUMBERS_AT_ADOPTION(
            "confirmed twice|SIGNAL_",
            List.of(TRUNK_HANDOFF),
            Site.beforeCall("trunkclient.LegController", "finishTransfer", "forgetSavedSignals")),
    GRANT_EPOCH_TWICE(
            "served by two instances",
            List.of(TRUNK_HANDOFF, DEGRADED_LINKS, PAUSE),
            Site.afterCall("calls.signal.Adoptions", "exceedsEpoch", "grantAnyEpoch")),
    REASSIGN_LEG_OF_SILENT_INSTANCE(
            "dialed twice",
            List.of(TRUNK_CUT),
            Site.beforeCall("shard.owner.signal.TrunkLegs", "needsAssignment", "recordReachability"),
            Site.afterCall("shard.owner.signal.TrunkLegs", "needsAssignment", "assumeStopped")),
    COUNT_ADOPTERS_EARLIER_REPORT(
            "estimated end of an adopted leg",
            InstanceScenariosTest::runLateHangupOfAdopter,
            Site.afterCall("shard.owner.signal.Watermarks", "getAdoption", "forgetAdoption")),
    VOTE_WITH_EMPTY_DISK(
            "conflicts with the local log|different events|OUTCOME_CHANGED|CALL_NOT_FOUND|Stale read",
            List.of(EMPTY_DISK, ISOLATION, CRASH),
            Site.beforeCall("simulation.fault.DiskFaults", "wipe", "wipeKeepingStorageId"),
            Site.afterCall("replication.peer.WitnessCheck", "getBootCount", "ignoreWitness"),
            Site.afterCall("replication.peer.WitnessCheck", "getBatchNumber", "ignoreWitness"),
            Site.afterCall("replication.raft.ReplicaHost", "hasSnapshotChunk", "openReplicaForVote"));

    private final Pattern symptom;
    private final LongFunction<Throwable> seedRunner;
    private final List<Site> sites;

    PlantedBug(String symptomPattern, List<FaultType> faultTypes, Site... sites) {
        this(symptomPattern, seed -> SeedRun.runSeed(seed, faultTypes).failure(), List.of(sites));
    }

    /** For a bug that random faults expose too rarely. */
    PlantedBug(String symptomPattern, LongConsumer scenario, Site... sites) {
        this(symptomPattern, seed -> catchThrowable(() -> scenario.accept(seed)), List.of(sites));
    }

    PlantedBug(String symptomPattern, LongFunction<Throwable> seedRunner, List<Site> sites) {
        this.symptom = Pattern.compile(symptomPattern);
        this.seedRunner = seedRunner;
        this.sites = sites;
    }

    private static Throwable runSeedWithTenants(long index) {
        return SeedRun.runSeed(5 * index + 2, List.of(CRASH)).failure();
    }

    boolean isSymptom(String failure) {
        return symptom.matcher(failure).find();
    }

    /** Returns the failure of {@code seed}, or null. */
    Throwable runSeed(long seed) {
        return seedRunner.apply(seed);
    }

    List<Site> getSites() {
        return sites;
    }

    /** Every call of {@code calledMethod} in one class. The hook replaces the top of the operand stack. */
    record Site(String className, String calledMethod, String hookName, boolean beforeCall) {
        /** The hook alters the last argument, or the receiver of a call with none. */
        static Site beforeCall(String className, String calledMethod, String hookName) {
            return new Site("io.callswitch." + className, calledMethod, hookName, /* beforeCall= */ true);
        }

        /** The hook alters the result. */
        static Site afterCall(String className, String calledMethod, String hookName) {
            return new Site("io.callswitch." + className, calledMethod, hookName, /* beforeCall= */ false);
        }
    }
}
