package io.callswitch.delivery.balance;

import io.callswitch.delivery.DeliveryLoop;
import io.callswitch.delivery.proto.GatewayLoad;
import io.callswitch.delivery.stream.StreamRegistry;
import io.callswitch.feed.Feed;
import io.callswitch.protocol.ClusterView;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Health;
import io.callswitch.protocol.Problem;
import io.callswitch.runtime.Environment;
import io.callswitch.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/**
 * Moves streams from this gateway to others while it has more than its share of their cost, and runs the {@link StreamShedder}. A gateway can
 * only close a stream and name a target. A consumer that knows no other gateway returns, and must still be served.
 */
public final class StreamBalancer {
    static final long TICK_MICROS = 1_000_000;

    /** The loops sample their streams this long before a tick. */
    private static final long SAMPLE_LEAD_MICROS = 100_000;
    /** An imbalance must last this long. By then, the reported costs also include the previous round's moves. */
    private static final int MIN_WAIT_TICKS = 4;

    private static final int MAX_WAIT_TICKS = 600;
    /** When the feed's rate rises, the gateways' costs follow at different times. */
    private static final int MIN_ABOVE_MEAN_TICKS = 8;

    private static final long MIN_MOVE_INTERVAL_MICROS = 4_000;
    /** A moved stream scans the events that it has missed, so a move costs its target more at a higher rate of the feed. */
    private static final double MOVE_INTERVAL_MICROS_PER_EVENT_RATE = 0.16;
    /** A gateway with a full link has a low cost afterwards, and would get the same streams back. */
    private static final long LINK_HOLD_MICROS = 60_000_000;
    /** A recovering gateway takes streams once the others have been saturated for longer than they take to absorb its own. */
    private static final int MIN_SATURATED_TICKS = 4;

    private static final Problem MOVED = new Problem(
            ErrorCode.UNAVAILABLE, "This gateway has more than its share of the streams. Connect to another one.");

    private final Environment environment;
    private final Scheduler core;
    private final ClusterView cluster;
    private final Feed feed;
    private final StreamRegistry registry;
    private final List<StreamMover> movers;
    private final PeerLoads peerLoads;
    private final LoadMeter loadMeter;
    private final StreamShedder shedder;
    private final Queue<MovePlanner.Move<StreamMover.Sample>> pendingMoves = new ArrayDeque<>();
    private final BooleanSupplier isWarmingUp;
    private long sampleMicros;
    private long sampleOffset;
    private double feedEventsPerSecond;
    private boolean balancing;
    private long linkHoldEndMicros = Long.MIN_VALUE;
    /** For how many consecutive ticks many other gateways have been saturated. */
    private int peerSaturatedTicks;

    private int waitTicks = MIN_WAIT_TICKS;
    private int aboveMeanTicks;
    private int imbalancedTicks;
    /** The targets of the previous round, which has failed if their total cost is below {@code expectedTargetCost}. */
    private Set<String> previousTargetIds = Set.of();

