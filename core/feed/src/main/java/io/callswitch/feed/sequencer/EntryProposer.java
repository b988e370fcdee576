package io.callswitch.feed.sequencer;

import com.google.protobuf.ByteString;
import io.callswitch.feed.FeedSettings;
import io.callswitch.feed.codec.FeedEntryBuilder;
import io.callswitch.feed.proto.OperationBatch;
import io.callswitch.feed.proto.RecoveryStep;
import io.callswitch.feed.proto.Retention;
import io.callswitch.protocol.PublicationReader;
import io.callswitch.replication.ReplicatedLog;
import io.callswitch.runtime.CycleEndTask;
import io.callswitch.runtime.Scheduler;
import io.callswitch.runtime.Worker;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Packs what the leader of one term receives in a round into one entry, or into several if it exceeds their size. */
public final class EntryProposer {
    private static final int MAX_ENTRY_BYTES = 192 << 10;
    private static final int MAX_QUEUED_BYTES = 32 << 20;
    private static final long RATE_WINDOW_MICROS = 100_000;
    private static final long MICROS_PER_SECOND = 1_000_000;

    private final Scheduler scheduler;
    private final ReplicatedLog log;
    private final long term;
    private final long clockOffsetMicros;
    private final FeedSettings settings;
    private final List<Worker> compressors;
    private final BooleanSupplier canStoreEvents;
    private final CycleEndTask proposal;
    private final RoundGatherer gatherer;
    private final FeedEntryBuilder openEntry;
    private final Map<String, BatchIdentity> lastBatchesByNode = new HashMap<>();

    /** The entries that wait for their compression, or for room in the log or the event store. */
    private final ArrayDeque<ClosedEntry> closedEntries = new ArrayDeque<>();

    /** The plain events of each unapplied entry that was compressed here. */
    private final Long2ObjectMap<byte[]> plainEventsByIndex = new Long2ObjectOpenHashMap<>();

    /** The size of the entries that are closed and not proposed. */
    private long queuedBytes;

    private long windowStartMicros;
    private long windowBytes;
    private boolean rateHigh;
    private int compressingCount;
    private int compressorIndex;

    public EntryProposer(
            Scheduler scheduler,
            ReplicatedLog log,
            long clockOffsetMicros,
            FeedSettings settings,
            List<Worker> compressors,
            BooleanSupplier canStoreEvents) {
        this.scheduler = scheduler;
        this.log = log;
        this.clockOffsetMicros = clockOffsetMicros;
        this.settings = settings;
        this.compressors = compressors;
        this.canStoreEvents = canStoreEvents;
        term = log.getTerm();
        windowStartMicros = scheduler.getMonotonicMicros();
        proposal = new CycleEndTask(scheduler, this::proposeEntries);
        gatherer = new RoundGatherer(scheduler, scheduler.getMinRoundIntervalMicros(), proposal::requestRun);
        openEntry = new FeedEntryBuilder(settings.maxHoldbackBytes());
    }

    /** Returns whether the caller must drop its input, which the sender then resends. */
    public boolean isFull() {
        return queuedBytes >= MAX_QUEUED_BYTES;
    }

    /** Copies the current entry of {@code entry}. {@link #finishPublication} must follow the last one of a message. */
    public void addShardEntry(PublicationReader entry) {
        closeEntryIfFull();
        openEntry.addShardEntry(entry);
    }

    public void finishPublication(String senderId, long senderRoundMicros, boolean distant) {
        gatherer.onPublication(senderId, senderRoundMicros, distant);
        proposal.requestRun();
    }

    /** Queues {@code batch}, unless it repeats the last one of its node. */
    public void addOperations(OperationBatch batch) {
        var identity = new BatchIdentity(batch.getBatchId(), batch.getPreviousBatchCount());
        if (!identity.equals(lastBatchesByNode.put(batch.getNodeId(), identity))) {
            closeEntryIfFull();
            openEntry.addOperations(batch);
            proposal.requestRun();
        }
    }

    public void setRetention(Retention retention) {
        openEntry.setRetention(retention);
        proposal.requestRun();
    }

    public void addRecoveryStep(RecoveryStep.Builder step) {
        openEntry.addRecoveryStep(step.build());
        proposal.requestRun();
    }

    /** Proposes the input that waited for room in the log or the event store. */
    public void resumeProposals() {
        if (!closedEntries.isEmpty() || !openEntry.isEmpty()) {
            proposal.requestRun();
        }
    }

    /** Returns the plain events of the entry at {@code index}, which is being applied, or null if it was not compressed here. */
    public byte @Nullable [] takePlainEvents(long index) {
        return plainEventsByIndex.remove(index);
    }

    private void proposeEntries() {
        while (log.getTerm() == term && log.canPropose() && canStoreEvents.getAsBoolean()) {
            ClosedEntry oldest = closedEntries.peek();
            if (oldest != null && oldest.payload != null) {
                queuedBytes -= closedEntries.remove().plainBytes;
                long index = log.propose(oldest.payload);
                if (oldest.plainEvents != null) {
                    plainEventsByIndex.put(index, oldest.plainEvents);
                }
            } else if (compressingCount < compressors.size() && !openEntry.isEmpty() && gatherer.pollEntryDue()) {
                gatherer.onEntryClosed();
                closeEntry();
            } else {
                break;
            }
        }
        log.requestResumeCallback();
    }

    private void closeEntryIfFull() {
        if (openEntry.getByteCount() >= MAX_ENTRY_BYTES) {
            closeEntry();
        }
    }

    private void closeEntry() {
        long nowMicros = scheduler.getMonotonicMicros();
        var entry = new ClosedEntry(openEntry.getByteCount());
        if (sampleHighRate(nowMicros)) {
            compressEntry(entry, openEntry.takeEvents(), openEntry.takePayload(nowMicros + clockOffsetMicros));
        } else {
            entry.payload = openEntry.takePayload(nowMicros + clockOffsetMicros);
        }
        closedEntries.add(entry);
        queuedBytes += entry.plainBytes;
        windowBytes += entry.plainBytes;
    }

    private void compressEntry(ClosedEntry entry, byte[] plainEvents, ByteString payloadWithoutEvents) {
        entry.plainEvents = plainEvents;
        compressorIndex = compressingCount++ == 0 ? 0 : (compressorIndex + 1) % compressors.size();
        compressors
                .get(compressorIndex)
                .submit(() -> FeedEntryBuilder.appendCompressedEvents(payloadWithoutEvents, plainEvents), payload -> {
                    compressingCount--;
                    entry.payload = payload;
                    proposal.requestRun();
                });
    }

    /** Returns whether the rate calls for compression. The current window counts too, for the backlog that a new leader gets. */
    private boolean sampleHighRate(long nowMicros) {
        long elapsedMicros = nowMicros - windowStartMicros;
        if (elapsedMicros >= RATE_WINDOW_MICROS) {
            rateHigh = windowBytes * MICROS_PER_SECOND / elapsedMicros > settings.maxPlainBytesPerSecond();
            windowStartMicros = nowMicros;
            windowBytes = 0;
        }
        return rateHigh || windowBytes * MICROS_PER_SECOND / RATE_WINDOW_MICROS > settings.maxPlainBytesPerSecond();
    }

    private record BatchIdentity(long batchId, long previousBatchCount) {}

    private static final class ClosedEntry {
        final int plainBytes;

        /** Null during the compression. */
        @Nullable
        ByteString payload;

        byte @Nullable [] plainEvents;

        ClosedEntry(int plainBytes) {
            this.plainBytes = plainBytes;
        }
    }
}
