package io.callswitch.calls;

import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.RelatedCall;

/** Describes the sources and targets of a join or split. */
final class RelatedCalls {
    private RelatedCalls() {}

    static RelatedCall.Builder describeSource(CallState call, long lastSequence) {
        return describeCall(call).setLastSequence(lastSequence);
    }

    static RelatedCall describeTarget(CallState call) {
        return describeCall(call).addAllLegIds(Calls.getLegIds(call)).build();
    }

    private static RelatedCall.Builder describeCall(CallState call) {
        return RelatedCall.newBuilder()
                .setCallId(call.getCallId())
                .setInteractionId(call.getInteractionId())
                .addAllAgentIds(Calls.getAgentIds(call))
                .setQueue(call.getQueue());
    }
}
