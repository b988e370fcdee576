package io.callswitch.controller;

import io.callswitch.controller.proto.ControllerState;
import io.callswitch.controller.proto.NodeReport;
import io.callswitch.protocol.InstanceKey;
import io.callswitch.protocol.Trunks;
import io.callswitch.protocol.proto.InstanceReport;
import io.callswitch.protocol.proto.TrunkReport;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One trunk, as the switch nodes together see it. The counts are those since each node's start. */
public record TrunkStatus(
        String name,
        String tenant,
        List<Instance> instances,
        long lostLegCount,
        long adoptedLegCount,
        boolean hasRecentLoss) {
    /**
     * One process.
     *
     * @param report that of the node which has heard of it last
     * @param linkedNodeCount the switch nodes whose own connections with it work
     */
    public record Instance(InstanceReport report, long linkedNodeCount) {}

    /** A trunk's condition. The public {@code status} is the constant's name in lower case. */
    public enum State {
        ONLINE,
        /** An instance takes new legs, and another is unreachable. */
        PARTIAL,
        /** The reachable instances take no new leg. */
        DRAINING,
        OFFLINE
    }

    /** Returns the trunks that were added, and any other that has an instance. */
    static List<TrunkStatus> listTrunks(ControllerState state, Collection<NodeReport> reports) {
        Map<String, List<TrunkReport>> reportsByName = new TreeMap<>();
        state.getTrunksList().stream()
                .filter(trunk -> !trunk.getRemoved())
                .forEach(trunk -> reportsByName.put(trunk.getName(), new ArrayList<>()));
        Map<String, String> tenantsByName = TrunkRegistry.mapTenantsByName(state);
        reports.stream()
                .flatMap(report -> report.getTrunksList().stream())
                .filter(trunk -> reportsByName.containsKey(trunk.getName())
                        || trunk.getInstancesList().stream().anyMatch(InstanceReport::getLinked))
                .forEach(trunk -> reportsByName
                        .computeIfAbsent(trunk.getName(), _ -> new ArrayList<>())
                        .add(trunk));
        return reportsByName.entrySet().stream()
                .map(entry ->
                        mergeReports(entry.getKey(), Trunks.getTenant(entry.getKey(), tenantsByName), entry.getValue()))
                .toList();
    }

    private static TrunkStatus mergeReports(String name, String tenant, List<TrunkReport> reports) {
        List<Instance> instances = reports.stream()
                .flatMap(report -> report.getInstancesList().stream())
                .collect(Collectors.groupingBy(InstanceReport::getInstanceId, TreeMap::new, Collectors.toList()))
                .values()
                .stream()
                .map(views -> new Instance(
                        views.stream()
                                .min(Comparator.comparing((InstanceReport view) ->
                                                view.getState() == InstanceReport.State.UNREACHABLE)
                                        .thenComparingLong(InstanceReport::getInactiveMicros))
                                .orElseThrow(),
                        views.stream().filter(InstanceReport::getLinked).count()))
                .sorted(Comparator.comparingLong(
                        instance -> -instance.report().getStatus().getUptimeMicros()))
                .toList();
        return new TrunkStatus(
                name,
                tenant,
                instances,
                reports.stream().mapToLong(TrunkReport::getLostLegCount).sum(),
                reports.stream().mapToLong(TrunkReport::getAdoptedLegCount).sum(),
                reports.stream().anyMatch(TrunkReport::getHasRecentLoss));
    }

    public State getState() {
        if (hasInstance(InstanceReport.State.ACTIVE)) {
            return hasInstance(InstanceReport.State.UNREACHABLE) ? State.PARTIAL : State.ONLINE;
        }
        return hasInstance(InstanceReport.State.DRAINING) ? State.DRAINING : State.OFFLINE;
    }

    Stream<String> listWarnings() {
        List<String> warnings = new ArrayList<>();
        if (!hasInstance(InstanceReport.State.ACTIVE)) {
            warnings.add(
                    "Trunk %s has no instance that takes new calls. Start one, or run 'callswitch remove-trunk %s'."
                            .formatted(name, name));
        }
        for (Instance instance : instances) {
            InstanceReport report = instance.report();
            if (report.getState() == InstanceReport.State.UNREACHABLE) {
                warnings.add(
                        "Instance %s of trunk %s is unreachable. Its %d legs end unless it returns or they are adopted."
                                .formatted(
                                        InstanceKey.formatId(report.getInstanceId()),
                                        name,
                                        report.getStatus().getLegCount()));
            }
        }
        if (hasRecentLoss) {
            warnings.add("Trunk " + name + " has lost an instance or legs in the last 5 minutes.");
        }
        return warnings.stream();
    }

    private boolean hasInstance(InstanceReport.State state) {
        return instances.stream().anyMatch(instance -> instance.report().getState() == state);
    }
}
