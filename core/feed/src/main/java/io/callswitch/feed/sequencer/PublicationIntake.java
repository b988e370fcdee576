package io.callswitch.feed.sequencer;

import io.callswitch.feed.codec.EventHeader;
import io.callswitch.protocol.PublicationReader;
import io.callswitch.protocol.proto.PublicationMessage;
import io.callswitch.protocol.proto.ShardProgress;
import io.callswitch.runtime.Channel;
import io.callswitch.runtime.CycleEndTask;
import io.callswitch.runtime.Environment;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The leader's side of the publication protocol, for one term: selects the entries to propose and reports progress. */
public final class PublicationIntake {
    public static final Channel<PublicationMessage> CHANNEL =
            new Channel<>(Channel.Id.PUBLICATION, PublicationMessage.parser());
    public static final Channel<PublicationMessage> PROGRESS_CHANNEL =
            new Channel<>(Channel.Id.PUBLICATION_PROGRESS, PublicationMessage.parser());

    /** No event waits for a progress report, so reports are paced to save a socket write per owner and commit. */
    private static final long PROGRESS_INTERVAL_MICROS = 50_000;

    /** An owner that sends a backlog waits for reports, so this many bytes of one shard are reported at once. */
    private static final int MAX_UNREPORTED_BYTES = 64 << 10;

    /** An owner leaves its entries to a follower once that has been first with this many in a row. */
    private static final int MIN_FOLLOWER_ENTRY_COUNT = 8;

    private final Environment environment;
    private final Sequencer sequencer;
    private final long maxHoldbackBytes;
    private final Int2ObjectMap<ShardIntake> shards = new Int2ObjectOpenHashMap<>();
    private final List<ShardIntake> pausedShards = new ArrayList<>();
    private final List<ShardIntake> shardsToReport = new ArrayList<>();
    private final CycleEndTask immediateReport;
    private boolean reportScheduled;

    /** Creates the intake. {@code sequencer} has applied every entry of earlier terms. */
    public PublicationIntake(Environment environment, Sequencer sequencer, long maxHoldbackBytes) {
        this.environment = environment;
        this.sequencer = sequencer;
        this.maxHoldbackBytes = maxHoldbackBytes;
        immediateReport = new CycleEndTask(environment.scheduler(), this::sendProgress);
    }

    /** Returns whether the caller must propose {@code entry}. If not, its sender is told where to continue. */
    public boolean acceptEntry(String senderId, PublicationReader entry) {
        ShardIntake shard = getOrAddShard(entry.getShard());
        boolean sameOwner = senderId.equals(shard.ownerId);
        shard.ownerId = senderId;
        if (tryTakeEntry(shard, entry)) {
            shard.followerEntryCount = 0;
            return true;
        }
        if (sameOwner && shard.followerEntryCount > 0 && !entry.isProbe() && entry.getIndex() <= shard.proposedIndex) {
            return false;
        }
        shard.resendRequired |= shard.refusedEvent == null && entry.getPreviousIndex() != shard.proposedIndex;
        reportImmediately(shard);
        return false;
    }

    /** Does the same for an entry from one of the shard's followers. The reports still go to the owner, which alone is responsible. */
    public boolean acceptFollowerEntry(String senderId, PublicationReader entry) {
        ShardIntake shard = getOrAddShard(entry.getShard());
        if (tryTakeEntry(shard, entry)) {
            shard.followerEntryCount = Math.min(shard.followerEntryCount + 1, MIN_FOLLOWER_ENTRY_COUNT);
            return true;
        }
        if (shard.refusedEvent == null
                && entry.getPreviousIndex() > shard.proposedIndex
                && shard.followerRequestIndex != shard.proposedIndex) {
            shard.followerRequestIndex = shard.proposedIndex;
            var request = createProgress(shard).setResendAfterIndex(shard.proposedIndex);
            environment
                    .network()
                    .send(
                            senderId,
                            PROGRESS_CHANNEL,
                            PublicationMessage.newBuilder().addProgress(request).build());
        }
        return false;
    }

    /** Asks the owner for the entry at {@code index}, which it has left to a follower, if that has not arrived. */
    public void checkUnsentEntry(String senderId, int shardNumber, long index) {
        ShardIntake shard = getOrAddShard(shardNumber);
        boolean missing = shard.refusedEvent == null && index > shard.proposedIndex;
        if (missing || !senderId.equals(shard.ownerId)) {
            shard.ownerId = senderId;
            shard.resendRequired |= missing;
            shard.followerEntryCount = 0;
            reportImmediately(shard);
        }
    }

