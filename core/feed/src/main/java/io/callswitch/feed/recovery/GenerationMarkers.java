package io.callswitch.feed.recovery;

import io.callswitch.feed.proto.FeedGeneration;
import io.callswitch.runtime.Disk;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;

/** Empty files in {@code directoryPath} that name the generations to which the stored events have been truncated. */
public record GenerationMarkers(Disk disk, String directoryPath) {
    private static final String NAME_PREFIX = "restart-";

    /**
     * Finds the first generation that only one of the markers and {@code generations} has. Passes the last offset that
     * both histories share to {@code truncateAfter}, and then durably updates the markers.
     */
    public void updateMarkers(List<FeedGeneration> generations, LongConsumer truncateAfter) {
        // While the log is replayed, the disk has generations that the applied state has not reached yet.
        var stored =
                new TreeMap<>(readEndOffsets()).headMap(generations.getLast().getGeneration(), true);
        var differences = new TreeMap<>(stored);
        for (FeedGeneration start : generations) {
            if (differences.remove(start.getGeneration()) == null) {
                differences.put(start.getGeneration(), start.getStoredEndOffset());
            }
        }
        differences.values().stream().mapToLong(Long::longValue).min().ifPresent(truncateAfter);
        differences.forEach((generation, endOffset) -> {
            String path = directoryPath + "/" + NAME_PREFIX + generation + "-" + endOffset;
            if (stored.containsKey(generation)) {
                disk.delete(path);
            } else {
                disk.openFile(path).close();
            }
            disk.syncDirectory(directoryPath);
        });
    }

    private Map<Integer, Long> readEndOffsets() {
        return disk.listDirectory(directoryPath).stream()
                .filter(name -> name.startsWith(NAME_PREFIX))
                .map(name -> name.split("-", -1))
                .collect(Collectors.toMap(parts -> Integer.parseInt(parts[1]), parts -> Long.parseLong(parts[2])));
    }
}
