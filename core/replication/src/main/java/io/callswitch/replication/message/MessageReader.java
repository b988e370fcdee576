package io.callswitch.replication.message;

import java.nio.ByteBuffer;

/** Reads the messages of a batch, with no allocation. */
public final class MessageReader {
    private final Append append = new Append();
    private final AppendReply reply = new AppendReply();
    private final EncodedMessage encoded = new EncodedMessage();

    /** Consumes one message of {@code messages}. The result is valid until the next call. */
    public MessageView readMessage(ByteBuffer messages) {
        int offset = messages.position();
        byte kind = messages.get(offset + MessageView.KIND_OFFSET);
        MessageView message = switch (kind) {
            case Append.KIND -> append;
            case AppendReply.KIND -> reply;
            case EncodedMessage.KIND -> encoded;
            default -> throw new IllegalStateException("A batch has a message of the unknown kind " + kind);
        };
        message.wrap(messages, offset);
        messages.position(offset + message.getMessageBytes());
        return message;
    }
}
