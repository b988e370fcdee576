package io.callswitch.launcher;

import io.callswitch.server.ProcessLifecycle;
import io.callswitch.transport.affinity.ThreadPinning;
import io.callswitch.transport.disk.FileOperations;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** One run of a program. A node or the phone simulator ends when this process does, even by SIGKILL. */
public final class ChildProcess {
    private static final Duration TERMINATION_TIMEOUT = Duration.ofSeconds(15);
    private static final int LOG_TAIL_BYTES = 4000;

    private final String name;
    private final Path logFile;
    private final Process process;
    private volatile boolean paused;

    public ChildProcess(String name, List<String> command, Path logFile) {
        this.name = name;
        this.logFile = logFile;
        var builder = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
        builder.environment().put(ProcessLifecycle.EXIT_WITH_PARENT_VARIABLE, "1");
        // Each glibc arena retains freed memory, and the default count is 8 per core.
        builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "2");
        this.process = startProcess(builder);
    }

    public ProcessHandle getHandle() {
        return process.toHandle();
    }

    public void requireAlive() {
        if (!process.isAlive()) {
            throw createFailure("has ended");
        }
    }

    public void setPaused(boolean paused) {
        runShellCommand("kill -" + (paused ? "STOP " : "CONT ") + process.pid());
        this.paused = paused;
    }

    /** Makes every later write to a file fail, as on a full disk. */
    void failWrites() {
        runShellCommand("prlimit --fsize=0 --pid " + process.pid());
    }

    private void runShellCommand(String command) {
        requireAlive();
        if (startProcess(new ProcessBuilder("sh", "-c", command))
                        .onExit()
                        .join()
                        .exitValue()
                != 0) {
            throw createFailure("did not accept \"" + command + "\"");
        }
    }

    /** Sends SIGKILL and waits for the exit. */
    public void kill() {
        process.destroyForcibly().onExit().join();
    }

    /** Returns the exit status. */
    public int waitForExit() {
        return process.onExit().join().exitValue();
    }

    /** Sends SIGTERM, or SIGKILL to a paused process. {@link Process#destroy} would also close standard input. */
    void requestTermination() {
        if (paused) {
            kill();
        } else {
            getHandle().destroy();
        }
    }

    /** Waits for the exit, and sends SIGKILL after a timeout. */
    void waitForTermination() {
        process.onExit()
                .completeOnTimeout(process, TERMINATION_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .join();
        kill();
    }

    /** Returns an error that quotes the end of this process's log. */
    public LaunchException createFailure(String problem) {
        String tail = FileOperations.callUnchecked("read", logFile, () -> {
            try (var file = new RandomAccessFile(logFile.toFile(), "r")) {
                long length = file.length();
                var bytes = new byte[(int) Math.min(length, LOG_TAIL_BYTES)];
                file.seek(length - bytes.length);
                file.readFully(bytes);
                return new String(bytes, StandardCharsets.UTF_8);
            }
        });
        String status = process.isAlive() ? "" : " (exit status " + process.exitValue() + ")";
        return new LaunchException(name + " " + problem + status + ". " + logFile + " ends with:\n" + tail.strip());
    }

    static Process startProcess(ProcessBuilder builder) {
        ThreadPinning.resetCurrentThread();
        try {
            return builder.start();
        } catch (IOException exception) {
            throw new LaunchException(String.valueOf(exception.getMessage()), exception);
        }
    }
}
