package io.callswitch.shard.routing;

import io.callswitch.protocol.Problem;
import org.jspecify.annotations.Nullable;

/** One delivery of a request to a node. It gets at most one reply, by which its origin knows whether it can still run. */
public interface Attempt {
    ShardRequest getRequest();

    void sendReply(Reply reply);

    /** Replies that the attempt had no effect, because this node does not serve the shard. */
    void sendRedirect();

    /** Tells the origin that the attempt waits in a long queue. It is no reply. A trunk needs none, since its window is fixed. */
    default void sendBackpressure() {}

    /** Returns the refusal that applies if the request is a split that adds a call, or null. */
    default @Nullable Problem getSplitRefusal() {
        return null;
    }

    default void sendFailure(Problem failure) {
        sendReply(new Reply.Failed(failure));
    }
}
