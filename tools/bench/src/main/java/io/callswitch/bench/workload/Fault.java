package io.callswitch.bench.workload;

import static io.callswitch.server.config.InvalidKeyException.checkKey;
import static io.callswitch.server.config.InvalidKeyException.checkPresent;

import java.util.Locale;

/**
 * One fault and its repair.
 *
 * @param target a node id, one of the selectors of this class, or a consumer group
 * @param afterSeconds the delay after the previous fault's repair, or after the start of the measurement
 * @param seconds the time until the repair starts
 */
public record Fault(Type type, String target, double afterSeconds, double seconds) {
    /** The node that leads the feed when the fault starts. */
    public static final String FEED_LEADER = "feed_leader";

    /** Every node, one after another. */
    public static final String EACH_NODE = "each_node";

    /** Every node at once. */
    public static final String ALL_NODES = "all_nodes";

    public Fault {
        checkPresent(type, "type");
        checkPresent(target, "target");
        checkKey(afterSeconds >= 0, "after_seconds", "must not be negative");
        checkKey(seconds >= 0, "seconds", "must not be negative");
        checkKey(
                !target.equals(ALL_NODES) || type == Type.KILL || type == Type.PAUSE,
                "target",
                ALL_NODES + " needs the type kill or pause");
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
        PAUSE_CONSUMERS;

        public String getName() {
            return name().toLowerCase(Locale.ROOT);
        }

        public boolean needsLocalCluster() {
            return this != DRAIN && this != PAUSE_CONSUMERS;
        }
    }
}
