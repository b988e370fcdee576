package io.callswitch.shard.publication;

import io.callswitch.protocol.Groups;
import io.callswitch.protocol.PublicationBuilder;
import io.callswitch.protocol.proto.PublicationMessage;
import io.callswitch.protocol.proto.ReconciliationRequest;
import io.callswitch.protocol.proto.ShardInventory;
import io.callswitch.protocol.proto.ShardProgress;
import io.callswitch.replication.LeaderView;
import io.callswitch.runtime.Channel;
import io.callswitch.runtime.CycleEndTask;
import io.callswitch.runtime.Environment;
import io.callswitch.runtime.Network;
import io.callswitch.runtime.Scheduler;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends the entries of all of a loop's shards to the feed's leader in one message a cycle. */
public final class FeedChannel {
    public static final Channel<PublicationMessage> CHANNEL =
            new Channel<>(Channel.Id.PUBLICATION, PublicationMessage.parser());
    public static final Channel<PublicationMessage> PROGRESS_CHANNEL =
            new Channel<>(Channel.Id.PUBLICATION_PROGRESS, PublicationMessage.parser());
    private static final int FULL_MESSAGE_BYTES = 256 << 10;

    private final Network network;
    private final Scheduler scheduler;
    private final LeaderView replication;
    private final PublicationBuilder publication = new PublicationBuilder();
    private final PublicationBuilder followerPublication = new PublicationBuilder();
    private final CycleEndTask flushTask;

    /** The message of this cycle, or null if nothing has been added. */
    private PublicationMessage.@Nullable Builder openMessage;

    public FeedChannel(
            Environment environment,
            LeaderView replication,
            Consumer<ShardProgress> progressHandler,
            Consumer<ReconciliationRequest> reconciliationHandler) {
        this.network = environment.network();
        this.scheduler = environment.scheduler();
        this.replication = replication;
        this.flushTask = new CycleEndTask(scheduler, this::flushPublication);
        network.registerReceiver(PROGRESS_CHANNEL, (_, message) -> {
            message.getProgressList().forEach(progressHandler);
            if (message.hasReconciliation()) {
                reconciliationHandler.accept(message.getReconciliation());
            }
        });
    }

    public void requestReconciliation() {
        sendMessage(PublicationMessage.newBuilder().setReconciliationNeeded(true));
    }

    public void sendInventory(ShardInventory.Builder inventory) {
        sendMessage(PublicationMessage.newBuilder().addInventories(inventory));
    }

    boolean isWritable() {
        String leaderId = replication.getLeaderId(Groups.FEED);
        return leaderId != null && network.isWritable(leaderId);
    }

    /** Returns the publication to which the caller adds one entry, or null if the feed cannot take any. */
    @Nullable
    PublicationBuilder obtainPublication() {
        return obtainMessage() == null ? null : publication;
    }

    /** Does the same for an entry of a shard that this node follows. */
    @Nullable
    PublicationBuilder obtainFollowerPublication() {
        return obtainMessage() == null ? null : followerPublication;
    }

    /** Names a committed entry whose events the owner leaves to a follower. Returns false if the feed cannot take that. */
    boolean addUnsentEntry(int shard, long index) {
        PublicationMessage.Builder message = obtainMessage();
        if (message != null) {
            message.addUnsentEntries(shard).addUnsentEntries(index);
        }
        return message != null;
    }

    private PublicationMessage.@Nullable Builder obtainMessage() {
        if (publication.getByteCount() + followerPublication.getByteCount() >= FULL_MESSAGE_BYTES) {
            flushPublication();
        }
        if (openMessage == null && isWritable()) {
            openMessage = PublicationMessage.newBuilder();
            flushTask.requestRun();
        }
        return openMessage;
    }

    private void flushPublication() {
        PublicationMessage.Builder message = openMessage;
        openMessage = null;
        if (message == null) {
            return;
        }
        if (!publication.isEmpty()) {
            message.setPublication(publication.takePublication());
        }
        if (!followerPublication.isEmpty()) {
            message.setFollowerPublication(followerPublication.takePublication());
        }
        sendMessage(message.setRoundIntervalMicros((int) scheduler.getRoundIntervalMicros()));
    }

    private void sendMessage(PublicationMessage.Builder message) {
        String leaderId = replication.getLeaderId(Groups.FEED);
        if (leaderId != null) {
            network.send(leaderId, CHANNEL, message.build());
        }
    }
}
