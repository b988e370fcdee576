package io.callswitch.calls;

import io.callswitch.protocol.proto.RelatedCall;

/** Describes the sources and targets of a join or split. */
final class RelatedCalls {
    private RelatedCalls() {}

    static RelatedCall.Builder describeSource(WireCall call, long lastSequence) {
        return describeCall(call).setLastSequence(lastSequence);
    }

    static RelatedCall describeTarget(WireCall call) {
        return describeCall(call).addAllLegIds(call.getLegIds()).build();
    }

    private static RelatedCall.Builder describeCall(WireCall call) {
        return RelatedCall.newBuilder()
                .setCallId(call.getCallId())
                .setInteractionId(call.getInteractionId())
                .addAllAgentIds(call.getAgentIds())
                .setQueue(call.getQueue());
    }
}
