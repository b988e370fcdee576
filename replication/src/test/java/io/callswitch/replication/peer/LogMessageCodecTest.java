package io.callswitch.replication.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.callswitch.replication.peer.LogMessage.Append;
import io.callswitch.replication.peer.LogMessage.AppendReply;
import io.callswitch.replication.proto.LogMessages;
import io.callswitch.storage.proto.LogEntry;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class LogMessageCodecTest {
    private final List<LogEntry> entries = List.of(
            LogEntry.newBuilder().setTerm(1).build(),
            LogEntry.newBuilder().setTerm(2).setPayload(ByteString.EMPTY).build(),
            LogEntry.newBuilder()
                    .setTerm(3)
                    .setPayload(ByteString.copyFromUtf8("payload"))
                    .build(),
            LogEntry.newBuilder()
                    .setTerm(4)
                    .setConfiguration(ByteString.copyFromUtf8("members"))
                    .build());
    private final List<LogMessage> messages = List.of(
            new Append(-2, 1L << 40, 3, 4, 5, 6, 7, false, true, entries),
            new AppendReply(8, 9, 10, 11, 12, 13, true, false),
            new Append(14, 15, 16, 17, 18, 19, 20, true, false, List.of()),
            new AppendReply(21, 22, Long.MAX_VALUE, 24, 25, 26, false, true));
    private final LogMessages encoded = LogMessageCodec.encodeMessages(messages);

    @Test
    void decodesEveryFieldThatItEncoded() {
        assertThat(LogMessageCodec.decodeMessages(encoded)).isEqualTo(messages);
    }

    @Test
    void rejectsTruncatedHeadersAndWrongContentCounts() {
        assertThat(List.of(
                        encoded.toBuilder().setHeaders(encoded.getHeaders().substring(0, 100)),
                        encoded.toBuilder().clearContents(),
                        encoded.toBuilder().addContents(ByteString.EMPTY)))
                .allMatch(damaged -> LogMessageCodec.decodeMessages(damaged.build()) == null);
    }

    @Test
    void rejectsOrDecodesRandomlyChangedHeadersWithoutThrowing() {
        var random = new SplittableRandom(1);
        int rejectedCount = 0;
        for (int run = 0; run < 20_000; run++) {
            byte[] headers = encoded.getHeaders().toByteArray();
            headers[random.nextInt(headers.length)] = (byte) random.nextInt();
            List<LogMessage> decoded = LogMessageCodec.decodeMessages(
                    encoded.toBuilder().setHeaders(ByteString.copyFrom(headers)).build());
            if (decoded == null) {
                rejectedCount++;
            } else {
                assertThat(LogMessageCodec.encodeMessages(decoded).getHeaders().size())
                        .isEqualTo(headers.length);
            }
        }
        assertThat(rejectedCount).isPositive();
    }
}
