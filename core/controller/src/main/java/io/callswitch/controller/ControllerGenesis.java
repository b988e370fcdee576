package io.callswitch.controller;

import com.google.protobuf.ByteString;
import io.callswitch.controller.proto.ControllerChange;
import io.callswitch.controller.proto.ControllerState;
import io.callswitch.controller.proto.SettingValue;
import io.callswitch.controller.proto.TrunkRecord;
import io.callswitch.protocol.ClusterSettings;
import io.callswitch.protocol.proto.ClusterNode;
import io.callswitch.protocol.proto.TenantRecord;
import io.callswitch.protocol.proto.TokenRecord;
import io.callswitch.storage.Storage;
import java.util.List;

/** The controller state of a new cluster. */
public final class ControllerGenesis {
    private final ControllerChange firstChange;

    public ControllerGenesis(List<ClusterNode> nodes, int shardCount, List<TokenRecord> tokens) {
        this(nodes, shardCount, tokens, List.of());
    }

    public ControllerGenesis(
            List<ClusterNode> nodes, int shardCount, List<TokenRecord> tokens, List<SettingValue> settings) {
        firstChange = ControllerChange.newBuilder()
                .setTopology(TopologyChanges.createTopology(nodes, shardCount))
                .addAllAddedTokens(tokens)
                .addAllSettings(settings)
                .build();
    }

    private ControllerGenesis(ControllerChange firstChange) {
        this.firstChange = firstChange;
    }

    /** Returns the same state, with {@code format} active from the start. */
    public ControllerGenesis withActiveFormat(int format) {
        return new ControllerGenesis(
                firstChange.toBuilder().setActiveFormat(format).build());
    }

    /** Returns the same state, with {@code tenants} and {@code trunks}. They need format 4. */
    public ControllerGenesis withTenants(List<TenantRecord> tenants, List<TrunkRecord> trunks) {
        return new ControllerGenesis(firstChange.toBuilder()
                .addAllPutTenants(tenants)
                .addAllAddedTrunks(trunks)
                .build());
    }

    /** Returns {@code storedValues}, with the explicit values of {@code overrides} in place of theirs. */
    public static List<SettingValue> overrideSettings(List<SettingValue> storedValues, ClusterSettings overrides) {
        return SettingsRegistry.mergeValues(storedValues, SettingsRegistry.encodeValues(overrides));
    }

    /** Returns a sentence for each named site whose loss would stop a part of the cluster. */
    public List<String> listSiteWarnings() {
        return SiteMembers.listNamedSites(firstChange.getTopology()).stream()
                .flatMap(site ->
                        SiteLoss.predictLoss(firstChange.getTopology(), site).formatWarning(site.name()).stream())
                .toList();
    }

    /** Returns the first payload of the controller's log. */
    public ByteString getFirstPayload() {
        return firstChange.toByteString();
    }

    public List<InitialGroup> getGroups() {
        return firstChange.getTopology().getPlacementsList().stream()
                .map(placement -> new InitialGroup(
                        placement.getGroupId(),
                        placement.getVoterIdsList(),
                        Topologies.getLearnerIds(firstChange.getTopology(), placement)))
                .toList();
    }

    /** Saves the copy of the state from which a node learns its peers when it first starts. */
    public void writeState(Storage storage) {
        storage.putValue(
                ControllerReplica.STORAGE_KEY,
                ControllerReplica.applyChange(ControllerState.getDefaultInstance(), firstChange)
                        .toByteString());
    }

    /** A group's first members. The first voter is the preferred leader. */
    public record InitialGroup(int groupId, List<String> voterIds, List<String> learnerIds) {}
}
