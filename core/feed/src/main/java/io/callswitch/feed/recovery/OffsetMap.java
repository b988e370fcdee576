package io.callswitch.feed.recovery;

import com.google.protobuf.ByteString;
import io.callswitch.feed.EventBatch;
import io.callswitch.feed.JournalPage;
import io.callswitch.feed.LiveCallsSnapshot;
import io.callswitch.feed.codec.FeedEntryBuilder;
import io.callswitch.feed.proto.FeedGeneration;
import io.callswitch.feed.proto.FeedMessage;
import io.callswitch.feed.proto.OffsetBase;
import io.callswitch.feed.proto.OffsetHistory;
import io.callswitch.feed.proto.RecoveryStep;
import io.callswitch.protocol.Groups;
import io.callswitch.protocol.recovery.CounterRange;
import io.callswitch.protocol.recovery.Generation;
import io.callswitch.replication.Replication;
import io.callswitch.replication.proto.RecoveryCause;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The relation between public offsets and those of the event store, which count from 1. A new cluster starts its
 * public offsets in a range that no earlier cluster has used. After a recovery, the lost replicas may have delivered
 * other events under the offsets beyond the seed's end. So a recovery moves the retained events to such a range too, and
 * an old offset is valid only if it names one of those events.
 */
public record OffsetMap(OffsetHistory history) {
    /** Bounds the outage that a large restore adds, below the readiness timeout of {@code up}. */
    private static final long MAX_BASE_DELAY_MICROS = 60_000_000;

    /** Release 0.1.0 shifted the offsets by this distance times the generation's number. */
    private static final long LEGACY_SHIFT_PER_GENERATION = 10_000_000_000_000L;

    /** Returns the first payload of a new cluster's feed. It has no base, because one genesis can be deployed twice. */
    public static ByteString createGenesisPayload() {
        var entry = new FeedEntryBuilder(/* maxHoldbackBytes= */ 0);
        entry.addRecoveryStep(RecoveryStep.newBuilder().setNewCluster(true).build());
        return entry.takePayload(/* timeMicros= */ 0);
    }

    public Generation getGeneration() {
        return history.getGenerationsCount() == 0
                ? Generation.INITIAL
                : new Generation(history.getGenerationsList().getLast().getGeneration());
    }

    /** Returns whether the next entry of {@code term} moves the offsets. Until then, no client may see them. */
    public boolean needsBase(long term) {
        return history.getBasePending() || getGeneration().isBefore(Generation.ofTerm(term));
    }

    /**
     * Returns how long the leader must wait between {@link #planBase} and its first entry. The clock has then passed the offsets of
     * {@code eventCount} restored events, so that another restore of the same backup starts above them.
     */
    public long getBaseDelayMicros(long eventCount) {
        return history.getBasePending() ? Math.min(eventCount, MAX_BASE_DELAY_MICROS) : 0;
    }

    /** Returns the step with which the leader starts its term if {@link #needsBase}. */
    public RecoveryStep.Builder planBase(long endOffset, Replication replication, RandomGenerator random) {
        long wallMicros = replication.getClusterTimeMicros();
        return RecoveryStep.newBuilder()
                .setOffsetBase(OffsetBase.newBuilder()
                        .setFloorOffset(
                                CounterRange.OFFSETS.chooseBase(endOffset, history.getLead(), wallMicros, random))
                        .setWallMicros(wallMicros)
                        .setEarlierOffsetsAmbiguous(
                                replication.getRecovery().getCause(Groups.FEED) == RecoveryCause.FORCED));
    }

    /** Returns the map in which the events of an entry with the recovery {@code steps} get their offsets. For most entries that is this map. */
    public OffsetMap applyEntry(long term, List<RecoveryStep> steps, long floorOffset, long endOffset) {
        if (needsBase(term)) {
            return applyBase(Generation.ofTerm(term), steps, toStored(floorOffset), toStored(endOffset));
        }
        return !steps.isEmpty() && steps.getFirst().getNewCluster()
                ? new OffsetMap(history.toBuilder().setBasePending(true).build())
                : this;
    }

    /** Until a replica has applied a recovery, its store may hold events that the recovery has replaced. */
    public boolean wouldCopySupersededEvents(FeedMessage message) {
        var senderGeneration = new Generation(message.getGeneration());
        return (message.hasCopyRequest() && getGeneration().isBefore(senderGeneration))
                || (message.hasCopyReply() && senderGeneration.isBefore(getGeneration()));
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
        return new JournalPage(entries, page.hasMore(), page.truncated(), page.successors(), page.tenant());
    }

    public LiveCallsSnapshot toPublicSnapshot(LiveCallsSnapshot snapshot) {
        return new LiveCallsSnapshot(toPublic(snapshot.offset()), snapshot.calls(), snapshot.descendants());
    }

    /**
     * Returns the current value of an earlier generation's {@code offset}, or of 0 for the beginning, if nothing after it
     * is lost. Any other {@code offset} is returned unchanged.
     */
    public long translateOffset(long offset) {
        if (offset == 0 && history.getLossGeneration() == 0) {
            return toPublic(0);
        }
        for (FeedGeneration start : history.getGenerationsList()) {
            long storedOffset = offset - start.getPreviousShift();
            if (start.getGeneration() > Math.max(history.getLossGeneration(), history.getForcedGeneration())
                    && storedOffset >= 0
                    && storedOffset <= start.getStoredEndOffset()) {
                return toPublic(storedOffset);
            }
        }
        return offset;
    }

    /** Returns a map whose offsets are higher by {@code distance}, and which translates no earlier offset. */
    public OffsetMap addLoss(long distance) {
        return new OffsetMap(history.toBuilder()
                .setShift(history.getShift() + distance)
                .setLead(history.getLead() + distance)
                .setLossGeneration(getGeneration().number())
                .build());
    }

    private OffsetMap applyBase(
            Generation generation, List<RecoveryStep> steps, long storedFloorOffset, long storedEndOffset) {
        OffsetHistory.Builder next = history.toBuilder().clearBasePending();
        if (getGeneration().isBefore(generation)) {
            next.addGenerations(FeedGeneration.newBuilder()
                    .setGeneration(generation.number())
                    .setPreviousShift(history.getShift())
                    .setStoredEndOffset(storedEndOffset));
        }
        if (steps.isEmpty() || !steps.getFirst().hasOffsetBase()) {
            return new OffsetMap(next.setShift(generation.number() * LEGACY_SHIFT_PER_GENERATION)
                    .build());
        }
        OffsetBase base = steps.getFirst().getOffsetBase();
        if (base.getEarlierOffsetsAmbiguous()) {
            next.setForcedGeneration(generation.number());
        }
        long shift = base.getFloorOffset() - storedFloorOffset;
        return new OffsetMap(next.setShift(shift)
                .setLead(CounterRange.OFFSETS.computeLead(storedEndOffset + shift, base.getWallMicros()))
                .build());
    }
}
