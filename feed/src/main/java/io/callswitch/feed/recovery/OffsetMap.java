package io.callswitch.feed.recovery;

import io.callswitch.feed.EventBatch;
import io.callswitch.feed.JournalPage;
import io.callswitch.feed.LiveCallsSnapshot;
import io.callswitch.feed.proto.FeedRestart;
import io.callswitch.feed.proto.OffsetHistory;
import io.callswitch.protocol.Generations;
import java.util.List;

/**
 * The relation between public offsets and those of the event store, which are equal until the feed is recovered. The
 * lost replicas may have delivered other events under the offsets beyond the seed's end. So a recovery moves the
 * retained events to a range that was never used, and an old offset is valid only if it names one of those events.
 */
public record OffsetMap(OffsetHistory history) {
    public int getGeneration() {
        return history.getRestartsCount() == 0
                ? 0
                : history.getRestartsList().getLast().getGeneration();
    }

    public long toStored(long publicOffset) {
        return publicOffset - history.getShift();
    }

    public long toPublic(long storedOffset) {
        return storedOffset + history.getShift();
    }

    public EventBatch toStoredBatch(EventBatch batch) {
        return batch.withFirstOffset(toStored(batch.getFirstOffset()));
    }

    public EventBatch toPublicBatch(EventBatch batch) {
        return batch.withFirstOffset(toPublic(batch.getFirstOffset()));
    }

    public JournalPage toPublicPage(JournalPage page) {
        List<JournalPage.Entry> entries = page.entries().stream()
                .map(entry -> new JournalPage.Entry(toPublic(entry.offset()), entry.event()))
                .toList();
        return new JournalPage(entries, page.hasMore(), page.truncated(), page.successors());
    }

    public LiveCallsSnapshot toPublicSnapshot(LiveCallsSnapshot snapshot) {
        return new LiveCallsSnapshot(toPublic(snapshot.offset()), snapshot.calls(), snapshot.descendants());
    }

    /** Returns the current offset of an earlier generation's {@code offset}, if nothing after it is lost, or else {@code offset}. */
    public long translateOffset(long offset) {
        for (FeedRestart restart : history.getRestartsList()) {
            long storedOffset = offset - restart.getPreviousShift();
            if (restart.getGeneration() > history.getLossGeneration()
                    && storedOffset >= 0
                    && storedOffset <= restart.getStoredEndOffset()) {
                return toPublic(storedOffset);
            }
        }
        return offset;
    }

    /** Returns the map of a generation that starts after the public {@code endOffset}. */
    public OffsetMap addRestart(int generation, long endOffset) {
        return new OffsetMap(history.toBuilder()
                .addRestarts(FeedRestart.newBuilder()
                        .setGeneration(generation)
                        .setPreviousShift(history.getShift())
                        .setStoredEndOffset(toStored(endOffset)))
                .setShift(Generations.getOffsetBase(generation))
                .build());
    }

    /** Returns a map whose offsets are higher by {@code distance}, and which translates no earlier offset. */
    public OffsetMap addLoss(long distance) {
        return new OffsetMap(history.toBuilder()
                .setShift(history.getShift() + distance)
                .setLossGeneration(getGeneration())
                .build());
    }
}
