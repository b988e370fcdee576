package io.callswitch.replication.message;

import com.google.protobuf.ByteString;
import io.callswitch.replication.proto.GroupMessage;
import io.callswitch.runtime.Messages;

/** Any of the infrequent messages, as a {@link GroupMessage}. */
public final class EncodedMessage extends MessageView {
    static final byte KIND = 3;

    EncodedMessage() {}

    /** Returns a copy, which stays valid. */
    public GroupMessage parseMessage() {
        ByteString body = ByteString.copyFrom(buffer.slice(offset + HEADER_BYTES, getMessageBytes() - HEADER_BYTES));
        return Messages.parseMessage(GroupMessage.parser(), body);
    }
}
