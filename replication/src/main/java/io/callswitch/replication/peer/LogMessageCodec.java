package io.callswitch.replication.peer;

import com.google.protobuf.ByteString;
import io.callswitch.replication.peer.LogMessage.Append;
import io.callswitch.replication.peer.LogMessage.AppendReply;
import io.callswitch.replication.proto.LogMessages;
import io.callswitch.runtime.Messages;
import io.callswitch.storage.proto.LogEntry;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the {@link LogMessage}s of many groups as one string of fixed-width headers, and a list of the entries'
 * contents, which are never copied or parsed here. A header has a type byte and the record's components in order.
 */
public final class LogMessageCodec {
    private static final byte APPEND = 1;
    private static final byte APPEND_REPLY = 2;
    private static final int MAX_HEADER_BYTES = 55;
    private static final int ENTRY_HEADER_BYTES = Long.BYTES + 1;
    private static final int NO_CONTENT = 0;

    private final LogMessages.Builder encoded = LogMessages.newBuilder();
    private ByteBuffer headers = ByteBuffer.allocate(0);
    private int contentBytes;

    public static LogMessages encodeMessages(List<? extends LogMessage> messages) {
        var codec = new LogMessageCodec();
        messages.forEach(codec::addMessage);
        return codec.buildMessages();
    }

    /** Returns the messages, whose payloads share the memory of {@code encoded}, or null if it is malformed. */
    public static @Nullable List<LogMessage> decodeMessages(LogMessages encoded) {
        ByteBuffer input = ByteBuffer.wrap(encoded.getHeaders().toByteArray());
        Iterator<ByteString> contents = encoded.getContentsList().iterator();
        List<LogMessage> messages = new ArrayList<>();
        try {
            while (input.hasRemaining()) {
                switch (input.get()) {
                    case APPEND -> messages.add(readAppend(input, contents));
                    case APPEND_REPLY -> messages.add(readReply(input));
                    default -> throw new IllegalArgumentException("unknown message type");
                }
            }
        } catch (BufferUnderflowException | NoSuchElementException | IllegalArgumentException _) {
            return null;
        }
        return contents.hasNext() ? null : messages;
    }

    int getSizeBytes() {
        return headers.position() + contentBytes;
    }

    void addMessage(LogMessage message) {
        if (message instanceof Append append) {
            writeAppend(append);
        } else {
            writeReply((AppendReply) message);
        }
    }

    LogMessages buildMessages() {
        return encoded.setHeaders(ByteString.copyFrom(headers.array(), 0, headers.position()))
                .build();
    }

    void clear() {
        encoded.clear();
        headers.clear();
        contentBytes = 0;
    }

    private void writeAppend(Append append) {
        List<LogEntry> entries = append.entries();
        reserveBytes(MAX_HEADER_BYTES + entries.size() * ENTRY_HEADER_BYTES);
        headers.put(APPEND)
                .putInt(append.groupId())
                .putLong(append.term())
                .putLong(append.previousIndex())
                .putLong(append.previousTerm())
                .putLong(append.commitIndex())
                .putInt(append.generation())
                .putLong(append.readRound())
                .put(toByte(append.commitOnly()))
                .put(toByte(append.relayed()))
                .putInt(entries.size());
        for (int i = 0; i < entries.size(); i++) {
            LogEntry entry = entries.get(i);
            ByteString content = entry.hasPayload() ? entry.getPayload() : entry.getConfiguration();
            headers.putLong(entry.getTerm()).put((byte) entry.getContentCase().getNumber());
            encoded.addContents(content);
            contentBytes += content.size();
        }
    }

    private static Append readAppend(ByteBuffer input, Iterator<ByteString> contents) {
        return new Append(
                /* groupId= */ input.getInt(),
                /* term= */ input.getLong(),
                /* previousIndex= */ input.getLong(),
                /* previousTerm= */ input.getLong(),
                /* commitIndex= */ input.getLong(),
                /* generation= */ input.getInt(),
                /* readRound= */ input.getLong(),
                /* commitOnly= */ input.get() != 0,
                /* relayed= */ input.get() != 0,
                readEntries(input, contents));
    }

    private static List<LogEntry> readEntries(ByteBuffer input, Iterator<ByteString> contents) {
        int entryCount = input.getInt();
        List<LogEntry> entries = new ArrayList<>(Math.min(entryCount, input.remaining()));
        for (int i = 0; i < entryCount; i++) {
            LogEntry.Builder entry = LogEntry.newBuilder().setTerm(input.getLong());
            ByteString content = contents.next();
            switch (input.get()) {
                case LogEntry.PAYLOAD_FIELD_NUMBER -> entry.setPayload(content);
                // A configuration stays in memory.
                case LogEntry.CONFIGURATION_FIELD_NUMBER -> entry.setConfiguration(Messages.copyField(content));
                case NO_CONTENT -> {}
                default -> throw new IllegalArgumentException("unknown entry type");
            }
            entries.add(entry.build());
        }
        return entries;
    }

    private void writeReply(AppendReply reply) {
        reserveBytes(MAX_HEADER_BYTES);
        headers.put(APPEND_REPLY)
                .putInt(reply.groupId())
                .putLong(reply.term())
                .putLong(reply.index())
                .putLong(reply.commitIndex())
                .putInt(reply.generation())
                .putLong(reply.readRound())
                .put(toByte(reply.rejected()))
                .put(toByte(reply.lagging()));
    }

    private static AppendReply readReply(ByteBuffer input) {
        return new AppendReply(
                /* groupId= */ input.getInt(),
                /* term= */ input.getLong(),
                /* index= */ input.getLong(),
                /* commitIndex= */ input.getLong(),
                /* generation= */ input.getInt(),
                /* readRound= */ input.getLong(),
                /* rejected= */ input.get() != 0,
                /* lagging= */ input.get() != 0);
    }

    private static byte toByte(boolean value) {
        return (byte) (value ? 1 : 0);
    }

    private void reserveBytes(int byteCount) {
        if (headers.remaining() < byteCount) {
            headers = ByteBuffer.allocate(2 * headers.position() + byteCount).put(headers.flip());
        }
    }
}
