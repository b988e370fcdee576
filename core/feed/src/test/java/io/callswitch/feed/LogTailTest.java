package io.callswitch.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.feed.proto.FeedMessage;
import io.callswitch.protocol.Groups;
import io.callswitch.replication.proto.HardState;
import io.callswitch.runtime.Messages;
import io.callswitch.runtime.Worker;
import io.callswitch.testkit.MessageInterceptor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A snapshot replaces no log entry whose events its sender has yet to backfill, and that no other disk holds. */
class LogTailTest {
    private static final String LEADER_ID = "gateway-1";
    private static final String REBUILT_ID = "gateway-2";
    private static final String LAGGING_ID = "gateway-3";

    private final FeedCluster cluster =
            new FeedCluster(3, FeedSettings.createDefault().withSizes(4096, 256, 4 << 20, 2048)).activateFormat4();
    private final MessageInterceptor backfillBlocker =
            envelope -> !(envelope.senderId().equals(REBUILT_ID)
                    && envelope.message() instanceof FeedMessage message
                    && message.hasCopyRequest()
                    && message.getCopyRequest().getAfterOffset()
                            < cluster.getFeed(REBUILT_ID).getBackfillEndOffset());
    private boolean workersStalled;

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void keepsTheEventsThatOnlyALaggingVotersLogHolds(boolean savesCommitIndex, boolean losesPowerDuringReplay) {
        cluster.getMachine("gateway-4").crash();
        cluster.getMachine(LAGGING_ID).crash();
        startWithStallingWorkers(LAGGING_ID);
        cluster.publishRandomActions(500);
        assertThat(cluster.getLeaderId()).isEqualTo(LEADER_ID);

        // These events reach the log of LAGGING_ID, but not its segments.
        workersStalled = true;
        cluster.publishRandomActions(6000);
        cluster.simulation.runFor(3_000_000);
        cluster.simulation.getNetwork().addInterceptor(backfillBlocker);
        wipeNode(REBUILT_ID);
        cluster.nodes.startNode(REBUILT_ID);
        cluster.runUntil(() -> cluster.isVoter(REBUILT_ID));
        assertThat(cluster.getFeed(REBUILT_ID).getBackfillEndOffset()).isGreaterThan(3000);
        cluster.getMachine(LAGGING_ID).losePower();
        if (!savesCommitIndex) {
            clearCommitIndex(LAGGING_ID);
        }

        // The rebuilt voter compacts these entries, and then leads a later term.
        cluster.publishRandomActions(3000);
        cluster.simulation.runFor(15_000_000);
        wipeNode(LEADER_ID);
        cluster.simulation.getNetwork().removeInterceptor(backfillBlocker);
        if (losesPowerDuringReplay) {
            startWithStallingWorkers(LAGGING_ID);
            cluster.simulation.runFor(10_000_000);
            cluster.getMachine(LAGGING_ID).losePower();
        }
        cluster.startNodes();
        assertThat(cluster.getMetric(LAGGING_ID, "snapshots_installed")).isPositive();

        for (String nodeId : cluster.nodes.getNodeIds()) {
            cluster.runUntil(cluster.getFeed(nodeId)::hasAllEvents);
            cluster.assertRetainedEvents(nodeId);
            assertThat(cluster.getFeed(nodeId).getFloorOffset()).as("floor").isZero();
        }
        cluster.runUntil(() -> cluster.isVoter(LEADER_ID));
    }

    private void startWithStallingWorkers(String nodeId) {
        cluster.environmentWrapper = ((WorkerWrapper) StallingWorker::new)::wrapEnvironment;
        cluster.nodes.startNode(nodeId);
        cluster.environmentWrapper = UnaryOperator.identity();
    }

    private void wipeNode(String nodeId) {
        cluster.getMachine(nodeId).crash();
        cluster.getMachine(nodeId).getDisk().wipe();
    }

    /** The stored commit index is only a lower bound, which a follower raises at its ticks. */
    private void clearCommitIndex(String nodeId) {
        cluster.nodes.editStorage(nodeId, storage -> {
            var store = storage.openGroup(Groups.FEED);
            store.setHardState(Messages.parseMessage(HardState.parser(), store.getHardState()).toBuilder()
                    .clearCommitIndex()
                    .build()
                    .toByteString());
        });
    }

    /** Runs no task once {@code workersStalled} is set. */
    private final class StallingWorker implements Worker {
        private final Worker delegate;

        StallingWorker(Worker delegate) {
            this.delegate = delegate;
        }

        @Override
        public <T> void submit(Supplier<T> task, Consumer<T> callback) {
            if (!workersStalled) {
                delegate.submit(task, callback);
            }
        }
    }
}
