package io.callswitch.shard.trunk;

import io.callswitch.protocol.ClusterSetting;
import io.callswitch.protocol.ClusterView;
import io.callswitch.protocol.InstanceKey;
import io.callswitch.protocol.Trunks;
import io.callswitch.protocol.proto.InstanceStatus;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The trunks and instances that have sent a message or have had a directive, until they time out.
 *
 * <p>A dead instance loses its legs after its adoption timeout, and a silent one after {@code trunk_timeout}. Both times count from the
 * last message that any node has relayed. A wrong suspicion ends calls, but gives no wrong result: the bills are estimates, and the
 * instance gets the releases if it returns.
 */
final class TrunkTable {
    /** A ringing phone may have been answered during a partition, so its call waits for this many trunk timeouts. */
    private static final int UNANSWERED_TIMEOUT_COUNT = 3;

    /** Two rounds of questions to the relays. */
    private static final long MIN_DEATH_MICROS = 1_200_000;

    private static final int MAX_DEAD_INSTANCE_COUNT = 1024;

    private static final long MIN_STALL_MICROS = 2_000_000;
    private static final long NO_TICK = Long.MIN_VALUE / 2;

    private final ClusterView cluster;
    private final TrunkEndpoint.Owners owners;
    private final TrunkStatistics.Recorder statistics;
    private final Map<String, Trunk> trunksByName = new LinkedHashMap<>();
    private final Map<String, Instance> instancesByPeerId = new HashMap<>();

    /** The last status of each removed instance that was dead, oldest first. A shard or a join can still bring one of its legs. */
    private final SequencedMap<InstanceKey, InstanceStatus> deadInstances = new LinkedHashMap<>();

    /** The time online since this node could last reach a trunk that is not in {@link #trunksByName}. */
    private long untrackedInactiveMicros;

    private long lastTickMicros = NO_TICK;
    private long stallEndMicros = NO_TICK;

    TrunkTable(ClusterView cluster, TrunkEndpoint.Owners owners, TrunkStatistics.Recorder statistics) {
        this.cluster = cluster;
        this.owners = owners;
        this.statistics = statistics;
    }

    Collection<Trunk> getTrunks() {
        return trunksByName.values();
    }

    Stream<Instance> streamInstances() {
        return getTrunks().stream().flatMap(trunk -> trunk.getInstances().stream());
    }

    @Nullable
    Trunk findTrunk(String name) {
        return trunksByName.get(name);
    }

    Trunk obtainTrunk(String name) {
        Trunk tracked = trunksByName.get(name);
        return tracked != null
                ? tracked
                : trunksByName.computeIfAbsent(name, _ -> new Trunk(name, untrackedInactiveMicros));
    }

    @Nullable
    Instance findInstance(InstanceKey key) {
        Trunk trunk = trunksByName.get(key.trunk());
        return trunk == null ? null : trunk.findInstance(key.id());
    }

    /** Starts to track the instance if necessary, and with that its timeout. */
    Instance obtainInstance(InstanceKey key) {
        Trunk trunk = obtainTrunk(key.trunk());
        Instance instance = trunk.findInstance(key.id());
        if (instance == null) {
            instance = trunk.addInstance(key.id());
            InstanceStatus lastStatus = deadInstances.remove(key);
            if (lastStatus != null) {
                instance.recordEarlierExit(lastStatus);
            }
        }
        return instance;
    }

    /** Returns the number of tracked trunks and instances that have never sent a message. */
    long countUnknown() {
        return streamInstances().filter(instance -> !instance.hasSentMessage()).count()
                + getTrunks().stream()
                        .filter(trunk -> !cluster.getTrunkNames().contains(trunk.name)
                                && !trunk.oldestPlaceholder.hasSentMessage()
                                && trunk.getInstances().isEmpty())
                        .count();
    }

    /** Returns false for a further process of a trunk that has {@link Trunks#MAX_INSTANCE_COUNT} live ones. */
    boolean hasCapacityFor(InstanceKey key) {
        Trunk trunk = obtainTrunk(key.trunk());
        return trunk.findInstance(key.id()) != null
                || trunk.getInstances().stream().filter(Instance::isAlive).count() < Trunks.MAX_INSTANCE_COUNT;
    }

    /** Returns the last status of an instance that is dead, or null. */
    @Nullable
    InstanceStatus findLastStatus(InstanceKey key) {
        Instance instance = findInstance(key);
        if (instance == null) {
            return deadInstances.get(key);
        }
        return obtainTrunk(key.trunk()).isDead(instance) && instance.hasSentMessage() ? instance.getStatus() : null;
    }

