package io.callswitch.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.callswitch.protocol.ClusterSetting;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Groups;
import io.callswitch.protocol.Result;
import io.callswitch.replication.ReplicationCluster;
import io.callswitch.replication.ReplicationSettings;
import io.callswitch.replication.StateMachine;
import io.callswitch.runtime.DiskBudget;
import io.callswitch.runtime.Environment;
import io.callswitch.runtime.PeerFormats;
import io.callswitch.storage.StorageSettings;
import io.callswitch.testkit.SimulatedMachine;
import io.callswitch.testkit.Simulation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Feed replicas on real replication in a simulation. It checks that an offset has one event on every replica, always. */
final class FeedCluster {
    static final FeedSettings SMALL_SETTINGS = FeedSettings.createDefault().withSizes(4096, 256, 2048, 2048);
    private static final long TIMEOUT_MICROS = 120_000_000;

    final Simulation simulation;
    final ReplicationCluster nodes;
    final CallScript script = new CallScript(4);
    final ScriptPublisher publisher;
    final SettingsView view = new SettingsView();

    /** The event at each offset, from 1. */
    final List<ByteString> appliedEvents = new ArrayList<>();

    /** Applies to the replicas that start from now on. */
    UnaryOperator<Environment> environmentWrapper = UnaryOperator.identity();

    private int activeFormat = PeerFormats.UNKNOWN_FORMAT;

    private final Map<String, FeedReplica> feeds = new HashMap<>();
    private final Map<String, StateMachine> stateMachines = new HashMap<>();

    /** Starts three voters and the learner {@code gateway-4}. */
    FeedCluster(long seed, FeedSettings settings) {
        this(seed, settings, 3, 1);
    }

    FeedCluster(long seed, FeedSettings settings, int voterCount, int learnerCount) {
        this(seed, settings, voterCount, learnerCount, /* servesSnapshots= */ true);
    }

    FeedCluster(long seed, FeedSettings settings, int voterCount, int learnerCount, boolean servesSnapshots) {
        simulation = new Simulation(seed);
        List<String> nodeIds = IntStream.rangeClosed(1, voterCount + learnerCount)
                .mapToObj(number -> "gateway-" + number)
                .toList();
        nodes = new ReplicationCluster(
                simulation, nodeIds, ReplicationSettings.createSmall(), StorageSettings.createSmall(), node -> {
                    node.environment().network().getFormats().raiseActiveFormat(activeFormat);
                    var feed = new FeedReplica(
                            environmentWrapper.apply(node.environment()),
                            node.replication(),
                            settings,
                            view,
                            new DiskBudget(node.environment()),
                            servesSnapshots);
                    feed.addListener(new FeedListener() {
                        @Override
                        public void onEvents(EventBatch batch) {
                            recordEvents(batch);
                        }
                    });
                    feeds.put(node.getId(), feed);
                    return log -> {
                        stateMachines.put(node.getId(), feed.createStateMachine(log));
                        return getStateMachine(node.getId());
                    };
                });
        nodes.createGroup(
                Groups.FEED, nodeIds.subList(0, voterCount), nodeIds.subList(voterCount, nodeIds.size()), null);
        publisher = simulation
                .addMachine("switch-1")
                .start(environment -> new ScriptPublisher(
                        environment, script, () -> nodes.findLeader(Groups.FEED).map(ReplicationCluster.Node::getId)));
        startNodes();
    }

    /** Activates format 4, which a backfill needs, on the running replicas and on later ones. */
    FeedCluster activateFormat4() {
        return activateFormat(4);
    }

    FeedCluster activateFormat(int format) {
        activeFormat = format;
        nodes.getActiveNodes()
                .forEach(node -> node.environment().network().getFormats().raiseActiveFormat(activeFormat));
        return this;
    }

    void setRetention(long retentionMicros, long maxStoredBytes) {
        view.setValue(ClusterSetting.EVENT_RETENTION, retentionMicros);
        view.setValue(ClusterSetting.MAX_EVENT_STORAGE, maxStoredBytes);
    }