    /** Records the result of {@link Sequencer#takeEntry} for an entry that this intake accepted. */
    public void onEntryApplied(PublicationReader entry, @Nullable EventHeader refusedEvent) {
        ShardIntake shard = shards.get(entry.getShard());
        shard.unreportedBytes += entry.getEventBytes();
        if (shard.unreportedBytes >= MAX_UNREPORTED_BYTES) {
            immediateReport.requestRun();
        }
        shard.unappliedEntryCount--;
        if (refusedEvent != null) {
            shard.refusedEvent = refusedEvent;
            pausedShards.add(shard);
        }
        addToReport(shard);
        if (!reportScheduled) {
            reportScheduled = true;
            environment.scheduler().schedule(PROGRESS_INTERVAL_MICROS, () -> {
                reportScheduled = false;
                sendProgress();
            });
        }
    }

    /** Asks for the events of each paused shard whose next event can now be taken. */
    public void resumeShards() {
        pausedShards.removeIf(this::tryResume);
    }

    public int getPausedShardCount() {
        return pausedShards.size();
    }

    private boolean tryResume(ShardIntake shard) {
        // Waiting for half of the queue keeps every paused shard from resending its backlog for each freed byte.
        if (shard.unappliedEntryCount > 0
                || (shard.refusedEvent != null && !sequencer.canTake(shard.refusedEvent, maxHoldbackBytes / 2))) {
            return false;
        }
        shard.refusedEvent = null;
        shard.proposedIndex = sequencer.getLastIndex(shard.number);
        shard.resendRequired = true;
        shard.followerEntryCount = 0;
        reportImmediately(shard);
        return true;
    }

    private ShardIntake getOrAddShard(int number) {
        ShardIntake shard = shards.get(number);
        if (shard == null) {
            shard = new ShardIntake(number, sequencer.getLastIndex(number));
            shards.put(number, shard);
        }
        return shard;
    }

    private static boolean tryTakeEntry(ShardIntake shard, PublicationReader entry) {
        if (shard.refusedEvent != null || entry.getPreviousIndex() != shard.proposedIndex || entry.isProbe()) {
            return false;
        }
        shard.proposedIndex = entry.getIndex();
        shard.unappliedEntryCount++;
        return true;
    }

    private void reportImmediately(ShardIntake shard) {
        addToReport(shard);
        immediateReport.requestRun();
    }

    private ShardProgress.Builder createProgress(ShardIntake shard) {
        return ShardProgress.newBuilder()
                .setShard(shard.number)
                .setCommittedIndex(sequencer.getLastIndex(shard.number));
    }

    private void addToReport(ShardIntake shard) {
        if (!shard.awaitsReport && !shard.ownerId.isEmpty()) {
            shard.awaitsReport = true;
            shardsToReport.add(shard);
        }
    }

    private void sendProgress() {
        Map<String, PublicationMessage.Builder> messages = new LinkedHashMap<>();
        for (ShardIntake shard : shardsToReport) {
            var progress =
                    createProgress(shard).setFollowerPublishes(shard.followerEntryCount == MIN_FOLLOWER_ENTRY_COUNT);
            if (shard.resendRequired) {
                progress.setResendAfterIndex(shard.proposedIndex);
            }
            shard.resendRequired = false;
            shard.awaitsReport = false;
            shard.unreportedBytes = 0;
            messages.computeIfAbsent(shard.ownerId, _ -> PublicationMessage.newBuilder())
                    .addProgress(progress);
        }
        shardsToReport.clear();
        messages.forEach((ownerId, message) -> environment.network().send(ownerId, PROGRESS_CHANNEL, message.build()));
    }

    private static final class ShardIntake {
        final int number;
        String ownerId = "";
        long proposedIndex;
        long unreportedBytes;
        int unappliedEntryCount;

        /** The number of the latest entries that a follower sent first. */
        int followerEntryCount;

        /** The last index after which a follower was asked to resend. */
        long followerRequestIndex = -1;

        boolean resendRequired;
        boolean awaitsReport;

        /** Set while the shard is paused. */
        @Nullable
        EventHeader refusedEvent;

        ShardIntake(int number, long proposedIndex) {
            this.number = number;
            this.proposedIndex = proposedIndex;
        }
    }
}
