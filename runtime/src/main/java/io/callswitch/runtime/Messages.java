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
        CodedInputStream input = content.newCodedInput();
        input.enableAliasing(true);
        return parseInput(parser, input, content.size());
    }

    /** Copies a field of a message from {@link #parseMessage}, so that it does not keep that message's memory alive. */
    public static ByteString copyField(ByteString field) {
        return ByteString.copyFrom(field.asReadOnlyByteBuffer());
    }

    private static <M> M parseInput(Parser<M> parser, CodedInputStream input, int byteCount) {
        try {
            return parser.parseFrom(input);
        } catch (InvalidProtocolBufferException exception) {
            throw new IllegalStateException("A stored message of " + byteCount + " bytes is malformed", exception);
        }
    }
}
