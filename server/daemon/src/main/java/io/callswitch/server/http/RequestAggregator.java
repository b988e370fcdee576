package io.callswitch.server.http;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpObjectAggregator;
import org.jspecify.annotations.Nullable;

/** Collects a request's body, and reports an oversized one as a {@link Problem} event. */
final class RequestAggregator extends HttpObjectAggregator {
    RequestAggregator() {
        super(HttpServer.MAX_REQUEST_BYTES);
    }

    /** Returns null for an oversized request, which then reaches {@link #handleOversizedMessage}. */
    @Override
    protected @Nullable Object newContinueResponse(HttpMessage start, int maxContentLength, ChannelPipeline pipeline) {
        return isContentLengthInvalid(start, maxContentLength)
                ? null
                : super.newContinueResponse(start, maxContentLength, pipeline);
    }

    @Override
    protected void handleOversizedMessage(ChannelHandlerContext context, HttpMessage oversized) {
        context.fireUserEventTriggered(new Problem(
                ErrorCode.REQUEST_TOO_LARGE, "The request body exceeds " + HttpServer.MAX_REQUEST_BYTES + " bytes."));
    }
}
