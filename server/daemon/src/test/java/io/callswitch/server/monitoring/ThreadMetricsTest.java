package io.callswitch.server.monitoring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.transport.disk.FileOperations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ThreadMetricsTest {
    @Test
    void sumsThreadPoolsAndKeepsTheUsageOfEndedThreads(@TempDir Path taskDirectory) throws IOException {
        var threads = new ThreadMetrics(taskDirectory);
        writeThread(taskDirectory.resolve("1"), "delivery-1", 1);
        writeThread(taskDirectory.resolve("2"), "delivery-12", 2);
        writeThread(taskDirectory.resolve("3"), "C2 CompilerThre", 4);
        scrapeMetrics(threads);
        FileOperations.deleteRecursively(taskDirectory.resolve("2"));
        writeThread(taskDirectory.resolve("1"), "delivery-1", 5);

        assertThat(scrapeMetrics(threads))
                .contains(
                        "process_thread_cpu_seconds_total{thread=\"delivery\"} 7.0",
                        "process_thread_wake_ups_total{thread=\"delivery\"} 700.0",
                        "process_thread_preemptions_total{thread=\"delivery\"} 70.0",
                        "process_thread_cpu_seconds_total{thread=\"C2 CompilerThre\"} 4.0");
    }

    private static List<String> scrapeMetrics(ThreadMetrics threads) {
        var metrics = new PrometheusMetrics("");
        threads.registerMetrics(metrics);
        byte[] text = PrometheusMetrics.formatReadings(metrics.collectReadings(PrometheusMetrics.View.PUBLIC));
        return new String(text, UTF_8).lines().toList();
    }

    private static void writeThread(Path directory, String name, int cpuSeconds) throws IOException {
        Files.createDirectories(directory);
        Files.writeString(directory.resolve("schedstat"), cpuSeconds + "000000000 17 3\n");
        Files.writeString(
                directory.resolve("status"),
                "Name:\t%s\nvoluntary_ctxt_switches:\t%d\nnonvoluntary_ctxt_switches:\t%d\n"
                        .formatted(name, 100 * cpuSeconds, 10 * cpuSeconds));
    }
}
