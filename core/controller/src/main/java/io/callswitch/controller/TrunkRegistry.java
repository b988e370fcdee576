package io.callswitch.controller;

import io.callswitch.controller.proto.ControllerChange;
import io.callswitch.controller.proto.ControllerState;
import io.callswitch.controller.proto.TrunkRecord;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.ProblemException;
import io.callswitch.protocol.proto.InstanceReport;
import io.callswitch.protocol.proto.TrunkReport;
import io.callswitch.runtime.Environment;
import java.util.List;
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

    TrunkRegistry(Environment environment, ControllerReplica replica, ChangeSubmitter submitter) {
        this.environment = environment;
        this.replica = replica;
        this.submitter = submitter;
        replica.addListener(() -> names = listNames(replica.getState()));
    }

    static List<TrunkRecord> applyChange(ControllerState state, ControllerChange change) {
        var recordsByName = new TreeMap<String, TrunkRecord>();
        state.getTrunksList().forEach(trunk -> recordsByName.put(trunk.getName(), trunk));
        change.getRemovedTrunkNamesList().forEach(recordsByName::remove);
        change.getAddedTrunksList().forEach(trunk -> recordsByName.put(trunk.getName(), trunk));
        return List.copyOf(recordsByName.values());
    }

    static ControllerChange.Builder computeAddition(ControllerState state, List<String> addedNames) {
        if (state.getActiveFormat() < 4) {
            throw new ProblemException(
                    ErrorCode.INVALID_STATE, "the list of trunks needs format 4; finish the upgrade first");
        }
        Set<String> presentNames = listNames(state);
        var change = ControllerChange.newBuilder();
        addedNames.stream()
                .filter(name -> !presentNames.contains(name))
                .forEach(name -> change.addAddedTrunks(TrunkRecord.newBuilder().setName(name)));
        if (presentNames.size() + change.getAddedTrunksCount() > MAX_TRUNK_COUNT) {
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
        return ControllerChange.newBuilder().addRemovedTrunkNames(name);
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
                        && trunk.getInstancesList().stream().anyMatch(InstanceReport::getLinked))
                .map(TrunkReport::getName)
                .limit(MAX_TRUNK_COUNT - (long) names.size())
                .toList();
        if (!newNames.isEmpty() && environment.scheduler().getRandom().nextInt(Math.max(1, nodeCount)) == 0) {
            submitter.submitChange(state -> computeAddition(state, newNames), _ -> {});
        }
    }

    private static Set<String> listNames(ControllerState state) {
        return state.getTrunksList().stream().map(TrunkRecord::getName).collect(Collectors.toUnmodifiableSet());
    }
}
