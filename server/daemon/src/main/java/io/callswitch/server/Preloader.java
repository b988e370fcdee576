package io.callswitch.server;

import com.github.luben.zstd.Zstd;
import com.sun.management.HotSpotDiagnosticMXBean;
import io.callswitch.controller.proto.ControllerState;
import io.callswitch.feed.proto.FeedSnapshot;
import io.callswitch.replication.proto.PeerBatch;
import io.callswitch.server.monitoring.NodeLogConfigurator;
import io.callswitch.shard.proto.ShardSnapshot;
import io.callswitch.storage.WalStorage;
import io.callswitch.transport.EventLoopScheduler;
import io.callswitch.transport.Hmac;
import io.callswitch.transport.Sockets;
import io.netty.channel.Channel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.Linker;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * Initializes the libraries on other threads while the main one reads the configuration. See journal/decisions/cluster-restart.md.
 *
 * <p>Two threads can deadlock in the static initializers of one library. So each library has one thread here, and the node uses
 * none of them until all have finished.
 */
final class Preloader {
    private static final int READ_BYTES = 1 << 20;
    private static final Executor NEW_THREAD =
            task -> Thread.ofPlatform().name("preloader").daemon().start(task);

    private Preloader() {}

    /** Returns the result of {@code task}, which must neither log nor use Netty or a message's descriptor. */
    static <T> T runWhilePreloading(Supplier<T> task) {
        var preloaded = CompletableFuture.allOf(
                CompletableFuture.runAsync(Preloader::loadLoggingAndNetty, NEW_THREAD),
                CompletableFuture.runAsync(Preloader::loadMessageDescriptors, NEW_THREAD),
                CompletableFuture.runAsync(Preloader::loadJdkServices, NEW_THREAD));
        var zstandardError = CompletableFuture.supplyAsync(Preloader::tryLoadZstandard, NEW_THREAD);
        try {
            T result = task.get();
            zstandardError.join().ifPresent(error -> {
                throw new UncheckedIOException(
                        "Cannot load Zstandard. java.io.tmpdir must be writable, have free space and not be mounted noexec: "
                                + error.getMessage(),
                        new IOException(error));
            });
            return result;
        } finally {
            preloaded.join();
        }
    }

    /** Recovery reads one file at a time, and the log is written past the page cache. Errors are left for recovery to report. */
    static void startPrefetchingLog(Path dataDirectory) {
        NEW_THREAD.execute(() -> {
            try (Stream<Path> files = Files.list(dataDirectory.resolve(WalStorage.LOG_DIRECTORY))) {
                files.sorted().toList().parallelStream().forEach(Preloader::prefetchFile);
            } catch (IOException | UncheckedIOException exception) {
                LoggerFactory.getLogger(Preloader.class)
                        .debug("Cannot prefetch the log in {}", dataDirectory, exception);
            }
        });
    }

    private static void prefetchFile(Path file) {
        try (var channel = FileChannel.open(file);
                var arena = Arena.ofConfined()) {
            ByteBuffer buffer = arena.allocate(READ_BYTES).asByteBuffer();
            while (channel.read(buffer) >= 0) {
                buffer.clear();
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static void loadLoggingAndNetty() {
        NodeLogConfigurator.enable();
        LoggerFactory.getILoggerFactory();
        try (var scheduler = EventLoopScheduler.start("preloader", ProcessLifecycle::haltAfterFatalError)) {
            Channel unconnected = Sockets.createClientBootstrap(scheduler, _ -> {})
                    .register()
                    .syncUninterruptibly()
                    .channel();
            unconnected.alloc().directBuffer().release();
        }
    }

    private static void loadMessageDescriptors() {
        var _ = PeerBatch.getDefaultInstance().getAllFields();
        var _ = ControllerState.getDefaultInstance().getAllFields();
        var _ = ShardSnapshot.getDefaultInstance().getAllFields();
        var _ = FeedSnapshot.getDefaultInstance().getAllFields();
    }

    /** The feed is compressed only at high rates, and a link only if it is distant, so a lazy load would stall or stop a running node. */
    private static Optional<LinkageError> tryLoadZstandard() {
        try {
            Zstd.compress(new byte[1]);
            return Optional.empty();
        } catch (LinkageError error) {
            return Optional.of(error);
        }
    }

    private static void loadJdkServices() {
        new SecureRandom().nextLong();
        var _ = Hmac.createMac(new byte[1]);
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        Linker.nativeLinker();
    }
}
