package io.callswitch.transport;

import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.util.concurrent.atomic.LongAdder;

/** Counts this process's most expensive system calls, for which the kernel has no counter. */
public final class IoCounters {
    /** Syncs of any file or directory, and writes to a file with {@code O_DSYNC}. */
    public static final LongAdder FILE_SYNCS = new LongAdder();

    /** Flushes of a socket that had data to send. */
    public static final LongAdder SOCKET_WRITES = new LongAdder();

    private IoCounters() {}

    /** Creates the handler that updates {@link #SOCKET_WRITES}, for the head of one socket's pipeline. */
    static ChannelHandler createSocketWriteCounter() {
        return new ChannelOutboundHandlerAdapter() {
            private boolean hasUnflushedData;

            @Override
            public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
                hasUnflushedData = true;
                var _ = context.write(message, promise);
            }

            @Override
            public void flush(ChannelHandlerContext context) {
                if (hasUnflushedData) {
                    hasUnflushedData = false;
                    SOCKET_WRITES.increment();
                }
                context.flush();
            }
        };
    }
}
