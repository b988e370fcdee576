package io.callswitch.server.monitoring;

import io.callswitch.runtime.Metrics;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import java.util.regex.Pattern;

/**
 * The CPU time and context switches of this process's threads, summed by name. They come from Linux's {@code /proc},
 * because the JVM's management interface omits its compiler and collector threads.
 */
final class ThreadMetrics {
    /** Matches the number of a thread within its pool, as in {@code delivery-2} and {@code GC Thread#0}. */
    private static final Pattern THREAD_NUMBER = Pattern.compile("[-# ]*\\d*$");

    private final Path taskDirectory;
    private final Map<String, Usage> totalsByName = new HashMap<>();
    private Map<String, Usage> samplesByThreadId = Map.of();

    private record Usage(long cpuNanos, long wakeUpCount, long preemptionCount) {
        static final Usage ZERO = new Usage(0, 0, 0);

        /** A lower CPU time means that a new thread has the id of an ended one. */
        Usage addChange(Usage previous, Usage current) {
            Usage base = current.cpuNanos < previous.cpuNanos ? ZERO : previous;
            return new Usage(
                    cpuNanos + current.cpuNanos - base.cpuNanos,
                    wakeUpCount + current.wakeUpCount - base.wakeUpCount,
                    preemptionCount + current.preemptionCount - base.preemptionCount);
        }
    }

    /** {@code taskDirectory} has the layout of {@code /proc/PID/task}. If it is absent, the metrics have no series. */
    ThreadMetrics(Path taskDirectory) {
        this.taskDirectory = taskDirectory;
    }

    /** Reads the threads, and registers the totals for one scrape. An ended thread counts up to its last scrape. */
    void registerMetrics(Metrics metrics) {
        readThreads();
        registerCounter(metrics, "cpu_seconds", "User and system CPU time.", usage -> usage.cpuNanos / 1e9);
        registerCounter(metrics, "wake_ups", "Voluntary context switches.", usage -> (double) usage.wakeUpCount);
        registerCounter(
                metrics, "preemptions", "Involuntary context switches.", usage -> (double) usage.preemptionCount);
    }

    private void registerCounter(Metrics metrics, String name, String help, ToDoubleFunction<Usage> value) {
        metrics.register(
                Metrics.Type.COUNTER,
                "process_thread_" + name,
                help,
                List.of("thread"),
                samples -> totalsByName.forEach((thread, usage) -> samples.add(value.applyAsDouble(usage), thread)));
    }

    private void readThreads() {
        Map<String, Usage> samples = new HashMap<>();
        for (File thread : Objects.requireNonNullElse(taskDirectory.toFile().listFiles(), new File[0])) {
            try {
                String status = "\n" + Files.readString(thread.toPath().resolve("status"), StandardCharsets.ISO_8859_1);
                var sample = new Usage(
                        Long.parseLong(Files.readString(thread.toPath().resolve("schedstat"))
                                .split(" ", 2)[0]),
                        Long.parseLong(getField(status, "voluntary_ctxt_switches")),
                        Long.parseLong(getField(status, "nonvoluntary_ctxt_switches")));
                String name = THREAD_NUMBER.matcher(getField(status, "Name")).replaceFirst("");
                Usage previous = samplesByThreadId.getOrDefault(thread.getName(), Usage.ZERO);
                totalsByName.put(
                        name, totalsByName.getOrDefault(name, Usage.ZERO).addChange(previous, sample));
                samples.put(thread.getName(), sample);
            } catch (IOException _) {
                // The thread has ended since the listing.
            }
        }
        samplesByThreadId = samples;
    }

    private static String getField(String status, String name) {
        String prefix = "\n" + name + ":\t";
        int start = status.indexOf(prefix) + prefix.length();
        return status.substring(start, status.indexOf('\n', start));
    }
}
