package io.callswitch.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.calls.Transition;
import io.callswitch.protocol.InstanceKey;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Estimate;
import io.callswitch.protocol.proto.Leg;
import io.callswitch.shard.ShardSettings;
import io.callswitch.shard.proto.Control;
import java.util.List;
import org.junit.jupiter.api.Test;

class EstimateTableTest {
    private static final ShardSettings.Retention RETENTION =
            ShardSettings.createDefault().retention();

    private ShardState state = new ShardState(0, RETENTION);

    @Test
    void keepsEstimateForOneDayAcrossSnapshots() {
        applyEntry(1, createControl("c0-1-1", "800"));
        state = ShardState.restoreSnapshot(0, RETENTION, state.captureSnapshot().get());
        applyEntry(EstimateTable.LIFETIME_MICROS, Control.newBuilder());
        assertThat(state.getEstimates().getKeys(new InstanceKey("carrier", InstanceKey.OLDEST)))
                .containsExactly("c0-1-1");
        assertThat(state.hasExpiredRecords(EstimateTable.LIFETIME_MICROS + 1)).isTrue();

        applyEntry(EstimateTable.LIFETIME_MICROS + 1, Control.newBuilder());
        assertThat(state.getEstimates().getKeys(new InstanceKey("carrier", InstanceKey.OLDEST)))
                .isEmpty();
        assertThat(state.getCalls().getMemoryUsage().getTotalBytes()).isZero();
    }

    @Test
    void forgetsOldestEstimatesBeyondItsCapacity() {
        String number = "1".repeat((int) EstimateTable.MAX_ENCODED_BYTES / 3);
        for (String legId : List.of("c0-1-1", "c0-2-1", "c0-3-1")) {
            applyEntry(1, createControl(legId, number));
        }

        assertThat(state.getEstimates().getKeys(new InstanceKey("carrier", InstanceKey.OLDEST)))
                .containsExactly("c0-2-1", "c0-3-1");
    }

    @Test
    void forgetsEstimatesAtRecovery() {
        applyEntry(1, createControl("c0-1-1", "800"));
        applyEntry(2, Control.newBuilder().setStartedGeneration(1));

        assertThat(state.getEstimates().containsKey("c0-1-1")).isFalse();
    }

    private static Control.Builder createControl(String legId, String number) {
        return Control.newBuilder()
                .setEstimate(Estimate.newBuilder()
                        .addCalls(CallState.newBuilder()
                                .addLegs(Leg.newBuilder()
                                        .setLegId(legId)
                                        .setTrunk("carrier")
                                        .setTo(number)))
                        .addEndings(Estimate.Ending.newBuilder().setLegId(legId))
                        .addUnconfirmedLegIds(legId));
    }

    private void applyEntry(long clockMicros, Control.Builder control) {
        var bookkeeping = new Bookkeeping(0, new long[0], List.of(), null);
        state.applyChanges(new WireEntry(clockMicros, Transition.EMPTY, null, null, control.build(), bookkeeping));
    }
}
