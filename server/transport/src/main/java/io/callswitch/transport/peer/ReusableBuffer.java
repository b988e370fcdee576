package io.callswitch.transport.peer;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.util.concurrent.FastThreadLocal;

/** One direct buffer per thread for its peer sockets' reads and writes, which stays in the cache and needs no allocator. */
final class ReusableBuffer {
    static final int CAPACITY_BYTES = 128 * 1024;

    private static final int MAX_READS_PER_CYCLE = 8;

    private static final FastThreadLocal<ByteBuf> BUFFER = new FastThreadLocal<>() {
        @Override
        protected ByteBuf initialValue() {
            return ByteBufAllocator.DEFAULT.directBuffer(CAPACITY_BYTES, CAPACITY_BYTES);
        }

        @Override
        protected void onRemoval(ByteBuf buffer) {
            buffer.release();
        }
    };

    private ReusableBuffer() {}

    /** Returns an empty buffer, which the caller releases. A buffer that is still in use is left to its holder. */
    static ByteBuf acquireBuffer() {
        if (BUFFER.get().refCnt() > 1) {
            BUFFER.remove();
        }
        return BUFFER.get().clear().retain();
    }

    static RecvByteBufAllocator createReadAllocator() {
        return new DefaultMaxMessagesRecvByteBufAllocator(MAX_READS_PER_CYCLE) {
            @Override
            public ExtendedHandle newHandle() {
                return new MaxMessageHandle() {
                    @Override
                    public int guess() {
                        return CAPACITY_BYTES;
                    }

                    @Override
                    public ByteBuf allocate(ByteBufAllocator allocator) {
                        return acquireBuffer();
                    }
                };
            }
        };
    }
}
