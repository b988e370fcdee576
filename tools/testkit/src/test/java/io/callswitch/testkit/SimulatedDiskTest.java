package io.callswitch.testkit;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.callswitch.runtime.Disk;
import io.callswitch.runtime.DiskFile;
import io.callswitch.runtime.Environment;
import java.nio.ByteBuffer;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class SimulatedDiskTest {
    @Test
    void powerLossKeepsAnySubsetOfUnsyncedPages() {
        assertThat(collectOutcomes(machine -> writePages(machine.getDisk(), "file", "b")))
                .containsExactly("file=aa", "file=ab", "file=ba", "file=bb");
    }

    @Test
    void powerLossInterruptsWorkerBetweenWriteAndSync() {
        Set<String> outcomes = collectOutcomes(machine -> machine.start(Environment::scheduler)
                .createWorker("writer")
                .execute(() -> writePages(machine.getDisk(), "file", "b").sync(), () -> {}));
        assertThat(outcomes).containsExactly("file=aa", "file=ab", "file=ba", "file=bb");
    }

    @Test
    void renameIsAtomicAndDurableOnlyAfterDirectorySync() {
        assertThat(collectOutcomes(machine -> machine.getDisk().rename("file", "new")))
                .containsExactly("file=aa", "new=aa");
        assertThat(collectOutcomes(machine -> {
                    machine.getDisk().rename("file", "new");
                    machine.getDisk().syncDirectory("");
                }))
                .containsExactly("new=aa");
    }

    @Test
    void losesPowerAtChosenOperation() {
        assertThat(collectOutcomes(machine -> {
                    machine.getDisk().losePowerAfterOperations(0);
                    assertThat(machine.tryStart(environment -> writePages(environment.disk(), "file", "b")))
                            .isEmpty();
                }))
                .containsExactly("file=aa");
    }

    @Test
    void restoresBackupAfterBitFlipAndWipe() {
        SimulatedDisk disk = createMachine(1).getDisk();
        SimulatedDisk.Backup backup = disk.createBackup();
        disk.flipBit("file", 0, 1);
        assertThat(describeFiles(disk)).isEqualTo("file=ca");
        disk.wipe();
        assertThat(disk.listFiles()).isEmpty();
        disk.restoreBackup(backup);
        assertThat(describeFiles(disk)).isEqualTo("file=aa");
    }

    @Test
    void failsGrowthWhenFullAndSyncWhenFailing() {
        SimulatedDisk disk = createMachine(1).getDisk();
        disk.setFull(true);
        disk.setSyncFailing(true);
        assertThatThrownBy(() -> writePages(disk, "other", "b")).hasMessageContaining("No space left");
        assertThatThrownBy(writePages(disk, "file", "b")::sync).hasMessageContaining("sync of 'file' failed");
    }

    private static Set<String> collectOutcomes(Consumer<SimulatedMachine> actionBeforePowerLoss) {
        var outcomes = new TreeSet<String>();
        for (int seed = 0; seed < 500; seed++) {
            SimulatedMachine machine = createMachine(seed);
            actionBeforePowerLoss.accept(machine);
            machine.losePower();
            outcomes.add(describeFiles(machine.getDisk()));
        }
        return outcomes;
    }

    private static SimulatedMachine createMachine(long seed) {
        SimulatedMachine machine = new Simulation(seed).addMachine("a");
        writePages(machine.getDisk(), "file", "a").sync();
        machine.getDisk().syncDirectory("");
        return machine;
    }

    private static DiskFile writePages(Disk disk, String path, String character) {
        DiskFile file = disk.openFile(path);
        file.write(0, US_ASCII.encode(character.repeat(2 * FileContent.PAGE_BYTES)));
        return file;
    }

    /** Returns each file's path and the first byte of its two pages. */
    private static String describeFiles(SimulatedDisk disk) {
        var description = new StringBuilder();
        for (String path : disk.listFiles()) {
            ByteBuffer content = ByteBuffer.allocate(2 * FileContent.PAGE_BYTES);
            disk.openFile(path).read(0, content);
            description.append("%s=%c%c".formatted(path, content.get(0), content.get(FileContent.PAGE_BYTES)));
        }
        return description.toString();
    }
}
