package io.callswitch.replication.peer;

import io.callswitch.protocol.wire.WireReader;
import io.callswitch.replication.ReplicationSettings.Timing;
import io.callswitch.replication.message.MessageReader;
import io.callswitch.replication.message.MessageView;
import io.callswitch.replication.proto.GroupVoters;
import io.callswitch.replication.proto.Heartbeat;
import io.callswitch.replication.proto.PeerBatch;
import io.callswitch.runtime.Channel;
import io.callswitch.runtime.Environment;
import io.callswitch.storage.Storage;
import java.nio.ByteBuffer;
import java.util.List;

/** The node's end of the replication channel: writes each batch's header, and dispatches each received batch. */
public final class PeerExchange {
    public static final Channel<PeerBatch> CHANNEL = new Channel<>(Channel.Id.REPLICATION, PeerBatch.parser());

    private final Environment environment;
    private final Storage storage;
    private final Listener listener;
    private final PeerTable peers = new PeerTable();
    private final MessageReader reader = new MessageReader();
    private final PeerOutbox outbox;
    private final LeaderDirectory directory;
    private final Liveness liveness;
    private final RecoveryGossip recovery;
    private final ClusterClock clock;
    private final WitnessedPositions witnessedPositions;
    private final WitnessCheck witnessCheck;

    /** Receives what concerns the groups. */
    public interface Listener {
        /** Handles a message from the current storage id of {@code sender} to the local one. */
        void onGroupMessage(Peer sender, MessageView message);

        /** Called after a peer's reachability, storage id or announcement has changed. */
        void onPeersChanged();

        /** Called after the start, whenever {@link WitnessCheck#isVerified} has become true for a group. */
        void onGroupVerified();

        /** Returns whether the node has a group, also before the groups are open. */
        boolean hasGroups();

        /** Returns the voters at the commit index of each local group, also before the groups are open. */
        List<GroupVoters> getCommittedVoters();
    }

    public PeerExchange(
            Environment environment, Storage storage, Timing timing, RecoveryGossip recovery, Listener listener) {
        this.environment = environment;
        this.storage = storage;
        this.listener = listener;
        this.outbox = new PeerOutbox(environment, this::createHeader);
        this.recovery = recovery;
        this.clock = new ClusterClock(environment.scheduler(), peers);
        this.directory = new LeaderDirectory(environment, peers, outbox, recovery);
        this.liveness = new Liveness(environment, timing, peers, outbox, directory, () -> {
            clock.updateMedian();
            listener.onPeersChanged();
        });
        this.witnessedPositions = new WitnessedPositions(storage);
        this.witnessCheck = new WitnessCheck(environment, storage, peers, recovery, timing.witnessTicks());
        environment
                .metrics()
                .registerGauge(
                        "clock_skew_seconds", "The wall clock minus the median of all nodes.", clock::getSkewSeconds);
    }

    /** Starts the heartbeats and the witness check, and runs {@code callback} once the groups may be opened. */
    public void start(List<GroupVoters> storedGroups, Runnable callback) {
        environment.network().registerReceiver(CHANNEL, this::handleBatch);
        environment.network().addConnectionListener(liveness);

        witnessCheck.start(
                storedGroups,
                () -> {
                    witnessedPositions.startSaving();
                    callback.run();
                    peers.getPeers().forEach(outbox::sendHeartbeat);
                },
                listener::onGroupVerified);
    }

    public boolean isStarted() {
        return witnessCheck.hasFinished();
    }

    public void onTick() {
        liveness.onTick();
        clock.onTick();
        witnessCheck.onTick();
    }

    public PeerTable getPeers() {
        return peers;
    }

    public PeerOutbox getOutbox() {
        return outbox;
    }

    public LeaderDirectory getDirectory() {
        return directory;
    }

    public Liveness getLiveness() {
        return liveness;
    }

    public WitnessCheck getWitnessCheck() {
        return witnessCheck;
    }

    public ClusterClock getClock() {
        return clock;
    }

    private PeerBatch.Builder createHeader(Peer peer) {
        var batch = PeerBatch.newBuilder().setStorageId(storage.getStorageId()).setTargetStorageId(peer.storageId);
        if (isStarted() && !peer.pendingWitness) {
            batch.setPosition(WitnessedPositions.encodePosition(storage.getSyncedPosition())
                    .setRestoreGeneration(recovery.getRestoreGeneration()));
        }
        if (peer.heartbeatQueued) {
            Heartbeat.Builder heartbeat = liveness.createHeartbeat(peer);
            if (!isStarted()) {
                // The disk may be of another cluster, whose seeds would close every replica of this one.
                heartbeat.clearAnnouncement();
            }
            clock.writeSample(heartbeat);
            batch.setHeartbeat(heartbeat
                    .setStarted(isStarted())
                    .setHasUnverifiedGroups(witnessCheck.hasUnverifiedGroups())
                    .setTargetUnlisted(listener.hasGroups() && !peer.memberStorageIds.contains(peer.storageId))
                    .setUnconfirmedCopy(recovery.isUnconfirmedCopy())
                    .addAllCommittedVoters(
                            peer.hasRecentHeartbeat && (!peer.started || peer.hasUnverifiedGroups)
                                    ? listener.getCommittedVoters()
                                    : List.of())
                    .setWitnessedPosition(witnessedPositions.getPosition(peer.storageId)));
        }
        return batch;
    }

    private void handleBatch(String senderId, PeerBatch batch) {
        Peer peer = peers.getOrAddPeer(senderId);
        boolean addressed = batch.getTargetStorageId() == storage.getStorageId();
        witnessedPositions.recordPosition(batch.getStorageId(), batch.getPosition());
        if (batch.hasHeartbeat()) {
            clock.recordSample(peer, batch.getHeartbeat(), liveness.acknowledgesLocalNode(batch.getHeartbeat()));
        }
        if (batch.hasHeartbeat()
                && liveness.handleHeartbeat(peer, batch.getStorageId(), batch.getHeartbeat())
                && addressed) {
            witnessCheck.handleAnswer(peer, batch.getHeartbeat());
        }
        if (batch.getStorageId() != peer.storageId) {
            return;
        }
        liveness.onBatchReceived(peer);
        if (addressed && isStarted()) {
            ByteBuffer messages = WireReader.wrapContent(batch.getMessages()).toByteBuffer();
            while (messages.hasRemaining()) {
                listener.onGroupMessage(peer, reader.readMessage(messages));
            }
        }
    }
}
