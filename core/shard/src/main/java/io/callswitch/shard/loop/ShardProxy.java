package io.callswitch.shard.loop;

import com.google.protobuf.ByteString;
import io.callswitch.protocol.recovery.Generation;
import io.callswitch.replication.GroupRecovery;
import io.callswitch.replication.ReplicatedLog;
import io.callswitch.replication.StateMachine;
import io.callswitch.runtime.DiskBudget;
import io.callswitch.storage.proto.LogEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Stands for a shard's state machine on the core thread, and passes each call to the real one on its loop. A follower's payloads are
 * in {@link PayloadBuffers}, so the real one must copy any that it retains.
 *
 * <p><b>Safety.</b> The state machine gets the same calls in the same order as if it ran here, so its state at a capture is that of the
 * log's applied index. It may act on a leadership that has already ended, as any leader may. Each proposal and confirmation therefore
 * names its term, and has no effect unless that equals {@code ledTerm}. Every proposal of {@code ledTerm} is appended, in order, and a leader
 * applies no other payload. So the n-th payload that commits is the n-th proposal, and only its index needs to return.
 */
public final class ShardProxy implements StateMachine {
    /** A follower applies no more while this much waits for its loop. */
    private static final long MAX_UNAPPLIED_BYTES = 2 << 20;

    private static final int STALL_TICKS = 5;

    private final LoopLink link;
    private final ReplicatedLog log;
    private final GroupRecovery recovery;
    private final DiskBudget disk;
    private final Runnable removalListener;
    /** Its methods are called only in tasks of the loop. */
    private final ShardLog loopLog;

    private ShardLog.Status status;
    private @Nullable EntryBatch openBatch;
    private @Nullable Capture capture;
    private Generation reconciledGeneration = Generation.INITIAL;
    /** The term in which the replica leads, or 0. */
    private long ledTerm;

    private boolean paused;

    /** {@code factory} runs on the loop. */
    public ShardProxy(
            LoopLink link,
            ReplicatedLog log,
            GroupRecovery recovery,
            DiskBudget disk,
            Function<ShardLog, StateMachine> factory,
            Runnable removalListener) {
        this.link = link;
        this.log = log;
        this.recovery = recovery;
        this.disk = disk;
        this.removalListener = removalListener;
        this.status = readStatus();
        this.loopLog = new ShardLog(link, this, log.getGroupId(), status);
        link.postToLoop(() -> loopLog.start(factory));
    }

    public boolean isLeader() {
        return ledTerm != 0;
    }

    /** Returns whether the shard was recovered or restored, and this replica has not applied the end of its reconciliation. */
    public boolean isRecovering() {
        return reconciledGeneration.isBefore(Generation.ofTerm(log.getTerm()));
    }

    /** Runs once a tick, and before each task that depends on the status. */
    public void postStatus() {
        ShardLog.Status current = readStatus();
        if (!current.equals(status)) {
            status = current;
            link.postToLoop(() -> loopLog.setStatus(current));
        }
    }

    @Override
    public void applyEntry(long index, long term, ByteString payload) {
        ByteString copy = ledTerm == 0 ? link.getPayloadBuffers().copyPayload(payload) : null;
        EntryBatch batch = openBatch;
        if (batch == null
                || !link.isOpenLoopTask(batch)
                || batch.term != term
                || batch.firstIndex + batch.count != index) {
            batch = new EntryBatch(index, term);
            openBatch = batch;
            link.postToLoop(batch);
        }
        batch.count++;
        if (copy != null) {
            batch.addPayload(copy);
        }
    }

    @Override
    public boolean canApplyEntry() {
        return ledTerm != 0 || link.getUnappliedBytes().getBytes() < MAX_UNAPPLIED_BYTES;
    }

    @Override
    public boolean retainsPayloads() {
        return false;
    }

    /** {@link #canCompactThrough} is false until the loop has made the capture, so the result is not evaluated before. */
    @Override
    public Supplier<ByteString> captureSnapshot() {
        var started = new Capture();
        capture = started;
        link.postToLoop(() -> started.content = loopLog.getMachine().captureSnapshot());
        return () -> Objects.requireNonNull(started.content).get();
    }

    /** Asks the loop, and returns its answer to an earlier call. An answer of true holds for good. */
    @Override
    public boolean canCompactThrough(long index) {
        Capture asked = Objects.requireNonNull(capture);
        if (asked.compactable) {
            capture = null;
        } else if (!asked.awaitsAnswer) {
            asked.awaitsAnswer = true;
            link.postToLoop(() -> {
                boolean compactable = loopLog.getMachine().canCompactThrough(index);
                link.postToCore(() -> {
                    asked.awaitsAnswer = false;
                    asked.compactable = compactable;
                });
            });
        }
        return asked.compactable;
    }

