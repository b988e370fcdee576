package io.callswitch.client.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import org.junit.jupiter.api.Test;

class ReceiveBuffersTest {
    @Test
    void reusesABufferOnlyIfNoDecoderHoldsPartOfIt() {
        ByteBuf first = allocateBuffer().writeInt(1);
        first.release();
        ByteBuf second = allocateBuffer().writeInt(2);
        assertThat(second).isSameAs(first);
        ByteBuf heldPart = second.retainedSlice();
        second.release();

        allocateBuffer().writeInt(3).release();

        assertThat(heldPart.readInt()).isEqualTo(2);
        heldPart.release();
        assertThat(second.refCnt()).isZero();
    }

    private static ByteBuf allocateBuffer() {
        return new ReceiveBuffers().newHandle().allocate(UnpooledByteBufAllocator.DEFAULT);
    }
}
