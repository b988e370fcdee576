package io.callswitch.assembly;

import com.google.protobuf.ByteString;
import io.callswitch.controller.ControllerGenesis;
import io.callswitch.controller.ControllerGenesis.InitialGroup;
import io.callswitch.feed.recovery.OffsetMap;
import io.callswitch.protocol.Groups;
import io.callswitch.protocol.proto.ClusterNode;
import io.callswitch.protocol.proto.TokenRecord;
import io.callswitch.replication.GroupGenesis;
import io.callswitch.runtime.Disk;
import io.callswitch.storage.Storage;
import io.callswitch.storage.StorageSettings;
import io.callswitch.storage.WalStorage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;

/** Creates a cluster by writing the first record of every group into its members' empty data directories. */
public final class Genesis {
    /** The boot count of a data directory after {@link #writeNode}. */
    static final long BOOT_COUNT = 1;

    private final ControllerGenesis controller;
    private final RandomGenerator random;
    private final Map<String, Long> storageIds = new HashMap<>();

    public Genesis(List<ClusterNode> nodes, int shardCount, List<TokenRecord> tokens, RandomGenerator random) {
        controller = new ControllerGenesis(nodes, shardCount, tokens);
        this.random = random;
        nodes.forEach(node -> storageIds.put(node.getId(), random.nextLong(1, Long.MAX_VALUE)));
    }

    /** Writes and syncs one node's data directory. */
    public void writeNode(String nodeId, Disk disk, StorageSettings settings) {
        WalStorage.format(disk, getStorageId(nodeId));
        WalStorage.editOffline(disk, random, settings, storage -> {
            controller.writeState(storage);
            for (InitialGroup group : controller.getGroups()) {
                if (group.voterIds().contains(nodeId) || group.learnerIds().contains(nodeId)) {
                    writeGroup(storage, group);
                }
            }
        });
    }

    private void writeGroup(Storage storage, InitialGroup group) {
        List<GroupGenesis.Member> members = new ArrayList<>();
        group.voterIds().forEach(id -> members.add(new GroupGenesis.Member(id, getStorageId(id), true)));
        group.learnerIds().forEach(id -> members.add(new GroupGenesis.Member(id, getStorageId(id), false)));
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
