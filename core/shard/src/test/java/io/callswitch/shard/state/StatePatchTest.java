package io.callswitch.shard.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.wire.WireEditor;
import io.callswitch.protocol.wire.WireReader;
import io.callswitch.protocol.wire.WireWriter;
import io.callswitch.shard.proto.CallChange;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StatePatchTest {
    private final CallRecord stored = new CallRecord(1, CallOrigin.NONE);

    @BeforeEach
    void setInitialState() {
        applyChange(CallChange.newBuilder().setState(CallState.newBuilder().setCallId("c0-1")));
    }

    @Test
    void leavesSnapshotCopyUnchanged() {
        applyChange(createSequencePatch(1));
        CallRecord copy = stored.copyRecord();

        applyChange(createSequencePatch(2));

        assertThat(stored.wrapState().getSequence()).isEqualTo(2);
        assertThat(copy.wrapState().getSequence()).isEqualTo(1);
    }

    @Test
    void rejectsPatchOfAnotherState() {
        CallChange.Builder change = createSequencePatch(1);
        applyChange(change);

        assertThatIllegalStateException()
                .isThrownBy(() -> applyChange(change))
                .withMessageContaining("has 10 bytes, expected 8");
    }

    private CallChange.Builder createSequencePatch(long sequence) {
        var patch = new WireWriter(0);
        var editor = new WireEditor(stored.wrapState(), patch);
        editor.setVarint(CallState.SEQUENCE_FIELD_NUMBER, sequence);
        int stateBytes = editor.toMessage().getSizeBytes();
        return CallChange.newBuilder().setPatch(patch.toByteString()).setStateSize(stateBytes);
    }

    private void applyChange(CallChange.Builder change) {
        stored.applyChange(
                WireChange.readChange(WireReader.wrapContent(change.build().toByteString())), 0);
    }
}
