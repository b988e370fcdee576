package io.callswitch.replication.raft;

import com.google.protobuf.ByteString;
import io.callswitch.replication.proto.GroupMessage;
import io.callswitch.replication.proto.SnapshotChunk;
import io.callswitch.replication.proto.SnapshotReply;
import io.callswitch.storage.GroupStore.SnapshotHeader;
import org.jspecify.annotations.Nullable;

/** One transfer of the leader's snapshot to one member, with one chunk in flight and a limited rate. */
final class SnapshotSender {
    private static final int PROBE_TICKS = 2;

    /** The ticks without progress after which the transfer gives its slot to the next one. */
    private static final int TIMEOUT_TICKS = 20;

    private static final long BUDGET_RETRY_MICROS = 20_000;

    private final GroupContext group;
    private final Replicator replicator;
    private final NodeContext node;
    private final long transferId;
    private SnapshotHeader header;
    private @Nullable ByteString content;
    private @Nullable Runnable slotRelease;
    private int confirmedBytes;
    private int stalledTicks;
    private boolean probing;
    private boolean stopped;

    SnapshotSender(GroupContext group, Replicator replicator) {
        this.group = group;
        this.replicator = replicator;
        this.node = group.getNode();
        this.transferId = node.scheduler.getRandom().nextLong();
        this.header = group.getLog().getStore().getSnapshotHeader();
        node.snapshotTransfers.submitJob(this::readSnapshot);
    }

    boolean isCoveredBy(long matchIndex) {
        return matchIndex >= header.index();
    }

    void stop() {
        stopped = true;
        content = null;
        if (slotRelease != null) {
            slotRelease.run();
            slotRelease = null;
        }
    }

    void handleReply(SnapshotReply reply) {
        if (reply.getTransferId() != transferId || content == null) {
            return;
        }
        boolean progressed = reply.getReceivedBytes() > confirmedBytes;
        if (progressed || probing) {
            probing = false;
            confirmedBytes = reply.getReceivedBytes();
            stalledTicks = progressed ? 0 : stalledTicks;
            if (confirmedBytes < content.size()) {
                var settings = node.settings.snapshots();
                long delayMicros = settings.chunkBytes() * 1_000_000L / settings.transferBytesPerSecond();
                node.scheduler.schedule(delayMicros, () -> sendChunk(settings.chunkBytes()));
            }
        }
    }

    /** Asks an unresponsive receiver for its offset with an empty chunk. Returns false once the transfer has timed out. */
    boolean onTick() {
        if (content != null && ++stalledTicks % PROBE_TICKS == 0) {
            probing = true;
            sendChunk(0);
        }
        return stalledTicks < TIMEOUT_TICKS;
    }

    private void readSnapshot(Runnable completion) {
        if (stopped) {
            completion.run();
            return;
        }
        slotRelease = completion;
        header = group.getLog().getStore().getSnapshotHeader();
        group.getLog().getStore().readSnapshot(snapshot -> {
            if (!stopped) {
                content = snapshot;
                sendChunk(node.settings.snapshots().chunkBytes());
            }
        });
    }

    private void sendChunk(int maxBytes) {
        if (content == null || !replicator.isReachable()) {
            return;
        }
        int length = Math.min(maxBytes, content.size() - confirmedBytes);
        if (length > 0 && replicator.isRateLimited()) {
            if (!node.catchUpBudget.hasCapacity()) {
                stalledTicks = 0;
                node.scheduler.schedule(BUDGET_RETRY_MICROS, () -> sendChunk(maxBytes));
                return;
            }
            node.catchUpBudget.takeBytes(length);
        }
        var chunk = SnapshotChunk.newBuilder()
                .setTransferId(transferId)
                .setIndex(header.index())
                .setTerm(header.term())
                .setConfiguration(header.configuration())
                .setTotalBytes(content.size())
                .setOffset(confirmedBytes)
                .setData(content.substring(confirmedBytes, confirmedBytes + length));
        group.sendMessage(replicator.getPeer(), GroupMessage.newBuilder().setSnapshotChunk(chunk));
    }
}