    @Nullable
    Instance findByConnection(String peerId) {
        return instancesByPeerId.get(peerId);
    }

    /** A connection has one process, so an earlier instance of {@code peerId} has exited. */
    void assignConnection(Instance instance, String peerId, long nowMicros) {
        if (instance.peerId.equals(peerId)) {
            return;
        }
        instancesByPeerId.remove(instance.peerId, instance);
        instance.peerId = peerId;
        instance.recordConnection();
        Instance previous = instancesByPeerId.put(peerId, instance);
        if (previous != null) {
            previous.peerId = "";
            previous.recordExit(nowMicros);
        }
    }

    /** Returns whether the loop has just stalled, so that a message and the end of its connection may have been seconds apart. */
    boolean hasStalled(long nowMicros) {
        return nowMicros - lastTickMicros > MIN_STALL_MICROS || nowMicros - stallEndMicros < MIN_STALL_MICROS;
    }

    /** Runs once a tick. */
    void checkTimeouts(long tickMicros, long nowMicros) {
        if (nowMicros - lastTickMicros > MIN_STALL_MICROS && lastTickMicros != NO_TICK) {
            stallEndMicros = nowMicros;
        }
        lastTickMicros = nowMicros;
        untrackedInactiveMicros = cluster.isOnline() ? untrackedInactiveMicros + tickMicros : 0;
        for (Trunk trunk : List.copyOf(getTrunks())) {
            for (Instance instance : trunk.listWithPlaceholders()) {
                instance.advanceTime(tickMicros, cluster.isOnline());
                endLegsIfTimedOut(trunk, instance);
            }
            if (trunk.listWithPlaceholders().stream().allMatch(TrunkTable::hasTimedOut)) {
                trunksByName.remove(trunk.name);
                untrackedInactiveMicros =
                        Math.clamp(trunk.oldestPlaceholder.getMicrosSinceContact(), 0, untrackedInactiveMicros);
            }
        }
    }

    /** Starts the timeout of a placeholder again if it has passed, since a directive shows that a new leg depends on it. */
    void restartTimeout(Instance instance) {
        if (hasTimedOut(instance)) {
            instance.restartTimeout();
        }
    }

    private static boolean hasTimedOut(Instance instance) {
        return instance.timeoutCount == UNANSWERED_TIMEOUT_COUNT;
    }

    private void endLegsIfTimedOut(Trunk trunk, Instance instance) {
        long timeoutMicros = cluster.getSettings().getValue(ClusterSetting.TRUNK_TIMEOUT);
        boolean dead = !instance.key.isPlaceholder()
                && instance.inactiveMicros > MIN_DEATH_MICROS
                && trunk.isDead(instance)
                && instance.inactiveMicros > Math.min(getAdoptionTimeoutMicros(trunk, instance), timeoutMicros);
        int nextCount = dead ? UNANSWERED_TIMEOUT_COUNT : instance.timeoutCount + 1;
        boolean last = nextCount == UNANSWERED_TIMEOUT_COUNT;
        if (hasTimedOut(instance)
                || (!dead && instance.inactiveMicros <= nextCount * timeoutMicros)
                || (!instance.isStopped() && !owners.endLegs(instance.key, last))) {
            return;
        }
        if (instance.timeoutCount == 0 && instance.hasSentHeartbeat() && !instance.isStopped()) {
            statistics.recordLostInstance(instance.key, dead);
        }
        instance.timeoutCount = nextCount;
        if (last && !instance.key.isPlaceholder()) {
            trunk.removeInstance(instance);
            instancesByPeerId.remove(instance.peerId, instance);
            if (dead) {
                rememberDeadInstance(instance);
            }
        }
    }

    /** A closed connection alone may be a reset, so the relays get their whole time to refute it. */
    private static long getAdoptionTimeoutMicros(Trunk trunk, Instance dead) {
        Instance replacement = trunk.findReplacement(dead);
        Instance configured = replacement == null || dead.hasLastMessage() ? dead : replacement;
        return Math.max(
                configured.getStatus().getAdoptionTimeoutMicros(),
                replacement == null ? TrunkEndpoint.REACHABILITY_TIMEOUT_MICROS : MIN_DEATH_MICROS);
    }

    private void rememberDeadInstance(Instance instance) {
        deadInstances.putLast(instance.key, instance.getStatus());
        if (deadInstances.size() > MAX_DEAD_INSTANCE_COUNT) {
            deadInstances.pollFirstEntry();
        }
    }
}
