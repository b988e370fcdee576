package io.callswitch.feed.recovery;

import com.google.protobuf.ByteString;
import io.callswitch.feed.codec.WireFeedEntry;
import io.callswitch.feed.proto.FeedSnapshot;
import io.callswitch.feed.proto.SequencerState.ShardPosition;
import io.callswitch.protocol.Groups;
import io.callswitch.protocol.PublicationReader;
import io.callswitch.replication.GroupRecovery;
import io.callswitch.replication.proto.PublishedEntry;
import io.callswitch.replication.proto.StorageReport;
import io.callswitch.runtime.Messages;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Tells a recovery the last entry of each shard that the local replica of the feed holds, also while that is closed. */
public final class PublishedEntries {
    private final GroupRecovery recovery;
    private final Map<Integer, ShardPosition> storedPositions = new TreeMap<>();
    private boolean readStarted;
    private boolean readFinished;

    public PublishedEntries(GroupRecovery recovery) {
        this.recovery = recovery;
    }

    /** Writes {@code appliedPositions}, or those of a closed replica, which the first call starts to read. */
    public void writeReport(StorageReport.Builder report, List<ShardPosition> appliedPositions) {
        if (recovery.isWaitingAsCopy() && !readStarted) {
            readStarted = true;
            recovery.readStoredLog(Groups.FEED, this::addSnapshot, this::addPayload, () -> readFinished = true);
        }
        report.setReadingFeed(report.getUnconfirmedCopy() && !readFinished);
        for (ShardPosition position : report.getUnconfirmedCopy() ? storedPositions.values() : appliedPositions) {
            report.addPublishedEntries(PublishedEntry.newBuilder()
                    .setShard(position.getShard())
                    .setPublicationIndex(position.getLastIndex())
                    .setTerm(position.getLastTerm()));
        }
    }

    private void addSnapshot(ByteString content) {
        Messages.parseMessage(FeedSnapshot.parser(), content)
                .getSequencer()
                .getShardsList()
                .forEach(this::addPosition);
    }

    private void addPayload(ByteString payload) {
        PublicationReader entry = new WireFeedEntry(payload).readPublication(null);
        while (entry.readEntry()) {
            addPosition(ShardPosition.newBuilder()
                    .setShard(entry.getShard())
                    .setLastIndex(entry.getIndex())
                    .setLastTerm(entry.readTerm())
                    .build());
        }
    }

    private void addPosition(ShardPosition position) {
        storedPositions.merge(
                position.getShard(),
                position,
                (stored, added) -> added.getLastIndex() > stored.getLastIndex() ? added : stored);
    }
}
