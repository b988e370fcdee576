package io.callswitch.calls;

import com.google.protobuf.ByteString;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.proto.Directive;

/** An encoded {@link Directive}, with its trunk and the fields that its acknowledgment is checked against. */
public record LegDirective(
        String trunk, String legId, long callNumber, long version, boolean release, ByteString encoded) {
    public static LegDirective encodeDirective(String trunk, Directive directive) {
        return new LegDirective(
                trunk,
                directive.getLegId(),
                CallIds.parseCallNumber(directive.getCallId()),
                directive.getVersion(),
                directive.getState() == Directive.State.RELEASE,
                directive.toByteString());
    }
}
