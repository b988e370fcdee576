package io.callswitch.delivery.balance;

import io.callswitch.delivery.DeliveryLoop;
import io.callswitch.delivery.proto.GatewayLoad;
import io.callswitch.delivery.stream.StreamRegistry;
import io.callswitch.feed.Feed;
import io.callswitch.protocol.ClusterView;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Health;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.proto.ClusterNode;
import io.callswitch.protocol.proto.Role;
import io.callswitch.runtime.Channel;
import io.callswitch.runtime.Environment;
import io.callswitch.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/**
 * Moves streams from this gateway to others, while it has more than its share of their cost or is degraded. A gateway can
 * only close a stream and name a target. A consumer that knows no other gateway returns, and must still be served.
 */
public final class StreamBalancer {
    static final long TICK_MICROS = 1_000_000;

    private static final Channel<GatewayLoad> CHANNEL = new Channel<>(Channel.Id.STREAM_BALANCE, GatewayLoad.parser());
    private static final long LOAD_LIFETIME_MICROS = 5 * TICK_MICROS / 2;
    /** An imbalance must last this long. By then, the reported costs also include the previous round's moves. */
    private static final int MIN_WAIT_TICKS = 4;

    private static final int MAX_WAIT_TICKS = 600;
    private static final long MOVE_INTERVAL_MICROS = 4_000;
    private static final long EVACUATION_MICROS = 1_500_000;
    /** Longer than a gateway stays degraded after its last slow tick. */
    private static final long SHED_INTERVAL_MICROS = 700_000;
    /** A gateway with a full link has a low cost afterwards, and would get the same streams back. */
    private static final long LINK_HOLD_MICROS = 60_000_000;
    /** A thread can start about four times as many streams in a tick. Balancing moves half as many. */
    private static final int STORM_STREAMS_PER_TICK = 500;

    /** A thread makes fewer writes when it is short of time, so only one that is nearly always busy has no room. */
    private static final double SATURATED_UTILIZATION = 0.9;

    private static final Problem SHED =
            new Problem(ErrorCode.UNAVAILABLE, "This gateway cannot keep up with its streams. Connect to another one.");
    private static final Problem MOVED = new Problem(
            ErrorCode.UNAVAILABLE, "This gateway has more than its share of the streams. Connect to another one.");

    private final Environment environment;
    private final Scheduler core;
    private final ClusterView cluster;
    private final Feed feed;
    private final StreamRegistry registry;
    private final List<DeliveryLoop> loops;
    private final List<StreamMover> movers;
    private final Map<String, ReceivedLoad> loadsByNodeId = new TreeMap<>();
    private final Queue<MovePlanner.Move<StreamMover.Sample>> pendingMoves = new ArrayDeque<>();
    private final BooleanSupplier isWarmingUp;
    private final BooleanSupplier hasBetterGateways;
    private long tickMicros;
    private long tickOffset;
    private long tickBusyMicros;
    private boolean balancing;
    private boolean evacuating;
    private int shedStepCount;
    private long linkHoldEndMicros = Long.MIN_VALUE;
    private int previousStreamCount;
    private long shedCount;
    private int waitTicks = MIN_WAIT_TICKS;
    private int imbalancedTicks;
    /** The targets of the previous round, which has failed if their total cost is below {@code expectedTargetCost}. */
    private Set<String> previousTargetIds = Set.of();

    private long expectedTargetCost;

    private long moveCount;

    private record ReceivedLoad(GatewayLoad load, long expiryMicros) {}

    public StreamBalancer(
            Environment environment,
            ClusterView cluster,
            Feed feed,
            StreamRegistry registry,
            List<DeliveryLoop> loops,
            BooleanSupplier isWarmingUp,
            BooleanSupplier hasBetterGateways) {
        this.environment = environment;
        this.core = environment.scheduler();
        this.cluster = cluster;
        this.feed = feed;
        this.registry = registry;
        this.isWarmingUp = isWarmingUp;
        this.hasBetterGateways = hasBetterGateways;
        this.loops = loops;
        movers = loops.stream().map(StreamMover::new).toList();
    }

    public void start() {
        tickMicros = core.getMonotonicMicros();
        environment
                .network()
                .registerReceiver(
                        CHANNEL,
                        (senderId, load) -> loadsByNodeId.put(
                                senderId, new ReceivedLoad(load, core.getMonotonicMicros() + LOAD_LIFETIME_MICROS)));
        cluster.addChangeListener(this::evacuateIfDegraded);
        core.scheduleRepeating(TICK_MICROS, this::runTick);
        environment
                .metrics()
                .registerGauge(
                        "delivery_stream_cost",
                        "The estimated cost of this gateway's streams, in events per second.",
                        () -> ShedPlanner.sumCosts(listSamples()));
        environment
                .metrics()
                .registerCounter(
                        "delivery_moved_streams", "Streams that were closed to balance the gateways.", () -> moveCount);
        environment
                .metrics()
                .registerCounter(
                        "delivery_shed_streams",
                        "Streams that were closed because this gateway's threads or link could not keep up.",
                        () -> shedCount);
    }

