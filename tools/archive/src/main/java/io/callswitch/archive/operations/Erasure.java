package io.callswitch.archive.operations;

import io.callswitch.archive.ArchiveException;
import io.callswitch.archive.Concurrency;
import io.callswitch.archive.format.EventFields;
import io.callswitch.archive.format.EventFile;
import io.callswitch.archive.format.TenantDay;
import io.callswitch.archive.index.ArchiveIndex;
import io.callswitch.archive.index.IndexKeys;
import io.callswitch.archive.store.ObjectStore;
import io.callswitch.archive.store.ObjectStore.StoredObject;
import io.callswitch.calls.json.ComparableNumber;
import io.callswitch.client.model.Json;
import it.unimi.dsi.fastutil.io.FastByteArrayOutputStream;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Instant;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Erases a number, and the content of its calls. The events stay, so no gap appears.
 *
 * <p>An interrupted erasure can be repeated, because each step keeps what finds the rest: it erases the calls' content, then the number that
 * finds those calls, and then the index entries that find the number.
 */
public final class Erasure {
    private static final Set<String> CONTENT_FIELDS = Set.of("text", "digits", "digit", "media");

    private final ObjectStore store;
    private final ArchiveIndex index;
    private final NumberMatcher matcher;
    private final @Nullable String tenant;

    /** {@code numbers} are the stored forms that match. */
    public record Result(SortedSet<String> numbers, SortedSet<String> callIds, int changedFileCount) {}

    /** A null {@code tenant} selects all. */
    public Erasure(ObjectStore store, String number, @Nullable String tenant) {
        this.store = store;
        this.tenant = tenant;
        index = new ArchiveIndex(store);
        matcher = new NumberMatcher(number);
    }

    /** Returns what {@link #eraseNumber} would erase. */
    public Result findCalls() {
        return findCalls(findNumberFiles());
    }

    public Result eraseNumber() {
        new Retention(store).publishCommits();
        store.deleteUnfinishedWrites(Instant.now());
        Set<EventFile> numberFiles = findNumberFiles();
        Result found = findCalls(numberFiles);
        requireOneNumber(found.numbers());

        LongSet callKeys = LongOpenHashSet.toSet(found.callIds().stream().mapToLong(IndexKeys::hashCallId));
        Set<EventFile> changedFiles = new HashSet<>();
        changedFiles.addAll(rewriteFiles(index.findFiles(callKeys, this::includesDay), found.callIds(), false));
        changedFiles.addAll(rewriteFiles(numberFiles, found.callIds(), true));

        Concurrency.mapFiles(numberFiles, file -> hasIndexKey(file) ? List.<EventFile>of() : List.of(file))
                .flatMap(List::stream)
                .collect(Collectors.groupingBy(EventFile::day, Collectors.mapping(EventFile::name, Collectors.toSet())))
                .forEach((day, names) -> index.removeKey(day, matcher.getKey(), names));
        return new Result(found.numbers(), found.callIds(), changedFiles.size());
    }

    private Set<EventFile> findNumberFiles() {
        return index.findFiles(LongSet.of(matcher.getKey()), this::includesDay);
    }

    private boolean includesDay(TenantDay day) {
        return tenant == null || tenant.equals(day.tenant());
    }

    private Result findCalls(Set<EventFile> files) {
        Set<String> numbers = ConcurrentHashMap.newKeySet();
        Set<String> callIds = ConcurrentHashMap.newKeySet();
        Concurrency.mapFiles(
                        files,
                        file -> file.readLines(store, (bytes, start, end) -> {
                            EventFields event = EventFields.parseEvent(bytes, start, end);
                            event.numbers().stream()
                                    .filter(matcher::matchesNumber)
                                    .forEach(number -> {
                                        numbers.add(number);
                                        callIds.add(event.callId());
                                    });
                        }))
                .forEach(_ -> {});
        return new Result(new TreeSet<>(numbers), new TreeSet<>(callIds), 0);
    }

    /** A number without its area code matches several people's. */
    private static void requireOneNumber(Set<String> numbers) {
        for (String first : numbers) {
            for (String second : numbers) {
                ComparableNumber one = ComparableNumber.parseNumber(first);
                ComparableNumber other = ComparableNumber.parseNumber(second);
                if (!one.matchesNumber(other)) {
                    throw new ArchiveException(
                            "the number matches both %s and %s, so nothing was erased. Give it with its country code."
                                    .formatted(first, second));
                }
            }
        }
    }

    /** Another number with the same last digits keeps the key. */
    private boolean hasIndexKey(EventFile file) {
        StoredObject object = store.readObject(file.getKey());
        return object != null && IndexKeys.collectKeys(file, object.content()).containsKey(matcher.getKey());
    }

    private List<EventFile> rewriteFiles(Collection<EventFile> files, Set<String> callIds, boolean erasesNumber) {
        return Concurrency.mapFiles(
                        files, file -> rewriteFile(file, callIds, erasesNumber) ? List.of(file) : List.<EventFile>of())
                .flatMap(List::stream)
                .toList();
    }

    /** Returns whether the file has changed. The conditional write keeps a concurrent erasure's changes. */
    private boolean rewriteFile(EventFile file, Set<String> callIds, boolean erasesNumber) {
        for (StoredObject object; (object = store.readObject(file.getKey())) != null; ) {
            var lines = new FastByteArrayOutputStream();
            Set<Long> changedOffsets = new HashSet<>();
            file.visitLines(object.content(), (bytes, start, end) -> {
                EventFields fields = EventFields.parseEvent(bytes, start, end);
                byte[] erased = callIds.contains(fields.callId())
                        ? eraseEvent((ObjectNode) Json.MAPPER.readTree(bytes, start, end - start), erasesNumber)
                        : null;
                if (erased == null) {
                    lines.write(bytes, start, end - start);
                } else {
                    lines.write(erased, 0, erased.length);
                    changedOffsets.add(fields.offset());
                }
                lines.write('\n');
            });
            if (changedOffsets.isEmpty()) {
                break;
            }
            if (store.replaceObject(
                    file.getKey(), object.version(), EventFile.compressFrame(lines.array, lines.length))) {
                return true;
            }
        }
        return false;
    }

    /** Returns null if the event has nothing to erase. */
    private byte @Nullable [] eraseEvent(ObjectNode event, boolean erasesNumber) {
        JsonNode data = event.path("data").deepCopy();
        eraseFields(data, erasesNumber);
        if (data.equals(event.path("data"))) {
            return null;
        }
        event.remove("data"); // It must stay the last field.
        return Json.MAPPER.writeValueAsBytes(event.put("erased", true).set("data", data));
    }

    private void eraseFields(JsonNode node, boolean erasesNumber) {
        if (node instanceof ObjectNode object) {
            for (String name : List.copyOf(object.propertyNames())) {
                JsonNode value = object.path(name);
                if (EventFields.OPAQUE_FIELDS.contains(name)) {
                    object.putObject(name);
                } else if (CONTENT_FIELDS.contains(name)
                        || (erasesNumber
                                && EventFields.NUMBER_FIELDS.contains(name)
                                && value.isString()
                                && matcher.matchesNumber(value.asString()))) {
                    object.put(name, "");
                }
            }
        }
        node.forEach(child -> eraseFields(child, erasesNumber));
    }
}
