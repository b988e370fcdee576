package io.callswitch.client.transport;

import io.callswitch.client.model.CallswitchException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.LastHttpContent;
import org.jspecify.annotations.Nullable;

/** A stream of server-sent events with one JSON message in each. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write ends in channelInactive.
public final class ServerSentEventConnection extends MessageConnection {

    private final ByteBuf errorBody = Unpooled.buffer(0, MAX_MESSAGE_BYTES);
    private ChunkParser parser = new ServerSentEventParser(this);
    private @Nullable HttpResponse errorResponse;

    public ServerSentEventConnection(Connector connector, Endpoint endpoint, String path, Listener listener) {
        super(connector, endpoint, path, listener);
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        FullHttpRequest request = connector.createRequest(endpoint, HttpMethod.GET, path, new byte[0]);
        request.headers()
                .set(HttpHeaderNames.ACCEPT, HttpHeaderValues.TEXT_EVENT_STREAM)
                .add(additionalHeaders);
        context.writeAndFlush(request);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Object message) {
        if (message instanceof HttpContent chunk) {
            handleChunk(context, chunk);
        } else if (message instanceof HttpResponse response) {
            if (response.status().equals(HttpResponseStatus.OK)) {
                if (response.headers().contains(HttpHeaderNames.CONTENT_ENCODING, HttpHeaderValues.ZSTD, true)) {
                    parser = new FrameDecompressor(parser, deferredInput);
                }
                reportOpen();
            } else {
                errorResponse = response;
            }
        }
    }

    private void handleChunk(ChannelHandlerContext context, HttpContent chunk) {
        if (errorResponse == null) {
            parser.parseChunk(chunk.content());
        } else {
            errorBody.writeBytes(chunk.content());
        }
        if (chunk instanceof LastHttpContent) {
            if (errorResponse != null) {
                fail(CallswitchException.fromResponse(
                        errorResponse.status().code(), Responses.parseBody(errorResponse, errorBody)));
            }
            context.close();
        }
    }
}
