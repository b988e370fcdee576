package io.callswitch.bench.workload;

import io.callswitch.config.ConfigFiles;
import io.callswitch.launcher.LaunchException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Loads built-in workloads and workload files. */
public final class Workloads {
    public static final List<String> BUILT_IN_NAMES = List.of(
            "quiet",
            "steady",
            "shift-change",
            "rolling-drain",
            "trunk-failure",
            "node-failure",
            "slow-consumer",
            "reconnect-storm",
            "desktops",
            "backlog",
            "backlog-external",
            "short-lag",
            "partition-catch-up",
            "slow-handler",
            "outsourcer",
            "broadcast",
            "cluster-crash",
            "gray-failure",
            "overload",
            "noisy-tenant",
            "three-sites",
            "site-loss",
            "every-command",
            "soak",
            "demo");

    static final String PARENT_KEY = "extends";

    private Workloads() {}

    /** Loads a workload over those that it extends. An error's message names the file and the key. */
    public static synchronized Workload loadWorkload(String nameOrFile) {
        URI defaultsUri = URI.create(Objects.requireNonNull(Workloads.class.getResource("/workloads/defaults.yaml"))
                .toString());
        try (FileSystem _ =
                defaultsUri.getScheme().equals("jar") ? FileSystems.newFileSystem(defaultsUri, Map.of()) : null) {
            Path defaults = Path.of(defaultsUri);
            List<Path> files = new ArrayList<>();
            for (String name = nameOrFile;
                    !name.isEmpty() || files.isEmpty();
                    name = ConfigFiles.readTree(files.getFirst())
                            .path(PARENT_KEY)
                            .asString("")) {
                Path file = BUILT_IN_NAMES.contains(name)
                        ? defaults.resolveSibling(name + ".yaml")
                        : files.isEmpty() ? Path.of(name) : files.getFirst().resolveSibling(name);
                if (!Files.isRegularFile(file)) {
                    throw new LaunchException(
                            "The workload '" + name + "' is neither a file nor one of " + BUILT_IN_NAMES + ".");
                }
                if (files.contains(file.normalize())) {
                    throw new LaunchException(file + ": " + PARENT_KEY + ": the workload extends itself.");
                }
                files.addFirst(file.normalize());
            }
            return ConfigFiles.readFiles(files, ConfigFiles.readTree(defaults), Workload.class);
        } catch (IOException exception) {
            throw new UncheckedIOException("Cannot open " + defaultsUri, exception);
        }
    }
}
