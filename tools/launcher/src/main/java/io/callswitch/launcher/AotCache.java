package io.callswitch.launcher;

import io.callswitch.server.AotTraining;
import io.callswitch.transport.disk.FileOperations;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Optional;

/**
 * The JVM's ahead-of-time cache of a node's classes, which lies beside the server's jar. The {@code callswitch} script looks for the same
 * file. A JVM ignores a cache of another JDK. JDK 25.0.3 does not notice a changed jar, so the file's name has the build's checksum. See journal/decisions/cluster-restart.md.
 */
public final class AotCache {
    /** {@code scripts/build} writes it. */
    private static final String CHECKSUM_FILE_NAME = "sources.cksum";

    private AotCache() {}

    /** Returns whether there is no cache, and {@link #create} could write one. */
    public static boolean isMissing() {
        return findPath()
                .filter(path -> !Files.exists(path) && Files.isWritable(path.getParent()))
                .isPresent();
    }

    /** Replaces the cache by that of a new training run, and returns its path. Running nodes keep the file that they have mapped. */
    public static Path create() {
        Path path = findPath()
                .orElseThrow(() -> new LaunchException("An ahead-of-time cache needs the callswitch script's jars."));
        return FileOperations.callUnchecked("write", path, () -> {
            Path directory = Files.createTempDirectory(path.getParent(), "training-");
            try {
                Path temporaryPath = directory.resolve(path.getFileName());
                runTraining(temporaryPath);
                return Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
            } finally {
                FileOperations.deleteRecursively(directory);
            }
        });
    }

    /** Returns the JVM option that uses the cache, if there is one. */
    static Optional<String> findOption() {
        return findPath().filter(Files::exists).map(path -> "-XX:AOTCache=" + path);
    }

    private static void runTraining(Path outputPath) throws IOException {
        // Cached machine code would tie the file to this machine's CPU features.
        List<String> options =
                List.of("-XX:AOTCacheOutput=" + outputPath, "-XX:+UnlockDiagnosticVMOptions", "-XX:-AOTAdapterCaching");
        Process process = new ProcessBuilder(JvmCommands.createServerCommand(AotTraining.class, options))
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        int status = process.onExit().join().exitValue();
        if (status != 0 || !Files.exists(outputPath)) {
            throw new LaunchException("The training run wrote no usable cache. Its status was " + status
                    + ", and its output:\n" + output);
        }
    }

    private static Optional<Path> findPath() {
        return Optional.ofNullable(System.getProperty(JvmCommands.SERVER_JAR_PROPERTY))
                .map(jar -> Path.of(jar).toAbsolutePath().resolveSibling(CHECKSUM_FILE_NAME))
                .filter(Files::exists)
                .map(file -> file.resolveSibling(
                        "node-" + PrivateFiles.readFile(file).split(" ", 2)[0] + ".aot"));
    }
}
