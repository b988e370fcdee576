package io.callswitch.runtime;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;

/** Encodes and parses the messages that this cluster writes. They are checksummed, so a malformed one is a bug. */
public final class Messages {
    private Messages() {}

    /** Appends {@code message} to the heap buffer {@code target}, which must have room for it. */
    public static void putMessage(ByteBuffer target, MessageLite message) {
        int length = message.getSerializedSize();
        var output = CodedOutputStream.newInstance(target.array(), target.arrayOffset() + target.position(), length);
        try {
            message.writeTo(output);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        output.checkNoSpaceLeft();
        target.position(target.position() + length);
    }

    /** Parses {@code content}. The {@code bytes} fields of the result share its memory. */
    public static <M> M parseMessage(Parser<M> parser, ByteString content) {
        try {
            return parser.parseFrom(createAliasingInput(content));
        } catch (InvalidProtocolBufferException exception) {
            throw new IllegalStateException("A stored message of " + content.size() + " bytes is malformed", exception);
        }
    }

    /** Like {@link #parseMessage}, for a log entry or snapshot. See {@link #requireKnownFields}. */
    public static <M extends Message> M parseKnownMessage(Parser<M> parser, ByteString content) {
        // Comparing two sizes is much cheaper than the reflection that names the unknown field.
        M known = parseMessage(DiscardUnknownFieldsParser.wrap(parser), content);
        return known.getSerializedSize() == content.size() ? known : requireKnownFields(parseMessage(parser, content));
    }

    /** Throws if {@code message} has an unknown field at any depth, since a replica that skipped it would diverge. */
    public static <M extends Message> M requireKnownFields(M message) {
        if (!message.getUnknownFields().isEmpty()) {
            throw createUnknownFieldError(
                    message.getDescriptorForType().getName(),
                    message.getUnknownFields().asMap().keySet().iterator().next());
        }
        for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
            if (field.getJavaType() != FieldDescriptor.JavaType.MESSAGE) {
                continue;
            }
            if (field.isRepeated()) {
                for (Object element : (List<?>) message.getField(field)) {
                    requireKnownFields((Message) element);
                }
            } else if (message.hasField(field)) {
                requireKnownFields((Message) message.getField(field));
            }
        }
        return message;
    }

    public static IllegalStateException createUnknownFieldError(String messageName, int fieldNumber) {
        return new IllegalStateException(
                "A replicated %s has field %d, which release %s does not know; upgrade this node"
                        .formatted(messageName, fieldNumber, Release.CURRENT));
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