    @Override
    public void restoreSnapshot(long index, ByteString content) {
        capture = null;
        link.getUnappliedBytes().addPosted(content.size());
        link.postToLoop(() -> {
            loopLog.getMachine().restoreSnapshot(index, content);
            link.getUnappliedBytes().addHandled(content.size());
        });
    }

    @Override
    public void onLeadershipAcquired(long term) {
        ledTerm = term;
        paused = false;
        boolean byTransfer = log.wasElectedByTransfer();
        if (!byTransfer) {
            // A failed node's shards arrive together, with the actions that waited for them, while the core thread
            // commits for all.
            link.getCore().expectBurst();
        }
        postStatus();
        link.postToLoop(() -> loopLog.startLeadership(term, byTransfer));
        pauseIfRefused();
    }

    @Override
    public void onLeadershipLost() {
        ledTerm = 0;
        link.postToLoop(loopLog::endLeadership);
    }

    /** The loop posts {@code callback} after its last proposal. One that has stalled must not keep the shard from moving. */
    @Override
    public void stopProposals(Runnable callback) {
        pauseIfRefused();
        if (link.getDelayTicks() >= STALL_TICKS) {
            callback.run();
        } else {
            link.postToLoop(() -> link.postToCore(callback));
        }
    }

    @Override
    public void onProposalsResumed() {
        paused = false;
        link.postToLoop(() -> loopLog.setPaused(false));
    }

    @Override
    public boolean canAcceptEntries() {
        return !disk.isExhausted();
    }

    @Override
    public void onRemoved() {
        link.postToLoop(() -> loopLog.getMachine().onRemoved());
        removalListener.run();
    }

    void appendProposals(long term, List<ByteString> payloads) {
        if (term == ledTerm) {
            payloads.forEach(log::propose);
            pauseIfRefused();
        }
    }

    void confirmLeadership(long term, Consumer<Boolean> callback) {
        if (term != 0 && term == ledTerm) {
            log.confirmLeadership(callback);
        } else {
            callback.accept(false);
        }
    }

    void readAppliedEntries(long firstIndex, int maxBytes, Consumer<List<LogEntry>> callback) {
        log.readAppliedEntries(firstIndex, maxBytes, entries -> {
            postStatus();
            callback.accept(entries);
        });
    }

    /** Only an owner reads. If its replica was removed meanwhile, there is no snapshot, and the owner needs no answer. */
    void readSnapshot(Consumer<ByteString> callback) {
        if (ledTerm != 0) {
            log.readSnapshot(callback);
        }
    }

    void requestPromptCommit() {
        log.requestPromptCommit();
    }

    void requestSnapshot() {
        log.requestSnapshot();
    }

    void setReconciledGeneration(Generation generation) {
        reconciledGeneration = generation;
    }

    private void pauseIfRefused() {
        if (ledTerm != 0 && !paused && !log.canPropose()) {
            paused = true;
            log.requestResumeCallback();
            link.postToLoop(() -> loopLog.setPaused(true));
        }
    }

    private ShardLog.Status readStatus() {
        return new ShardLog.Status(
                log.getTerm(), log.getSnapshotIndex(), log.isCaughtUp(), recovery.getCause(log.getGroupId()));
    }

    /** The loop writes {@code content} before it answers, and the other fields belong to the core thread. */
    private static final class Capture {
        @Nullable
        Supplier<ByteString> content;

        boolean awaitsAnswer;
        boolean compactable;
    }

    /** Committed entries with consecutive indexes, which have no payloads if they are the loop's own proposals. The loop runs it. */
    private final class EntryBatch implements Runnable {
        final long firstIndex;
        final long term;
        final List<ByteString> payloads = new ArrayList<>();
        int count;
        long sizeBytes;

        EntryBatch(long firstIndex, long term) {
            this.firstIndex = firstIndex;
            this.term = term;
        }

        void addPayload(ByteString payload) {
            payloads.add(payload);
            sizeBytes += payload.size();
            link.getUnappliedBytes().addPosted(payload.size());
        }

        @Override
        public void run() {
            if (payloads.isEmpty()) {
                loopLog.commitProposals(firstIndex, count);
                return;
            }
            for (int offset = 0; offset < count; offset++) {
                loopLog.getMachine().applyEntry(firstIndex + offset, term, payloads.get(offset));
            }
            link.getUnappliedBytes().addHandled(sizeBytes);
        }
    }
}
