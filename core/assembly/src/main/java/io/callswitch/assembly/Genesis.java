package io.callswitch.assembly;

import com.google.protobuf.ByteString;
import io.callswitch.backup.RestoredCluster;
import io.callswitch.controller.ControllerGenesis;
import io.callswitch.controller.ControllerGenesis.InitialGroup;
import io.callswitch.controller.proto.GenesisPlan;
import io.callswitch.feed.recovery.OffsetMap;
import io.callswitch.protocol.ClusterSettings;
import io.callswitch.protocol.Groups;
import io.callswitch.protocol.proto.ClusterNode;
import io.callswitch.protocol.proto.TokenRecord;
import io.callswitch.replication.GroupGenesis;
import io.callswitch.replication.recovery.RecoveryState;
import io.callswitch.runtime.Disk;
import io.callswitch.runtime.Release;
import io.callswitch.storage.Storage;
import io.callswitch.storage.StorageSettings;
import io.callswitch.storage.WalStorage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Creates a cluster by writing the first record of every group into its members' empty data directories. */
public final class Genesis {
    /** The boot count of a data directory after {@link #writeNode}. */
    static final long BOOT_COUNT = 1;

    private final ControllerGenesis controller;
    private final @Nullable RestoredCluster restored;
    private final RandomGenerator random;
    private final Map<String, Long> storageIds = new HashMap<>();

    public Genesis(List<ClusterNode> nodes, int shardCount, List<TokenRecord> tokens, RandomGenerator random) {
        this(nodes, new ControllerGenesis(nodes, shardCount, tokens), /* restored= */ null, random, random);
    }

    /** Gives every node that has {@code plan} the same cluster. */
    public Genesis(GenesisPlan plan, RandomGenerator random) {
        this(
                plan.getNodesList(),
                new ControllerGenesis(plan.getNodesList(), plan.getShardCount(), plan.getTokensList()),
                /* restored= */ null,
                new Random(plan.getStorageSeed()),
                random);
    }

    /** Creates a cluster with the content of a backup, with {@code addedTokens}, and with the explicit values of {@code settingOverrides}. */
    public Genesis(
            List<ClusterNode> nodes,
            RestoredCluster restored,
            List<TokenRecord> addedTokens,
            ClusterSettings settingOverrides,
            RandomGenerator random) {
        this(nodes, restored.createControllerGenesis(nodes, addedTokens, settingOverrides), restored, random, random);
    }

    private Genesis(
            List<ClusterNode> nodes,
            ControllerGenesis controller,
            @Nullable RestoredCluster restored,
            RandomGenerator storageIdSource,
            RandomGenerator random) {
        this.controller = controller.withActiveFormat(Release.CURRENT.maxFormat());
        this.restored = restored;
        this.random = random;
        nodes.forEach(node -> storageIds.put(node.getId(), storageIdSource.nextLong(1, Long.MAX_VALUE)));
    }

    /** Writes and syncs one node's data directory. */
    public void writeNode(String nodeId, Disk disk, StorageSettings settings) {
        WalStorage.format(disk, getStorageId(nodeId));
        List<InitialGroup> groups = controller.getGroups().stream()
                .filter(group ->
                        group.voterIds().contains(nodeId) || group.learnerIds().contains(nodeId))
                .toList();
        // The events come first, so that an interrupted restore leaves a directory with no group.
        if (restored != null && groups.stream().anyMatch(group -> group.groupId() == Groups.FEED)) {
            restored.writeEventStore(disk);
        }
        WalStorage.editOffline(disk, random, settings, storage -> {
            controller.writeState(storage);
            if (restored != null) {
                List<Integer> groupIds = controller.getGroups().stream()
                        .map(InitialGroup::groupId)
                        .filter(groupId -> groupId != Groups.CONTROLLER)
                        .toList();
                RecoveryState.storeRestoredSeeds(storage, groupIds, restored.getGeneration());
            }
            groups.forEach(group -> writeGroup(storage, group));
        });
    }

    private void writeGroup(Storage storage, InitialGroup group) {
        List<GroupGenesis.Member> members = new ArrayList<>();
        group.voterIds().forEach(id -> members.add(new GroupGenesis.Member(id, getStorageId(id), true)));
        group.learnerIds().forEach(id -> members.add(new GroupGenesis.Member(id, getStorageId(id), false)));
        if (restored != null && group.groupId() != Groups.CONTROLLER) {
            ByteString snapshot = group.groupId() == Groups.FEED ? restored.encodeFeedSnapshot() : null;
            GroupGenesis.writeRestoredGroup(storage, group.groupId(), members, restored.getGeneration(), snapshot);
            return;
        }
        ByteString firstPayload = switch (group.groupId()) {
            case Groups.CONTROLLER -> controller.getFirstPayload();
            case Groups.FEED -> OffsetMap.createGenesisPayload();
            default -> null;
        };
        GroupGenesis.writeGroup(storage, group.groupId(), members, firstPayload);
    }

    private long getStorageId(String nodeId) {
        return Objects.requireNonNull(storageIds.get(nodeId), nodeId);
    }
}
