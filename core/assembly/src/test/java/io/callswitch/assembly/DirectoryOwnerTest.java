package io.callswitch.assembly;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.callswitch.replication.ReplicationSettings;
import io.callswitch.storage.Storage;
import io.callswitch.storage.StorageSettings;
import io.callswitch.storage.WalStorage;
import io.callswitch.testkit.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DirectoryOwnerTest {
    private final TestCluster cluster = new TestCluster(1, 3, ReplicationSettings.createDefault());

    @Test
    void refusesDirectoryOfAnotherClusterAndKeepsIt() {
        long storageId = getStorageId("switch-3");
        cluster.simulation.getMachine("switch-3").crash();
        cluster.clusterId = "other";

        assertThatThrownBy(() -> cluster.startNode("switch-3"))
                .hasStackTraceContaining(
                        "belongs to node switch-3 of cluster test, but this is node switch-3 of cluster other");

        cluster.simulation.getMachine("switch-3").crash();
        cluster.clusterId = "test";
        cluster.startNode("switch-3");
        cluster.waitUntilServing();
        assertThat(getStorageId("switch-3")).isEqualTo(storageId);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesDirectoryOfAnotherNode(boolean namesOwner) {
        SimulatedDisk.Backup copy = namesOwner
                ? cluster.simulation.getMachine("switch-2").getDisk().createBackup()
                : copyWithoutOwner(cluster, "switch-2");

        assertThatThrownBy(() -> cluster.restoreDisk("switch-3", copy))
                .hasStackTraceContaining("belongs to node switch-2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"switch-3", "gateway-4"})
    void opensNothingOfForeignDirectoryThatNamesNoOwner(String nodeId) {
        var otherCluster = new TestCluster(3, 3, ReplicationSettings.createDefault());
        otherCluster.loseDisks(List.of("switch-1", "switch-2"));
        otherCluster.recoverGroups();

        cluster.restoreDisk(nodeId, copyWithoutOwner(otherCluster, nodeId));
        cluster.simulation.runFor(15 * TestCluster.SECOND);

        assertThat(cluster.getNode(nodeId).getReplication().getLogs()).isEmpty();
        assertThat(cluster.getNode(nodeId).getController().getState().getVersion())
                .isZero();
        assertThat(cluster.readStatus().offlineShardCount()).isZero();
    }

    /** Returns the directory as releases before 0.3.0 wrote it. */
    private static SimulatedDisk.Backup copyWithoutOwner(TestCluster source, String nodeId) {
        source.simulation.getMachine(nodeId).crash();
        SimulatedDisk disk = source.simulation.getMachine(nodeId).getDisk();
        WalStorage.editOffline(
                disk,
                source.simulation.getRandom(),
                StorageSettings.createSmall(),
                storage -> storage.putValue(Storage.OWNER_KEY, ByteString.EMPTY));
        return disk.createBackup();
    }

    private long getStorageId(String nodeId) {
        return cluster.getNode(nodeId)
                .getReplication()
                .getRecovery()
                .inspectStorage()
                .getStorageId();
    }
}
