package io.callswitch.launcher;

import io.callswitch.transport.disk.FileOperations;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Confines processes to a few cores, and this process to the others, until it is closed. It needs Linux's {@code taskset}. */
public final class CoreReservation implements AutoCloseable {
    private static final Path STATUS_FILE = Path.of("/proc/self/status");

    private final List<ProcessHandle> processes;
    private final BigInteger allowedCores = readAllowedCores();

    CoreReservation(List<ProcessHandle> processes, int coreCount) {
        this.processes = processes;
        BigInteger otherCores = allowedCores;
        if (otherCores.bitCount() <= coreCount) {
            throw new LaunchException("Cannot reserve " + coreCount
                    + " cores for the nodes and leave one, since there are only " + otherCores.bitCount() + ".");
        }
        for (int count = 0; count < coreCount; count++) {
            otherCores = otherCores.clearBit(otherCores.bitLength() - 1);
        }
        BigInteger reservedCores = allowedCores.xor(otherCores);
        processes.forEach(process -> setAffinity(process, reservedCores));
        setAffinity(ProcessHandle.current(), otherCores);
    }

    @Override
    public void close() {
        processes.forEach(process -> setAffinity(process, allowedCores));
        setAffinity(ProcessHandle.current(), allowedCores);
    }

    private static BigInteger readAllowedCores() {
        String status = FileOperations.callUnchecked("read", STATUS_FILE, () -> Files.readString(STATUS_FILE));
        return new BigInteger(
                status.replaceFirst("(?s).*Cpus_allowed:\\s*(\\S+).*", "$1").replace(",", ""), 16);
    }

    /** The exit status is ignored, because a process or a thread that has just ended makes it 1. */
    private static void setAffinity(ProcessHandle process, BigInteger cores) {
        var builder = new ProcessBuilder(
                        "taskset", "--all-tasks", "--pid", cores.toString(16), String.valueOf(process.pid()))
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(ProcessBuilder.Redirect.INHERIT);
        ChildProcess.startProcess(builder).onExit().join();
    }
}
