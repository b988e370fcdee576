package io.callswitch.testkit;

import io.callswitch.runtime.Release;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.random.RandomGenerator;

/** The links between all machines, and their faults. A blocked link drops messages and notifies nobody. */
public final class SimulatedNetwork {
    private static final LinkConditions LOOPBACK =
            LinkConditions.createDefault().withDelay(0, 0);

    private final Simulation simulation;
    private final RandomGenerator random;
    private final SimulatedSites sites;
    private final Map<String, Endpoint> endpoints = new LinkedHashMap<>();
    private final Map<String, Map<String, Link>> linksBySender = new HashMap<>();
    private final List<Link> flushedLinks = new ArrayList<>();
    private final List<MessageInterceptor> interceptors = new ArrayList<>();
    private LinkConditions defaultConditions = LinkConditions.createDefault();
    private boolean contentTraced;

    SimulatedNetwork(Simulation simulation, RandomGenerator random) {
        this.simulation = simulation;
        this.random = random;
        this.sites = new SimulatedSites(simulation);
    }

    public SimulatedSites getSites() {
        return sites;
    }

    /** Adds each message's bytes to the trace hash, at the cost of serializing it. */
    public void traceMessageContent() {
        contentTraced = true;
    }

    /** Sets the conditions of all links. */
    public void setConditions(LinkConditions conditions) {
        defaultConditions = conditions;
        linksBySender.values().forEach(links -> links.values().forEach(link -> link.conditions = null));
    }

    public void setConditions(String senderId, String receiverId, LinkConditions conditions) {
        getLink(senderId, receiverId).conditions = conditions;
    }

    /** Sets the result of {@code isWritable} for one direction. Messages still pass. */
    public void setWritable(String senderId, String receiverId, boolean writable) {
        getLink(senderId, receiverId).writable = writable;
    }

    /** Drops the messages of one direction, including those in transit. */
    public void blockLink(String senderId, String receiverId) {
        getLink(senderId, receiverId).blocked = !senderId.equals(receiverId);
    }

    public void unblockLink(String senderId, String receiverId) {
        getLink(senderId, receiverId).blocked = false;
        Endpoint sender = endpoints.get(senderId);
        if (sender != null) {
            connectPeers(sender);
        }
    }

    /** Blocks both directions between the two sides, in addition to earlier blocks. Other machines reach both. */
    public void partition(Collection<String> firstSide, Collection<String> secondSide) {
        for (String firstId : firstSide) {
            for (String secondId : secondSide) {
                blockLink(firstId, secondId);
                blockLink(secondId, firstId);
            }
        }
    }

    /** Partitions {@code machineIds} from all other machines. */
    public void isolate(String... machineIds) {
        List<String> side = List.of(machineIds);
        partition(
                side,
                simulation.getMachines().stream()
                        .map(SimulatedMachine::getId)
                        .filter(id -> !side.contains(id))
                        .toList());
    }

    /** Unblocks every link between machines. Conditions and the cuts of a {@link SiteLink} stay. */
    public void heal() {
        linksBySender.values().forEach(links -> links.values().forEach(link -> link.blocked = false));
        connectAllPeers();
    }

    /** Closes a connection and notifies both ends, which reconnect within {@code reconnectDelayMicros}. */
    public void resetConnection(String firstId, String secondId, long reconnectDelayMicros) {
        Endpoint first = endpoints.get(firstId);
        Endpoint second = endpoints.get(secondId);
        if (first != null && second != null) {
            first.disconnectPeer(second);
            second.disconnectPeer(first);
            simulation.schedule(reconnectDelayMicros, this::connectAllPeers);
        }
    }

    public void addInterceptor(MessageInterceptor interceptor) {
        interceptors.add(interceptor);
    }

    public void removeInterceptor(MessageInterceptor interceptor) {
        interceptors.remove(interceptor);
    }

    /** Delivers a message after {@code delayMicros}, regardless of interceptors, blocks and conditions. */
    public void injectMessage(Envelope envelope, long delayMicros) {
        scheduleArrival(new Link(envelope.receiverId()), List.of(envelope), delayMicros);
    }

    Endpoint openEndpoint(String id, SimulatedScheduler scheduler, Release release) {
        var endpoint = new Endpoint(this, id, scheduler, release);
        endpoints.put(id, endpoint);
        connectPeers(endpoint);
        return endpoint;
    }

    void closeEndpoint(Endpoint endpoint, boolean notifiesPeers) {
        endpoints.remove(endpoint.getId());
        endpoint.discardOutbox();
        for (Endpoint peer : endpoints.values()) {
            Link link = getLink(endpoint.getId(), peer.getId());
            if (notifiesPeers && !link.dropsMessages()) {
                simulation.schedule(drawInOrderDelay(endpoint.getId(), link), () -> peer.disconnectPeer(endpoint));
            }
        }
    }

