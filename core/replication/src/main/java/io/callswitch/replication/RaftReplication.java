package io.callswitch.replication;

import io.callswitch.protocol.Sites;
import io.callswitch.replication.health.LocalHealth;
import io.callswitch.replication.peer.Peer;
import io.callswitch.replication.peer.PeerExchange;
import io.callswitch.replication.raft.ReplicaHost;
import io.callswitch.replication.recovery.NodeRecovery;
import io.callswitch.replication.recovery.RecoveryState;
import io.callswitch.runtime.Environment;
import io.callswitch.storage.Storage;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Implements {@link Replication} with Raft. */
public final class RaftReplication implements Replication {
    private final Environment environment;
    private final LocalHealth health;
    private final ReplicaHost host;
    private final NodeRecovery recovery;
    private final PeerExchange exchange;

    /** Takes a recovered {@code storage} that is not active yet. {@link #start} activates it. */
    public RaftReplication(Environment environment, Storage storage, ReplicationSettings settings) {
        this.environment = environment;
        var recoveryState = new RecoveryState(environment, storage);
        var policies = new NodePolicies(environment.scheduler(), storage, settings);
        this.health = policies.getHealth();
        this.host = new ReplicaHost(environment, storage, settings, policies, recoveryState, recoveryState);
        this.recovery = new NodeRecovery(environment, storage, recoveryState, host);
        this.exchange = host.getExchange();
    }

    @Override
    public void start(StateMachine.Factory factory) {
        environment.scheduler().execute(() -> {
            recovery.start();
            host.start(factory);
        });
    }

    @Override
    public void setClusterNodes(Collection<String> nodeIds) {
        exchange.getLiveness().setClusterNodes(nodeIds);
    }

    @Override
    public void setSites(Sites sites, Set<String> promptFollowerIds) {
        exchange.getPeers().setSites(sites, promptFollowerIds);
    }

    @Override
    public @Nullable ReplicatedLog getLog(int groupId) {
        return host.getLog(groupId);
    }

    @Override
    public Collection<? extends ReplicatedLog> getLogs() {
        return host.getLogs();
    }

    @Override
    public @Nullable String getLeaderId(int groupId) {
        return exchange.getDirectory().getLeaderId(groupId);
    }

    @Override
    public void addLeaderListener(IntConsumer listener) {
        exchange.getDirectory().addListener(listener);
    }

    @Override
    public boolean isReachable(String nodeId) {
        Peer peer = exchange.getPeers().findPeer(nodeId);
        return peer != null ? peer.isReachable() : nodeId.equals(environment.nodeId());
    }

    @Override
    public long getRoundTripMicros(String nodeId) {
        Peer peer = exchange.getPeers().findPeer(nodeId);
        return peer == null ? 0 : peer.getRoundTripMicros();
    }

    @Override
    public List<String> getPeerVoterIds() {
        return exchange.getLiveness().getVoterIds();
    }

    @Override
    public void setAvoidLeadership(boolean avoidLeadership) {
        health.setAvoidLeadership(avoidLeadership);
    }

    @Override
    public void replaceLeader(int groupId, String leaderId) {
        host.replaceLeader(groupId, leaderId);
    }

    @Override
    public boolean isReady(Predicate<ReplicatedLog> isExempt) {
        return exchange.isStarted()
                && !getLogs().isEmpty()
                && getLogs().stream().allMatch(log -> log.isCaughtUp() || isExempt.test(log))
                && !exchange.getLiveness().isReplacementPending();
    }

    @Override
    public long getClusterTimeMicros() {
        return exchange.getClock().getWallMicros();
    }

    @Override
    public long estimateClusterTimeMicros(String nodeId) {
        return exchange.getClock().estimateWallMicros(nodeId);
    }

    @Override
    public GroupRecovery getRecovery() {
        return recovery;
    }
}
