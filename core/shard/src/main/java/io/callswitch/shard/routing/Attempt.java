package io.callswitch.shard.routing;

import io.callswitch.shard.proto.Failure;
import io.callswitch.shard.proto.Reply;
import io.callswitch.shard.proto.Request;

/** One delivery of a request to a node. It gets at most one reply, by which its origin knows whether it can still run. */
public interface Attempt {
    Request getRequest();

    void sendReply(Reply.Builder reply);

    /** Replies that the attempt had no effect, because this node does not serve the shard. */
    void sendRedirect();

    default void sendFailure(Failure failure) {
        sendReply(Reply.newBuilder().setFailure(failure));
    }

    default void confirmSignal() {
        sendReply(Reply.newBuilder().setSignalSaved(true));
    }
}
