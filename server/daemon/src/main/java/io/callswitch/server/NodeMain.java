package io.callswitch.server;

import io.callswitch.assembly.Genesis;
import io.callswitch.controller.proto.GenesisPlan;
import io.callswitch.conversion.DirectoryConverter;
import io.callswitch.server.config.NodeConfig;
import io.callswitch.server.monitoring.Logging;
import io.callswitch.storage.WalStorage;
import io.callswitch.transport.affinity.ThreadPinning;
import io.callswitch.transport.disk.FileDisk;
import io.callswitch.transport.disk.FileOperations;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.LoggerFactory;

/** The process of one node. */
public final class NodeMain {
    /** Recovery writes a new segment of the write-ahead log and a few small files. */
    private static final long MIN_START_FREE_BYTES = 4 << 20;

    private static final Duration FREE_SPACE_POLL_INTERVAL = Duration.ofSeconds(5);

    private NodeMain() {}

    /** Takes the configuration file, then any files that override it. */
    public static void main(String[] arguments) {
        ProcessLifecycle.runMain(arguments, NodeMain::runNode);
    }

    /**
     * Runs a node until the process ends.
     *
     * @throws io.callswitch.config.ConfigException if the configuration is invalid
     * @throws UncheckedIOException if a port, a TLS file or a directory is unusable
     */
    public static void runNode(List<Path> configFiles) {
        ProcessLifecycle.startAndRunUntilTerminated(() -> {
            AtomicReference<NodeServer> server = startServer(configFiles);
            return () -> Objects.requireNonNull(server.get()).handOffAndWait();
        });
    }

    private static AtomicReference<NodeServer> startServer(List<Path> configFiles) {
        NodeConfig config = Preloader.runWhilePreloading(() -> NodeConfig.read(configFiles));
        Logging.startJsonLog(config.nodeId(), config.logLevel());
        Preloader.startPrefetchingLog(config.dataDir());
        try (FileDisk disk = FileDisk.open(config.dataDir())) {
            DirectoryConverter.createDefault().convertDirectory(disk);
        }
        waitForFreeSpace(config.dataDir());
        if (config.threads().pinEventLoops()) {
            ThreadPinning.start();
        }
        // This takes seconds, for which calls would wait after a crash of the whole cluster.
        CompletableFuture<Void> heapPrepared = CompletableFuture.runAsync(
                HeapPages::touchHeap, Thread.ofPlatform().name("heap-pages").daemon()::start);
        NodeServer server = new NodeServer(config, configFiles, ProcessLifecycle::haltAfterFatalError);
        HeapSizer.start(server.isRestart());
        server.startServing(heapPrepared);
        var currentServer = new AtomicReference<>(server);
        var _ = server.getAcceptedGenesisPlan()
                .thenAccept(plan -> Thread.ofPlatform()
                        .name("bootstrap")
                        .uncaughtExceptionHandler((_, error) -> ProcessLifecycle.haltAfterFatalError(error))
                        .start(() -> {
                            server.close();
                            writeGenesis(config, plan);
                            var formedServer =
                                    new NodeServer(config, configFiles, ProcessLifecycle::haltAfterFatalError);
                            currentServer.set(formedServer);
                            formedServer.startServing(heapPrepared);
                        }));
        return currentServer;
    }

    /** Replaces a data directory that holds no replica. */
    private static void writeGenesis(NodeConfig config, GenesisPlan plan) {
        LoggerFactory.getLogger(NodeMain.class).info("Forming a new cluster of {} nodes", plan.getNodesCount());
        try (FileDisk disk = FileDisk.open(config.dataDir())) {
            WalStorage.listDataNames(disk)
                    .forEach(name ->
                            FileOperations.deleteRecursively(config.dataDir().resolve(name)));
            new Genesis(plan, new SecureRandom())
                    .writeNode(config.nodeId(), disk, config.internal().storage());
        }
    }

    /** A node that started on a full disk would fail at its first write, and its supervisor would restart it in a loop. */
    private static void waitForFreeSpace(Path dataDirectory) {
        try (FileDisk disk = FileDisk.open(dataDirectory)) {
            while (disk.getFreeBytes() < MIN_START_FREE_BYTES) {
                LoggerFactory.getLogger(NodeMain.class)
                        .error("Waiting for {} MiB of free space in {}", MIN_START_FREE_BYTES >> 20, dataDirectory);
                LockSupport.parkNanos(FREE_SPACE_POLL_INTERVAL.toNanos());
            }
        }
    }
}
