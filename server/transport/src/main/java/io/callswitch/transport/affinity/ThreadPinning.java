package io.callswitch.transport.affinity;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the one {@link CpuPlacement} of this process. Before {@link #start}, the other methods do nothing. */
public final class ThreadPinning {
    private static final Logger LOGGER = LoggerFactory.getLogger(ThreadPinning.class);
    private static final Duration PERIOD = Duration.ofMillis(500);

    /** Unlike the temporary directory, it is shared between systemd's units. */
    private static final Path CLAIMS_FILE = Path.of("/dev/shm/callswitch-cpus-" + System.getProperty("user.name"));

    private static volatile @Nullable CpuPlacement placement;

    private ThreadPinning() {}

    /** Affects the event loops that start afterwards. It does nothing on a system other than Linux, or if it has run before. */
    public static synchronized void start() {
        if (placement != null || !System.getProperty("os.name").equals("Linux")) {
            return;
        }
        try {
            var started = new CpuPlacement(new LinuxScheduler(), new LockFileClaims(CLAIMS_FILE));
            placement = started;
            Thread.ofPlatform().name("affinity").daemon().start(() -> updatePeriodically(started));
        } catch (IOException exception) {
            LOGGER.info("Event loops get no CPUs of their own, because {} cannot be opened", CLAIMS_FILE);
        }
    }

    /** Makes the calling thread a candidate for a CPU of its own. */
    public static void registerEventLoop() {
        resetCurrentThread();
        updateCurrentThread(CpuPlacement::addLoop);
    }

    /** A thread or process inherits the mask of its creator. Call this first in a new thread, and before starting a process. */
    public static void resetCurrentThread() {
        updateCurrentThread(CpuPlacement::resetThread);
    }

    public static int getPinnedLoopCount() {
        CpuPlacement current = placement;
        return current == null ? 0 : current.getPinnedLoopCount();
    }

    /** See {@link CpuPlacement#lacksCpus}. */
    public static boolean lacksCpus() {
        CpuPlacement current = placement;
        return current != null && current.lacksCpus();
    }

    private static void updateCurrentThread(ObjIntConsumer<CpuPlacement> update) {
        CpuPlacement current = placement;
        if (current != null) {
            try {
                update.accept(current, LinuxScheduler.readCurrentThreadId());
            } catch (IOException exception) {
                LOGGER.debug("Cannot read the id of thread {}", Thread.currentThread(), exception);
            }
        }
    }

    private static void updatePeriodically(CpuPlacement started) {
        for (long previousNanos = System.nanoTime(); ; ) {
            LockSupport.parkNanos(PERIOD.toNanos());
            long nowNanos = System.nanoTime();
            try {
                started.updatePlacement(nowNanos - previousNanos);
            } catch (IOException | UncheckedIOException exception) {
                // A process that is out of file descriptors cannot read the statistics.
                LOGGER.debug("Cannot update the threads' CPUs", exception);
            }
            previousNanos = nowNanos;
        }
    }
}
