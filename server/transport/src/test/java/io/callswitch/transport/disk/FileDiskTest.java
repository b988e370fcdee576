package io.callswitch.transport.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.callswitch.runtime.DiskFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileDiskTest {
    @TempDir
    Path directory;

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
}
