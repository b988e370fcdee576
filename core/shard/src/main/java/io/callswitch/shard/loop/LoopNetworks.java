package io.callswitch.shard.loop;

import com.google.protobuf.MessageLite;
import io.callswitch.protocol.Trunks;
import io.callswitch.runtime.Channel;
import io.callswitch.runtime.Environment;
import io.callswitch.runtime.Network;
import io.callswitch.runtime.PeerFormats;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ObjIntConsumer;

/**
 * Shares a node's connections among its shard loops. Each loop gets every message of the channels that it has a receiver for, and
 * ignores what concerns the shards of others. A channel with much traffic has a {@link Splitter} instead.
 */
public final class LoopNetworks {
    /** A loop that is this far behind loses messages, as a full socket would. Their senders repeat them. */
    private static final int MAX_DELAY_TICKS = 20;

    private final Network network;
    private final List<LoopNetwork> loops = new ArrayList<>();
    private final Set<Channel.Id> registeredChannels = EnumSet.noneOf(Channel.Id.class);
    private final Set<String> knownPeerIds = new LinkedHashSet<>();
    /** Written on the core thread after each message and tick. Any loop reads it. */
    private final Set<String> writablePeerIds = ConcurrentHashMap.newKeySet();

    /** Divides a message among the loops. */
    public interface Splitter<M> {
        /** Passes at most one part for each loop to {@code output}, with the loop's index. */
        void splitMessage(String senderId, M message, ObjIntConsumer<M> output);
    }

    /** This class's own methods, and the registrations of the loops' receivers and listeners, run on the core thread. */
    public LoopNetworks(Environment environment) {
        this.network = environment.network();
        updatePeer(environment.nodeId());
        network.addConnectionListener(new Network.ConnectionListener() {
            @Override
            public void onConnected(String peerId) {
                knownPeerIds.add(peerId);
                updatePeer(peerId);
            }

            @Override
            public void onDisconnected(String peerId) {
                updatePeer(peerId);
                if (Trunks.isTrunk(peerId) && !network.isWritable(peerId)) {
                    knownPeerIds.remove(peerId);
                }
            }
        });
    }

    /** Returns the network of the loop with the next index. */
    public Network addLoop(LoopLink link, PeerFormats formats) {
        loops.add(new LoopNetwork(link, formats));
        return loops.getLast();
    }

    /** Call it before a loop registers its receiver for {@code channel}. */
    public <M extends MessageLite> void registerSplitter(Channel<M> channel, Splitter<M> splitter) {
        if (channel.id().isTransient()) {
            throw new IllegalArgumentException(
                    "A message of the transient channel " + channel.id() + " cannot wait for a loop");
        }
        registeredChannels.add(channel.id());
        network.registerReceiver(channel, (senderId, message) -> {
            updatePeer(senderId);
            splitter.splitMessage(
                    senderId, message, (part, index) -> loops.get(index).postMessage(senderId, channel, part));
        });
    }

    /** Runs once a tick. */
    public void updatePeers() {
        knownPeerIds.forEach(this::updatePeer);
    }

    private void updatePeer(String peerId) {
        if (!network.isWritable(peerId)) {
            writablePeerIds.remove(peerId);
        } else if (!writablePeerIds.contains(peerId)) {
            writablePeerIds.add(peerId);
            knownPeerIds.add(peerId);
        }
    }

    private final class LoopNetwork implements Network {
        private final LoopLink link;
        private final PeerFormats formats;
        private final Map<Channel.Id, Receiver<MessageLite>> receivers = new EnumMap<>(Channel.Id.class);

        LoopNetwork(LoopLink link, PeerFormats formats) {
            this.link = link;
            this.formats = formats;
        }

        void postMessage(String senderId, Channel<?> channel, MessageLite message) {
            Receiver<MessageLite> receiver = receivers.get(channel.id());
            if (receiver != null && link.getDelayTicks() < MAX_DELAY_TICKS) {
                link.postToLoop(() -> receiver.onMessage(senderId, message));
            }
        }

        @Override
        @SuppressWarnings("unchecked") // A channel id has one message type.
        public <M extends MessageLite> void registerReceiver(Channel<M> channel, Receiver<M> receiver) {
            receivers.put(channel.id(), (Receiver<MessageLite>) receiver);
            if (!registeredChannels.contains(channel.id())) {
                registerSplitter(channel, (_, message, output) -> {
                    for (int index = 0; index < loops.size(); index++) {
                        output.accept(message, index);
                    }
                });
            }
        }

        /** The caller must not reuse the memory of {@code message}, also on a transient channel. */
        @Override
        public <M extends MessageLite> void send(String peerId, Channel<M> channel, M message) {
            // The message caches its size, which the core thread needs.
            var _ = message.getSerializedSize();
            link.postToCore(() -> {
                network.send(peerId, channel, message);
                updatePeer(peerId);
            });
        }

        @Override
        public boolean isWritable(String peerId) {
            return writablePeerIds.contains(peerId);
        }

        @Override
        public void addPeer(String nodeId, String address) {
            link.postToCore(() -> network.addPeer(nodeId, address));
        }

        @Override
        public void removePeer(String nodeId) {
            link.postToCore(() -> network.removePeer(nodeId));
        }

        @Override
        public void addConnectionListener(ConnectionListener listener) {
            network.addConnectionListener(new ConnectionListener() {
                @Override
                public void onConnected(String peerId) {
                    link.postToLoop(() -> listener.onConnected(peerId));
                }

                @Override
                public void onDisconnected(String peerId) {
                    link.postToLoop(() -> listener.onDisconnected(peerId));
                }
            });
        }

        @Override
        public PeerFormats getFormats() {
            return formats;
        }
    }
}
