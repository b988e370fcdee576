package io.callswitch.shard.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.callswitch.protocol.proto.Attribute;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Leg;
import io.callswitch.shard.proto.CallChange;
import java.util.Random;
import org.junit.jupiter.api.Test;

class StatePatchTest {
    private final CallRecord stored = new CallRecord(1, 0, 0, OutcomeLog.EMPTY);
    private final CallState.Builder call = CallState.newBuilder().setCallId("c0-1");

    @Test
    void reproducesRandomChanges() {
        var random = new Random(1);
        for (int step = 0; step < 20_000; step++) {
            for (int remaining = random.nextInt(4); remaining > 0; remaining--) {
                changeRandomField(random);
            }
            stored.patchState(createChange());
            assertThat(stored.decodeState()).isEqualTo(call.build());
        }
    }

    @Test
    void keepsPatchSmallInLargeConference() {
        for (int ordinal = 1; ordinal <= 250; ordinal++) {
            call.addLegs(Leg.newBuilder().setLegId("c0-1-" + ordinal).setTrunk("phones"));
        }
        stored.patchState(createChange());

        call.setSequence(2).removeLegs(3).getLegsBuilder(200).setLastSignalSequence(7);
        CallChange change = createChange();
        stored.patchState(change);

        assertThat(change.getPatch().size()).isLessThan(40);
        assertThat(stored.decodeState()).isEqualTo(call.build());
    }

    @Test
    void leavesSnapshotCopyUnchanged() {
        call.setSequence(1);
        stored.patchState(createChange());
        CallRecord copy = stored.copyRecord();

        call.setSequence(2);
        stored.patchState(createChange());

        assertThat(copy.decodeState().getSequence()).isEqualTo(1);
    }

    @Test
    void rejectsPatchOfAnotherState() {
        CallChange change = createChange();
        stored.patchState(change);

        assertThatIllegalStateException()
                .isThrownBy(() -> stored.patchState(change))
                .withMessageContaining("has 12 bytes, expected 6");
    }

    private CallChange createChange() {
        byte[] encoded = call.build().toByteArray();
        return CallChange.newBuilder()
                .setPatch(stored.createPatch(encoded))
                .setStateSize(encoded.length)
                .build();
    }

    private void changeRandomField(Random random) {
        String text = "é".repeat(random.nextInt(1 << random.nextInt(10)));
        int legIndex = random.nextInt(call.getLegsCount() + 1);
        switch (random.nextInt(legIndex < call.getLegsCount() ? 9 : 6)) {
            case 0 -> call.setSequence(random.nextLong() >>> random.nextInt(Long.SIZE));
            case 1 -> call.setEndDeadlineMicros(random.nextInt(3));
            case 2 -> call.setQueue(text);
            case 3 -> call.addAttributes(Attribute.newBuilder().setValueJson(text));
            case 4 -> call.clearAttributes();
            case 5 -> call.addLegs(legIndex, Leg.newBuilder().setFrom(text));
            case 6 -> call.removeLegs(legIndex);
            case 7 -> call.getLegsBuilder(legIndex).setTo(text);
            default -> call.getLegsBuilder(legIndex).setMuted(random.nextBoolean());
        }
    }
}
