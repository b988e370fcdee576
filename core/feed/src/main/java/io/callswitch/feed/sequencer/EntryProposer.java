package io.callswitch.feed.sequencer;

import com.google.protobuf.ByteString;
import io.callswitch.feed.FeedSettings;
import io.callswitch.feed.codec.FeedEntries;
import io.callswitch.feed.proto.FeedEntry;
import io.callswitch.feed.proto.OperationBatch;
import io.callswitch.feed.proto.RecoveryStep;
import io.callswitch.feed.proto.Retention;
import io.callswitch.protocol.PublicationBuilder;
import io.callswitch.protocol.PublishedEntry;
import io.callswitch.replication.ReplicatedLog;
import io.callswitch.runtime.CycleEndTask;
import io.callswitch.runtime.Scheduler;
import io.callswitch.runtime.Worker;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Packs what the leader of one term receives in a cycle into one entry. */
public final class EntryProposer {
    private static final int MAX_ENTRY_BYTES = 192 << 10;
    private static final int MAX_QUEUED_BYTES = 32 << 20;
    private static final int MAX_COMPRESSING_ENTRIES = 32;

    /** At a high rate, input waits this long for more, because each entry costs wake-ups, a sync and socket writes. */
    private static final long COMPRESSION_INTERVAL_MICROS = 2_000;

    private static final long RATE_WINDOW_MICROS = 100_000;

    private static final long MICROS_PER_SECOND = 1_000_000;

    private final Scheduler scheduler;
    private final ReplicatedLog log;
    private final long term;
    private final long clockOffsetMicros;
    private final FeedSettings settings;
    private final Worker compressor;
    private final BooleanSupplier canStoreEvents;
    private final CycleEndTask proposal;
    private final ArrayDeque<PublishedEntry> shardEntries = new ArrayDeque<>();
    private final PublicationBuilder publication = new PublicationBuilder();
    private final ArrayDeque<OperationBatch> operationBatches = new ArrayDeque<>();
    private final Map<String, BatchIdentity> lastBatchesByNode = new HashMap<>();
    private final Set<RecoveryStep> recoverySteps = new LinkedHashSet<>();
    private final ArrayDeque<ByteString> payloads = new ArrayDeque<>();
    private final ArrayDeque<CompressedEntry> unappliedEntries = new ArrayDeque<>();
    private @Nullable Retention retention;
    private long queuedBytes;
    private long windowStartMicros;
    private long windowBytes;
    private boolean rateHigh;
    private int compressingCount;
    private Scheduler.@Nullable Timer compressionDelay;

    public EntryProposer(
            Scheduler scheduler,
            ReplicatedLog log,
            long clockOffsetMicros,
            FeedSettings settings,
            Worker compressor,
            BooleanSupplier canStoreEvents) {
        this.scheduler = scheduler;
        this.log = log;
        this.clockOffsetMicros = clockOffsetMicros;
        this.settings = settings;
        this.compressor = compressor;
        this.canStoreEvents = canStoreEvents;
        term = log.getTerm();
        windowStartMicros = scheduler.getMonotonicMicros();
        proposal = new CycleEndTask(scheduler, this::proposeEntries);
    }

    /** Returns whether the caller must drop its input, which the sender then resends. */
    public boolean isFull() {
        return queuedBytes >= MAX_QUEUED_BYTES;
    }

    public void addShardEntry(PublishedEntry entry) {
        shardEntries.add(entry);
        queuedBytes += entry.events().size();
        proposal.requestRun();
    }

    /** Queues {@code batch}, unless it repeats the last one of its node. */
    public void addOperations(OperationBatch batch) {
        var identity = new BatchIdentity(batch.getBatchId(), batch.getPreviousBatchCount());
        if (!identity.equals(lastBatchesByNode.put(batch.getNodeId(), identity))) {
            operationBatches.add(batch);
            queuedBytes += batch.getSerializedSize();
            proposal.requestRun();
        }
    }

    public void setRetention(Retention nextRetention) {
        retention = nextRetention;
        proposal.requestRun();
    }

