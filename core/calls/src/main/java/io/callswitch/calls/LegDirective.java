package io.callswitch.calls;

import com.google.protobuf.ByteString;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.InstanceKey;
import io.callswitch.protocol.proto.Directive;

/** An encoded {@link Directive}, with its instance and the fields that its acknowledgment is checked against. {@code encoded} is empty if the sender must derive it from the state. */
public record LegDirective(
        InstanceKey instance,
        long epoch,
        String legId,
        long callNumber,
        long version,
        boolean release,
        ByteString encoded) {
    private static final int MAX_RETAINED_BYTES = 512;

    public static LegDirective encodeDirective(InstanceKey instance, Directive directive) {
        return new LegDirective(
                instance,
                directive.getEpoch(),
                directive.getLegId(),
                CallIds.parseCallNumber(directive.getCallId()),
                directive.getVersion(),
                directive.getState() == Directive.State.RELEASE,
                directive.toByteString());
    }

    /** Returns the form that waits for an acknowledgment. A call's directives together can be far larger than its state. */
    public LegDirective dropLargeContent() {
        return encoded.size() <= MAX_RETAINED_BYTES ? this : dropContent();
    }

    public LegDirective dropContent() {
        return new LegDirective(instance, epoch, legId, callNumber, version, release, ByteString.EMPTY);
    }
}
