package io.callswitch.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.util.concurrent.FastThreadLocal;

/** One direct buffer for each thread. Its reuse needs no allocator, and keeps it in the processor's cache. */
public final class ScratchBuffer extends FastThreadLocal<ByteBuf> {
    /** Returns this thread's buffer, whose content is valid until the next call. The caller must not release it. */
    public ByteBuf getEmptyBuffer() {
        return get().clear();
    }

    @Override
    protected ByteBuf initialValue() {
        return Unpooled.directBuffer();
    }

    @Override
    protected void onRemoval(ByteBuf buffer) {
        buffer.release();
    }
}
