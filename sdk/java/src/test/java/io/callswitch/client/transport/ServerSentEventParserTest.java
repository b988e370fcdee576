package io.callswitch.client.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ServerSentEventParserTest {
    @Test
    void extractsTheSameMessagesAtEveryChunkSize() {
        byte[] stream =
                "retry: 9\n\nevent: ready\ndata: {}\n\n: data: no\nid: 1\ndata:{\"a\":\"é data: x\"}\n\ndata: {\"cut"
                        .getBytes(UTF_8);
        for (int chunkSize = 1; chunkSize <= stream.length; chunkSize++) {
            List<String> messages = new ArrayList<>();
            var parser = new ServerSentEventParser(
                    (bytes, from, to) -> messages.add(new String(bytes, from, to - from, UTF_8)));
            for (int start = 0; start < stream.length; start += chunkSize) {
                parser.parseChunk(Unpooled.wrappedBuffer(stream, start, Math.min(chunkSize, stream.length - start)));
            }
            assertThat(messages).containsExactly("{}", "{\"a\":\"é data: x\"}");
        }
    }
}
