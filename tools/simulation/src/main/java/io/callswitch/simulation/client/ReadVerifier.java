package io.callswitch.simulation.client;

import io.callswitch.calls.Calls;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.shard.CallView;
import io.callswitch.simulation.cluster.FeedHistory;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Verifies that a read of a call is no older than any event, response or read that preceded it. */
final class ReadVerifier {
    private final Map<String, Long> sequencesByCallId = new HashMap<>();
    private final Set<String> closedCallIds = new HashSet<>();

    ReadVerifier(FeedHistory history) {
        history.addListener(event -> {
            observeSequence(event.getCallId(), event.getSequence());
            event.getSourcesList().forEach(source -> closedCallIds.add(source.getCallId()));
        });
    }

    void observeSequence(String callId, long sequence) {
        sequencesByCallId.merge(callId, sequence, Math::max);
    }

    /** Returns the verifier of a read that starts now. */
    Consumer<Result<CallView>> beginRead(String callId) {
        long minSequence = sequencesByCallId.getOrDefault(callId, 0L);
        boolean closed = closedCallIds.contains(callId);
        return result -> {
            if (!(result instanceof Result.Success<CallView>(CallView view)) || view.offline()) {
                return;
            }
            CallState call = view.call();
            if (call.getSequence() < minSequence || (closed && Calls.isActive(call))) {
                throw new AssertionError(
                        "Stale read: %s returned %s as %s at sequence %d, after sequence %d and closed=%b were visible"
                                .formatted(
                                        view.owner(),
                                        callId,
                                        call.getStatus(),
                                        call.getSequence(),
                                        minSequence,
                                        closed));
            }
            observeSequence(callId, call.getSequence());
            if (!Calls.isActive(call)) {
                closedCallIds.add(callId);
            }
        };
    }
}
