package io.callswitch.controller;

import io.callswitch.controller.proto.ControllerChange;
import io.callswitch.controller.proto.ControllerState;
import io.callswitch.controller.proto.NodeReport;
import io.callswitch.controller.proto.Topology;
import io.callswitch.protocol.ClusterSettings;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.ProblemException;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.proto.ClusterNode;
import io.callswitch.protocol.proto.Scope;
import io.callswitch.protocol.proto.TenantRecord;
import io.callswitch.protocol.proto.TokenRecord;
import io.callswitch.runtime.Environment;
import io.callswitch.runtime.PeerFormats;
import io.callswitch.runtime.Scheduler;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The operator's requests, which any node accepts on its core scheduler. Each is safe to repeat, and continues when its
 * caller or this node stops. A success carries the version of the controller state that includes the change.
 */
public final class ClusterAdmin {
    static final int MAX_TOKEN_COUNT = 10_000;
    private static final long MIN_POLL_INTERVAL_MICROS = 10_000;
    private static final long MAX_POLL_INTERVAL_MICROS = 200_000;

    /** A node that is silent for this long knows that it may lack tokens. One that is only short of CPU time does not. */
    private static final long MAX_STARVED_SILENCE_MICROS = 1_500_000;

    private static final long NEW_TOKEN_TIMEOUT_MICROS = 5_000_000;

    private final Environment environment;
    private final ChangePrecondition precondition;
    private final String localNodeId;
    private final Scheduler scheduler;
    private final PeerFormats formats;
    private final ControllerReplica replica;
    private final ChangeSubmitter submitter;
    private final ReportCollector collector;
    private final ControllerSettings settings;
    private final IntSupplier shardCount;

    ClusterAdmin(
            Environment environment,
            ControllerReplica replica,
            ChangeSubmitter submitter,
            ReportCollector collector,
            ControllerSettings settings,
            IntSupplier shardCount,
            ChangePrecondition precondition) {
        this.environment = environment;
        this.precondition = precondition;
        this.localNodeId = environment.nodeId();
        this.scheduler = environment.scheduler();
        this.formats = environment.network().getFormats();
        this.replica = replica;
        this.submitter = submitter;
        this.collector = collector;
        this.settings = settings;
        this.shardCount = shardCount;
    }

    /** Returns the same operations, with changes that take effect only while {@code required} holds. */
    public ClusterAdmin withPrecondition(ChangePrecondition required) {
        return new ClusterAdmin(environment, replica, submitter, collector, settings, shardCount, required);
    }

    /** Asks every reachable node for its current figures. Works without the controller's majority. */
    public void readStatus(Consumer<ClusterStatus> callback) {
        collector.collectReports(reports -> callback.accept(
                ClusterStatus.create(replica.getState(), shardCount.getAsInt(), formats.getWriteFormat(), reports)));
    }

    /** Succeeds once the node leads no group, serves no stream and can stop while every group keeps its majority. */
    public void drainNode(String nodeId, Consumer<Result<Long>> callback) {
        evacuateNodes(
                "node " + nodeId,
                _ -> List.of(nodeId),
                ErrorCode.INVALID_STATE,
                topology -> TopologyChanges.setDrained(topology, nodeId, true),
                reports -> findDrainBlocker(List.of(nodeId), reports),
                callback);
    }

    /** Drains all nodes of {@code site} in one change, and succeeds once they can all stop. */
    public void drainSite(String site, Consumer<Result<Long>> callback) {
        Function<Topology, List<String>> selectNodeIds =
                topology -> TopologyChanges.requireSite(topology, site).listNodeIds();
        evacuateNodes(
                "site " + site,
                selectNodeIds,
                ErrorCode.INVALID_STATE,
                topology -> TopologyChanges.setSiteDrained(topology, site, true),
                reports -> findDrainBlocker(selectNodeIds.apply(replica.getTopology()), reports),
                callback);
    }

    public void undrainSite(String site, Consumer<Result<Long>> callback) {
        changeTopology(
                topology -> TopologyChanges.setSiteDrained(topology, site, false), Completion.IMMEDIATE, callback);
    }

    /** Succeeds once the change is saved. The replicas move afterwards. */
    public void assignSites(List<SiteAssignment> assignments, Consumer<Result<Long>> callback) {
        changeMembers(
                "this assignment",
                topology -> {
                    if (!formats.canWriteFormat4()
                            && assignments.stream().anyMatch(site -> Boolean.TRUE.equals(site.votingOnly()))) {
                        throw new ProblemException(
                                ErrorCode.INVALID_STATE, "voting_only needs format 4; finish the upgrade first");
                    }
                    return TopologyChanges.assignSites(topology, assignments);
                },
                callback);
    }

    public void undrainNode(String nodeId, Consumer<Result<Long>> callback) {
        changeTopology(topology -> TopologyChanges.setDrained(topology, nodeId, false), Completion.IMMEDIATE, callback);
    }

