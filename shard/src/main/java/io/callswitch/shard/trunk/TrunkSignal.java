package io.callswitch.shard.trunk;

import io.callswitch.protocol.proto.SignalAck;
import io.callswitch.protocol.proto.TrunkMessage;
import io.callswitch.runtime.Scheduler;
import io.callswitch.shard.proto.Failure;
import io.callswitch.shard.proto.Reply;
import io.callswitch.shard.proto.Request;
import io.callswitch.shard.routing.Attempt;
import io.callswitch.shard.routing.Failures;
import io.callswitch.shard.routing.Outbox;
import io.callswitch.shard.routing.RequestRouter;

/**
 * A signal from a trunk. Trunks send to the owner, so its first attempt runs on this node with no router. It is routed
 * only if its shard or its leg has moved.
 *
 * @param peerId the trunk's peer id
 */
record TrunkSignal(
        Request request, String peerId, Outbox<TrunkMessage.Builder> outbox, RequestRouter router, Scheduler scheduler)
        implements Attempt {
    @Override
    public Request getRequest() {
        return request;
    }

    @Override
    public void confirmSignal() {
        sendAck(SignalAck.newBuilder().setSignalSequence(request.getSignal().getSignalSequence()));
    }

    @Override
    public void sendReply(Reply.Builder reply) {
        if (reply.hasFailure()) {
            handleFailure(reply.getFailure());
        } else {
            sendRedirect();
        }
    }

    /** The router may run the signal on this node at once, which must not happen inside the owner that replies. */
    @Override
    public void sendRedirect() {
        scheduler.runAtCycleEnd(() -> router.submitRequest(request.toBuilder(), reply -> {
            if (reply.hasFailure()) {
                handleFailure(reply.getFailure());
            } else {
                confirmSignal();
            }
        }));
    }

    private void handleFailure(Failure failure) {
        switch (Failures.toProblem(failure).code().getOutcome()) {
            case REJECTED, EXPIRED ->
                sendAck(SignalAck.newBuilder()
                        .setLegUnknown(true)
                        .setCallId(request.getSignal().getCallId()));
            // The trunk resends what is unconfirmed.
            case REFUSED, UNKNOWN -> {}
        }
    }

    private void sendAck(SignalAck.Builder builder) {
        SignalAck ack = builder.setLegId(request.getSignal().getLegId()).build();
        outbox.getBuilder(peerId, ack.getSerializedSize()).addSignalAcks(ack);
    }
}
