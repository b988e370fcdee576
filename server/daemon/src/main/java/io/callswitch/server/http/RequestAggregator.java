package io.callswitch.server.http;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import org.jspecify.annotations.Nullable;

/** Collects a request's body, and reports an oversized one as a {@link Problem} event. */
final class RequestAggregator extends HttpObjectAggregator {
    RequestAggregator() {
        super(HttpServer.MAX_REQUEST_BYTES);
    }

    /**
     * Writes nothing, because only the {@link HttpConnection} keeps responses in order and bounded. RFC 9110 allows a
     * server to ignore any expectation other than {@code 100-continue}.
     */
    @Override
    protected @Nullable Object newContinueResponse(HttpMessage start, int maxContentLength, ChannelPipeline pipeline) {
        if (HttpUtil.is100ContinueExpected(start) && !isContentLengthInvalid(start, maxContentLength)) {
            ctx().fireUserEventTriggered(HttpResponseStatus.CONTINUE);
        }
        return null;
    }

    @Override
    protected void handleOversizedMessage(ChannelHandlerContext context, HttpMessage oversized) {
        context.fireUserEventTriggered(new Problem(
                ErrorCode.REQUEST_TOO_LARGE, "The request body exceeds " + HttpServer.MAX_REQUEST_BYTES + " bytes."));
    }
}
