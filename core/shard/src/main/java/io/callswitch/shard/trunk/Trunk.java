package io.callswitch.shard.trunk;

import io.callswitch.protocol.InstanceKey;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The instances of one trunk that a switch node tracks, and the choice among them. */
final class Trunk {
    /** Two intervals of the reports. */
    private static final long MAX_RESPONSIVE_MICROS = 500_000;

    final String name;

    /** Stands for the legs from before format 4 while there is no {@link #oldest} instance, and times them out. */
    final Instance oldestPlaceholder;

    /** Times out the legs that wait for an instance. It is never reachable. */
    final Instance unassignedPlaceholder;

    private final Long2ObjectLinkedOpenHashMap<Instance> instancesById = new Long2ObjectLinkedOpenHashMap<>();
    private @Nullable Instance oldest;

    /** The monotonic time after which no instance before {@link #oldest} has sent a message. */
    private long oldestSinceMicros = Long.MIN_VALUE / 2;

    private int selectionCount;

    Trunk(String name, long initialInactiveMicros) {
        this.name = name;
        oldestPlaceholder = new Instance(new InstanceKey(name, InstanceKey.OLDEST), initialInactiveMicros);
        unassignedPlaceholder = new Instance(new InstanceKey(name, InstanceKey.UNASSIGNED), Long.MAX_VALUE / 4);
    }

    /** Returns the processes, without the placeholders. */
    Collection<Instance> getInstances() {
        return instancesById.values();
    }

    List<Instance> listWithPlaceholders() {
        var instances = new ArrayList<>(getInstances());
        instances.add(oldestPlaceholder);
        instances.add(unassignedPlaceholder);
        return instances;
    }

    /** Returns the process that has the legs of {@code id}, or else its placeholder, or else null. */
    @Nullable
    Instance findInstance(long id) {
        if (id == InstanceKey.OLDEST) {
            return oldest == null ? oldestPlaceholder : oldest;
        }
        return id == InstanceKey.UNASSIGNED ? unassignedPlaceholder : instancesById.get(id);
    }

    /** Another node may have chosen the instance, so it counts as reachable until the relays have had the time to find it. */
    Instance addInstance(long id) {
        var instance = new Instance(new InstanceKey(name, id), /* initialInactiveMicros= */ 0);
        instancesById.put(id, instance);
        return instance;
    }

    void removeInstance(Instance instance) {
        instancesById.remove(instance.key.id());
        if (isOldest(instance)) {
            oldestSinceMicros = instance.getLastMessageMicros();
            oldest = null;
        }
    }

    boolean isOldest(Instance instance) {
        return instance.equals(oldest);
    }

    long getOldestSinceMicros() {
        return oldestSinceMicros;
    }

    /** Returns whether {@code sender} has become the oldest instance. One that is only unreachable keeps that role. */
    boolean updateOldest(Instance sender) {
        Instance previous = oldest;
        if (isOldest(sender)
                || !sender.isAlive()
                || (previous != null && !isDead(previous) && !sender.isOlderThan(previous))) {
            return false;
        }
        if (previous != null && isDead(previous)) {
            oldestSinceMicros = previous.getLastMessageMicros();
        }
        oldest = sender;
        return true;
    }

    /** Returns whether there is evidence that the process has ended. Any later message refutes it. */
    boolean isDead(Instance instance) {
        return instance.hasExited()
                || instance.isStopped()
                || (!instance.isReachable() && findReplacement(instance) != null);
    }

    @Nullable
    Instance findReplacement(Instance instance) {
        return getInstances().stream()
                .filter(other -> other.replaces(instance))
                .findFirst()
                .orElse(null);
    }

    /** Returns whether other nodes should be asked for the heartbeat of {@code instance}. */
    boolean needsRelay(Instance instance) {
        if (instance.equals(oldestPlaceholder)) {
            return oldest == null || isDead(oldest);
        }
        if (instance.equals(unassignedPlaceholder)) {
            return getInstances().stream().noneMatch(Instance::acceptsLegs);
        }
        return !instance.isLinked() && !instance.isStopped();
    }

    void recordMessage(Instance sender, long nowMicros) {
        sender.recordMessage(nowMicros);
        if (isOldest(sender)) {
            oldestPlaceholder.recordMessage(nowMicros);
        }
        if (sender.acceptsLegs()) {
            unassignedPlaceholder.resetInactivity();
        }
    }

    /** Returns an instance other than {@code excluded} that takes new legs. Those of the best rank take turns. */
    @Nullable
    Instance selectInstance(String localSite, @Nullable Instance excluded) {
        var best = new ArrayList<Instance>(instancesById.size());
        int bestRank = 0;
        for (Instance instance : getInstances()) {
            if (instance.acceptsLegs() && !instance.equals(excluded)) {
                int rank = (instance.inactiveMicros <= MAX_RESPONSIVE_MICROS ? 2 : 0)
                        + (instance.getStatus().getSite().equals(localSite) ? 1 : 0);
                if (rank > bestRank) {
                    best.clear();
                    bestRank = rank;
                }
                if (rank == bestRank) {
                    best.add(instance);
                }
            }
        }
        return best.isEmpty() ? null : best.get(Math.floorMod(selectionCount++, best.size()));
    }
}
