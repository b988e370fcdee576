package io.callswitch.network;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import io.callswitch.network.proto.Payload;
import io.callswitch.network.proto.RoutingMessage;
import io.callswitch.runtime.Channel;
import io.callswitch.runtime.Environment;
import io.callswitch.runtime.Metrics;
import io.callswitch.runtime.Network;
import io.callswitch.runtime.PeerFormats;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link Network} that reaches a node through one other node while the link between the two is cut, in one direction or both. It also
 * reaches a distant node through a third site while their link is congested.
 *
 * <p>Only the nodes of {@link #addPeer} can be an origin, a relay or a destination. The relay names the origin from its
 * authenticated connection, forwards only over a direct link, and drops what that link has no room for. A node with an
 * empty disk knows no member, so until its first {@link #addPeer} it keeps a route to each node that addresses it.
 */
public final class RoutedNetwork implements Network {
    static final Channel<RoutingMessage> CHANNEL = new Channel<>(Channel.Id.ROUTING, RoutingMessage.parser());

    private static final Logger LOGGER = LoggerFactory.getLogger(RoutedNetwork.class);
    private static final int RELAY_CANDIDATE_COUNT = 3;

    private final Environment environment;
    private final Network links;
    private final Map<String, PeerRoute> routes = new LinkedHashMap<>();
    private final Set<String> memberIds = new HashSet<>();
    private final Map<Integer, Registration<?>> registrationsByChannel = new HashMap<>();
    private final List<ConnectionListener> listeners = new ArrayList<>();
    private final RouteEvents events = new RouteEvents();
    private int relayedPeerCount;
    private long forwardedBytes;
    private long droppedMessageCount;

    /** Wraps the network of {@code environment}, and checks its links every {@code tickMicros}. */
    public RoutedNetwork(Environment environment, long tickMicros) {
        this.environment = environment;
        this.links = environment.network();
        links.registerReceiver(CHANNEL, this::handleRoutingMessage);
        links.addConnectionListener(events);
        environment
                .scheduler()
                .scheduleRepeating(tickMicros, () -> routes.values().forEach(PeerRoute::onTick));
        Metrics metrics = environment.metrics();
        metrics.registerGauge(
                "relayed_peers", "Nodes that this one reaches only through another node.", () -> relayedPeerCount);
        metrics.registerCounter(
                "relay_forwarded_bytes", "Bytes that this node relayed between two others.", () -> forwardedBytes);
        metrics.registerCounter(
                "relay_dropped_messages",
                "Payloads that this node could not relay, or that a newer route had overtaken.",
                () -> droppedMessageCount);
    }

    @Override
    public <M extends MessageLite> void registerReceiver(Channel<M> channel, Receiver<M> receiver) {
        registrationsByChannel.put(channel.id().getNumber(), new Registration<>(channel, receiver));
        links.registerReceiver(channel, (senderId, message) -> {
            if (admitDirectMessage(senderId, channel.id())) {
                receiver.onMessage(senderId, message);
            }
        });
    }

    @Override
    public <M extends MessageLite> void send(String peerId, Channel<M> channel, M message) {
        PeerRoute route = findRelayedRoute(peerId);
        if (route == null) {
            links.send(peerId, channel, message);
        } else {
            route.sendPayload(Payload.newBuilder()
                    .setChannelNumber(channel.id().getNumber())
                    .setContent(message.toByteString())
                    .build());
        }
    }

    @Override
    public boolean isWritable(String peerId) {
        PeerRoute route = findRelayedRoute(peerId);
        return links.isWritable(route == null ? peerId : Objects.requireNonNull(route.getRelayId()));
    }

    @Override
    public boolean isRelayed(String peerId) {
        return findRelayedRoute(peerId) != null;
    }

    @Override
    public void setDistantNodes(Map<String, String> sitesByNodeId) {
        routes.values().forEach(route -> route.distantSite = sitesByNodeId.get(route.peerId));
        links.setDistantNodes(sitesByNodeId);
    }

    @Override
    public void addPeer(String nodeId, String address) {
        if (!nodeId.equals(environment.nodeId())) {
            if (memberIds.isEmpty() && !routes.isEmpty()) {
                // The caller adds the other members first.
                environment.scheduler().execute(this::removeRoutesOfNonMembers);
            }
            memberIds.add(nodeId);
            addRoute(nodeId);
        }
        links.addPeer(nodeId, address);
    }

    @Override
    public void removePeer(String nodeId) {
        memberIds.remove(nodeId);
        removeRoutesOfNonMembers();
        links.removePeer(nodeId);
    }

    @Override
    public void addConnectionListener(ConnectionListener listener) {
        listeners.add(listener);
    }

    @Override
    public PeerFormats getFormats() {
        return links.getFormats();
    }

    private PeerRoute addRoute(String nodeId) {
        return routes.computeIfAbsent(nodeId, _ -> new PeerRoute(nodeId, environment, events));
    }

    private @Nullable PeerRoute resolveRoute(String nodeId) {
        return memberIds.isEmpty() ? addRoute(nodeId) : routes.get(nodeId);
    }

    private void removeRoutesOfNonMembers() {
        routes.keySet().retainAll(memberIds);
        countRelayedPeers();
    }

    /** A removed node learns of no revocation, so it may not forward its clients' requests. */
    private boolean mayUseChannel(String nodeId, Channel.Id channelId) {
        return (channelId != Channel.Id.REQUESTS && channelId != Channel.Id.FEED)
                || memberIds.contains(nodeId)
                || nodeId.equals(environment.nodeId());
    }

    private @Nullable PeerRoute findRelayedRoute(String peerId) {
        PeerRoute route = relayedPeerCount == 0 ? null : routes.get(peerId);
        return route != null && route.getRelayId() != null ? route : null;
    }

    private void countRelayedPeers() {
        relayedPeerCount = (int) routes.values().stream()
                .filter(route -> route.getRelayId() != null)
                .count();
    }

    private boolean admitDirectMessage(String senderId, Channel.Id channelId) {
        PeerRoute route = routes.get(senderId);
        if (route == null) {
            return mayUseChannel(senderId, channelId);
        }
        route.inactivity.recordMessage();
        boolean admitted = route.inboundOrder.acceptsDirectMessages();
        droppedMessageCount += admitted ? 0 : 1;
        return admitted && (!memberIds.isEmpty() || mayUseChannel(senderId, channelId));
    }

    private void handleRoutingMessage(String senderId, RoutingMessage message) {
        PeerRoute sender = resolveRoute(senderId);
        if (sender == null) {
            if (message.hasProbe() && message.getAddressCase() == RoutingMessage.AddressCase.ADDRESS_NOT_SET) {
                // A node with an old disk may not know the sender. Its default route replaces the relayed one of its
                // previous
                // process.
                links.send(
                        senderId,
                        CHANNEL,
                        RoutingMessage.newBuilder()
                                .setAnsweredProbeNumber(message.getProbe().getNumber())
                                .build());
            }
            return;
        }
        sender.inactivity.recordMessage();
        switch (message.getAddressCase()) {
            case DESTINATION_ID -> forwardMessage(senderId, message);
            case ORIGIN_ID -> {
                PeerRoute origin = resolveRoute(message.getOriginId());
                if (origin != null) {
                    handleBody(origin, senderId, message);
                }
            }
            case ADDRESS_NOT_SET -> handleBody(sender, null, message);
        }
    }

    private void forwardMessage(String originId, RoutingMessage message) {
        String destinationId = message.getDestinationId();
        if (memberIds.contains(destinationId) && links.isWritable(destinationId)) {
            forwardedBytes += message.getPayload().getContent().size();
            links.send(
                    destinationId,
                    CHANNEL,
                    message.toBuilder().setOriginId(originId).build());
        } else if (message.hasPayload()) {
            droppedMessageCount++;
        }
    }

    private void handleBody(PeerRoute origin, @Nullable String relayId, RoutingMessage message) {
        if (relayId == null && !message.getRoute().getRelayed()) {
            origin.inboundOrder.admitRoute(message.getRoute());
        }
        switch (message.getBodyCase()) {
            case PAYLOAD -> {
                Registration<?> registration =
                        registrationsByChannel.get(message.getPayload().getChannelNumber());
                if (!origin.inboundOrder.admitRoute(message.getRoute())) {
                    droppedMessageCount++;
                } else if (registration != null
                        && mayUseChannel(origin.peerId, registration.channel().id())) {
                    registration.deliverPayload(origin.peerId, message.getPayload());
                }
            }
            case PROBE -> origin.handleProbe(relayId, message.getProbe());
            case ANSWERED_PROBE_NUMBER -> origin.handleAnswer(relayId, message.getAnsweredProbeNumber());
            case BODY_NOT_SET -> {}
        }
    }

    private record Registration<M extends MessageLite>(Channel<M> channel, Receiver<M> receiver) {
        void deliverPayload(String originId, Payload payload) {
            try {
                receiver.onMessage(originId, channel.parser().parseFrom(payload.getContent()));
            } catch (InvalidProtocolBufferException exception) {
                LOGGER.warn("Dropped a malformed message of {} on channel {}", originId, channel.id(), exception);
            }
        }
    }

    private final class RouteEvents implements ConnectionListener, PeerRoute.Listener {
        @Override
        public void onConnected(String peerId) {
            PeerRoute route = routes.get(peerId);
            if (route != null) {
                route.inactivity.recordMessage();
                route.inboundOrder.onConnected();
                route.leaveRelay();
            }
            notifyConnected(peerId);
        }

        @Override
        public void onDisconnected(String peerId) {
            for (PeerRoute route : routes.values()) {
                if (peerId.equals(route.getRelayId())) {
                    route.abandonRelay();
                }
            }
            // A cut connection times out while its relay works.
            if (!isRelayed(peerId)) {
                List.copyOf(listeners).forEach(listener -> listener.onDisconnected(peerId));
            }
        }

        @Override
        public List<String> selectRelayCandidates(Predicate<PeerRoute> filter) {
            List<String> nodeIds = new ArrayList<>();
            for (PeerRoute route : routes.values()) {
                if (filter.test(route)
                        && route.getRelayId() == null
                        && route.inactivity.getOverdueTicks() == 0
                        && links.isWritable(route.peerId)) {
                    nodeIds.add(route.peerId);
                }
            }
            Collections.shuffle(nodeIds, environment.scheduler().getRandom());
            return nodeIds.subList(0, Math.min(nodeIds.size(), RELAY_CANDIDATE_COUNT));
        }

        @Override
        public void onRouteChanged(PeerRoute route, boolean lossless) {
            countRelayedPeers();
            if (route.getRelayId() == null) {
                LOGGER.info("{} no longer reaches {} through a relay", environment.nodeId(), route.peerId);
            } else {
                LOGGER.warn(
                        "The link between {} and {} is cut or congested, so {} relays their messages",
                        environment.nodeId(),
                        route.peerId,
                        route.getRelayId());
            }
            if (!lossless && (route.getRelayId() != null || route.inactivity.getOverdueTicks() == 0)) {
                environment.scheduler().execute(() -> notifyConnected(route.peerId));
            }
        }

        private void notifyConnected(String peerId) {
            List.copyOf(listeners).forEach(listener -> listener.onConnected(peerId));
        }
    }
}
