package io.callswitch.archive.writer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.callswitch.archive.format.EventFile;
import io.callswitch.archive.store.ObjectStore;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.stream.IntStream;

/** A cluster's feed. The event at index {@code i} has the offset {@code baseOffset + i + 1}, and its call's number is its shard. */
public final class TestFeed implements Feed {
    public static final Instant START_TIME = Instant.parse("2027-01-08T23:59:00Z");

    private static final DateTimeFormatter TIME_FORMAT =
            DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSSSSSX").withZone(ZoneOffset.UTC);

    final List<StoredEvent> events = new ArrayList<>();
    long baseOffset = 1000;
    int partitionCount = 2;
    LongFunction<Translation> translator = offset -> new Translation(offset, null);

    private final Map<Integer, Integer> sequences = new HashMap<>();
    private Instant time = START_TIME;

    record StoredEvent(int shard, String fields) {}

    /** Adds an event one second after the previous one. A null {@code tenant} omits the field. */
    public TestFeed addEvent(String tenant, int call, String type, String data) {
        time = time.plusSeconds(1);
        events.add(new StoredEvent(
                call,
                "\"call_id\":\"c%d-1\",\"sequence\":%d,\"epoch\":1,\"type\":\"%s\",\"time\":\"%s\",%s\"data\":%s}"
                        .formatted(
                                call,
                                sequences.merge(call, 1, Integer::sum),
                                type,
                                TIME_FORMAT.format(time),
                                tenant == null ? "" : "\"tenant\":\"" + tenant + "\",",
                                data.replace('\'', '"'))));
        return this;
    }

    /** Adds events of seven calls and two tenants. */
    public TestFeed addEvents(int count) {
        for (int index = 0; index < count; index++) {
            int call = events.size() % 7;
            addEvent(call < 5 ? null : "a/b", call, "leg.created", "{'from':'+1415555010" + call + "'}");
        }
        return this;
    }

    /** Runs a new writer for each partition, up to the end of the feed. */
    public void archiveEvents(ObjectStore store) {
        for (int partition = 0; partition < partitionCount; partition++) {
            archivePartition(store, partition, baseOffset, 10);
        }
    }

    public List<String> listEvents() {
        return IntStream.range(0, events.size()).mapToObj(this::formatEvent).toList();
    }

    /** Reads the files as a standard tool does, with no regard to the log. */
    public static List<String> readArchivedEvents(ObjectStore store) {
        List<String> lines = new ArrayList<>();
        for (String key : store.listKeys(EventFile.ROOT_PREFIX)) {
            EventFile.parseKey(key)
                    .readLines(store, (bytes, start, end) -> lines.add(new String(bytes, start, end - start, UTF_8)));
        }
        return lines;
    }

    PartitionWriter createWriter(ObjectStore store, int partition) {
        return new PartitionWriter(store, partition, this, new Retrier(() -> false), _ -> {});
    }

    void archivePartition(ObjectStore store, int partition, long cursor, int eventsPerCommit) {
        PartitionWriter writer = createWriter(store, partition);
        deliverEvents(writer, partition, writer.acquireLog(cursor), eventsPerCommit);
    }

    void deliverEvents(PartitionWriter writer, int partition, long afterOffset, int eventsPerCommit) {
        int count = 0;
        for (int index = (int) (afterOffset - baseOffset); index < events.size(); index++) {
            if (events.get(index).shard() % partitionCount == partition) {
                writer.addEvent(formatEvent(index).getBytes(UTF_8));
                if (++count % eventsPerCommit == 0) {
                    writer.flushEvents();
                }
            }
        }
        writer.skipThrough(getEndOffset());
        writer.flushEvents();
    }

    long getEndOffset() {
        return baseOffset + events.size();
    }

    @Override
    public Translation translateOffset(long offset) {
        return translator.apply(offset);
    }

    @Override
    public int readPartitionCount() {
        return partitionCount;
    }

    private String formatEvent(int index) {
        return "{\"offset\":" + (baseOffset + index + 1) + ","
                + events.get(index).fields();
    }
}
