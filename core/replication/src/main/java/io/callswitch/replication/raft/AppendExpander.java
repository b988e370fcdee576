package io.callswitch.replication.raft;

import io.callswitch.replication.RangeCodec;
import io.callswitch.replication.message.Append;
import io.callswitch.replication.peer.Peer;
import io.callswitch.storage.EntryRecord;
import io.callswitch.storage.proto.LogEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** Holds a follower's appends, in order, until the bytes of their ranges have arrived. */
final class AppendExpander {
    private static final int MAX_WAITING_APPENDS = 1024;
    private static final long TIMEOUT_MICROS = 300_000;

    private final GroupContext group;
    private final RangeCodec codec;
    private final BiConsumer<Peer, Append> handler;
    private final ArrayDeque<WaitingAppend> appends = new ArrayDeque<>();

    private record WaitingAppend(Peer source, Append header, List<LogEntry> entries, long arrivalMicros) {}

    AppendExpander(GroupContext group, RangeCodec codec, BiConsumer<Peer, Append> handler) {
        this.group = group;
        this.codec = codec;
        this.handler = handler;
    }

    void addAppend(Peer source, Append append) {
        long nowMicros = group.getNode().scheduler.getMonotonicMicros();
        if (appends.size() >= MAX_WAITING_APPENDS
                || (!appends.isEmpty() && nowMicros - appends.element().arrivalMicros() > TIMEOUT_MICROS)) {
            // The leader resends dropped entries whole.
            dropAppends();
        }
        List<LogEntry> entries = new ArrayList<>();
        for (int position = 0;
                position < append.getEntryBytes();
                position += append.getEntryAt(position).getRecordBytes()) {
            entries.add(append.getEntryAt(position).parseEntry());
            codec.prepareExpansion(entries.getLast().getPayload(), this::handleReadyAppends);
        }
        appends.add(new WaitingAppend(source, append.copyWithEntries(List.of()), entries, nowMicros));
        handleReadyAppends();
    }

    boolean isEmpty() {
        return appends.isEmpty();
    }

    void dropAppends() {
        appends.clear();
    }

    private void handleReadyAppends() {
        while (!appends.isEmpty()
                && appends.element().entries().stream()
                        .allMatch(entry -> codec.prepareExpansion(entry.getPayload(), this::handleReadyAppends))) {
            WaitingAppend append = appends.remove();
            List<EntryRecord> records = new ArrayList<>();
            for (LogEntry entry : append.entries()) {
                records.add(EntryRecord.encode(
                        group.getGroupId(),
                        append.header().getPreviousIndex() + 1 + records.size(),
                        entry.hasPayload()
                                ? entry.toBuilder()
                                        .setPayload(codec.expandPayload(entry.getPayload()))
                                        .build()
                                : entry));
            }
            handler.accept(append.source(), append.header().copyWithEntries(records));
        }
    }
}