    private List<StreamMover.Sample> listSamples() {
        return movers.stream().flatMap(mover -> mover.getSamples().stream()).toList();
    }

    private void runTick() {
        registry.setGatewayUrl(findUrl(environment.nodeId()));
        List<StreamMover.Sample> samples = listSamples();
        long cost = ShedPlanner.sumCosts(samples);
        boolean saturated = measureUtilization() >= SATURATED_UTILIZATION;
        requestSamples();
        loadsByNodeId.values().removeIf(received -> received.expiryMicros() <= core.getMonotonicMicros());
        if (shedStreams(ShedPlanner.selectForLink(samples))) {
            linkHoldEndMicros = core.getMonotonicMicros() + LINK_HOLD_MICROS;
        }
        int streamCount = loops.getFirst().getContext().metrics().openStreams.intValue();
        boolean hasBacklog =
                ShedPlanner.hasBacklog(samples) || streamCount - previousStreamCount >= STORM_STREAMS_PER_TICK;
        previousStreamCount = streamCount;
        // Healthy gateways with little load exchange nothing.
        if (cost > MovePlanner.MIN_EXCESS_COST
                || cluster.getNodes().stream().anyMatch(node -> cluster.getHealth(node.getId()) != Health.HEALTHY)
                || loadsByNodeId.values().stream()
                        .anyMatch(received -> received.load().getCost() > MovePlanner.MIN_EXCESS_COST)) {
            reportLoad(
                    cost,
                    saturated
                            || hasBacklog
                            || !ShedPlanner.selectForLink(samples).isEmpty());
        }
        Map<String, Long> targetCosts = findTargetCosts();
        balancing = MovePlanner.computeExcess(cost, targetCosts) > 0
                && (balancing || MovePlanner.isImbalanceLarge(cost, targetCosts));
        if (!balancing) {
            imbalancedTicks = 0;
            waitTicks = MIN_WAIT_TICKS;
            expectedTargetCost = 0;
        } else if (pendingMoves.isEmpty() && ++imbalancedTicks >= waitTicks) {
            startRound(samples, cost, targetCosts);
        }
    }

    /** Returns the part of the time since the previous tick in which the delivery threads were busy. */
    private double measureUtilization() {
        long previousBusyMicros = tickBusyMicros;
        tickBusyMicros = movers.stream().mapToLong(StreamMover::getBusyMicros).sum();
        return (double) (tickBusyMicros - previousBusyMicros)
                / movers.size()
                / (double) Math.max(1, core.getMonotonicMicros() - tickMicros);
    }

    private void requestSamples() {
        double feedEventsPerSecond = (double) (feed.getEndOffset() - tickOffset)
                * 1e6
                / (double) Math.max(1, core.getMonotonicMicros() - tickMicros);
        tickOffset = feed.getEndOffset();
        tickMicros = core.getMonotonicMicros();
        movers.forEach(mover -> mover.requestSample(feedEventsPerSecond));
    }

    private void reportLoad(long cost, boolean behind) {
        GatewayLoad load = GatewayLoad.newBuilder()
                .setCost(cost)
                .setAcceptsStreams(!behind
                        && core.getMonotonicMicros() >= linkHoldEndMicros
                        && !isWarmingUp.getAsBoolean()
                        && registry.findRefusal() == null
                        && cluster.getHealth(environment.nodeId()) == Health.HEALTHY)
                .build();
        cluster.getNodes().stream()
                .filter(node -> node.getRolesList().contains(Role.GATEWAY)
                        && !node.getId().equals(environment.nodeId()))
                .forEach(node -> environment.network().send(node.getId(), CHANNEL, load));
    }

    /** A distant gateway would delay a stream's events, and carry them over a long link once more. */
    private Map<String, Long> findTargetCosts() {
        return findTargetCosts(/* distant= */ false);
    }

    private Map<String, Long> findTargetCosts(boolean distant) {
        Map<String, Long> costs = new TreeMap<>();
        loadsByNodeId.forEach((nodeId, received) -> {
            if (received.load().getAcceptsStreams()
                    && cluster.getSites().isDistant(nodeId) == distant
                    && cluster.getHealth(nodeId) == Health.HEALTHY) {
                costs.put(nodeId, received.load().getCost());
            }
        });
        return costs;
    }

