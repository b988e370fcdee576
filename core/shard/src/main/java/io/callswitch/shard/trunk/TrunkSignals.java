package io.callswitch.shard.trunk;

import io.callswitch.protocol.Problem;
import io.callswitch.protocol.Trunks;
import io.callswitch.protocol.proto.Signal;
import io.callswitch.protocol.proto.SignalAck;
import io.callswitch.shard.routing.Attempt;
import io.callswitch.shard.routing.Reply;
import io.callswitch.shard.routing.ShardRequest;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs and acknowledges the signals of a node's trunks. Trunks send to the owner, so a signal's first attempt runs on this
 * node with no router. It is routed only if its shard or its leg has moved.
 */
final class TrunkSignals {

    private static final Logger LOGGER = LoggerFactory.getLogger(TrunkSignals.class);

    /** A trunk checks a signal's content against its limit, and then adds its ids, number and time. */
    private static final int MAX_SIGNAL_BYTES = Trunks.MAX_SIGNAL_CONTENT_BYTES + 1024;

    private final Consumer<Attempt> localOwners;
    private final SignalRouter router;
    private final TrunkLinks links;
    private final long maxPendingBytes;
    private long pendingBytes;

    TrunkSignals(Consumer<Attempt> localOwners, SignalRouter router, TrunkLinks links, long maxPendingBytes) {

        this.localOwners = localOwners;
        this.router = router;
        this.links = links;
        this.maxPendingBytes = maxPendingBytes;
    }

    /** If too many local attempts are unanswered, the signal goes to the router, which has timeouts and its own limit. */
    void handleSignal(Instance sender, Signal received) {
        String trunkName = sender.key.trunk();
        Signal signal =
                received.getSerializedSize() <= MAX_SIGNAL_BYTES ? received : removeContent(trunkName, received);
        if (signal.getSerializedSize() > MAX_SIGNAL_BYTES) {
            // No leg has such an id.
            return;
        }
        var attempt = new LocalAttempt(ShardRequest.ofSignal(signal, trunkName), sender);
        pendingBytes += attempt.sizeBytes;
        if (pendingBytes <= maxPendingBytes) {
            localOwners.accept(attempt);
        } else {
            attempt.sendRedirect();
        }
    }

    /**
     * The protocol has no rejection of one signal, and the leg's later signals wait for this number. So an answer, hold or hangup applies without its {@code user_data}, and any other signal only consumes its number.
     */
    private static Signal removeContent(String trunkName, Signal signal) {
        LOGGER.warn(
                "Trunk {} sent a {} signal of {} bytes, and the limit is {}; its content is discarded",
                trunkName,
                signal.getType(),
                signal.getSerializedSize(),
                Trunks.MAX_SIGNAL_CONTENT_BYTES);
        Signal.Builder reduced =
                signal.toBuilder().clearText().clearUserData().clearDigit().clearPlaybackId();
        return (signal.getType() == Signal.Type.SPEECH || signal.getType() == Signal.Type.MEDIA_CHANGED
                        ? reduced.clearType()
                        : reduced)
                .build();
    }

    private void sendAck(Instance receiver, SignalAck.Builder builder) {
        SignalAck ack = builder.build();
        links.obtainMessage(receiver, ack.getSerializedSize()).addSignalAcks(ack);
    }

    private final class LocalAttempt implements Attempt {
        private final ShardRequest request;
        private final Instance sender;
        private final int sizeBytes;

        LocalAttempt(ShardRequest request, Instance sender) {
            this.request = request;
            this.sender = sender;
            this.sizeBytes = request.estimateSizeBytes();
        }

        @Override
        public ShardRequest getRequest() {
            return request;
        }

        @Override
        public void sendReply(Reply reply) {
            if (reply instanceof Reply.SignalSaved || reply instanceof Reply.Failed || reply instanceof Reply.Fenced) {
                pendingBytes -= sizeBytes;
                handleFinalReply(reply);
            } else {
                sendRedirect();
            }
        }

        @Override
        public void sendRedirect() {
            pendingBytes -= sizeBytes;
            router.routeSignal(request, this::handleFinalReply);
        }

        private void handleFinalReply(Reply reply) {
            if (reply instanceof Reply.Failed(Problem problem)) {
                handleFailure(problem);
            } else if (reply instanceof Reply.Fenced(long epoch)) {
                sendAck(sender, createAck().setFencedByEpoch(epoch));
            } else {
                sendAck(sender, createConfirmation());
            }
        }

        private void handleFailure(Problem failure) {
            switch (failure.code().getOutcome()) {
                case REJECTED, EXPIRED -> sendAck(sender, createRejection());
                // The trunk resends what is unconfirmed.
                case REFUSED, UNKNOWN -> {}
            }
        }

        private SignalAck.Builder createConfirmation() {
            return createAck().setSignalSequence(request.getSignal().getSignalSequence());
        }

        private SignalAck.Builder createRejection() {
            return createAck()
                    .setLegUnknown(true)
                    .setCallId(request.getTargetId())
                    .setRejectedSequence(request.getSignal().getSignalSequence());
        }

        private SignalAck.Builder createAck() {
            return SignalAck.newBuilder()
                    .setLegId(request.getSignal().getLegId())
                    .setEpoch(request.getSignal().getEpoch());
        }
    }
}
