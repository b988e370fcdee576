package io.callswitch.comparison.broker;

import io.callswitch.launcher.ChildProcess;
import io.callswitch.launcher.LaunchException;
import io.callswitch.transport.disk.FileOperations;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The processes, loopback ports and files of a peer's cluster. */
public final class Servers implements AutoCloseable {
    /** The number of servers, and of replicas of every event. */
    public static final int COUNT = 3;

    private static final String HOST = "127.0.0.1";
    private static final Duration SETUP_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(50);

    private final Path directory;
    private final int basePort;
    private final List<ChildProcess> processes = new ArrayList<>();

    /** Fails if a port is in use, so that no load reaches another program. */
    public Servers(Path directory, int basePort) {
        this.directory = directory;
        this.basePort = basePort;
        for (int port = basePort + 1; port <= basePort + (2 + COUNT) * COUNT; port++) {
            try {
                new ServerSocket(port, 1, InetAddress.ofLiteral(HOST)).close();
            } catch (IOException exception) {
                throw new LaunchException("Cannot listen on port " + port + ". Choose another --base-port.", exception);
            }
        }
    }

    /** Returns the comma-separated values of all server indexes. */
    public static String joinValues(IntFunction<String> valueByIndex) {
        return IntStream.range(0, COUNT).mapToObj(valueByIndex).collect(Collectors.joining(","));
    }

    public String getClientAddress(int index) {
        return HOST + ":" + (basePort + 1 + index);
    }

    public String getClusterAddress(int index) {
        return HOST + ":" + (basePort + 1 + COUNT + index);
    }

    /** Returns the address on which server {@code index} listens for the servers and clients of one site. */
    public String getSiteAddress(int index, int siteIndex) {
        return HOST + ":" + (basePort + 1 + (2 + siteIndex) * COUNT + index);
    }

    public Path getDirectory() {
        return directory;
    }

    public Path getDataDirectory(int index) {
        return directory.resolve("data-" + index);
    }

    public Path writeConfigFile(int index, String content) {
        Path file = directory.resolve("server-" + index + ".conf");
        return FileOperations.callUnchecked("write", file, () -> Files.writeString(file, content));
    }

    /** Starts the server with the next index. */
    public void startServer(List<String> command) {
        processes.add(Processes.startProcess("server-" + processes.size(), command, directory));
    }

    public ChildProcess getProcess(int index) {
        return processes.get(index);
    }

    public List<ProcessHandle> listHandles() {
        return processes.stream().map(ChildProcess::getHandle).toList();
    }

    /** Retries a request while the cluster starts or elects. Fails at once if a server has ended. */
    public <T> T retryRequest(String description, Callable<T> request) {
        long deadlineNanos = System.nanoTime() + SETUP_TIMEOUT.toNanos();
        while (true) {
            processes.forEach(ChildProcess::requireAlive);
            try {
                return request.call();
            } catch (Exception failure) {
                if (failure instanceof InterruptedException || System.nanoTime() - deadlineNanos > 0) {
                    throw new LaunchException("Cannot " + description + ": " + failure, failure);
                }
                LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
            }
        }
    }

    /** Polls {@code condition} until it is true, under the rules of {@link #retryRequest}. */
    public void waitUntil(String description, Callable<Boolean> condition) {
        retryRequest(description, () -> {
            if (!condition.call()) {
                throw new IllegalStateException("the expected state was not reached in " + SETUP_TIMEOUT);
            }
            return true;
        });
    }

    @Override
    public void close() {
        processes.forEach(ChildProcess::kill);
    }
}
