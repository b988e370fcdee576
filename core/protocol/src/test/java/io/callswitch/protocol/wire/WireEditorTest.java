package io.callswitch.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.google.protobuf.ByteString;
import io.callswitch.protocol.proto.Attribute;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Leg;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;

class WireEditorTest {
    private static final int LEGS = CallState.LEGS_FIELD_NUMBER;
    private static final int LAST_FIELD = CallState.SUCCESSORS_FIELD_NUMBER;

    private final Random random = new Random(1);

    @Test
    void editsAndPatchesToBytesOfGeneratedEncoder() {
        var expected = CallState.newBuilder();
        WireMessage message = WireMessage.wrapContent(ByteString.EMPTY, LAST_FIELD);
        var replica = new ResizableBytes(new byte[0], 0);
        for (int step = 0; step < 20_000; step++) {
            var patch = new WireWriter(0);
            var editor = new WireEditor(message, patch);
            editor.setVarint(
                    CallState.SEQUENCE_FIELD_NUMBER,
                    expected.setSequence(createNumber()).getSequence());
            editLegs(message, editor, expected);
            editor.setString(
                    CallState.QUEUE_FIELD_NUMBER,
                    expected.setQueue(createText()).getQueue());
            message = editor.toMessage();
            replica.applyPatch(patch.createReader());

            assertThat(message.toByteArray())
                    .isEqualTo(expected.build().toByteArray())
                    .isEqualTo(replica.toByteArray());
            assertThat(message.getLong(CallState.SEQUENCE_FIELD_NUMBER)).isEqualTo(expected.getSequence());
            assertThat(message.getString(CallState.QUEUE_FIELD_NUMBER)).isEqualTo(expected.getQueue());
        }
    }

    @Test
    void comparesStringsInUtf16Order() {
        List<String> keys = List.of("", "a", "ab", "b", "é", "\uffee", "😀");
        for (String first : keys) {
            for (String second : keys) {
                assertThat(Integer.signum(wrapKey(first).compareStrings(1, wrapKey(second))))
                        .isEqualTo(Integer.signum(first.compareTo(second)));
            }
        }
    }

    @Test
    void keepsUnknownLaterFieldsAndRejectsTruncatedOnes() {
        ByteString encoded = CallState.newBuilder()
                .setCallId("c0-1")
                .setFrom("1")
                .setTo("2")
                .build()
                .toByteString();

        assertThat(WireMessage.wrapContent(encoded, 1).getString(1)).isEqualTo("c0-1");
        assertThat(WireMessage.wrapContent(encoded, 1).toByteArray()).isEqualTo(encoded.toByteArray());
        assertThatIllegalStateException()
                .isThrownBy(() -> WireMessage.wrapContent(encoded.substring(0, 4), 1))
                .withMessageContaining("offset 0");
    }

    @Test
    void readsOrCleanlyRejectsEveryFieldOfRandomBytes() {
        List<BiFunction<WireMessage, Integer, Object>> readers = List.of(
                WireMessage::getLong,
                WireMessage::getString,
                WireMessage::getContent,
                WireMessage::listStrings,
                (message, field) -> message.getMessage(field, 3),
                (message, field) -> message.listMessages(field, 3));
        var values = new ArrayList<Object>();
        for (int run = 0; run < 100_000; run++) {
            byte[] bytes = new byte[random.nextInt(1, 12)];
            random.nextBytes(bytes);
            int field = random.nextInt(1, 4);
            bytes[0] = (byte) ((field << Wire.TAG_TYPE_BITS) | random.nextInt(8));
            try {
                values.add(readers.get(run % readers.size()).apply(new WireMessage(bytes, 0, bytes.length, 3), field));
            } catch (IllegalStateException exception) {
                assertThat(exception.getMessage()).contains("offset");
            }
        }
        assertThat(values).hasSizeBetween(100, 50_000);
    }

    private void editLegs(WireMessage message, WireEditor editor, CallState.Builder expected) {
        List<Leg> previousLegs = expected.build().getLegsList();
        List<WireMessage> elements =
                message.listElements(LEGS, (bytes, offset) -> new WireMessage(bytes, offset, LAST_FIELD));
        expected.clearLegs();
        for (int index = 0; index <= elements.size(); index++) {
            WireMessage element = index < elements.size() ? elements.get(index) : null;
            if (random.nextInt(4) == 0) {
                Leg added = Leg.newBuilder().setTo(createText()).build();
                expected.addLegs(added);
                editor.insertElement(LEGS, element, WireMessage.wrapContent(added.toByteString(), LAST_FIELD));
            }
            if (element != null && random.nextInt(3) == 0) {
                editor.removeElement(LEGS, element);
            } else if (element != null) {
                var leg = previousLegs.get(index).toBuilder()
                        .setFrom(createText())
                        .setRingDeadlineMicros(createNumber());
                expected.addLegs(leg);
                WireEditor legEditor = editor.editElement(LEGS, element);
                legEditor.setString(Leg.FROM_FIELD_NUMBER, leg.getFrom());
                legEditor.setFixed64(Leg.RING_DEADLINE_MICROS_FIELD_NUMBER, leg.getRingDeadlineMicros());
                legEditor.finishElement();
            }
        }
    }

    private long createNumber() {
        return random.nextInt(4) == 0 ? 0 : random.nextLong() >>> random.nextInt(Long.SIZE);
    }

    private String createText() {
        return "aé".repeat(Math.max(0, random.nextInt(-20, 70)));
    }

    private static WireMessage wrapKey(String key) {
        return WireMessage.wrapContent(
                Attribute.newBuilder().setKey(key).build().toByteString(), 2);
    }
}
