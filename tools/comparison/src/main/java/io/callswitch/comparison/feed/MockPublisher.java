package io.callswitch.comparison.feed;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.callswitch.protocol.EventBlockBuilder;
import io.callswitch.protocol.PublicationBuilder;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.PublicationMessage;
import io.callswitch.protocol.proto.ShardProgress;
import io.callswitch.runtime.Network;
import io.callswitch.shard.publication.FeedChannel;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The publication protocol of one switch node. It keeps each entry in memory until the feed has committed it. */
final class MockPublisher {
    private static final int MAX_UNCOMMITTED_SENT_ENTRIES = 500;

    private final Network network;
    private final int roundMicros;
    private final Map<Integer, ShardLog> logsByShard = new LinkedHashMap<>();
    private final EventBlockBuilder block = new EventBlockBuilder();
    private final PublicationBuilder publication = new PublicationBuilder();
    private String leaderId = "";

    MockPublisher(Network network, int roundMicros) {
        this.roundMicros = roundMicros;
        this.network = network;
        network.registerReceiver(
                FeedChannel.PROGRESS_CHANNEL,
                (_, message) -> message.getProgressList().forEach(this::handleProgress));
    }

    /** Appends an entry with one event to {@code shard}, and returns its index. */
    long appendEvent(int shard, Event event) {
        ShardLog log = getLog(shard);
        long index = log.committedIndex + log.uncommittedEntries.size() + 1;
        block.addEvent(event.toByteString());
        log.uncommittedEntries.add(
                new LogEntry(shard, event.getSourcesCount() > 0, UnsafeByteOperations.unsafeWrap(block.takeBlock())));
        return index;
    }

    void publishEntries(String currentLeaderId) {
        if (!currentLeaderId.equals(leaderId)) {
            leaderId = currentLeaderId;
            logsByShard.values().forEach(log -> log.sentIndex = log.committedIndex);
        }
        if (!network.isWritable(leaderId)) {
            return;
        }
        for (ShardLog log : logsByShard.values()) {
            int sendableCount = Math.min(log.uncommittedEntries.size(), MAX_UNCOMMITTED_SENT_ENTRIES);
            for (; log.sentIndex - log.committedIndex < sendableCount; log.sentIndex++) {
                LogEntry entry = log.uncommittedEntries.get((int) (log.sentIndex - log.committedIndex));
                publication.addEntry(
                        entry.shard(),
                        log.sentIndex,
                        log.sentIndex + 1,
                        entry.hasRemoteSource(),
                        entry.eventBlock(),
                        1);
            }
        }
        if (!publication.isEmpty()) {
            var message = PublicationMessage.newBuilder()
                    .setPublication(publication.takePublication())
                    .setRoundIntervalMicros(roundMicros);
            network.send(leaderId, FeedChannel.CHANNEL, message.build());
        }
    }

    private void handleProgress(ShardProgress progress) {
        ShardLog log = getLog(progress.getShard());
        if (progress.getCommittedIndex() > log.committedIndex) {
            log.uncommittedEntries
                    .subList(0, (int) (progress.getCommittedIndex() - log.committedIndex))
                    .clear();
            log.committedIndex = progress.getCommittedIndex();
        }
        // Each entry in flight after a lost one draws the same request.
        if (progress.hasResendAfterIndex() && progress.getResendAfterIndex() != log.rewoundIndex) {
            log.rewoundIndex = progress.getResendAfterIndex();
            log.sentIndex = log.rewoundIndex;
        }
        log.sentIndex = Math.max(log.sentIndex, log.committedIndex);
    }

    private ShardLog getLog(int shard) {
        return logsByShard.computeIfAbsent(shard, _ -> new ShardLog());
    }

    private record LogEntry(int shard, boolean hasRemoteSource, ByteString eventBlock) {}

    private static final class ShardLog {
        final List<LogEntry> uncommittedEntries = new ArrayList<>();
        long committedIndex;
        long sentIndex;
        long rewoundIndex = -1;
    }
}