    /** Adds a node, or changes a member's addresses or site. Replicas move to it once it is reachable. */
    public void putNode(ClusterNode node, Consumer<Result<Long>> callback) {
        changeMembers(
                "adding node " + node.getId(),
                topology -> {
                    Topology result = TopologyChanges.putNode(topology, node);
                    return Topologies.findMember(topology, node.getId()) == null
                            ? TopologyChanges.setJoining(result, node.getId(), true)
                            : result;
                },
                callback);
    }

    /** Succeeds once the node's replicas have moved and it is no longer a member. */
    public void removeNode(String nodeId, Consumer<Result<Long>> callback) {
        Completion completion = _ -> Topologies.findMember(replica.getTopology(), nodeId) == null
                        || (nodeId.equals(localNodeId) && replica.isRemoved())
                ? null
                : "the replicas of node " + nodeId + " are still moving";
        // The refusal is temporary, because a removal usually follows the start of a replacement.
        evacuateNodes(
                "node " + nodeId,
                _ -> List.of(nodeId),
                ErrorCode.UNAVAILABLE,
                topology -> TopologyChanges.startRemoval(topology, nodeId),
                completion,
                callback);
    }

    /** Sets the explicit values of {@code changes} together, and keeps the other settings. */
    public void changeSettings(ClusterSettings changes, Consumer<Result<Long>> callback) {
        changeState(
                _ -> ControllerChange.newBuilder().addAllSettings(SettingsRegistry.encodeValues(changes)),
                Completion.IMMEDIATE,
                callback);
    }

    public void addToken(TokenRecord token, Consumer<Result<Long>> callback) {
        changeState(state -> computeTokenAddition(state, token), Completion.NEW_TOKEN, callback);
    }

    public void revokeToken(String tokenId, Consumer<Result<Long>> callback) {
        changeState(state -> computeTokenRevocation(state, tokenId), Completion.IMMEDIATE, callback);
    }

    /** Lets commands name a trunk that has not connected yet. */
    public void addTrunk(String name, Consumer<Result<Long>> callback) {
        changeState(state -> TrunkRegistry.computeAddition(state, List.of(name)), Completion.IMMEDIATE, callback);
    }

    /** Like {@link #addTrunk}, and lets only the calls of {@code tenant} use the trunk. */
    public void assignTrunk(String name, String tenant, Consumer<Result<Long>> callback) {
        collector.collectReports(reports -> changeState(
                state -> TrunkRegistry.computeAssignment(state, name, tenant, reports.values()),
                Completion.IMMEDIATE,
                callback));
    }

    /** Adds a tenant, or replaces all of its limits. The id of a deleted tenant is refused unless {@code mayRestore} is true. */
    public void putTenant(TenantRecord tenant, boolean mayRestore, Consumer<Result<Long>> callback) {
        changeState(state -> TenantRegistry.computePut(state, tenant, mayRestore), Completion.IMMEDIATE, callback);
    }

    /** Refuses while the tenant has a token or a trunk. */
    public void removeTenant(String tenant, Consumer<Result<Long>> callback) {
        changeState(state -> TenantRegistry.computeRemoval(state, tenant), Completion.IMMEDIATE, callback);
    }

    /** A trunk that still runs is added again. */
    public void removeTrunk(String name, Consumer<Result<Long>> callback) {
        changeState(state -> TrunkRegistry.computeRemoval(state, name), Completion.IMMEDIATE, callback);
    }

    private static ControllerChange.Builder computeTokenAddition(ControllerState state, TokenRecord token) {
        if (state.getTokensList().contains(token)) {
            return ControllerChange.newBuilder();
        }
        TenantRegistry.requireTenant(state, token.getTenant());
        if (state.getTokensCount() >= MAX_TOKEN_COUNT) {
            throw new ProblemException(
                    ErrorCode.INVALID_STATE,
                    "the cluster has its limit of " + MAX_TOKEN_COUNT + " tokens; revoke one first");
        }
        return ControllerChange.newBuilder().addAddedTokens(token);
    }

    private static ControllerChange.Builder computeTokenRevocation(ControllerState state, String tokenId) {
        if (state.getTokensList().stream().noneMatch(token -> token.getTokenId().equals(tokenId))) {
            throw new ProblemException(ErrorCode.NOT_FOUND, "the cluster has no token with token_id " + tokenId);
        }
        if (state.getTokensList().stream()
                .noneMatch(token -> !token.getTokenId().equals(tokenId)
                        && token.getScopesList().contains(Scope.ADMIN)
                        && token.getExpiresAtMicros() == 0)) {
            throw new ProblemException(
                    ErrorCode.INVALID_STATE,
                    "token " + tokenId
                            + " is the last one with the admin scope and no expires_at; create another first");
        }
        return ControllerChange.newBuilder().addRevokedTokenIds(tokenId);
    }

