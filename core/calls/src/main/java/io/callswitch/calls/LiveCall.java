package io.callswitch.calls;

import com.google.protobuf.ByteString;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.wire.WireMessage;

/**
 * An active call, with the epoch, owner and time of its last event.
 *
 * @param state an encoded {@link CallState}
 */
public record LiveCall(ByteString state, long epoch, String owner, long timeMicros) {
    public CallState decodeState() {
        return wrapState().parseMessage(CallState.parser());
    }

    public boolean isVisibleTo(String senderTenant) {
        return new WireCall(wrapState(), /* number= */ 0).isVisibleTo(senderTenant);
    }

    public WireMessage wrapState() {
        return WireMessage.wrapContent(state, WireCall.LAST_FIELD);
    }
}
