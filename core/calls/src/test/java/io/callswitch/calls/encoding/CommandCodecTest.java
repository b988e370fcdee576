package io.callswitch.calls.encoding;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.CommandResult;
import java.util.List;
import org.junit.jupiter.api.Test;

class CommandCodecTest {
    @Test
    void encodesEveryArgumentLikeTheGeneratedCode() {
        Command command = (Command) setAllFields(Command.newBuilder());

        assertThat(CommandCodec.encodeArguments(command).toByteString())
                .isEqualTo(command.toBuilder()
                        .clearRequestId()
                        .clearOriginalFingerprint()
                        .clearTrunkInstanceId()
                        .clearApplication()
                        .clearSenderAgentId()
                        .clearFollowSuccessors()
                        .clearFollowedLegId()
                        .clearFollowedCallId()
                        .build()
                        .toByteString());
    }

    @Test
    void encodesEveryFieldOfAResultLikeTheGeneratedCode() {
        CommandResult result = (CommandResult) setAllFields(CommandResult.newBuilder());

        assertThat(CommandCodec.encodeResult(result, "")).isEqualTo(result.toByteString());
        assertThat(CommandCodec.encodeResult(result, result.getCallId()))
                .isEqualTo(result.toBuilder().clearCallId().build().toByteString());
    }

    private static Message setAllFields(Message.Builder message) {
        for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
            Object value = switch (field.getJavaType()) {
                case STRING -> field.getName() + " é€";
                case INT -> 1000 + field.getNumber();
                case LONG -> 1000L + field.getNumber();
                case BOOLEAN -> true;
                case BYTE_STRING -> ByteString.copyFromUtf8(field.getName());
                case ENUM -> field.getEnumType().getValues().getLast();
                default -> setAllFields(message.newBuilderForField(field));
            };
            message.setField(field, field.isRepeated() ? List.of(value, value) : value);
        }
        return message.build();
    }
}
