package io.callswitch.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;

/** Sizes one socket's reads, with a limit that can be lowered later. Netty ignores a new allocator after the first read. */
final class ReceiveBufferAllocator extends AdaptiveRecvByteBufAllocator {
    private int maxReadBytes = Integer.MAX_VALUE;

    void setMaxReadBytes(int maxReadBytes) {
        this.maxReadBytes = maxReadBytes;
    }

    @Override
    public ExtendedHandle newHandle() {
        return new LimitedHandle((ExtendedHandle) super.newHandle());
    }

    private final class LimitedHandle extends DelegatingHandle implements ExtendedHandle {
        LimitedHandle(ExtendedHandle delegate) {
            super(delegate);
        }

        @Override
        public ByteBuf allocate(ByteBufAllocator allocator) {
            return allocator.ioBuffer(Math.min(guess(), maxReadBytes));
        }

        @Override
        public boolean continueReading(UncheckedBooleanSupplier hasMoreData) {
            return ((ExtendedHandle) delegate()).continueReading(hasMoreData);
        }
    }
}
