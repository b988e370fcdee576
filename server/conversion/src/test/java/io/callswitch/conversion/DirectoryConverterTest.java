package io.callswitch.conversion;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.callswitch.runtime.Disk;
import io.callswitch.storage.DirectoryIdentity;
import io.callswitch.storage.StorageSettings;
import io.callswitch.storage.WalStorage;
import io.callswitch.testkit.SimulatedDisk;
import io.callswitch.testkit.SimulatedMachine;
import io.callswitch.testkit.Simulation;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DirectoryConverterTest {
    private static final long STORAGE_ID = 7;
    private static final ByteString VALUE = ByteString.copyFromUtf8("value");
    private static final DirectoryConverter RENAMING_CONVERTER =
            new DirectoryConverter(List.of(disk -> renameFiles(disk, 1), disk -> renameFiles(disk, 2)));

    private final SimulatedMachine machine = new Simulation(1).addMachine("node");
    private final SimulatedDisk disk = machine.getDisk();
    private final Random random = new Random(1);

    @BeforeEach
    void writeFirstLayout() {
        WalStorage.format(disk, STORAGE_ID);
        WalStorage.editOffline(disk, random, StorageSettings.createSmall(), storage -> storage.putValue("key", VALUE));
        listFileNames(1).forEach(name -> disk.openFile(name).close());
        new DirectoryIdentity(1, STORAGE_ID).replaceFile(disk);
    }

    @Test
    void convertsToTheLayoutThatTheStorageOpensDespitePowerLosses() {
        SimulatedDisk.Backup original = disk.createBackup();
        for (int run = 0; run < 200; run++) {
            disk.restoreBackup(original);
            convertWithPowerLosses(DirectoryConverter.createDefault(), _ -> {});

            WalStorage storage =
                    machine.start(environment -> WalStorage.open(environment, StorageSettings.createSmall()));
            assertThat(storage.getStorageId()).isEqualTo(STORAGE_ID);
            assertThat(storage.getValues()).isEqualTo(Map.of("key", VALUE));
            machine.crash();
        }
    }

    @Test
    void neverLabelsPartlyConvertedFilesWithAVersion() {
        SimulatedDisk.Backup original = disk.createBackup();
        for (int run = 0; run < 500; run++) {
            disk.restoreBackup(original);
            convertWithPowerLosses(RENAMING_CONVERTER, version -> {
                if (version > 0) {
                    assertThat(disk.listFiles()).containsAll(listFileNames(version));
                }
            });
            assertThat(DirectoryIdentity.readFile(disk)).isEqualTo(new DirectoryIdentity(3, STORAGE_ID));
        }
    }

    @Test
    void convertsOnlyOnce() {
        RENAMING_CONVERTER.convertDirectory(disk);
        disk.openFile("first.1").close();
        RENAMING_CONVERTER.convertDirectory(disk);
        assertThat(disk.listFiles()).contains("first.1");
    }

    @Test
    void refusesTheFinishedOrUnfinishedConversionOfALaterRelease() {
        for (int version : List.of(4, -3)) {
            new DirectoryIdentity(version, STORAGE_ID).replaceFile(disk);
            assertThatThrownBy(() -> RENAMING_CONVERTER.convertDirectory(disk))
                    .hasMessageContaining("layout version 4");
            assertThat(DirectoryIdentity.readFile(disk).layoutVersion()).isEqualTo(version);
        }
    }

    @Test
    void leavesAnEmptyDirectoryEmpty() {
        disk.wipe();
        RENAMING_CONVERTER.convertDirectory(disk);
        assertThat(disk.listFiles()).isEmpty();
    }

    /** Cuts the power at a random operation of each attempt, and after the one that succeeds. */
    private void convertWithPowerLosses(DirectoryConverter converter, IntConsumer checkStoredVersion) {
        boolean finished = false;
        while (!finished) {
            disk.losePowerAfterOperations(random.nextInt(16));
            finished = machine.tryStart(environment -> {
                        converter.convertDirectory(environment.disk());
                        return true;
                    })
                    .isPresent();
            machine.losePower();
            checkStoredVersion.accept(DirectoryIdentity.readFile(disk).layoutVersion());
        }
    }

    private static List<String> listFileNames(int version) {
        return List.of("first." + version, "second." + version);
    }

    private static void renameFiles(Disk disk, int version) {
        listFileNames(version).stream()
                .filter(disk::exists)
                .forEach(name -> disk.rename(name, name.replace("." + version, "." + (version + 1))));
        disk.syncDirectory("");
    }
}
