package io.callswitch.shard.loop;

import com.google.protobuf.ByteString;
import io.callswitch.protocol.recovery.Generation;
import io.callswitch.replication.StateMachine;
import io.callswitch.replication.proto.RecoveryCause;
import io.callswitch.storage.proto.LogEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A shard's {@link ReplicatedLog} as its loop sees it. Each call is posted to the shard's {@link ShardProxy}, which states why that is
 * safe, and each getter returns what the proxy last posted.
 */
public final class ShardLog {
    /** The log's own limits count only what it has received, so this bounds how far they are exceeded. */
    private static final int MAX_UNAPPENDED_BYTES = 256 << 10;

    private final LoopLink link;
    private final ShardProxy proxy;
    private final int groupId;
    /** The payloads of this leadership that are not committed yet, oldest first. */
    private final Queue<ByteString> proposals = new ArrayDeque<>();

    private @Nullable StateMachine machine;
    private @Nullable ProposalBatch openBatch;
    private Status status;
    /** The term in which the state machine leads, or 0. */
    private long ledTerm;

    private boolean electedByTransfer;
    private boolean paused;
    private boolean resumeRequested;
    /** The size of the proposals whose append the proxy has not reported. */
    private long unappendedBytes;
    /** The part of {@link #unappendedBytes} for which no report is requested yet. */
    private long unreportedBytes;

    record Status(long term, long snapshotIndex, boolean caughtUp, RecoveryCause recoveryCause) {}

    ShardLog(LoopLink link, ShardProxy proxy, int groupId, Status status) {
        this.link = link;
        this.proxy = proxy;
        this.groupId = groupId;
        this.status = status;
    }

    public int getGroupId() {
        return groupId;
    }

    public long getTerm() {
        return status.term();
    }

    /** The log may have been compacted further. A read of such an entry returns none, and updates this index. */
    public long getSnapshotIndex() {
        return status.snapshotIndex();
    }

    public boolean isCaughtUp() {
        return status.caughtUp();
    }

    /** Returns the cause of a recovered shard's latest generation. */
    public RecoveryCause getRecoveryCause() {
        return status.recoveryCause();
    }

    public boolean wasElectedByTransfer() {
        return electedByTransfer;
    }

    public boolean canPropose() {
        return ledTerm != 0 && !paused && unappendedBytes < MAX_UNAPPENDED_BYTES;
    }

    /** If this leader cannot propose now, {@link StateMachine#onProposalsResumed} is called once it can. */
    public void requestResumeCallback() {
        resumeRequested |= !canPropose();
    }

    /** Appends {@code payload}, which must never change. The state machine gets this leadership's committed payloads in this order. */
    public void propose(ByteString payload) {
        if (ledTerm == 0) {
            throw new IllegalStateException(
                    "Shard %d cannot propose: it is not led in term %d".formatted(groupId, getTerm()));
        }
        proposals.add(payload);
        unappendedBytes += payload.size();
        ProposalBatch batch = openBatch;
        if (batch == null || !link.isOpenCoreTask(batch)) {
            batch = new ProposalBatch(ledTerm);
            openBatch = batch;
            link.postToCore(batch);
        }
        batch.payloads.add(payload);
        unreportedBytes += payload.size();
        if (unappendedBytes >= MAX_UNAPPENDED_BYTES / 2) {
            batch.reportedBytes += unreportedBytes;
            unreportedBytes = 0;
        }
    }

    /** See {@link ReplicatedLog#confirmLeadership}. */
    public void confirmLeadership(Consumer<Boolean> callback) {
        long term = ledTerm;
        link.postToCore(() -> proxy.confirmLeadership(term, link.callOnLoop(callback)));
    }

    /** See {@link ReplicatedLog#readAppliedEntries}. */
    public void readAppliedEntries(long firstIndex, int maxBytes, Consumer<List<LogEntry>> callback) {
        link.postToCore(() -> proxy.readAppliedEntries(firstIndex, maxBytes, link.callOnLoop(callback)));
    }

    /** Reads the latest snapshot, whose index is at least {@link #getSnapshotIndex}. That must be above 0. */
    public void readSnapshot(Consumer<ByteString> callback) {
        link.postToCore(() -> proxy.readSnapshot(link.callOnLoop(callback)));
    }

    /** See {@link ReplicatedLog#requestPromptCommit}. */
    public void requestPromptCommit() {
        link.postToCore(proxy::requestPromptCommit);
    }

    public void requestSnapshot() {
        link.postToCore(proxy::requestSnapshot);
    }

    /** Lets the core thread know, for the node's readiness, the latest recovery that the state has finished. */
    public void setReconciledGeneration(Generation generation) {
        link.postToCore(() -> proxy.setReconciledGeneration(generation));
    }

    void start(Function<ShardLog, StateMachine> factory) {
        machine = factory.apply(this);
    }

    StateMachine getMachine() {
        return Objects.requireNonNull(machine);
    }

    void setStatus(Status newStatus) {
        status = newStatus;
    }

    void startLeadership(long term, boolean byTransfer) {
        ledTerm = term;
        electedByTransfer = byTransfer;
        paused = false;
        getMachine().onLeadershipAcquired(term);
    }

    void endLeadership() {
        ledTerm = 0;
        proposals.clear();
        getMachine().onLeadershipLost();
    }

    /** Applies the oldest {@code count} proposals, which have consecutive indexes. */
    void commitProposals(long firstIndex, int count) {
        for (int offset = 0; offset < count; offset++) {
            getMachine().applyEntry(firstIndex + offset, ledTerm, proposals.remove());
        }
    }

    void setPaused(boolean newPaused) {
        paused = newPaused;
        resumeIfRequested();
    }

    private void resumeIfRequested() {
        if (resumeRequested && canPropose()) {
            resumeRequested = false;
            getMachine().onProposalsResumed();
        }
    }

    /** Consecutive proposals. The core thread runs it. */
    private final class ProposalBatch implements Runnable {
        final long term;
        final List<ByteString> payloads = new ArrayList<>();
        /** The size of the proposals, through this batch, whose append is reported. Most batches report none. */
        long reportedBytes;

        ProposalBatch(long term) {
            this.term = term;
        }

        @Override
        public void run() {
            proxy.appendProposals(term, payloads);
            if (reportedBytes > 0) {
                link.postToLoop(() -> {
                    unappendedBytes -= reportedBytes;
                    resumeIfRequested();
                });
            }
        }
    }
}
