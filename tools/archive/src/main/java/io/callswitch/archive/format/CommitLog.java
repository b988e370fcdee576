package io.callswitch.archive.format;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import io.callswitch.archive.ArchiveException;
import io.callswitch.archive.store.ObjectStore;
import io.callswitch.archive.store.ObjectStore.StoredObject;
import io.callswitch.client.model.Json;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * One partition's commits, numbered from 1. An object is a Zstandard frame with the {@link Commit} as JSON, followed by the contents of its
 * files until those are published.
 */
public record CommitLog(ObjectStore store, int partition) {
    private static final String ROOT_PREFIX = "log/";
    private static final String PARTITION_PREFIX = ROOT_PREFIX + "partition=";

    /** {@code contents} has one element for each of the commit's files, or none once they are published. */
    public record Entry(Commit commit, List<byte[]> contents) {
        public boolean isPublished() {
            return contents.isEmpty();
        }
    }

    public static List<CommitLog> listLogs(ObjectStore store) {
        return store.listPrefixes(ROOT_PREFIX).stream()
                .filter(prefix -> prefix.matches(PARTITION_PREFIX + "\\d\\d/"))
                .map(prefix -> new CommitLog(
                        store, Integer.parseInt(prefix, PARTITION_PREFIX.length(), prefix.length() - 1, 10)))
                .toList();
    }

    /** Returns 0 for an empty log. A search spares the listing of years of entries, and that listing finds any beyond a deleted one. */
    public long findLastNumber() {
        long number = 0;
        long step = 1;
        while (hasEntry(step)) {
            number = step;
            step *= 2;
        }
        for (step = number / 2; step > 0; step /= 2) {
            number += hasEntry(number + step) ? step : 0;
        }
        String prefix = formatPrefix();
        return store.listKeys(prefix, formatKey(number)).stream()
                .map(key -> key.substring(prefix.length()))
                .filter(name -> name.matches("\\d{10}\\.zst"))
                .mapToLong(name -> Long.parseLong(name.replace(".zst", "")))
                .max()
                .orElse(number);
    }

    public @Nullable Entry readLastEntry() {
        long number = findLastNumber();
        return number == 0 ? null : readEntry(number);
    }

    public Entry readEntry(long number) {
        StoredObject object = store.readObject(formatKey(number));
        if (object == null) {
            throw new ArchiveException(formatKey(number) + " is missing.");
        }
        byte[] bytes = object.content();
        try {
            int position = (int) Zstd.findFrameCompressedSize(bytes);
            byte[] frame = Arrays.copyOf(bytes, position);
            Commit commit =
                    Json.MAPPER.readValue(Zstd.decompress(frame, (int) Zstd.getFrameContentSize(frame)), Commit.class);
            List<byte[]> contents = new ArrayList<>();
            for (int index = 0; position < bytes.length; index++) {
                int end = position + commit.files().get(index).byteCount();
                contents.add(Arrays.copyOfRange(bytes, position, end));
                position = end;
            }
            return new Entry(commit, contents);
        } catch (ZstdException | JacksonException | IndexOutOfBoundsException exception) {
            throw new ArchiveException(formatKey(number), exception);
        }
    }

    /** Returns false if another writer has appended the entry's number. It may be repeated after a failure. */
    public boolean appendEntry(Entry entry) {
        Commit commit = entry.commit();
        var bytes = new ByteArrayOutputStream();
        bytes.writeBytes(encodeCommit(commit));
        entry.contents().forEach(bytes::writeBytes);
        return store.createObject(formatKey(commit.number()), bytes.toByteArray())
                || readEntry(commit.number()).commit().writerId().equals(commit.writerId());
    }

    public boolean isPublished(Commit commit) {
        byte[] bytes = store.readRange(formatKey(commit.number()), encodeCommit(commit).length - 1, 2);
        return bytes == null || bytes.length < 2;
    }

    /** Removes the files' contents from the entry. */
    public void markPublished(Commit commit) {
        store.putObject(formatKey(commit.number()), encodeCommit(commit));
    }

    private static byte[] encodeCommit(Commit commit) {
        byte[] json = Json.MAPPER.writeValueAsBytes(commit);
        return EventFile.compressFrame(json, json.length);
    }

    private boolean hasEntry(long number) {
        return store.readRange(formatKey(number), 0, 1) != null;
    }

    private String formatPrefix() {
        return String.format(Locale.ROOT, "%s%02d/", PARTITION_PREFIX, partition);
    }

    private String formatKey(long number) {
        return String.format(Locale.ROOT, "%s%010d.zst", formatPrefix(), number);
    }
}
