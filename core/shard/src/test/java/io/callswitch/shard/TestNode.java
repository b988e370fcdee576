package io.callswitch.shard;

import io.callswitch.protocol.ClusterSetting;
import io.callswitch.protocol.ClusterSettings;
import io.callswitch.protocol.ClusterView;
import io.callswitch.protocol.Groups;
import io.callswitch.protocol.proto.ClusterNode;
import io.callswitch.protocol.proto.Role;
import io.callswitch.protocol.proto.TenantRecord;
import io.callswitch.replication.RaftReplication;
import io.callswitch.replication.Replication;
import io.callswitch.replication.ReplicationSettings;
import io.callswitch.runtime.DiskBudget;
import io.callswitch.runtime.Environment;
import io.callswitch.runtime.PeerFormats;
import io.callswitch.storage.StorageSettings;
import io.callswitch.storage.WalStorage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** One process with real storage and replication. It stands in for the controller as its own cluster view. */
final class TestNode implements ClusterView {
    final Replication replication;
    final CallRequests requests;
    final ShardHost host;
    final PeerFormats formats;

    private final List<Runnable> listeners = new ArrayList<>();
    private ClusterSettings clusterSettings;
    private Map<String, TenantRecord> tenants = Map.of();
    private boolean draining;

    TestNode(Environment environment, ShardSettings settings, ReplicationSettings replicationSettings) {
        clusterSettings = ClusterSettings.DEFAULTS
                .withValue(
                        ClusterSetting.REQUEST_ID_LIFETIME, settings.retention().outcomeMicros())
                .withValue(
                        ClusterSetting.CREATION_ID_LIFETIME,
                        settings.retention().creationMicros());
        replication = new RaftReplication(
                environment, WalStorage.open(environment, StorageSettings.createSmall()), replicationSettings);
        formats = environment.network().getFormats();
        requests = new CallRequests(environment, replication, this, settings);
        host = new ShardHost(environment, replication, this, requests, new DiskBudget(environment), settings);
        replication.setClusterNodes(TestCluster.NODE_IDS);
        replication.start(log -> {
            if (!Groups.isShard(log.getGroupId())) {
                return new TestFeed.EmptyStateMachine();
            }
            return host.createStateMachine(log);
        });
    }

    void setDraining(boolean newDraining) {
        draining = newDraining;
        replication.setAvoidLeadership(draining);
        listeners.forEach(Runnable::run);
    }

    void setSetting(ClusterSetting setting, long value) {
        clusterSettings = clusterSettings.withValue(setting, value);
    }

    void setTenants(Map<String, TenantRecord> newTenants) {
        tenants = newTenants;
    }

    @Override
    public Map<String, TenantRecord> getTenants() {
        return tenants;
    }

    @Override
    public ClusterSettings getSettings() {
        return clusterSettings;
    }

    @Override
    public boolean hasCurrentSettings() {
        return true;
    }

    @Override
    public int getShardCount() {
        return TestCluster.SHARD_COUNT;
    }

    @Override
    public List<ClusterNode> getNodes() {
        return TestCluster.SWITCH_IDS.stream()
                .map(id ->
                        ClusterNode.newBuilder().setId(id).addRoles(Role.SWITCH).build())
                .toList();
    }

    @Override
    public boolean isOnline() {
        return TestCluster.SWITCH_IDS.stream().filter(replication::isReachable).count()
                > TestCluster.SWITCH_IDS.size() / 2;
    }

    @Override
    public boolean isDraining() {
        return draining;
    }

    @Override
    public void addChangeListener(Runnable listener) {
        listeners.add(listener);
    }
}