    /** Refuses with {@code refusalCode} if {@code edit} would end the streams of the only gateway that serves, or take a shard offline. */
    private void evacuateNodes(
            String subject,
            Function<Topology, List<String>> selectNodeIds,
            ErrorCode refusalCode,
            UnaryOperator<Topology> edit,
            Completion completion,
            Consumer<Result<Long>> callback) {
        collector.collectReports(reports -> changeTopology(
                topology -> {
                    Topology result = edit.apply(topology);
                    String reason = NodeReports.findEvacuationRefusal(selectNodeIds.apply(topology), topology, reports);
                    if (reason != null) {
                        throw new ProblemException(refusalCode, subject + " " + reason);
                    }
                    return result;
                },
                completion,
                callback));
    }

    private @Nullable String findDrainBlocker(List<String> nodeIds, Map<String, NodeReport> reports) {
        for (String nodeId : nodeIds) {
            if (!Topologies.isDrained(replica.getTopology(), nodeId)) {
                throw new ProblemException(
                        ErrorCode.INVALID_STATE, "node " + nodeId + " was undrained before its drain finished");
            }
            String blocker = NodeReports.findStopBlocker(nodeId, replica.getTopology(), reports);
            if (blocker != null) {
                return "node " + nodeId + " is marked drained but is not safe to stop: " + blocker;
            }
        }
        return null;
    }

    /** Refuses if {@code edit} would take the running nodes offline. */
    private void changeMembers(String subject, UnaryOperator<Topology> edit, Consumer<Result<Long>> callback) {
        collector.collectReports(reports -> changeTopology(
                topology -> {
                    Topology result = edit.apply(topology);
                    if (SwitchMajority.isOnline(topology, reports::containsKey)
                            && !SwitchMajority.isOnline(result, reports::containsKey)) {
                        throw new ProblemException(
                                ErrorCode.INVALID_STATE,
                                subject
                                        + " would leave no majority of the switch nodes running; start the other nodes first");
                    }
                    return result;
                },
                Completion.IMMEDIATE,
                callback));
    }

    private void changeTopology(UnaryOperator<Topology> edit, Completion completion, Consumer<Result<Long>> callback) {
        changeState(
                state -> ControllerChange.newBuilder().setTopology(edit.apply(state.getTopology())),
                completion,
                callback);
    }

    private void changeState(
            Function<ControllerState, ControllerChange.Builder> computeChange,
            Completion completion,
            Consumer<Result<Long>> callback) {
        submitter.submitChange(computeChange, precondition, result -> {
            if (result instanceof Result.Success<Long>(Long version)) {
                pollCompletion(new Operation(version, scheduler.getMonotonicMicros(), completion, callback));
            } else {
                callback.accept(result);
            }
        });
    }

    private void pollCompletion(Operation operation) {
        collector.collectReports(reports -> {
            long elapsedMicros = scheduler.getMonotonicMicros() - operation.commitMicros;
            Result<Long> result = findResult(operation, reports, elapsedMicros);
            if (result == null) {
                scheduler.schedule(
                        Math.clamp(elapsedMicros / 4, MIN_POLL_INTERVAL_MICROS, MAX_POLL_INTERVAL_MICROS),
                        () -> pollCompletion(operation));
            } else {
                operation.callback.accept(result);
            }
        });
    }

    private @Nullable Result<Long> findResult(
            Operation operation, Map<String, NodeReport> reports, long elapsedMicros) {
        // Waiting for the reachable nodes lets a client rely on the change on any of them at once.
        if (operation.completion.equals(Completion.NEW_TOKEN)
                ? elapsedMicros < NEW_TOKEN_TIMEOUT_MICROS && mayAnyNodeReject(operation.version, reports)
                : elapsedMicros < settings.reportTimeoutMicros()
                        && reports.values().stream().anyMatch(report -> report.getStateVersion() < operation.version)) {
            return null;
        }
        try {
            String blocker = operation.completion.findBlocker(reports);
            if (blocker == null) {
                return Result.of(operation.version);
            }
            return elapsedMicros < settings.operationTimeoutMicros()
                    ? null
                    : Result.ofError(ErrorCode.OUTCOME_UNKNOWN, blocker);
        } catch (ProblemException exception) {
            return new Result.Failure<>(exception.getProblem());
        }
    }

    /** A starved node misses heartbeats and queries, but still answers 401 to a token that it has not applied. */
    private boolean mayAnyNodeReject(long version, Map<String, NodeReport> reports) {
        return Stream.concat(
                        reports.keySet().stream(),
                        collector
                                .listReachableSince(scheduler.getMonotonicMicros() - MAX_STARVED_SILENCE_MICROS)
                                .stream())
                .anyMatch(nodeId -> reports.getOrDefault(nodeId, NodeReport.getDefaultInstance())
                                .getStateVersion()
                        < version);
    }

    private interface Completion {
        Completion IMMEDIATE = _ -> null;

        /** Like {@link #IMMEDIATE}, after a longer wait for late nodes. */
        Completion NEW_TOKEN = _ -> null;

        /** Returns why the operation is unfinished, or null if it has finished. */
        @Nullable
        String findBlocker(Map<String, NodeReport> reports);
    }

    private record Operation(long version, long commitMicros, Completion completion, Consumer<Result<Long>> callback) {}
}
