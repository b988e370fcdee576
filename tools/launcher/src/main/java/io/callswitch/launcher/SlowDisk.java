package io.callswitch.launcher;

import io.callswitch.transport.disk.FileOperations;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/** Delays one node's syncs without privileges, through a preloaded library. It needs Linux and a C compiler. */
record SlowDisk(Path nodeDirectory) {
    private static final String SOURCE_NAME = "slow-disk.c";

    void compileLibrary() {
        Path source = nodeDirectory.resolve(SOURCE_NAME);
        FileOperations.runUnchecked("write", source, () -> {
            try (InputStream input = Objects.requireNonNull(SlowDisk.class.getResourceAsStream(SOURCE_NAME))) {
                Files.write(source, input.readAllBytes());
            }
        });
        var compiler = new ChildProcess(
                "cc",
                List.of("cc", "-shared", "-fPIC", "-O2", "-o", getLibraryFile().toString(), source.toString()),
                nodeDirectory.resolve("cc.log"));
        if (compiler.waitForExit() != 0) {
            throw compiler.createFailure("cannot compile " + source);
        }
        setDelay(Duration.ZERO);
    }

    /** Returns the words that must precede the node's command. */
    List<String> getCommandPrefix() {
        return List.of("env", "LD_PRELOAD=" + getLibraryFile(), "SYNC_DELAY_FILE=" + getDelayFile());
    }

    void setDelay(Duration delay) {
        byte[] micros = ByteBuffer.allocate(Integer.BYTES)
                .order(ByteOrder.nativeOrder())
                .putInt(Math.toIntExact(TimeUnit.MICROSECONDS.convert(delay)))
                .array();
        // The node has mapped the file, so it must not be truncated.
        FileOperations.runUnchecked(
                "write", getDelayFile(), () -> Files.write(getDelayFile(), micros, StandardOpenOption.CREATE));
    }

    private Path getLibraryFile() {
        return nodeDirectory.resolve("slow-disk.so");
    }

    private Path getDelayFile() {
        return nodeDirectory.resolve("sync-delay");
    }
}
