package io.callswitch.client.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.util.concurrent.FastThreadLocal;

/** Reads all sockets of a thread into one buffer, which stays in the processor's cache. A handler that retains it gets to keep it. */
final class ReceiveBuffers extends DefaultMaxMessagesRecvByteBufAllocator {
    static final int BUFFER_BYTES = 64 << 10;

    /** A socket's events are handled after its reads, and should still be in the cache then. */
    private static final int MAX_READS_PER_CYCLE = 8;

    private static final FastThreadLocal<ByteBuf> BUFFER = new FastThreadLocal<>() {
        @Override
        protected ByteBuf initialValue() {
            return ByteBufAllocator.DEFAULT.ioBuffer(BUFFER_BYTES);
        }

        @Override
        protected void onRemoval(ByteBuf buffer) {
            buffer.release();
        }
    };

    ReceiveBuffers() {
        super(MAX_READS_PER_CYCLE);
    }

    @Override
    public ExtendedHandle newHandle() {
        return new MaxMessageHandle() {
            @Override
            public int guess() {
                return BUFFER_BYTES;
            }

            @Override
            public ByteBuf allocate(ByteBufAllocator allocator) {
                if (BUFFER.get().refCnt() > 1) {
                    BUFFER.remove();
                }
                return BUFFER.get().clear().retain();
            }
        };
    }
}
