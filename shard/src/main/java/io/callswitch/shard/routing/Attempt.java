package io.callswitch.shard.routing;

import io.callswitch.shard.proto.Failure;
import io.callswitch.shard.proto.Reply;
import io.callswitch.shard.proto.Request;

/** One delivery of a request to a node. It gets at most one reply, by which its origin knows whether it can still run. */
public final class Attempt {
    private final RequestChannel channel;
    private final String originId;
    private final Request request;
    private boolean answered;

    Attempt(RequestChannel channel, String originId, Request request) {
        this.channel = channel;
        this.originId = originId;
        this.request = request;
    }

    public Request getRequest() {
        return request;
    }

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

    public void sendFailure(Failure failure) {
        sendReply(Reply.newBuilder().setFailure(failure));
    }

    /** Replies that the attempt had no effect, because this node does not serve the shard. */
    public void sendRedirect() {
        sendReply(Reply.newBuilder().setRedirectNodeId(channel.getLeaderHint(request.getShard())));
    }
}
