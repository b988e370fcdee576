package io.callswitch.transport.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.callswitch.runtime.DiskFile;
import io.callswitch.runtime.SequentialFile;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileDiskTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void writesASequentialFileInPiecesOfAnySize(boolean supportsDirectWrites) throws IOException {
        var random = new SplittableRandom(1);
        try (var disk = FileDisk.open(directory)) {
            for (String name : List.of("first", "second")) {
                disk.openFile(name).close();
                var expected = new ByteArrayOutputStream();
                try (SequentialFile file = supportsDirectWrites
                        ? disk.openSequentialFile(name)
                        : disk.openSequentialFile(name, FileDiskTest::refuseDirectWrites)) {
                    for (int size : new int[] {1, 4095, 4096, 100, 5000, 1_200_000, 7}) {
                        byte[] piece = new byte[size];
                        random.nextBytes(piece);
                        file.writeAndSync(ByteBuffer.wrap(piece));
                        expected.writeBytes(piece);
                        assertThat(Arrays.copyOf(Files.readAllBytes(directory.resolve(name)), expected.size()))
                                .isEqualTo(expected.toByteArray());
                    }
                }
            }
        }
    }

    private static SequentialFile refuseDirectWrites(Path path) throws IOException {
        throw new IOException(path + ": Invalid argument");
    }

    @Test
    void readsARenamedFileAfterReopening() {
        Path root = directory.resolve("node/data");
        try (var disk = FileDisk.open(root);
                DiskFile file = disk.openFile("new")) {
            file.write(2, ByteBuffer.wrap(new byte[] {7, 8, 9}));
            file.truncate(4);
            file.sync();
            disk.createDirectory("wal");
            disk.rename("new", "wal/1");
            disk.syncDirectory("wal");
        }
        try (var disk = FileDisk.open(root);
                DiskFile file = disk.openFile("wal/1")) {
            assertThat(disk.listDirectory("")).containsExactly("wal");
            disk.delete("wal/1");
            assertThat(disk.exists("wal/1")).isFalse();
            var content = new byte[4];
            assertThat(file.read(1, ByteBuffer.wrap(content))).isEqualTo(3);
            assertThat(content).containsExactly(0, 7, 8, 0);
        }
    }

    @Test
    void refusesADirectoryThatIsInUse() {
        try (var _ = FileDisk.open(directory)) {
            assertThatThrownBy(() -> FileDisk.open(directory)).hasMessageContaining("another node is using it");
        }
    }

    @Test
    void locksACopyOfHardLinksIndependentlyOfItsOriginal() throws IOException {
        Path original = directory.resolve("main");
        FileDisk.open(original).close();
        Path copy = Files.createDirectory(directory.resolve("yesterday"));
        Files.createLink(copy.resolve(".lock"), original.resolve(".lock"));

        try (var _ = FileDisk.open(copy);
                var _ = FileDisk.open(original)) {
            for (Path path : List.of(copy, original)) {
                assertThatThrownBy(() -> FileDisk.open(path)).hasMessageContaining("another node is using it");
            }
        }
    }
}
