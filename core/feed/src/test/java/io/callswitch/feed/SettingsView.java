package io.callswitch.feed;

import io.callswitch.protocol.ClusterSetting;
import io.callswitch.protocol.ClusterSettings;
import io.callswitch.protocol.ClusterView;
import io.callswitch.protocol.proto.ClusterNode;
import io.callswitch.protocol.proto.Role;
import java.util.List;

/** A stub of the controller of a cluster with no shards. */
final class SettingsView implements ClusterView {
    private ClusterSettings settings = ClusterSettings.DEFAULTS;
    private boolean current = true;
    private List<ClusterNode> nodes = List.of();

    void setValue(ClusterSetting setting, long value) {
        settings = settings.withValue(setting, value);
    }

    void setGatewayIds(List<String> nodeIds) {
        nodes = nodeIds.stream()
                .map(id -> ClusterNode.newBuilder()
                        .setId(id)
                        .addRoles(Role.GATEWAY)
                        .build())
                .toList();
    }

    void setCurrent(boolean newCurrent) {
        current = newCurrent;
    }

    @Override
    public ClusterSettings getSettings() {
        return settings;
    }

    @Override
    public boolean hasCurrentSettings() {
        return current;
    }

    @Override
    public int getShardCount() {
        return 0;
    }

    @Override
    public List<ClusterNode> getNodes() {
        return nodes;
    }

    @Override
    public boolean isOnline() {
        return true;
    }

    @Override
    public boolean isDraining() {
        return false;
    }

    @Override
    public void addChangeListener(Runnable listener) {}
}
