package io.callswitch.feed.codec;

import io.callswitch.protocol.proto.RelatedCall;
import io.callswitch.protocol.wire.WireMessage;

/** An encoded {@link RelatedCall}. */
public final class WireRelatedCall extends WireMessage {
    WireRelatedCall(byte[] array, int fieldOffset) {
        super(array, fieldOffset, RelatedCall.LAST_EVENT_INDEX_FIELD_NUMBER);
    }

    public String getCallId() {
        return getString(RelatedCall.CALL_ID_FIELD_NUMBER);
    }

    public long getCallKey() {
        return CallKeys.toCallKey(
                getArray(),
                getContentOffset(RelatedCall.CALL_ID_FIELD_NUMBER),
                getEndOffset(RelatedCall.CALL_ID_FIELD_NUMBER));
    }

    public int getShard() {
        return CallKeys.toShard(getCallKey());
    }

    public long getLastSequence() {
        return getLong(RelatedCall.LAST_SEQUENCE_FIELD_NUMBER);
    }

    public String getInteractionId() {
        return getString(RelatedCall.INTERACTION_ID_FIELD_NUMBER);
    }

    public long getLastEventIndex() {
        return getLong(RelatedCall.LAST_EVENT_INDEX_FIELD_NUMBER);
    }
}
