package io.callswitch.bench;

import io.callswitch.launcher.FaultTargets;
import io.callswitch.launcher.LocalCluster;
import io.callswitch.launcher.SiteNetwork;
import io.callswitch.transport.disk.FileOperations;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;

/** The new local cluster of one benchmark run. Its temporary directory is deleted only if the run has passed. */
public final class LocalRun implements AutoCloseable {
    private final BenchListener listener;
    private final boolean temporary;
    private final Path directory;
    private final LocalCluster cluster;
    private boolean passed;

    /** Starts a cluster with no distances between its nodes. */
    public LocalRun(BenchOptions.NewCluster target, FaultTargets faultTargets, BenchListener listener) {
        this(target, faultTargets, SiteNetwork.Layout.NONE, listener);
    }

    LocalRun(
            BenchOptions.NewCluster target,
            FaultTargets faultTargets,
            SiteNetwork.Layout sites,
            BenchListener listener) {
        this.listener = listener;
        temporary = target.directory() == null;
        directory = Objects.requireNonNullElseGet(target.directory(), LocalRun::createTemporaryDirectory);
        listener.onStatus("Starting " + target.plan().nodes().size() + " nodes in " + directory);
        cluster = LocalCluster.start(
                target.plan(),
                directory,
                new LocalCluster.Options(/* runPhones= */ false, faultTargets, target.jvmOptions(), sites));
    }

    public static Path createTemporaryDirectory() {
        Path parent = Path.of(System.getProperty("java.io.tmpdir"));
        return FileOperations.callUnchecked(
                "create a directory in", parent, () -> Files.createTempDirectory(parent, "callswitch-bench-"));
    }

    public LocalCluster getCluster() {
        return cluster;
    }

    public Path getDirectory() {
        return directory;
    }

    public void setPassed(boolean passed) {
        this.passed = passed;
    }

    @Override
    public void close() {
        cluster.close();
        if (!passed) {
            listener.onStatus("The nodes' logs and data remain in " + directory);
        } else if (temporary) {
            FileOperations.deleteRecursively(directory);
        }
    }
}
