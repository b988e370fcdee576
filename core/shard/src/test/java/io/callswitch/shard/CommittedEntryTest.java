package io.callswitch.shard;

import static io.callswitch.shard.TestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.protocol.CallIds;
import io.callswitch.shard.owner.ShardReplica;
import io.callswitch.shard.state.Backlog;
import io.callswitch.shard.state.ShardState;
import io.callswitch.testkit.DelayRange;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test starts after the owner has committed an entry, and before the stage that applies it. */
class CommittedEntryTest {
    private final TestCluster cluster = new TestCluster();
    private final String callId = cluster.createCallIn(0).getCallId();
    private final TestNode owner = cluster.getNode(cluster.getOwnerId(0));
    private final ShardReplica replica = owner.host.findReplica(0);
    private long committedSequence = getSequence(replica.getState());

    @BeforeEach
    void commitUnappliedEntry() {
        Backlog backlog = replica.getState().getBacklog();
        while (getSequence(replica.getState()) == committedSequence) {
            long previousIndex = backlog.getLastEventIndex();
            cluster.sendCommand(callId, cluster.createUpdate());
            cluster.simulation.runUntil(() -> backlog.getLastEventIndex() > previousIndex, SECOND);
            assertThat(++committedSequence).isLessThan(100);
        }
    }

    @Test
    void includesTheEntryInASnapshot() {
        ShardState restored = ShardState.restoreSnapshot(
                0,
                ShardSettings.createDefault().retention(),
                replica.captureSnapshot().get());

        assertThat(getSequence(restored)).isEqualTo(committedSequence);
    }

    @Test
    void appliesTheEntryWhenTheEpochEnds() {
        replica.onLeadershipLost();

        assertThat(getSequence(replica.applyDeferredEntries())).isEqualTo(committedSequence);
    }

    /** Slow disks let the followers confirm the leadership first, so that the log's confirmation runs with the commit. */
    @Test
    void appliesEarlierProposalsBeforeItConfirmsLeadership() throws ReflectiveOperationException {
        TestCluster.SWITCH_IDS.forEach(
                nodeId -> cluster.getMachine(nodeId).setWorkerDelay(new DelayRange(30_000, 31_000)));
        Object proposer = readField(readField(replica, "owner"), "proposer");
        Method confirmLeadership = proposer.getClass().getDeclaredMethod("confirmLeadership", Consumer.class);
        confirmLeadership.setAccessible(true);
        List<Long> appliedSequences = new ArrayList<>();

        cluster.runFor(SECOND);
        cluster.sendCommand(callId, cluster.createUpdate());
        cluster.runFor(10_000);
        confirmLeadership.invoke(
                proposer, (Consumer<Boolean>) _ -> appliedSequences.add(getSequence(replica.getState())));
        assertThat(getSequence(replica.getState())).isEqualTo(committedSequence);
        cluster.runFor(SECOND);

        assertThat(appliedSequences).containsExactly(committedSequence + 1);
    }

    /** No reply shows the applied state at a confirmation, so the test calls the package-private proposer. */
    private static Object readField(Object target, String name) throws ReflectiveOperationException {
        Field field = target.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field.get(target);
    }

    private long getSequence(ShardState state) {
        return state.getCalls()
                .findCall(CallIds.parseCallNumber(callId))
                .wrapState()
                .getSequence();
    }
}
