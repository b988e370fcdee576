package io.callswitch.replication.group;

import io.callswitch.replication.peer.LogMessage.Append;
import io.callswitch.replication.peer.LogMessageCodec;
import io.callswitch.replication.peer.Peer;
import io.callswitch.replication.proto.GroupMessage;
import io.callswitch.replication.proto.LogMessages;
import io.callswitch.replication.proto.RelayRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sends a leader's appends for learners through the other voters while they would fill the leader's link. Entries cross
 * that link once for each relay, and learners still reply to the leader. See {@code journal/scale.md}.
 */
final class RelayRouter {
    /** The least duration of a route. A change of route may reorder appends, which costs a rewind. */
    static final int ROUTE_HOLD_TICKS = 50;

    private static final long MICROS_PER_SECOND = 1_000_000;

    private final Replica replica;
    private final long maxDirectBytesPerTick;
    private final List<QueuedRequest> requests = new ArrayList<>();
    private List<Replicator> voters = List.of();
    private long learnerBytesSinceTick;
    private int remainingRelayTicks;

    private record QueuedRequest(Peer relay, long previousIndex, RelayRequest.Builder request) {}

    RelayRouter(Replica replica) {
        this.replica = replica;
        this.maxDirectBytesPerTick = replica.node.settings.flow().maxDirectLearnerBytesPerSecond()
                * replica.node.settings.timing().tickMicros()
                / MICROS_PER_SECOND;
    }

    void setVoters(List<Replicator> voters) {
        this.voters = voters;
    }

    void addLearnerBytes(int byteCount) {
        learnerBytesSinceTick += byteCount;
    }

    /** Returns whether appends are relayed, which needs further ticks to end. */
    boolean onTick() {
        remainingRelayTicks =
                learnerBytesSinceTick > maxDirectBytesPerTick ? ROUTE_HOLD_TICKS : Math.max(0, remainingRelayTicks - 1);
        learnerBytesSinceTick = 0;
        return remainingRelayTicks > 0;
    }

    /** Returns the relay of the group's learner at {@code learnerIndex}, or null for the direct route. */
    @Nullable
    Peer findRelay(int learnerIndex) {
        if (remainingRelayTicks == 0 || voters.isEmpty()) {
            return null;
        }
        Replicator voter = voters.get(learnerIndex % voters.size());
        return voter.isReachable() ? voter.getPeer() : null;
    }

    /** Queues {@code append} until {@link #sendRequests}, in one request with the others that have the same entries. */
    void queueAppend(Peer relay, Replicator learner, Append append) {
        LogMessages encoded = LogMessageCodec.encodeMessages(List.of(append));
        getOrAddRequest(relay, append.previousIndex(), encoded)
                .addTargets(RelayRequest.Target.newBuilder()
                        .setNodeId(learner.getPeer().getNodeId())
                        .setStorageId(learner.getStorageId())
                        .setAppendHeader(encoded.getHeaders()));
    }

    void sendRequests() {
        // This order is also that of each learner's appends.
        requests.sort(Comparator.comparingLong(QueuedRequest::previousIndex));
        for (QueuedRequest queued : requests) {
            replica.sendMessage(queued.relay(), GroupMessage.newBuilder().setRelayRequest(queued.request()));
        }
        requests.clear();
    }

    private RelayRequest.Builder getOrAddRequest(Peer relay, long previousIndex, LogMessages encoded) {
        for (QueuedRequest queued : requests) {
            if (queued.relay().equals(relay)
                    && queued.previousIndex() == previousIndex
                    && queued.request().getContentsCount() == encoded.getContentsCount()) {
                return queued.request();
            }
        }
        var request = RelayRequest.newBuilder().addAllContents(encoded.getContentsList());
        requests.add(new QueuedRequest(relay, previousIndex, request));
        return request;
    }
}
