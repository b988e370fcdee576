package io.callswitch.shard.publication;

import io.callswitch.protocol.PublicationBuilder;
import io.callswitch.shard.state.Backlog;
import io.callswitch.shard.state.WireEntry;
import java.util.ArrayDeque;

/**
 * Publishes a shard's events from a follower in the site of the feed's leader. That follower knows of a commit a round trip before
 * the distant owner's publication could arrive.
 *
 * <p><b>Safety.</b> It gets only applied entries, which are committed, so each has the same events in every replica that will ever hold
 * its {@code index}. It derives {@code previousIndex} from the same entries as the owner's backlog does. So its publication equals the
 * owner's, and the feed takes whichever copy first follows the shard's last index. The log is compacted only through what the feed has
 * reported to an owner.
 *
 * <p><b>Progress</b> never depends on it. The owner tells the feed of each entry that it does not send, and resends any that the feed
 * then lacks. See {@link ShardPublisher}.
 */
public final class FollowerPublisher {
    /** Covers the entries that are committed while the owner's publication of an earlier one is in transit. */
    private static final int MAX_RETAINED_BYTES = 128 << 10;

    private final FeedChannel channel;
    private final int shard;
    private final ArrayDeque<RecentEntry> recentEntries = new ArrayDeque<>();
    private long retainedBytes;
    private long lastEventIndex;

    private record RecentEntry(long previousIndex, long index, WireEntry entry) {}

    /** {@code lastEventIndex} is that of the backlog, with every entry that the replica has received. */
    public FollowerPublisher(FeedChannel channel, int shard, long lastEventIndex) {
        this.channel = channel;
        this.shard = shard;
        this.lastEventIndex = lastEventIndex;
    }

    /** Takes each applied entry, in order. */
    public void publishEntry(long index, WireEntry entry) {
        long previousIndex = lastEventIndex;
        lastEventIndex = Backlog.computeLastEventIndex(lastEventIndex, index, entry);
        if (entry.getEventCount() == 0) {
            return;
        }
        recentEntries.add(new RecentEntry(previousIndex, index, entry));
        sendEntry(recentEntries.getLast());
        retainedBytes += entry.getSizeBytes();
        while (retainedBytes > MAX_RETAINED_BYTES) {
            retainedBytes -= recentEntries.remove().entry().getSizeBytes();
        }
    }

    /** Without this, the follower would stay ahead of the feed for good once the feed had missed one of its entries. */
    public void resendAfter(long index) {
        boolean found = false;
        for (RecentEntry recent : recentEntries) {
            found |= recent.previousIndex() == index;
            if (found) {
                sendEntry(recent);
            }
        }
    }

    private void sendEntry(RecentEntry recent) {
        PublicationBuilder publication = channel.obtainFollowerPublication();
        if (publication != null) {
            ShardPublisher.addEntry(publication, shard, recent.previousIndex(), recent.index(), recent.entry());
        }
    }
}
