package io.callswitch.replication;

import com.google.protobuf.ByteString;
import io.callswitch.replication.message.Append;
import io.callswitch.replication.message.EncodedMessage;
import io.callswitch.replication.message.MessageReader;
import io.callswitch.replication.message.MessageView;
import io.callswitch.replication.proto.GroupMessage;
import io.callswitch.replication.proto.PeerBatch;
import io.callswitch.storage.proto.LogEntry;
import io.callswitch.testkit.Envelope;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** One message of an intercepted batch, and its bytes. */
record SentMessage(MessageView view, ByteString bytes) {
    static List<SentMessage> readMessages(Envelope envelope) {
        ByteString encoded = ((PeerBatch) envelope.message()).getMessages();
        ByteBuffer buffer = encoded.asReadOnlyByteBuffer().slice();
        List<SentMessage> messages = new ArrayList<>();
        while (buffer.hasRemaining()) {
            int start = buffer.position();
            messages.add(new SentMessage(
                    new MessageReader().readMessage(buffer), encoded.substring(start, buffer.position())));
        }
        return messages;
    }

    /** Returns an empty message for an append or its reply. */
    GroupMessage parseBody() {
        return view instanceof EncodedMessage encoded ? encoded.parseMessage() : GroupMessage.getDefaultInstance();
    }

    List<LogEntry> parseEntries() {
        List<LogEntry> entries = new ArrayList<>();
        if (view instanceof Append append) {
            for (int position = 0;
                    position < append.getEntryBytes();
                    position += append.getEntryAt(position).getRecordBytes()) {
                entries.add(append.getEntryAt(position).parseEntry());
            }
        }
        return entries;
    }
}
