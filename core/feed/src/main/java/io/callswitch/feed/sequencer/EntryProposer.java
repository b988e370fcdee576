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
import java.util.ArrayDeque;
import java.util.HashMap;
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
    private final Worker compressor;
    private final BooleanSupplier canStoreEvents;
    private final CycleEndTask proposal;
    private final RoundGatherer gatherer;
    private final FeedEntryBuilder openEntry;
    private final Map<String, BatchIdentity> lastBatchesByNode = new HashMap<>();

    /** The closed entries that wait for room in the log or the event store. */
    private final ArrayDeque<ByteString> payloads = new ArrayDeque<>();

    /** The payload and the plain events of each unapplied entry that was compressed here. */
    private final ArrayDeque<Map.Entry<ByteString, byte[]>> compressedEntries = new ArrayDeque<>();

    /** The size of the entries that are closed and not proposed. */
    private long queuedBytes;

    private long windowStartMicros;
    private long windowBytes;
    private boolean rateHigh;
    private int compressingCount;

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
        gatherer = new RoundGatherer(scheduler, scheduler.getRoundIntervalMicros(), proposal::requestRun);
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

    public void finishPublication(String senderId, long senderRoundMicros) {
        gatherer.onPublication(senderId, senderRoundMicros);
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
        if (!payloads.isEmpty() || !openEntry.isEmpty()) {
            proposal.requestRun();
        }
    }

    /** Returns the plain events of the {@code payload} that is being applied, or null if it was not compressed here. */
    public byte @Nullable [] takePlainEvents(ByteString payload) {
        return !compressedEntries.isEmpty()
                        && compressedEntries.element().getKey().equals(payload)
                ? compressedEntries.remove().getValue()
                : null;
    }

    private void proposeEntries() {
        // Input that arrives during a compression waits for its end, unless it fills an entry.
        while ((!payloads.isEmpty() || (compressingCount == 0 && !openEntry.isEmpty() && gatherer.pollEntryDue()))
                && log.getTerm() == term
                && log.canPropose()
                && canStoreEvents.getAsBoolean()) {
            if (payloads.isEmpty()) {
                gatherer.onEntryClosed();
                closeEntry();
            } else {
                queuedBytes -= payloads.element().size();
                log.propose(payloads.remove());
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
        int plainBytes = openEntry.getByteCount();
        if (sampleHighRate(nowMicros) || compressingCount > 0) {
            byte[] plainEvents = openEntry.takeEvents();
            compressEntry(openEntry.takePayload(nowMicros + clockOffsetMicros), plainEvents);
        } else {
            queuePayload(openEntry.takePayload(nowMicros + clockOffsetMicros));
        }
        windowBytes += plainBytes;
    }

    private void compressEntry(ByteString payloadWithoutEvents, byte[] plainEvents) {
        int plainBytes = payloadWithoutEvents.size() + plainEvents.length;
        compressingCount++;
        queuedBytes += plainBytes;
        compressor.submit(() -> FeedEntryBuilder.appendCompressedEvents(payloadWithoutEvents, plainEvents), payload -> {
            compressingCount--;
            queuedBytes -= plainBytes;
            queuePayload(payload);
            compressedEntries.add(Map.entry(payload, plainEvents));
            proposal.requestRun();
        });
    }

    private void queuePayload(ByteString payload) {
        payloads.add(payload);
        queuedBytes += payload.size();
    }

    /** Returns whether the rate of the last complete window calls for compression. */
    private boolean sampleHighRate(long nowMicros) {
        long elapsedMicros = nowMicros - windowStartMicros;
        if (elapsedMicros >= RATE_WINDOW_MICROS) {
            rateHigh = windowBytes * MICROS_PER_SECOND / elapsedMicros > settings.maxPlainBytesPerSecond();
            windowStartMicros = nowMicros;
            windowBytes = 0;
        }
        return rateHigh;
    }

    private record BatchIdentity(long batchId, long previousBatchCount) {}
}