    void startNodes() {
        nodes.startNodes();
        runUntil(() -> feeds.values().stream().allMatch(Feed::isAvailable));
    }

    FeedReplica getFeed(String nodeId) {
        return feeds.get(nodeId);
    }

    StateMachine getStateMachine(String nodeId) {
        return stateMachines.get(nodeId);
    }

    SimulatedMachine getMachine(String nodeId) {
        return simulation.getMachine(nodeId);
    }

    double getMetric(String nodeId, String name, String... labelValues) {
        return getMachine(nodeId).getProcess().getMetrics().getValue(name, labelValues);
    }

    String getLeaderId() {
        return nodes.waitForLeader(Groups.FEED).getId();
    }

    boolean isVoter(String nodeId) {
        long storageId = nodes.getNode(nodeId).storage().getStorageId();
        return nodes.getNode(getLeaderId()).replication().getLog(Groups.FEED).getMembers().stream()
                .anyMatch(member -> member.voter() && member.storageId() == storageId);
    }

    void runUntil(BooleanSupplier condition) {
        simulation.runUntil(condition, TIMEOUT_MICROS);
    }

    void publishRandomActions(int actionCount) {
        script.runRandomActions(simulation.getRandom(), actionCount);
        waitUntilApplied();
    }

    /** Runs until every running replica is available and has applied the whole script. */
    void waitUntilApplied() {
        runUntil(() -> nodes.getActiveNodes().stream()
                .map(node -> feeds.get(node.getId()))
                .allMatch(feed -> feed.isAvailable()
                        && feed.getEndOffset() == script.getEvents().size()));
    }

    <T> Result<T> awaitResult(Consumer<Consumer<Result<T>>> operation) {
        List<Result<T>> results = new ArrayList<>();
        operation.accept(result -> {
            assertThat(results).isEmpty();
            results.add(result);
        });
        runUntil(() -> !results.isEmpty());
        return results.getFirst();
    }

    <T> T awaitValue(Consumer<Consumer<Result<T>>> operation) {
        return switch (awaitResult(operation)) {
            case Result.Success<T>(T value) -> value;
            case Result.Failure<T>(var problem) -> throw new AssertionError("Expected a value, but got " + problem);
        };
    }

    <T> ErrorCode awaitError(Consumer<Consumer<Result<T>>> operation) {
        return switch (awaitResult(operation)) {
            case Result.Success<T>(T value) -> throw new AssertionError("Expected an error, but got " + value);
            case Result.Failure<T>(var problem) -> problem.code();
        };
    }

    /** Reads every retained event of a replica, as a consumer that retries would, and compares it with the applied one. */
    void assertRetainedEvents(String nodeId) {
        Feed feed = getFeed(nodeId);
        long offset = 0;
        while (Math.max(offset, feed.getFloorOffset()) < appliedEvents.size()) {
            runUntil(() -> feed.isAvailable() && feed.getEndOffset() == appliedEvents.size());
            long afterOffset = Math.max(offset, feed.getFloorOffset());
            switch (this.<EventBatch>awaitResult(callback -> feed.readEvents(afterOffset, 1000, callback))) {
                case Result.Success<EventBatch>(var batch) -> {
                    offset = batch.getLastOffset();
                    assertThat(batch.getEvents()).isEqualTo(appliedEvents.subList((int) afterOffset, (int) offset));
                }
                case Result.Failure<EventBatch>(var problem) -> {
                    if (problem.code() == ErrorCode.CURSOR_EXPIRED) {
                        runUntil(() -> feed.getFloorOffset() > afterOffset);
                    } else {
                        assertThat(problem.code()).isEqualTo(ErrorCode.UNAVAILABLE);
                    }
                }
            }
        }
    }

    private void recordEvents(EventBatch batch) {
        assertThat(batch.getFirstOffset()).isLessThanOrEqualTo(appliedEvents.size() + 1);
        appliedEvents.addAll(batch.sliceAfter(appliedEvents.size()).getEvents());
        assertThat(batch.getEvents())
                .isEqualTo(appliedEvents.subList((int) batch.getFirstOffset() - 1, (int) batch.getLastOffset()));
    }
}
