package io.callswitch.delivery.balance;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** Chooses the streams that one gateway gives to the others. Gateways that plan from the same costs do not overfill a target. */
final class MovePlanner {
    /** A smaller excess is not worth interrupting a consumer for. */
    static final long MIN_EXCESS_COST = 2_000;

    private static final double TOLERANCE = 0.1;
    private static final double START_TOLERANCE = 0.3;
    /** A target's cost at most doubles in a round, from this part of the mean, since a restarted gateway is slow at first. */
    private static final double INITIAL_SHARE = 0.25;

    private MovePlanner() {}

    /** {@code cost} is what the target is expected to gain. */
    record Move<S>(S stream, long cost, String targetId) {}

    /** Returns how far {@code localCost} is above the mean of all gateways, or 0 if that is tolerable. */
    static double computeExcess(long localCost, Map<String, Long> costsByTargetId) {
        double mean = computeMean(localCost, costsByTargetId);
        return localCost - mean > Math.max(MIN_EXCESS_COST, TOLERANCE * mean) ? localCost - mean : 0;
    }

    /** Returns whether {@code localCost} is high enough to begin moving streams. Each move delays its stream, and the costs vary. */
    static boolean isFarAboveMean(long localCost, Map<String, Long> costsByTargetId) {
        return localCost > (1 + START_TOLERANCE) * computeMean(localCost, costsByTargetId);
    }

    /** Returns whether a target has so little cost that it has probably restarted. */
    static boolean hasNearlyIdleTarget(long localCost, Map<String, Long> costsByTargetId) {
        double mean = computeMean(localCost, costsByTargetId);
        return costsByTargetId.values().stream().anyMatch(cost -> cost < (1 - 2 * START_TOLERANCE) * mean);
    }

    /**
     * Takes {@code movableStreams} in order, as far as they fit. A load balancer sends a stream that is not direct to any gateway,
     * so that only a part of those reach one with little load, and more must be closed.
     */
    static <S> List<Move<S>> planMoves(
            long localCost,
            Map<String, Long> costsByTargetId,
            List<S> movableStreams,
            ToLongFunction<S> cost,
            Predicate<S> isDirect) {
        double mean = computeMean(localCost, costsByTargetId);
        double excess = computeExcess(localCost, costsByTargetId);
        double totalDeficit = costsByTargetId.values().stream()
                .mapToDouble(targetCost -> Math.max(0, mean - targetCost))
                .sum();
        Map<String, Double> allowances = new TreeMap<>();
        costsByTargetId.forEach((targetId, targetCost) -> {
            if (targetCost < mean) {
                double room = Math.min(mean - targetCost, Math.max((double) targetCost, INITIAL_SHARE * mean));
                allowances.put(targetId, room * excess / totalDeficit);
            }
        });
        long lightCount = costsByTargetId.values().stream()
                .filter(targetCost -> targetCost < (1 - TOLERANCE) * mean)
                .count();
        double arrivingFraction = (double) Math.max(1, lightCount) / (costsByTargetId.size() + 1);
        // A larger stream would only make its target the busiest gateway.
        long maxStreamCost = localCost - Collections.min(costsByTargetId.values()) - (long) (TOLERANCE * mean);
        List<Move<S>> moves = new ArrayList<>();
        for (S stream : movableStreams) {
            long streamCost = cost.applyAsLong(stream);
            long gain = isDirect.test(stream) ? streamCost : (long) Math.ceil(arrivingFraction * (double) streamCost);
            allowances.entrySet().stream()
                    .max(Map.Entry.comparingByValue())
                    .filter(target -> target.getValue() >= gain && streamCost <= maxStreamCost)
                    .ifPresent(target -> {
                        target.setValue(target.getValue() - gain);
                        moves.add(new Move<>(stream, gain, target.getKey()));
                    });
        }
        return moves.isEmpty()
                ? planLargeMove(localCost - TOLERANCE * mean, costsByTargetId, movableStreams, cost)
                : moves;
    }

    /** A stream that exceeds every target's allowance moves if that lowers the highest cost. The target then passes smaller ones on. */
    private static <S> List<Move<S>> planLargeMove(
            double maxTargetCost, Map<String, Long> costsByTargetId, List<S> movableStreams, ToLongFunction<S> cost) {
        Map.Entry<String, Long> target = Collections.min(costsByTargetId.entrySet(), Map.Entry.comparingByValue());
        return movableStreams.stream()
                .map(stream -> new Move<>(stream, cost.applyAsLong(stream), target.getKey()))
                .filter(move -> target.getValue() + move.cost() < maxTargetCost)
                .max(Comparator.comparingLong(Move::cost))
                .stream()
                .toList();
    }

    private static double computeMean(long localCost, Map<String, Long> costsByTargetId) {
        return (localCost
                        + costsByTargetId.values().stream()
                                .mapToDouble(Long::doubleValue)
                                .sum())
                / (costsByTargetId.size() + 1);
    }
}
