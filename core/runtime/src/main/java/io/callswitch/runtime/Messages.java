package io.callswitch.runtime;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Encodes and parses the messages that this cluster writes. They are checksummed, so a malformed one is a bug. */
public final class Messages {
    /** The fields of each message type that have an enum at any depth. Most types have none. */
    private static final Map<Descriptor, List<FieldDescriptor>> ENUM_FIELDS = new ConcurrentHashMap<>();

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
        return known.getSerializedSize() == content.size()
                ? requireKnownEnums(known)
                : requireKnownFields(parseMessage(parser, content));
    }

    /** Throws if {@code message} has an unknown field or enum value at any depth, since a replica that skipped it would diverge. */
    public static <M extends Message> M requireKnownFields(M message) {
        rejectUnknownFields(message);
        return requireKnownEnums(message);
    }

    private static void rejectUnknownFields(Message message) {
        if (!message.getUnknownFields().isEmpty()) {
            throw createUnknownFieldError(
                    message.getDescriptorForType().getName(),
                    message.getUnknownFields().asMap().keySet().iterator().next());
        }
        for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
            if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
                listValues(message, field).forEach(value -> rejectUnknownFields((Message) value));
            }
        }
    }

    private static <M extends Message> M requireKnownEnums(M message) {
        for (FieldDescriptor field : ENUM_FIELDS.computeIfAbsent(
                message.getDescriptorForType(),
                type -> type.getFields().stream()
                        .filter(candidate -> containsEnum(candidate, new HashSet<>()))
                        .toList())) {
            for (Object value : listValues(message, field)) {
                if (value instanceof Message child) {
                    requireKnownEnums(child);
                } else if (value instanceof EnumValueDescriptor constant && constant.getIndex() < 0) {
                    throw createUnknownDataError(
                            message.getDescriptorForType().getName(), field.getName() + " " + constant.getNumber());
                }
            }
        }
        return message;
    }

    private static boolean containsEnum(FieldDescriptor field, Set<Descriptor> visitedTypes) {
        return field.getJavaType() == FieldDescriptor.JavaType.ENUM
                || (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE
                        && visitedTypes.add(field.getMessageType())
                        && field.getMessageType().getFields().stream()
                                .anyMatch(child -> containsEnum(child, visitedTypes)));
    }

    private static List<?> listValues(Message message, FieldDescriptor field) {
        if (field.isRepeated()) {
            return (List<?>) message.getField(field);
        }
        return !field.hasPresence() || message.hasField(field) ? List.of(message.getField(field)) : List.of();
    }

    public static IllegalStateException createUnknownFieldError(String messageName, int fieldNumber) {
        return createUnknownDataError(messageName, "field " + fieldNumber);
    }

    private static IllegalStateException createUnknownDataError(String messageName, String description) {
        return new IllegalStateException("A replicated %s has %s, which release %s does not know; upgrade this node"
                .formatted(messageName, description, Release.CURRENT));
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
