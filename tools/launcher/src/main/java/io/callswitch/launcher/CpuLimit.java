package io.callswitch.launcher;

import java.io.PrintWriter;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;

/** Lets processes run for only a fraction of every 50 ms, with SIGSTOP and SIGCONT, until it is closed. */
public final class CpuLimit implements AutoCloseable {
    private static final long PERIOD_NANOS = 50_000_000;

    private final Process shell;
    private final PrintWriter commands;
    private final Thread thread;
    private volatile boolean closed;

    CpuLimit(List<ProcessHandle> processes, double cpuFraction) {
        String processIds =
                processes.stream().map(process -> String.valueOf(process.pid())).collect(Collectors.joining(" "));
        shell = ChildProcess.startProcess(new ProcessBuilder("sh").redirectError(ProcessBuilder.Redirect.DISCARD));
        commands = new PrintWriter(shell.outputWriter(), /* autoFlush= */ true);
        // The shell's input also ends if this process is killed, and no node may then stay stopped.
        commands.println("trap '' INT; trap 'kill -CONT " + processIds + "' EXIT");
        thread = Thread.ofPlatform().name("cpu-limit").daemon().start(() -> alternateSignals(processIds, cpuFraction));
    }

    @Override
    public void close() {
        closed = true;
        LockSupport.unpark(thread);
        shell.onExit().join();
    }

    private void alternateSignals(String processIds, double cpuFraction) {
        while (!closed) {
            long startNanos = System.nanoTime();
            commands.println("kill -CONT " + processIds);
            LockSupport.parkNanos((long) (PERIOD_NANOS * cpuFraction));
            commands.println("kill -STOP " + processIds);
            // A late wake-up of this thread lengthens both parts of the period, so it does not raise the fraction.
            LockSupport.parkNanos((long) ((double) (System.nanoTime() - startNanos) * (1 / cpuFraction - 1)));
        }
        commands.close();
    }
}
