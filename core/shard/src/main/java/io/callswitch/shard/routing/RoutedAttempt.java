package io.callswitch.shard.routing;

import io.callswitch.shard.proto.Reply;
import io.callswitch.shard.proto.Request;

/** An attempt from the {@link RequestRouter} of any node. */
final class RoutedAttempt implements Attempt {
    private final RequestChannel channel;
    private final String originId;
    private final Request request;
    private boolean answered;

    RoutedAttempt(RequestChannel channel, String originId, Request request) {
        this.channel = channel;
        this.originId = originId;
        this.request = request;
    }

    @Override
    public Request getRequest() {
        return request;
    }

    @Override
    public void sendReply(Reply.Builder reply) {
        if (answered) {
            throw new IllegalStateException("Request " + request.getNumber() + " of " + originId
                    + " got a second reply, " + reply.getBodyCase());
        }
        answered = true;
        channel.sendReply(
                originId,
                reply.setNumber(request.getNumber())
                        .setShard(request.getShard())
                        .build());
    }

    @Override
    public void sendRedirect() {
        sendReply(Reply.newBuilder().setRedirectNodeId(channel.getLeaderHint(request.getShard())));
    }
}
