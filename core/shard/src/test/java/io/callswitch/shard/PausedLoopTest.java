package io.callswitch.shard;

import static io.callswitch.shard.TestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.replication.ReplicatedLog;
import io.callswitch.runtime.DiskBudget;
import io.callswitch.runtime.Environment;
import io.callswitch.shard.loop.LoopLink;
import io.callswitch.shard.loop.ShardProxy;
import io.callswitch.testkit.SimulatedMetrics;
import io.callswitch.testkit.SimulatedProcess;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Each test starts with every loop of an owner's node paused, and a command that waits for one of them. */
class PausedLoopTest {
    private final TestCluster cluster = new TestCluster();
    private final String callId = cluster.createCallIn(0).getCallId();
    private final String ownerId = cluster.getOwnerId(0);
    private final ReplicatedLog log = cluster.getNode(ownerId).replication.getLog(0);
    private final long term = log.getTerm();
    /** The read makes the node learn that it serves the shard. */
    private final long sequence =
            cluster.readCall(ownerId, callId).awaitValue().call().getSequence();

    private final List<Runnable> resumeTasks = Stream.generate(
                    () -> cluster.getMachine(ownerId).getProcess().pauseChildLoop(cluster.simulation.getRandom()))
            .limit(50)
            .toList();
    private final Response<CommandResult> response = cluster.sendCommand(ownerId, callId, cluster.createUpdate());

    @AfterEach
    void verifyConvergence() {
        cluster.verifyConvergence();
    }

    @Test
    void keepsItsLeadershipsAndRunsTheCommandLater() {
        long electionCount = cluster.getCounter("elections");
        cluster.runFor(2 * SECOND);
        resumeTasks.forEach(Runnable::run);

        assertThat(response.awaitValue().getSequence()).isEqualTo(sequence + 1);
        assertThat(cluster.getCounter("elections")).isEqualTo(electionCount);
    }

    @Test
    void commitsTheLastProposalBeforeAHandoff() {
        cluster.runFor(10_000);
        cluster.moveOwner(0);
        cluster.runFor(200_000);
        assertThat(log.isLeader()).isTrue();
        resumeTasks.forEach(Runnable::run);

        assertThat(response.awaitValue().getSequence()).isEqualTo(sequence + 1);
        cluster.simulation.runUntil(() -> log.getTerm() > term, SECOND);
    }

    @Test
    void reportsItsDelayAndHandsOffWithoutTheLoop() {
        cluster.runFor(SECOND);
        assertThat(cluster.getNode(ownerId).host.getDelayMicros()).isGreaterThan(SECOND / 2);
        cluster.moveOwner(0);
        cluster.runFor(SECOND / 2);

        assertThat(cluster.getOwnerId(0)).isNotNull().isNotEqualTo(ownerId);
        resumeTasks.forEach(Runnable::run);
        assertThat(response.awaitValue().getSequence()).isEqualTo(sequence + 1);
    }

    /** A second proxy of the real log sees two leaderships before its loop proposes for the first. */
    @Test
    void appendsNoProposalOfAnEarlierTerm() {
        SimulatedProcess process = cluster.getMachine(ownerId).getProcess();
        Environment environment = process.getEnvironment();
        var proposalCount = new AtomicInteger();
        var proxy = new ShardProxy(
                new LoopLink(environment.scheduler(), process.createScheduler()),
                log,
                cluster.getNode(ownerId).replication.getRecovery(),
                new DiskBudget(new Environment(
                        ownerId,
                        environment.scheduler(),
                        environment.network(),
                        environment.disk(),
                        new SimulatedMetrics())),
                loopLog -> new TestFeed.EmptyStateMachine() {
                    @Override
                    public void onLeadershipAcquired(long ledTerm) {
                        if (ledTerm == term) {
                            loopLog.propose(ByteString.copyFromUtf8("stale"));
                            proposalCount.incrementAndGet();
                        }
                    }
                },
                () -> {});
        long logBytes = log.getLogBytes();

        proxy.onLeadershipAcquired(term);
        proxy.onLeadershipLost();
        proxy.onLeadershipAcquired(term + 2);
        cluster.runFor(10_000);

        assertThat(proposalCount).hasValue(1);
        assertThat(log.getLogBytes()).isEqualTo(logBytes);
        resumeTasks.forEach(Runnable::run);
    }

    @Test
    void dropsACommandOfAnEarlierTermAfterItsNodeLeadsAgain() {
        cluster.runFor(10_000);
        cluster.network.isolate(ownerId);
        cluster.runFor(SECOND);
        cluster.network.heal();
        assertThat(cluster.sendCommand(callId, cluster.createUpdate())
                        .awaitValue()
                        .getSequence())
                .isGreaterThan(sequence);
        cluster.runFor(SECOND / 2);
        cluster.getNode(cluster.getOwnerId(0)).replication.getLog(0).transferLeadership(ownerId);
        cluster.simulation.runUntil(log::isLeader, SECOND);

        resumeTasks.forEach(Runnable::run);
        cluster.runFor(SECOND);

        assertThat(cluster.feed.getEvents(EventType.CALL_ATTRIBUTES_CHANGED))
                .extracting(Event::getSequence)
                .containsExactly(sequence + 1);
        assertThat(response.awaitError()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    }
}
