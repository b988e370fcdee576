package io.callswitch.testkit;

import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import io.callswitch.runtime.Channel;
import io.callswitch.runtime.Messages;
import io.callswitch.runtime.Network;
import io.callswitch.runtime.PeerFormats;
import io.callswitch.runtime.Release;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** One process's view of the {@link SimulatedNetwork}. */
final class Endpoint implements Network {
    /** The number of unread inputs at which a paused process's socket buffers are full. */
    private static final int MAX_UNREAD_INPUTS = 4_096;

    private final SimulatedNetwork network;
    private final String id;
    private final SimulatedScheduler scheduler;
    private final PeerFormats formats;
    private final Map<Channel.Id, Receiver<MessageLite>> receivers = new EnumMap<>(Channel.Id.class);
    private final List<ConnectionListener> listeners = new ArrayList<>();
    private final Set<String> addedPeerIds = new HashSet<>();
    private final Map<String, Endpoint> connectedPeers = new HashMap<>();
    private final ArrayDeque<Envelope> outbox = new ArrayDeque<>();

    Endpoint(SimulatedNetwork network, String id, SimulatedScheduler scheduler, Release release) {
        this.network = network;
        this.id = id;
        this.scheduler = scheduler;
        formats = new PeerFormats(scheduler, release, peerId -> network.resetConnection(id, peerId, 0));
    }

    @Override
    @SuppressWarnings("unchecked") // send() accepts only messages of the channel's type.
    public <M extends MessageLite> void registerReceiver(Channel<M> channel, Receiver<M> receiver) {
        if (receivers.putIfAbsent(channel.id(), (Receiver<MessageLite>) receiver) != null) {
            throw new IllegalStateException("channel " + channel.id() + " of " + id + " already has a receiver");
        }
    }

    @Override
    public <M extends MessageLite> void send(String peerId, Channel<M> channel, M message) {
        if (isConnected(peerId)) {
            M retained = channel.id().isTransient()
                    ? Messages.parseMessage(channel.parser(), message.toByteString())
                    : message;
            outbox.add(new Envelope(id, peerId, channel.id(), retained));
            scheduler.requestCycle();
        }
    }

    @Override
    public boolean isWritable(String peerId) {
        return isConnected(peerId) && network.isWritable(id, peerId);
    }

    @Override
    public void addPeer(String nodeId, String address) {
        if (addedPeerIds.add(nodeId)) {
            network.connectPeers(this);
        }
    }

    @Override
    public void removePeer(String nodeId) {
        if (addedPeerIds.remove(nodeId)) {
            network.resetConnection(id, nodeId, 0);
        }
    }

    @Override
    public void addConnectionListener(ConnectionListener listener) {
        listeners.add(listener);
    }

    @Override
    public PeerFormats getFormats() {
        return formats;
    }

    String getId() {
        return id;
    }

    boolean hasBufferSpace() {
        return scheduler.getReadyTaskCount() < MAX_UNREAD_INPUTS;
    }

    /** Connects to {@code peer}, which closes any connection to an earlier process with the same id. */
    void connectPeer(Endpoint peer) {
        Endpoint previousPeer = connectedPeers.get(peer.id);
        if (peer.equals(previousPeer)) {
            return;
        }
        if (previousPeer != null) {
            disconnectPeer(previousPeer);
        }
        if (!formats.admitPeer(peer.id, peer.formats.getLocalRelease(), peer.formats.getActiveFormat())) {
            return;
        }
        connectedPeers.put(peer.id, peer);
        scheduler.execute(() -> List.copyOf(listeners).forEach(listener -> listener.onConnected(peer.id)));
    }

    void disconnectPeer(Endpoint peer) {
        if (connectedPeers.remove(peer.id, peer)) {
            formats.onDisconnected(peer.id);
            scheduler.execute(() -> List.copyOf(listeners).forEach(listener -> listener.onDisconnected(peer.id)));
        }
    }

    void flushMessages() {
        if (!outbox.isEmpty()) {
            network.transmitMessages(id, outbox);
        }
    }

    void discardOutbox() {
        outbox.clear();
    }

    void receiveMessages(List<Envelope> envelopes) {
        scheduler.handleInput(() -> {
            for (Envelope envelope : envelopes) {
                Receiver<MessageLite> receiver = receivers.get(envelope.channelId());
                if (receiver != null && envelope.channelId().isTransient()) {
                    deliverTransientMessage(receiver, envelope);
                } else if (receiver != null) {
                    receiver.onMessage(envelope.senderId(), envelope.message());
                }
            }
        });
    }

    /** Overwrites the message's bytes afterwards, as the next read from a socket does. */
    private static void deliverTransientMessage(Receiver<MessageLite> receiver, Envelope envelope) {
        byte[] bytes = envelope.message().toByteArray();
        var parser = envelope.message().getParserForType();
        receiver.onMessage(envelope.senderId(), Messages.parseMessage(parser, UnsafeByteOperations.unsafeWrap(bytes)));
        Arrays.fill(bytes, (byte) -1);
    }

    private boolean isConnected(String peerId) {
        return connectedPeers.containsKey(peerId) || peerId.equals(id);
    }
}
