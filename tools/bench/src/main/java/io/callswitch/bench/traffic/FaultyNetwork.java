package io.callswitch.bench.traffic;

import com.google.protobuf.MessageLite;
import io.callswitch.runtime.Channel;
import io.callswitch.runtime.Network;
import io.callswitch.runtime.PeerFormats;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The connections of one trunk instance, with the effects that a fault of its process or its link has on them. */
final class FaultyNetwork implements Network {
    private final Network target;
    private final Set<String> nodeIds;

    /** The deliveries of both directions that a pause holds. A pause lasts seconds. */
    private final List<Runnable> heldMessages = new ArrayList<>();

    private State state = State.HEALTHY;

    enum State {
        HEALTHY,
        /** Messages wait. */
        PAUSED,
        /** Messages are lost, and the connections stay open. */
        CUT,
        /** The connections are closed for good. */
        CLOSED
    }

    FaultyNetwork(Network target, Collection<String> nodeIds) {
        this.target = target;
        this.nodeIds = new HashSet<>(nodeIds);
    }

    void setState(State newState) {
        state = newState;
        if (state == State.CLOSED) {
            nodeIds.forEach(target::removePeer);
        }
        List<Runnable> released = List.copyOf(heldMessages);
        heldMessages.clear();
        released.forEach(this::passMessage);
    }

    private void passMessage(Runnable delivery) {
        switch (state) {
            case HEALTHY -> delivery.run();
            case PAUSED -> heldMessages.add(delivery);
            case CUT, CLOSED -> {}
        }
    }

    @Override
    public <M extends MessageLite> void registerReceiver(Channel<M> channel, Receiver<M> receiver) {
        target.registerReceiver(
                channel, (senderId, message) -> passMessage(() -> receiver.onMessage(senderId, message)));
    }

    @Override
    public <M extends MessageLite> void send(String peerId, Channel<M> channel, M message) {
        passMessage(() -> target.send(peerId, channel, message));
    }

    @Override
    public boolean isWritable(String peerId) {
        return target.isWritable(peerId);
    }

    @Override
    public void addPeer(String nodeId, String address) {
        nodeIds.add(nodeId);
        target.addPeer(nodeId, address);
    }

    @Override
    public void removePeer(String nodeId) {
        target.removePeer(nodeId);
    }

    @Override
    public void addConnectionListener(ConnectionListener listener) {
        target.addConnectionListener(listener);
    }

    @Override
    public PeerFormats getFormats() {
        return target.getFormats();
    }
}
