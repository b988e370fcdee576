package io.callswitch.shard.publication;

import io.callswitch.protocol.Groups;
import io.callswitch.protocol.proto.PublicationMessage;
import io.callswitch.protocol.proto.ReconciliationRequest;
import io.callswitch.protocol.proto.ShardInventory;
import io.callswitch.protocol.proto.ShardProgress;
import io.callswitch.replication.Replication;
import io.callswitch.runtime.Channel;
import io.callswitch.runtime.Environment;
import io.callswitch.runtime.Network;
import io.callswitch.shard.routing.Outbox;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends the ranges of all of a node's shards to the feed's leader in one message a cycle. */
public final class FeedChannel {
    public static final Channel<PublicationMessage> CHANNEL =
            new Channel<>(Channel.Id.PUBLICATION, PublicationMessage.parser());
    public static final Channel<PublicationMessage> PROGRESS_CHANNEL =
            new Channel<>(Channel.Id.PUBLICATION_PROGRESS, PublicationMessage.parser());

    private final Network network;
    private final Replication replication;
    private final Outbox<PublicationMessage.Builder> outbox;

    public FeedChannel(
            Environment environment,
            Replication replication,
            Consumer<ShardProgress> progressHandler,
            Consumer<ReconciliationRequest> reconciliationHandler) {
        this.network = environment.network();
        this.replication = replication;
        this.outbox = new Outbox<>(
                environment.scheduler(),
                PublicationMessage::newBuilder,
                (nodeId, message) -> network.send(nodeId, CHANNEL, message.build()));
        network.registerReceiver(PROGRESS_CHANNEL, (_, message) -> {
            message.getProgressList().forEach(progressHandler);
            if (message.hasReconciliation()) {
                reconciliationHandler.accept(message.getReconciliation());
            }
        });
    }

    public void requestReconciliation() {
        PublicationMessage.Builder message = getMessage(0);
        if (message != null) {
            message.setReconciliationNeeded(true);
        }
    }

    public void sendInventory(ShardInventory.Builder inventory) {
        PublicationMessage.Builder message = getMessage(0);
        if (message != null) {
            message.addInventories(inventory);
        }
    }

    boolean isWritable() {
        return findWritableLeader() != null;
    }

    /** Returns the message to which the caller adds about {@code sizeBytes}, or null if the feed cannot take any. */
    PublicationMessage.@Nullable Builder getMessage(int sizeBytes) {
        String leaderId = findWritableLeader();
        return leaderId == null ? null : outbox.getBuilder(leaderId, sizeBytes);
    }

    private @Nullable String findWritableLeader() {
        String leaderId = replication.getLeaderId(Groups.FEED);
        return leaderId != null && network.isWritable(leaderId) ? leaderId : null;
    }
}
