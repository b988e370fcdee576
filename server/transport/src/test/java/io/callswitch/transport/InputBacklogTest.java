package io.callswitch.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class InputBacklogTest {
    private static final int BUFFER_BYTES = 65_536;

    private final InputBacklog backlog = new InputBacklog();
    private final EmbeddedChannel channel = new EmbeddedChannel(backlog.createHandler());

    @Test
    void measuresOnlyConsecutiveFullReads() throws InterruptedException {
        readBytes(BUFFER_BYTES);
        readBytes(BUFFER_BYTES - 1);
        readBytes(BUFFER_BYTES);
        assertThat(backlog.takeLongestMicros()).isZero();

        readBytes(BUFFER_BYTES);
        readBytes(BUFFER_BYTES);
        assertThat(backlog.takeLongestMicros()).isGreaterThanOrEqualTo(4_000);
        assertThat(backlog.takeLongestMicros()).isZero();
    }

    private void readBytes(int byteCount) throws InterruptedException {
        Thread.sleep(2);
        channel.writeInbound(Unpooled.buffer(BUFFER_BYTES).writerIndex(byteCount));
    }
}
