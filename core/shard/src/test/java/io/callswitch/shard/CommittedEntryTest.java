package io.callswitch.shard;

import static io.callswitch.shard.TestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.protocol.CallIds;
import io.callswitch.replication.ReplicatedLog;
import io.callswitch.shard.owner.ShardReplica;
import io.callswitch.shard.state.ShardState;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test starts after the owner has committed an entry, and before the stage that applies it. */
class CommittedEntryTest {
    private final TestCluster cluster = new TestCluster();
    private final String callId = cluster.createCallIn(0).getCallId();
    private final TestNode owner = cluster.getNode(cluster.getOwnerId(0));
    private final ShardReplica replica = owner.replicas.get(0);
    private long committedSequence = getSequence(replica.getState());

    @BeforeEach
    void commitUnappliedEntry() {
        ReplicatedLog log = owner.replication.getLog(0);
        while (getSequence(replica.getState()) == committedSequence) {
            long previousIndex = log.getAppliedIndex();
            cluster.sendCommand(callId, cluster.createUpdate());
            cluster.simulation.runUntil(() -> log.getAppliedIndex() > previousIndex, SECOND);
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

    private long getSequence(ShardState state) {
        return state.getCalls()
                .findCall(CallIds.parseCallNumber(callId))
                .wrapState()
                .getSequence();
    }
}
