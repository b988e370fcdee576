package io.callswitch.shard.routing;

import io.callswitch.shard.proto.CallRead;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The shard replicas of a node with the switch role. */
public interface LocalShards {
    /** Runs the {@code attempt} of the router of {@code originId} if this node serves its shard, and redirects it otherwise. */
    void handleAttempt(String originId, Attempt attempt);

    /** Passes a call as the local replica has applied it, or null if the replica or the call is missing. */
    void readReplica(String targetId, Consumer<@Nullable CallRead> callback);
}