    void updateSiteLinks() {
        linksBySender.forEach((senderId, links) -> links.values().forEach(link -> assignSiteLink(senderId, link)));
        connectAllPeers();
    }

    void connectAllPeers() {
        endpoints.values().forEach(this::connectPeers);
    }

    void connectPeers(Endpoint endpoint) {
        String id = endpoint.getId();
        endpoints.forEach((peerId, peer) -> {
            if (!peerId.equals(id)
                    && endpoint.equals(endpoints.get(id))
                    && !getLink(id, peerId).dropsMessages()
                    && !getLink(peerId, id).dropsMessages()) {
                endpoint.connectPeer(peer);
                peer.connectPeer(endpoint);
            }
        });
    }

    boolean isWritable(String senderId, String receiverId) {
        Endpoint receiver = endpoints.get(receiverId);
        Link link = getLink(senderId, receiverId);
        return link.writable
                && (link.siteLink == null || link.siteLink.isWritable())
                && (receiver == null || receiver.hasBufferSpace());
    }

    /** Empties {@code outbox}. The in-order messages for one receiver arrive together, as one socket write does. */
    void transmitMessages(String senderId, Queue<Envelope> outbox) {
        for (Envelope envelope = outbox.poll(); envelope != null; envelope = outbox.poll()) {
            simulation.addToTrace(envelope.receiverId().hashCode() * 31L
                    + envelope.channelId().getNumber());
            if (contentTraced) {
                simulation.addToTrace(envelope.message().toByteString().hashCode());
            }
            if (passesInterceptors(envelope)) {
                transmitMessage(envelope);
            }
        }
        for (Link link : flushedLinks) {
            scheduleArrival(link, link.batch, drawInOrderDelay(senderId, link));
            link.batch = new ArrayList<>(2);
        }
        flushedLinks.clear();
    }

    private boolean passesInterceptors(Envelope envelope) {
        for (int index = 0; index < interceptors.size(); index++) {
            if (!interceptors.get(index).shouldDeliver(envelope)) {
                return false;
            }
        }
        return true;
    }

    private void transmitMessage(Envelope envelope) {
        Link link = getLink(envelope.senderId(), envelope.receiverId());
        LinkConditions conditions = getConditions(envelope.senderId(), link);
        if (link.dropsMessages() || drawBoolean(conditions.lossProbability())) {
            return;
        }
        if (link.siteLink != null
                && !link.siteLink.tryQueueMessage(envelope.message().getSerializedSize())) {
            return;
        }
        if (drawBoolean(conditions.duplicationProbability())) {
            scheduleLateArrival(link, envelope, conditions);
        }
        if (drawBoolean(conditions.reorderingProbability())) {
            scheduleLateArrival(link, envelope, conditions);
            return;
        }
        if (link.batch.isEmpty()) {
            flushedLinks.add(link);
        }
        link.batch.add(envelope);
    }

    private void scheduleLateArrival(Link link, Envelope envelope, LinkConditions conditions) {
        long delayMicros =
                conditions.delay().drawMicros(random) + conditions.extraDelay().drawMicros(random);
        scheduleArrival(link, List.of(envelope), link.getSiteTransitMicros() + delayMicros);
    }

    private void scheduleArrival(Link link, List<Envelope> envelopes, long delayMicros) {
        simulation.schedule(delayMicros, () -> {
            Endpoint receiver = endpoints.get(link.receiverId);
            if (receiver != null && !link.dropsMessages() && receiver.hasBufferSpace()) {
                receiver.receiveMessages(envelopes);
            }
        });
    }

    private long drawInOrderDelay(String senderId, Link link) {
        long nowMicros = simulation.getNowMicros();
        long arrivalMicros = nowMicros
                + link.getSiteTransitMicros()
                + getConditions(senderId, link).delay().drawMicros(random);
        link.lastArrivalMicros = Math.max(link.lastArrivalMicros, arrivalMicros);
        return link.lastArrivalMicros - nowMicros;
    }

    private boolean drawBoolean(double probability) {
        return probability > 0 && random.nextDouble() < probability;
    }

    private LinkConditions getConditions(String senderId, Link link) {
        if (senderId.equals(link.receiverId)) {
            return LOOPBACK;
        }
        return link.conditions == null ? defaultConditions : link.conditions;
    }

    private Link getLink(String senderId, String receiverId) {
        return linksBySender.computeIfAbsent(senderId, _ -> new HashMap<>()).computeIfAbsent(receiverId, _ -> {
            var link = new Link(receiverId);
            assignSiteLink(senderId, link);
            return link;
        });
    }

    private void assignSiteLink(String senderId, Link link) {
        link.siteLink = sites.findLink(sites.getSite(senderId), sites.getSite(link.receiverId));
    }
}
