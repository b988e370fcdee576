package io.callswitch.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.callswitch.replication.raft.RaftLog;
import io.callswitch.storage.GroupStore;
import io.callswitch.storage.StorageSettings;
import io.callswitch.storage.WalStorage;
import io.callswitch.testkit.Simulation;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RaftLogTest {
    /** Each query of a recovery's plan opens every stored log on the core thread. */
    @Test
    void opensWithoutVisitingEachEntry() {
        var simulation = new Simulation(1);
        var disk = simulation.addMachine("a").getDisk();
        WalStorage.editOffline(disk, simulation.getRandom(), StorageSettings.createSmall(), storage -> {
            GroupGenesis.writeGroup(
                    storage, 0, List.of(new GroupGenesis.Member("a", storage.getStorageId(), true)), null);
            GroupStore store = storage.openGroup(0);
            for (int count = 0; count < 1000; count++) {
                var _ = store.appendPayload(1, ByteString.copyFromUtf8("payload"));
            }
            List<String> methodNames = new ArrayList<>();
            var recordingStore = (GroupStore) Proxy.newProxyInstance(
                    GroupStore.class.getClassLoader(), new Class<?>[] {GroupStore.class}, (_, method, arguments) -> {
                        methodNames.add(method.getName());
                        return method.invoke(store, arguments);
                    });

            assertThat(new RaftLog(0, recordingStore).getMembers().getVoters()).hasSize(1);
            assertThat(methodNames).hasSizeLessThan(20);
        });
    }
}
