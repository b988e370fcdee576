package io.callswitch.archive.writer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.callswitch.archive.format.ArchiveIdentity;
import io.callswitch.archive.format.Commit;
import io.callswitch.archive.format.CommitLog;
import io.callswitch.archive.format.EventFile;
import io.callswitch.archive.index.ArchiveIndex;
import io.callswitch.archive.store.DirectoryStore;
import io.callswitch.client.model.Event;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Makes a large archive for a benchmark of searches. Its arguments are a source directory, an output directory and a copy count of up to 90.
 * Each event is written that many times in a row, each time with other call ids and numbers, as if that many times the calls were live.
 */
final class ArchiveMultiplier {
    /** The end of each call id, and the position before the last five digits of each number. */
    private static final Pattern INSERTION_POINT =
            Pattern.compile("call_id\":\"[^\"]+|\"(?:from|to|caller)\":\"\\+?\\d+(?=\\d{5}\")");

    private ArchiveMultiplier() {}

    public static void main(String[] arguments) {
        var source = new DirectoryStore(Path.of(arguments[0]));
        var output = new DirectoryStore(Path.of(arguments[1]));
        int copyCount = Integer.parseInt(arguments[2]);
        ArchiveIdentity.createArchive(output);
        List<CommitLog> logs = CommitLog.listLogs(source);
        var feed = new TestFeed();
        feed.partitionCount = logs.size();
        var merger = new IndexMerger(new ArchiveIndex(output));
        logs.parallelStream().forEach(log -> {
            var writer = new PartitionWriter(output, log.partition(), feed, new Retrier(() -> true), commit -> {
                merger.recordCommit(commit);
                merger.mergeRuns();
            });
            long baseOffset = writer.acquireLog(log.readEntry(1).commit().afterOffset());
            for (long number = 1, lastNumber = log.findLastNumber(); number <= lastNumber; number++) {
                Commit commit = log.readEntry(number).commit();
                commit.files().stream()
                        .map(Commit.FileEntry::key)
                        .sorted()
                        .forEach(key -> EventFile.parseKey(key).readLines(source, (bytes, start, end) -> {
                            Event event = Event.fromJson(Arrays.copyOfRange(bytes, start, end));
                            addCopies(
                                    writer,
                                    event,
                                    baseOffset + (event.getOffset() - baseOffset - 1) * copyCount,
                                    copyCount);
                        }));
            }
            writer.flushEvents();
        });
    }

    private static void addCopies(PartitionWriter writer, Event event, long afterOffset, int copyCount) {
        String json = event.toString();
        String[] parts = INSERTION_POINT
                .matcher(json.substring(json.indexOf(',')))
                .replaceAll("$0\n")
                .split("\n", -1);
        for (int copy = 0; copy < copyCount; copy++) {
            String fields = String.join(Integer.toString(10 + copy), parts);
            writer.addEvent(("{\"offset\":" + (afterOffset + copy + 1) + fields).getBytes(UTF_8));
        }
    }
}
