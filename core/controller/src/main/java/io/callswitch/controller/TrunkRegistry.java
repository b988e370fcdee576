package io.callswitch.controller;

import io.callswitch.controller.proto.ControllerChange;
import io.callswitch.controller.proto.ControllerState;
import io.callswitch.controller.proto.NodeReport;
import io.callswitch.controller.proto.TrunkRecord;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.ProblemException;
import io.callswitch.protocol.Tenants;
import io.callswitch.protocol.Trunks;
import io.callswitch.protocol.proto.InstanceReport;
import io.callswitch.protocol.proto.TrunkReport;
import io.callswitch.runtime.Environment;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The trunks that commands may name. An operator adds one, or a switch node does once that trunk has connected to it. */
final class TrunkRegistry {
    private static final int MAX_TRUNK_COUNT = 1024;

    private final Environment environment;
    private final ControllerReplica replica;
    private final ChangeSubmitter submitter;
    private volatile Set<String> names = Set.of();
    private volatile Map<String, String> tenantsByName = Map.of();

    TrunkRegistry(Environment environment, ControllerReplica replica, ChangeSubmitter submitter) {
        this.environment = environment;
        this.replica = replica;
        this.submitter = submitter;
        replica.addListener(() -> {
            tenantsByName = mapTenantsByName(replica.getState());
            names = listNames(replica.getState());
        });
    }

    static List<TrunkRecord> applyChange(ControllerState state, ControllerChange change) {
        var recordsByName = new TreeMap<String, TrunkRecord>();
        state.getTrunksList().forEach(trunk -> recordsByName.put(trunk.getName(), trunk));
        change.getRemovedTrunkNamesList().forEach(recordsByName::remove);
        change.getAddedTrunksList().forEach(trunk -> recordsByName.put(trunk.getName(), trunk));
        return List.copyOf(recordsByName.values());
    }

    /** A trunk that was removed returns to its tenant. */
    static ControllerChange.Builder computeAddition(ControllerState state, List<String> addedNames) {
        Set<String> presentNames = listNames(state);
        Map<String, String> tenants = mapTenantsByName(state);
        List<TrunkRecord> trunks = addedNames.stream()
                .filter(name -> !presentNames.contains(name))
                .map(name -> createRecord(name, tenants.getOrDefault(name, Tenants.DEFAULT)))
                .toList();
        trunks.forEach(trunk -> TenantRegistry.requireTenant(state, trunk.getTenant()));
        return computePut(state, trunks);
    }

    /** Adds the trunk {@code name} if it is absent, and gives it to {@code tenant}. */
    static ControllerChange.Builder computeAssignment(
            ControllerState state, String name, String tenant, Collection<NodeReport> reports) {
        TenantRegistry.requireTenant(state, tenant);
        if (name.equals(Trunks.SIMULATOR) && !tenant.equals(Tenants.ALL)) {
            throw new ProblemException(ErrorCode.INVALID_REQUEST, "all tenants share the trunk " + name);
        }
        // The calls of its former tenant could still dial on it, through a waiting leg or a fallback.
        String owner = mapTenantsByName(state).getOrDefault(name, Tenants.DEFAULT);
        if (!owner.equals(Tenants.DEFAULT) && !Tenants.canAccess(tenant, owner)) {
            throw new ProblemException(
                    ErrorCode.INVALID_STATE,
                    "trunk " + name + " belongs to the tenant " + owner
                            + ", which cannot lose it; add a trunk with another name");
        }
        boolean hasLegs = TrunkStatus.listTrunks(state, reports).stream()
                .filter(trunk -> trunk.name().equals(name) && !Tenants.canAccess(tenant, trunk.tenant()))
                .flatMap(trunk -> trunk.instances().stream())
                .anyMatch(instance -> instance.report().getStatus().getLegCount() > 0);
        if (hasLegs) {
            throw new ProblemException(
                    ErrorCode.INVALID_STATE, "trunk " + name + " has legs; change its tenant once they have ended");
        }
        return computePut(state, List.of(createRecord(name, tenant)));
    }

    private static ControllerChange.Builder computePut(ControllerState state, List<TrunkRecord> trunks) {
        if (state.getActiveFormat() < 4) {
            throw new ProblemException(
                    ErrorCode.INVALID_STATE, "the list of trunks needs format 4; finish the upgrade first");
        }
        var change = ControllerChange.newBuilder().addAllAddedTrunks(trunks);
        int excessCount = applyChange(state, change.build()).size() - MAX_TRUNK_COUNT;
        // At the limit, the records of removed trunks are deleted.
        state.getTrunksList().stream()
                .filter(trunk -> trunk.getRemoved()
                        && trunks.stream().noneMatch(added -> added.getName().equals(trunk.getName())))
                .limit(Math.max(0, excessCount))
                .forEach(trunk -> change.addRemovedTrunkNames(trunk.getName()));
        if (excessCount > change.getRemovedTrunkNamesCount()) {
            throw new ProblemException(
                    ErrorCode.INVALID_STATE,
                    "the cluster has its limit of " + MAX_TRUNK_COUNT + " trunks; remove one first");
        }
        return change;
    }

    static ControllerChange.Builder computeRemoval(ControllerState state, String name) {
        if (!listNames(state).contains(name)) {
            throw new ProblemException(ErrorCode.TRUNK_NOT_FOUND, "the cluster has no trunk " + name);
        }
        String tenant = mapTenantsByName(state).getOrDefault(name, Tenants.DEFAULT);
        return tenant.equals(Tenants.DEFAULT)
                ? ControllerChange.newBuilder().addRemovedTrunkNames(name)
                : ControllerChange.newBuilder()
                        .addAddedTrunks(createRecord(name, tenant).toBuilder().setRemoved(true));
    }

    /** Any thread may call this. */
    Map<String, String> getTenantsByName() {
        return tenantsByName;
    }

    /** Any thread may call this. */
    Set<String> getNames() {
        return names;
    }

    /** Runs once a tick. Each of {@code nodeCount} nodes tries so rarely that one of them usually adds a trunk alone. */
    void addConnectedTrunks(NodeActivity activity, int nodeCount) {
        if (replica.getState().getActiveFormat() < 4 || names.size() >= MAX_TRUNK_COUNT || !submitter.isIdle()) {
            return;
        }
        List<String> newNames = activity.listTrunks().stream()
                .filter(trunk -> !names.contains(trunk.getName())
                        && TenantRegistry.hasTenant(
                                replica.getState(), Trunks.getTenant(trunk.getName(), tenantsByName))
                        && trunk.getInstancesList().stream().anyMatch(InstanceReport::getLinked))
                .map(TrunkReport::getName)
                .limit(MAX_TRUNK_COUNT - (long) names.size())
                .toList();
        if (!newNames.isEmpty() && environment.scheduler().getRandom().nextInt(Math.max(1, nodeCount)) == 0) {
            submitter.submitChange(state -> computeAddition(state, newNames), _ -> {});
        }
    }

    private static Set<String> listNames(ControllerState state) {
        return state.getTrunksList().stream()
                .filter(trunk -> !trunk.getRemoved())
                .map(TrunkRecord::getName)
                .collect(Collectors.toUnmodifiableSet());
    }

    static Map<String, String> mapTenantsByName(ControllerState state) {
        return state.getTrunksList().stream()
                .collect(Collectors.toUnmodifiableMap(TrunkRecord::getName, TrunkRecord::getTenant));
    }

    private static TrunkRecord createRecord(String name, String tenant) {
        return TrunkRecord.newBuilder().setName(name).setTenant(tenant).build();
    }
}
