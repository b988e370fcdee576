package io.callswitch.server.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;

/**
 * Drops the read requests of later handlers while {@code autoRead} is off. Netty's aggregators request another read
 * whenever one ends inside a message, so large or fragmented messages would otherwise bypass the backpressure.
 */
final class ReadRequestFilter extends ChannelOutboundHandlerAdapter {
    @Override
    public void read(ChannelHandlerContext context) {
        if (context.channel().config().isAutoRead()) {
            context.read();
        }
    }
}
