package io.callswitch.runtime;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;

/** Parses checksummed messages that this cluster wrote, so a malformed one is a broken invariant. */
public final class Messages {
    private Messages() {}

    /** Parses {@code content}. The {@code bytes} fields of the result share its memory. */
    public static <M> M parseMessage(Parser<M> parser, ByteString content) {
        try {
            return parser.parseFrom(createAliasingInput(content));
        } catch (InvalidProtocolBufferException exception) {
            throw new IllegalStateException("A stored message of " + content.size() + " bytes is malformed", exception);
        }
    }

    /** Returns an input whose {@code bytes} fields share the memory of {@code content}. */
    public static CodedInputStream createAliasingInput(ByteString content) {
        CodedInputStream input = content.newCodedInput();
        input.enableAliasing(true);
        return input;
    }

    /** Copies a field of a message from {@link #parseMessage}, so that it does not keep that message's memory alive. */
    public static ByteString copyField(ByteString field) {
        return ByteString.copyFrom(field.asReadOnlyByteBuffer());
    }
}
