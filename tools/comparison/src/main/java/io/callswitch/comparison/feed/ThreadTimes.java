package io.callswitch.comparison.feed;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** The CPU time of a process's threads, from Linux's scheduler statistics. Numbered threads of one pool are summed. */
record ThreadTimes(Map<String, Long> nanosByName) {
    private static final double MIN_REPORTED_MICROS = 0.05;

    static ThreadTimes readTimes(ProcessHandle process) throws IOException {
        Map<String, Long> nanosByName = new HashMap<>();
        try (var threads = Files.newDirectoryStream(Path.of("/proc/" + process.pid() + "/task"))) {
            for (Path thread : threads) {
                try {
                    String name =
                            Files.readString(thread.resolve("comm")).strip().replaceFirst("[-#]\\d*$", "");
                    long nanos = Long.parseLong(
                            Files.readString(thread.resolve("schedstat")).split(" ", 2)[0]);
                    nanosByName.merge(name, nanos, Long::sum);
                    nanosByName.merge("total", nanos, Long::sum);
                } catch (NoSuchFileException _) {
                    // The thread has ended since the listing.
                }
            }
        }
        return new ThreadTimes(nanosByName);
    }

    /** Formats each thread's microseconds per event since {@code start}, highest first. */
    String formatMicrosPerEvent(ThreadTimes start, long eventCount) {
        return nanosByName.entrySet().stream()
                .map(entry -> Map.entry(
                        entry.getKey(),
                        (entry.getValue() - start.nanosByName.getOrDefault(entry.getKey(), 0L)) / 1e3 / eventCount))
                .filter(entry -> entry.getValue() >= MIN_REPORTED_MICROS)
                .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
                .map(entry -> String.format(Locale.ROOT, "%s %.2f", entry.getKey(), entry.getValue()))
                .collect(Collectors.joining(", "));
    }
}