    private long expectedTargetCost;
    private long moveCount;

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
        movers = loops.stream().map(StreamMover::new).toList();
        peerLoads = new PeerLoads(environment, cluster, this::onPeerLoadsChanged);
        loadMeter = new LoadMeter(core, loops);
        shedder = new StreamShedder(environment, cluster, registry, movers, peerLoads, hasBetterGateways);
    }

    public void start() {
        sampleMicros = core.getMonotonicMicros();
        cluster.addChangeListener(shedder::shedIfDegraded);
        core.scheduleRepeating(TICK_MICROS, this::runTick);
        environment
                .metrics()
                .registerGauge(
                        "delivery_stream_cost",
                        "The estimated cost of this gateway's streams, in events per second.",
                        () -> ShedPlanner.sumCosts(StreamMover.listSamples(movers)));
        environment
                .metrics()
                .registerCounter(
                        "delivery_moved_streams", "Streams that were closed to balance the gateways.", () -> moveCount);
    }

    private void onPeerLoadsChanged() {
        registry.setPeersSaturated(peerLoads.areManySaturated());
        shedder.shedIfDegraded();
    }

    private void runTick() {
        core.schedule(TICK_MICROS - SAMPLE_LEAD_MICROS, this::requestSamples);
        registry.setGatewayUrl(peerLoads.findUrl(environment.nodeId()));
        peerLoads.removeExpiredLoads();
        onPeerLoadsChanged();
        peerSaturatedTicks = registry.arePeersSaturated() ? peerSaturatedTicks + 1 : 0;
        List<StreamMover.Sample> samples = StreamMover.listSamples(movers);
        LoadMeter.Measurement measurement = loadMeter.measureLoad(samples);
        if (shedder.shedForLink(samples)) {
            linkHoldEndMicros = core.getMonotonicMicros() + LINK_HOLD_MICROS;
        }
        shedder.separateHighRateStreams(samples);
        registry.setSaturated(measurement.saturated());
        long cost = ShedPlanner.sumCosts(samples);
        peerLoads.reportLoad(GatewayLoad.newBuilder()
                .setCost(cost)
                .setHighRateStreamCount((int)
                        samples.stream().filter(StreamMover.Sample::hasHighRate).count())
                .setSaturated(measurement.saturated())
                .setAcceptsStreams(measurement.hasCapacity() && isAcceptingStreams())
                .build());
        balanceStreams(samples, cost);
    }

    private boolean isAcceptingStreams() {
        Health health = cluster.getHealth(environment.nodeId());
        return core.getMonotonicMicros() >= linkHoldEndMicros
                && !isWarmingUp.getAsBoolean()
                && registry.findRefusal() == null
                && (health == Health.HEALTHY
                        || (health == Health.RECOVERING && peerSaturatedTicks >= MIN_SATURATED_TICKS));
    }

    private void requestSamples() {
        feedEventsPerSecond = (double) (feed.getEndOffset() - sampleOffset)
                * 1e6
                / (double) Math.max(1, core.getMonotonicMicros() - sampleMicros);
        sampleOffset = feed.getEndOffset();
        sampleMicros = core.getMonotonicMicros();
        movers.forEach(mover -> mover.requestSample(feedEventsPerSecond));
    }

    private void balanceStreams(List<StreamMover.Sample> samples, long cost) {
        Map<String, Long> targetCosts = peerLoads.findTargetCosts(/* distant= */ false);
        aboveMeanTicks = MovePlanner.isFarAboveMean(cost, targetCosts) ? aboveMeanTicks + 1 : 0;
        balancing = MovePlanner.computeExcess(cost, targetCosts) > 0
                && (balancing
                        || aboveMeanTicks >= MIN_ABOVE_MEAN_TICKS
                        || MovePlanner.hasNearlyIdleTarget(cost, targetCosts));
        if (!balancing) {
            imbalancedTicks = 0;
            waitTicks = MIN_WAIT_TICKS;
            expectedTargetCost = 0;
        } else if (pendingMoves.isEmpty() && ++imbalancedTicks >= waitTicks) {
            startRound(samples, cost, targetCosts);
        }
    }

    private void startRound(List<StreamMover.Sample> samples, long cost, Map<String, Long> targetCosts) {
        String localUrl = registry.getGatewayUrl();
        List<StreamMover.Sample> candidates = samples.stream()
                .filter(candidate -> candidate.sending()
                        && !candidate.hasHighRate()
                        && candidate.stream().getSink().isMovable(localUrl))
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
        if (peerLoads.findTargetCosts(/* distant= */ false).containsKey(move.targetId())) {
            moveCount++;
            move.stream().moveTo(peerLoads.findUrl(move.targetId()), MOVED);
        }
        core.schedule(
                Math.max(MIN_MOVE_INTERVAL_MICROS, (long) (MOVE_INTERVAL_MICROS_PER_EVENT_RATE * feedEventsPerSecond)),
                this::moveNextStream);
    }
}
