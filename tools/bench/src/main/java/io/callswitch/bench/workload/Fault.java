package io.callswitch.bench.workload;

import static io.callswitch.config.InvalidKeyException.checkKey;
import static io.callswitch.config.InvalidKeyException.checkPresent;

import com.fasterxml.jackson.annotation.JsonValue;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;

/**
 * One fault and its repair.
 *
 * @param target a node id, one of the selectors of this class, a site, a consumer group, a flow or the name of an external fault; empty for a cut
 * @param afterSeconds the delay after the previous fault's repair, or after the start of the measurement
 * @param atSeconds the earliest start, counted from the start of the traffic
 * @param seconds the time until the repair starts
 * @param sides the node ids and selectors on each side of a cut
 * @param mbitPerSecond a slow link's rate at scale 1, or 0 for no limit
 * @param delayMs what a slow link adds to the node's output, or a slow disk to each sync
 * @param cpuFraction the part of the time for which the node may run
 * @param factor a surge's offered event rate, as a multiple of the cluster's capacity
 * @param otherSite the other end of a site's faulty link, or empty for all of its links
 * @param direction which directions of those links are faulty
 * @param intervalSeconds the time between two changes of a flapping link
 */
public record Fault(
        Type type,
        String target,
        double afterSeconds,
        double atSeconds,
        double seconds,
        List<List<String>> sides,
        double mbitPerSecond,
        double delayMs,
        double cpuFraction,
        double factor,
        String otherSite,
        Direction direction,
        double intervalSeconds) {
    /** The node that leads the feed when the fault starts. */
    public static final String FEED_LEADER = "feed_leader";
    /** The gateway with the most streams, of those that do not lead the feed when the fault starts. */
    public static final String FEED_FOLLOWER = "feed_follower";
    /** Every node, one after another. */
    public static final String EACH_NODE = "each_node";
    /** Every node at once. */
    public static final String ALL_NODES = "all_nodes";
    /** Every switch node at once. */
    public static final String SWITCH_NODES = "switch_nodes";
    /** Every site, one after another. */
    public static final String EACH_SITE = "each_site";

    /** Every gateway at once. */
    public static final String GATEWAY_NODES = "gateway_nodes";

    /** Every consumer group that has {@code lag_seconds}, at once. */
    public static final String LATE_GROUPS = "late_groups";

    /** The oldest instance of each of the run's trunks, at once. */
    public static final String ALL_TRUNKS = "all_trunks";

    private static final int MAX_DELAY_MS = 60_000;

    public Fault {
        checkPresent(type, "type");
        target = Objects.requireNonNullElse(target, "");
        sides = Objects.requireNonNullElse(sides, List.of());
        checkUsage(type, "target", !target.isEmpty(), type != Type.CUT);
        checkUsage(type, "sides", !sides.isEmpty(), type == Type.CUT);
        checkUsage(type, "cpu_fraction", cpuFraction != 0, type == Type.LIMIT_CPU);
        checkUsage(type, "factor", factor != 0, type == Type.SURGE);
        checkUsage(type, "interval_seconds", intervalSeconds != 0, type == Type.FLAP_SITE);
        checkKey(intervalSeconds == 0 || intervalSeconds >= 0.01, "interval_seconds", "must be at least 0.01");
        otherSite = Objects.requireNonNullElse(otherSite, "");
        direction = Objects.requireNonNullElse(direction, Direction.BOTH);
        if (!type.affectsSiteLinks()) {
            checkUsage(type, "other_site", !otherSite.isEmpty(), false);
            checkUsage(type, "direction", direction != Direction.BOTH, false);
        }
        checkKey(
                otherSite.isEmpty()
                        || !(otherSite.equals(target) || otherSite.equals(EACH_SITE) || target.equals(EACH_SITE)),
                "other_site",
                "must be one site, and the target another one");
        checkKey(
                !target.equals(EACH_SITE) || type.isSiteFault(),
                "target",
                EACH_SITE + " needs a type that ends in _site");
        checkKey(
                target.equals(ALL_TRUNKS) == type.isTrunkFault(),
                "target",
                "must be " + ALL_TRUNKS + " exactly if the type ends in _trunk");
        boolean slowsLink = type == Type.SLOW_LINK || type == Type.SLOW_SITE;
        if (!slowsLink || delayMs == 0) {
            checkUsage(type, "mbit_per_second", mbitPerSecond != 0, slowsLink);
            checkUsage(type, "delay_ms", delayMs != 0, type == Type.SLOW_DISK);
        }
        if (type == Type.CONNECT_CONSUMERS
                || type == Type.STOP_CONSUMERS
                || (type.isTrunkFault() && type != Type.PAUSE_TRUNK && type != Type.CUT_TRUNK)) {
            checkUsage(type, "seconds", seconds != 0, /* expected= */ false);
        }
        checkKey(afterSeconds >= 0, "after_seconds", "must not be negative");
        checkKey(atSeconds >= 0, "at_seconds", "must not be negative");
        checkKey(atSeconds > 0 || type != Type.EXTERNAL, "at_seconds", "is required for the type external");
        checkKey(seconds >= 0, "seconds", "must not be negative");
        checkKey(mbitPerSecond >= 0, "mbit_per_second", "must not be negative");
        checkKey(0 <= delayMs && delayMs <= MAX_DELAY_MS, "delay_ms", "must be from 0 to " + MAX_DELAY_MS);
        checkKey(factor == 0 || (1 < factor && factor <= 10), "factor", "must be above 1 and at most 10");
        checkKey(
                cpuFraction == 0 || (0.01 <= cpuFraction && cpuFraction <= 1),
                "cpu_fraction",
                "must be from 0.01 to 1");
        checkKey(
                sides.size() != 1 && sides.stream().noneMatch(side -> side.isEmpty() || side.contains(EACH_NODE)),
                "sides",
                "must be at least two lists of nodes, without " + EACH_NODE);
        checkKey(
                !(target.equals(ALL_NODES) || target.equals(SWITCH_NODES) || target.equals(GATEWAY_NODES))
                        || type == Type.KILL
                        || type == Type.PAUSE
                        || type.isSustained(),
                "target",
                target + " needs the type kill, pause, slow_link, slow_disk or limit_cpu");
    }

    /** Describes a fault of a type that has no parameters. */
    public static Fault create(Type type, String target, double afterSeconds, double seconds) {
        return new Fault(type, target, afterSeconds, 0, seconds, List.of(), 0, 0, 0, 0, "", Direction.BOTH, 0);
    }

    /** Returns the node ids and selectors that this fault names. */
    public List<String> listNodeSelectors() {
        return switch (type) {
            case PAUSE_CONSUMERS, CONNECT_CONSUMERS, STOP_CONSUMERS, SURGE, EXTERNAL -> List.of();
            case CUT -> sides.stream().flatMap(List::stream).toList();
            default -> type.isSiteFault() || type.isTrunkFault() ? List.of() : List.of(target);
        };
    }

    /** Returns whether this fault acts on the consumer group {@code name}. */
    public boolean targetsGroup(String name, ConsumerGroup group) {
        return type.targetsConsumers() && (target.equals(name) || (target.equals(LATE_GROUPS) && group.connectsLate()));
    }

    /** Returns the sites that this fault names, which may be {@link #EACH_SITE}. */
    List<String> listSiteNames() {
        if (!type.isSiteFault()) {
            return List.of();
        }
        return otherSite.isEmpty() ? List.of(target) : List.of(target, otherSite);
    }

    /** Returns a slow link's rate, which is infinite if it has no limit. */
    public double getMbitPerSecond(double scale) {
        return mbitPerSecond == 0 ? Double.POSITIVE_INFINITY : mbitPerSecond * scale;
    }

    public Duration toDelay() {
        return Duration.ofNanos((long) (delayMs * 1e6));
    }

    private static void checkUsage(Type type, String key, boolean present, boolean expected) {
        checkKey(
                present == expected,
                key,
                (expected ? "is required for" : "does not apply to") + " the type " + type.getName());
    }

    /** The directions of a site's links, as that site sees them. */
    public enum Direction {
        BOTH,
        OUTBOUND,
        INBOUND;

        public boolean isOutbound() {
            return this != INBOUND;
        }

        public boolean isInbound() {
            return this != OUTBOUND;
        }
    }

    /** What happens to the target. */
    public enum Type {
        DRAIN,
        TERMINATE,
        KILL,
        WIPE,
        ROLL_BACK,
        FAIL_WRITES,
        REMOVE,
        PAUSE,
        ISOLATE,
        CUT,
        SLOW_LINK,
        SLOW_DISK,
        LIMIT_CPU,
        KILL_SITE,
        DRAIN_SITE,
        CUT_SITE,
        FLAP_SITE,
        SLOW_SITE,
        SURGE,
        PAUSE_CONSUMERS,
        CONNECT_CONSUMERS,
        STOP_CONSUMERS,
        DUPLICATE_TRUNK,
        RESTART_TRUNK,
        PAUSE_TRUNK,
        CUT_TRUNK,
        KILL_TRUNK,
        EXTERNAL;

        @JsonValue
        public String getName() {
            return name().toLowerCase(Locale.ROOT);
        }

        public boolean needsLocalCluster() {
            return this != DRAIN
                    && this != DRAIN_SITE
                    && this != SURGE
                    && this != EXTERNAL
                    && !targetsConsumers()
                    && !isTrunkFault();
        }

        public boolean targetsConsumers() {
            return this == PAUSE_CONSUMERS || this == CONNECT_CONSUMERS || this == STOP_CONSUMERS;
        }

        public boolean isTrunkFault() {
            return this == DUPLICATE_TRUNK
                    || this == RESTART_TRUNK
                    || this == PAUSE_TRUNK
                    || this == CUT_TRUNK
                    || this == KILL_TRUNK;
        }

        public boolean isSiteFault() {
            return this == KILL_SITE || this == DRAIN_SITE || affectsSiteLinks();
        }

        public boolean affectsSiteLinks() {
            return this == CUT_SITE || this == FLAP_SITE || this == SLOW_SITE;
        }

        /** Returns whether every node keeps running, so that the cluster must adapt while the fault lasts. */
        public boolean isSustained() {
            return this == CUT || this == SLOW_LINK || this == SLOW_DISK || this == LIMIT_CPU || this == SURGE;
        }
    }
}
