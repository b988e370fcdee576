package io.callswitch.server.monitoring;

import io.callswitch.runtime.Metrics;
import java.io.File;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;

/** Measures the suspect data that a node has set aside, which only an operator deletes. */
final class QuarantineMetrics {
    private QuarantineMetrics() {}

    /** The collector reads directories, so it must not run on the core thread. */
    static void registerMetrics(Metrics metrics, Path dataDirectory) {
        File root = dataDirectory.toFile();
        metrics.registerGauge(
                "callswitch_quarantine_bytes",
                "The size of the files in the data directory's quarantine directories.",
                () -> (double) Stream.concat(Stream.of(root), listChildren(root))
                        .mapToLong(parent -> sumFileSizes(new File(parent, "quarantine")))
                        .sum());
    }

    /** Unlike {@code Files.walk}, {@link File} throws nothing for a file that the operator has just deleted. */
    private static long sumFileSizes(File file) {
        return file.isDirectory()
                ? listChildren(file).mapToLong(QuarantineMetrics::sumFileSizes).sum()
                : file.length();
    }

    private static Stream<File> listChildren(File directory) {
        return Stream.ofNullable(directory.listFiles()).flatMap(Arrays::stream);
    }
}
