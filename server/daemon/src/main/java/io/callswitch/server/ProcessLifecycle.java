package io.callswitch.server;

import io.callswitch.config.ConfigException;
import io.callswitch.server.monitoring.Logging;
import io.callswitch.transport.HostPort;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The ways in which a long-running process ends. */
public final class ProcessLifecycle {
    /** When this variable is set, the process ends with its standard input, which its parent holds open. */
    public static final String EXIT_WITH_PARENT_VARIABLE = "CALLSWITCH_EXIT_WITH_PARENT";

    private static final int FATAL_ERROR_STATUS = 1;
    /** A restart cannot fix this error, so the systemd unit does not try one. */
    private static final int CONFIG_ERROR_STATUS = 2;

    private ProcessLifecycle() {}

    /** Runs a main method's body, and reports an invalid configuration, port or directory without a stack trace. */
    public static void runMain(String[] configFiles, Consumer<List<Path>> body) {
        HostPort.shortenLookupCache();
        if (configFiles.length == 0) {
            System.err.println("Expected arguments: CONFIG_FILE [OVERRIDES_FILE...]");
            haltProcess(CONFIG_ERROR_STATUS);
        }
        if (System.getenv(EXIT_WITH_PARENT_VARIABLE) != null) {
            Thread.ofPlatform().name("parent-monitor").daemon().start(ProcessLifecycle::exitAtEndOfInput);
        }
        try {
            body.accept(Arrays.stream(configFiles).map(Path::of).toList());
        } catch (ConfigException | UncheckedIOException exception) {
            System.err.println("error: " + exception.getMessage());
            haltProcess(exception instanceof ConfigException ? CONFIG_ERROR_STATUS : FATAL_ERROR_STATUS);
        }
    }

    /** Never returns. On SIGTERM or SIGINT it runs {@code shutdown}, then ends the process with status 0. */
    public static void runUntilTerminated(Runnable shutdown) {
        startAndRunUntilTerminated(() -> shutdown);
    }

    /** Like {@link #runUntilTerminated}, with the result of {@code startup}. A signal during {@code startup} gives status 0 too. */
    static void startAndRunUntilTerminated(Supplier<Runnable> startup) {
        var shutdown = new CompletableFuture<Runnable>();
        Thread hook = Thread.ofPlatform().name("shutdown").unstarted(() -> {
            shutdown.getNow(() -> {}).run();
            haltProcess(0);
        });
        Runtime.getRuntime().addShutdownHook(hook);
        try {
            shutdown.complete(startup.get());
        } finally {
            if (!shutdown.isDone()) {
                // The hook would replace the exit status of a failed start.
                Runtime.getRuntime().removeShutdownHook(hook);
            }
        }
        new Semaphore(0).acquireUninterruptibly();
    }

    /** Ends the process with no handoff, because its memory or disk state can no longer be trusted. */
    public static void haltAfterFatalError(Throwable error) {
        try {
            getLogger()
                    .error(
                            "Stopping after a fatal error in thread {}",
                            Thread.currentThread().getName(),
                            error);
        } finally {
            haltProcess(FATAL_ERROR_STATUS);
        }
    }

    private static void exitAtEndOfInput() {
        try {
            System.in.transferTo(OutputStream.nullOutputStream());
            getLogger().info("Stopping because the parent process has ended");
            haltProcess(0);
        } catch (IOException exception) {
            haltAfterFatalError(exception);
        }
    }

    /** A field would configure the log before the {@link Preloader} starts. */
    private static Logger getLogger() {
        return LoggerFactory.getLogger(ProcessLifecycle.class);
    }

    private static void haltProcess(int status) {
        try {
            Logging.stopLog();
        } finally {
            Runtime.getRuntime().halt(status);
        }
    }
}
