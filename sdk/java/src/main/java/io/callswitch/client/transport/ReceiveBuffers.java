package io.callswitch.client.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.FastThreadLocal;

/**
 * Reads all sockets of a thread into one large buffer, which stays in the processor's cache and takes a burst in one
 * system call. A decoder that holds an incomplete message keeps the buffer, and the thread allocates another.
 */
final class ReceiveBuffers extends DefaultMaxMessagesRecvByteBufAllocator {
    private static final int BUFFER_BYTES = 64 << 10;
    private static final int MAX_READS_PER_CYCLE = 16;
    private static final FastThreadLocal<ByteBuf> THREAD_BUFFER = new FastThreadLocal<>() {
        @Override
        protected void onRemoval(ByteBuf buffer) {
            ReferenceCountUtil.release(buffer);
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
                ByteBuf buffer = THREAD_BUFFER.getIfExists();
                // A decoder may have enlarged the buffer for a large message.
                if (buffer == null || buffer.refCnt() > 1 || buffer.capacity() != BUFFER_BYTES) {
                    THREAD_BUFFER.remove();
                    buffer = allocator.directBuffer(BUFFER_BYTES);
                    THREAD_BUFFER.set(buffer);
                }
                return buffer.clear().retain();
            }
        };
    }
}
