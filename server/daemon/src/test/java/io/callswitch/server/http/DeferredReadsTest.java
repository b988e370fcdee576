package io.callswitch.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;

class DeferredReadsTest {
    private final Queue<IntSupplier> handlers = new ArrayDeque<>();
    private final AtomicBoolean holding = new AtomicBoolean();
    private final EmbeddedChannel channel = new EmbeddedChannel(new DeferredReads(handlers::add, holding::set));

    @Test
    void holdsAReadUntilItsTurn() {
        assertThat(channel.writeInbound(Unpooled.wrappedBuffer(new byte[50]))).isFalse();
        assertThat(holding).isTrue();

        assertThat(handlers.remove().getAsInt()).isEqualTo(50);
        assertThat(channel.inboundMessages()).hasSize(1);
        assertThat(holding).isFalse();
    }

    @Test
    void deliversOnlyASmallReadOfAClosedSocketAndChargesNothingForTheRest() {
        ByteBuf backlog = Unpooled.wrappedBuffer(new byte[50_000]);
        channel.writeInbound(Unpooled.wrappedBuffer(new byte[50]), backlog);

        assertThat(channel.isOpen()).isFalse();

        assertThat(channel.inboundMessages()).hasSize(1);
        assertThat(backlog.refCnt()).isZero();
        assertThat(handlers).map(IntSupplier::getAsInt).containsExactly(0);
    }
}