    public void addRecoveryStep(RecoveryStep.Builder step) {
        recoverySteps.add(step.build());
        proposal.requestRun();
    }

    /** Proposes the input that waited for room in the log or the event store. */
    public void resumeProposals() {
        if (!payloads.isEmpty() || hasInput()) {
            proposal.requestRun();
        }
    }

    /** Returns the plain events of the {@code payload} that is being applied, or null if it was not compressed here. */
    public @Nullable ByteString takePlainEvents(ByteString payload) {
        CompressedEntry oldest = unappliedEntries.peek();
        return oldest != null && oldest.payload().equals(payload)
                ? unappliedEntries.remove().plainEvents()
                : null;
    }

    private boolean hasInput() {
        return !shardEntries.isEmpty() || !operationBatches.isEmpty() || retention != null || !recoverySteps.isEmpty();
    }

    private void proposeEntries() {
        while ((!payloads.isEmpty() || canTakeEntry())
                && log.getTerm() == term
                && log.canPropose()
                && canStoreEvents.getAsBoolean()) {
            if (!payloads.isEmpty()) {
                log.propose(payloads.remove());
            } else if (isRateHigh() || compressingCount > 0) {
                compressEntry(takeEntry().build());
            } else {
                log.propose(FeedEntries.encodeEntry(takeEntry()));
            }
        }
    }

    /** Input that arrives during a compression waits for its end and for the interval, unless it fills an entry. */
    private boolean canTakeEntry() {
        return (compressingCount == 0 && compressionDelay == null)
                ? hasInput()
                : compressingCount < MAX_COMPRESSING_ENTRIES && queuedBytes >= MAX_ENTRY_BYTES;
    }

    private void compressEntry(FeedEntry entry) {
        compressingCount++;
        if (compressionDelay != null) {
            compressionDelay.cancel();
        }
        compressionDelay = scheduler.schedule(COMPRESSION_INTERVAL_MICROS, () -> {
            compressionDelay = null;
            resumeProposals();
        });
        compressor.submit(() -> FeedEntries.encodeCompressed(entry), payload -> {
            compressingCount--;
            payloads.add(payload);
            unappliedEntries.add(
                    new CompressedEntry(payload, entry.getPublication().getEvents()));
            proposal.requestRun();
        });
    }

    private FeedEntry.Builder takeEntry() {
        var entry = FeedEntry.newBuilder()
                .setTimeMicros(scheduler.getMonotonicMicros() + clockOffsetMicros)
                .setMaxHoldbackBytes(settings.maxHoldbackBytes());
        long entryBytes = 0;
        while (entryBytes < MAX_ENTRY_BYTES && !operationBatches.isEmpty()) {
            entryBytes += operationBatches.element().getSerializedSize();
            entry.addOperationBatches(operationBatches.remove());
        }
        while (entryBytes < MAX_ENTRY_BYTES && !shardEntries.isEmpty()) {
            entryBytes += shardEntries.element().events().size();
            publication.addEntry(shardEntries.remove());
        }
        entry.setPublication(publication.takePublication());
        queuedBytes -= entryBytes;
        entry.addAllRecoverySteps(recoverySteps);
        recoverySteps.clear();
        if (retention != null) {
            entry.setRetention(retention);
            retention = null;
        }
        windowBytes += entryBytes;
        return entry;
    }

    /** Returns whether the rate of the last complete window calls for compression. */
    private boolean isRateHigh() {
        long elapsedMicros = scheduler.getMonotonicMicros() - windowStartMicros;
        if (elapsedMicros >= RATE_WINDOW_MICROS) {
            rateHigh = windowBytes * MICROS_PER_SECOND / elapsedMicros > settings.maxPlainBytesPerSecond();
            windowStartMicros += elapsedMicros;
            windowBytes = 0;
        }
        return rateHigh;
    }

    private record CompressedEntry(ByteString payload, ByteString plainEvents) {}

    private record BatchIdentity(long batchId, long previousBatchCount) {}
}