    private void startRound(List<StreamMover.Sample> samples, long cost, Map<String, Long> targetCosts) {
        String localUrl = registry.getGatewayUrl();
        List<StreamMover.Sample> candidates = samples.stream()
                .filter(candidate ->
                        candidate.sending() && candidate.stream().getSink().isMovable(localUrl))
                .collect(Collectors.toCollection(ArrayList::new));
        // A random sample also balances what the costs omit, such as memory and the size of the next reconnect storm.
        Collections.shuffle(candidates, core.getRandom());
        pendingMoves.addAll(MovePlanner.planMoves(
                cost,
                targetCosts,
                candidates,
                StreamMover.Sample::cost,
                candidate -> candidate.stream().getSink().isDirect(localUrl)));
        imbalancedTicks = 0;
        // This gateway's own cost shows nothing, because a load balancer also sends it the streams that the others
        // close.
        boolean failed = sumTargetCosts(targetCosts) < expectedTargetCost;
        waitTicks = failed ? Math.min(4 * waitTicks, MAX_WAIT_TICKS) : MIN_WAIT_TICKS;
        previousTargetIds =
                pendingMoves.stream().map(MovePlanner.Move::targetId).collect(Collectors.toSet());
        expectedTargetCost = sumTargetCosts(targetCosts)
                + pendingMoves.stream().mapToLong(MovePlanner.Move::cost).sum() / 4;
        moveNextStream();
    }

    private long sumTargetCosts(Map<String, Long> targetCosts) {
        return previousTargetIds.stream()
                .mapToLong(nodeId -> targetCosts.getOrDefault(nodeId, 0L))
                .sum();
    }

    private void moveNextStream() {
        MovePlanner.Move<StreamMover.Sample> move = pendingMoves.poll();
        if (move == null) {
            return;
        }
        if (findTargetCosts().containsKey(move.targetId())) {
            moveCount++;
            move.stream().moveTo(findUrl(move.targetId()), MOVED);
        }
        core.schedule(MOVE_INTERVAL_MICROS, this::moveNextStream);
    }

    private String findUrl(String nodeId) {
        return cluster.getNodes().stream()
                .filter(node -> node.getId().equals(nodeId))
                .map(ClusterNode::getUrl)
                .findFirst()
                .orElse("");
    }

    /** Sends each of {@code samples} to the gateway with the lowest cost, of those that keep up. Returns whether it moved any. */
    private boolean shedStreams(List<StreamMover.Sample> samples) {
        Map<String, Long> nearCosts = findTargetCosts();
        Map<String, Long> costs = nearCosts.isEmpty() ? findTargetCosts(/* distant= */ true) : nearCosts;
        String localUrl = registry.getGatewayUrl();
        long previousCount = shedCount;
        for (StreamMover.Sample sample : samples) {
            if (!costs.isEmpty() && sample.stream().getSink().hasAlternative(localUrl)) {
                String targetId = Collections.min(costs.entrySet(), Map.Entry.comparingByValue())
                        .getKey();
                costs.merge(targetId, sample.cost(), Long::sum);
                shedCount++;
                sample.shedTo(findUrl(targetId), SHED);
            }
        }
        return shedCount > previousCount;
    }

    /** Fewer streams end a delay of delivery. While no other gateway keeps up, a move would only add a connection and a backlog to the cluster's work. */
    private void shedNextStreams() {
        String localUrl = registry.getGatewayUrl();
        List<StreamMover.Sample> movable = listSamples().stream()
                .filter(sample -> sample.stream().getSink().hasAlternative(localUrl))
                .toList();
        shedStepCount = shedStreams(ShedPlanner.selectForDelay(movable, shedStepCount)) ? shedStepCount + 1 : 0;
        scheduleNextEvacuation(SHED_INTERVAL_MICROS);
    }

    private void scheduleNextEvacuation(long delayMicros) {
        evacuating = true;
        core.schedule(delayMicros, () -> {
            evacuating = false;
            evacuateIfDegraded();
        });
    }

    /** A degraded gateway refuses streams only half of the time, so that a consumer with no alternative still gets its events. */
    private void evacuateIfDegraded() {
        if (evacuating) {
            return;
        }
        if (cluster.getHealth(environment.nodeId()) != Health.DEGRADED || !hasBetterGateways.getAsBoolean()) {
            shedStepCount = 0;
            return;
        }
        if (cluster.isSlowInDelivery()) {
            shedNextStreams();
            return;
        }
        registry.setDegraded(true);
        movers.forEach(mover -> mover.requestEvacuation(StreamRegistry.DEGRADED));
        core.schedule(EVACUATION_MICROS, () -> registry.setDegraded(false));
        scheduleNextEvacuation(2 * EVACUATION_MICROS);
    }
}
