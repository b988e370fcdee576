package io.callswitch.archive.format;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import io.callswitch.archive.ArchiveException;
import io.callswitch.archive.store.ObjectStore;
import io.callswitch.archive.store.ObjectStore.StoredObject;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.core.JacksonException;

/**
 * The events of one tenant and hour in one commit, as JSON Lines in Zstandard frames. {@code name} is relative to the day, and
 * has the minute and second of the earliest and the latest event: {@code hour=09/0015-0114-p03-0000000123.jsonl.zst}.
 */
public record EventFile(TenantDay day, String name) {
    public static final String ROOT_PREFIX = "events/";

    private static final Pattern KEY = Pattern.compile(
            "events/tenant=[^/]+/date=\\d{4}-\\d\\d-\\d\\d/(hour=\\d\\d/\\d{4}-\\d{4}-p\\d\\d-\\d{10}\\.jsonl\\.zst)");
    private static final DateTimeFormatter MINUTE_AND_SECOND = DateTimeFormatter.ofPattern("mmss");
    private static final int COMPRESSION_LEVEL = 1;
    private static final int BUFFER_BYTES = 128 << 10;

    /** Receives one event's JSON, without its line feed. {@code bytes} is valid only during the call. */
    public interface LineVisitor {
        void visitLine(byte[] bytes, int start, int end);
    }

    public static EventFile create(
            String tenant, LocalDateTime earliestTime, LocalDateTime latestTime, int partition, long commitNumber) {
        return new EventFile(
                new TenantDay(tenant, earliestTime.toLocalDate()),
                String.format(
                        Locale.ROOT,
                        "hour=%02d/%s-%s-p%02d-%010d.jsonl.zst",
                        earliestTime.getHour(),
                        MINUTE_AND_SECOND.format(earliestTime),
                        MINUTE_AND_SECOND.format(latestTime),
                        partition,
                        commitNumber));
    }

    public static boolean isValidKey(String key) {
        return KEY.matcher(key).matches();
    }

    public static EventFile parseKey(String key) {
        Matcher matcher = KEY.matcher(key);
        if (!matcher.matches()) {
            throw new ArchiveException(key + " is not the name of an event file.");
        }
        return new EventFile(TenantDay.parseKey(key), matcher.group(1));
    }

    public String getKey() {
        return day.formatPrefix(ROOT_PREFIX) + name;
    }

    public int getPartition() {
        return parseDigits("hour=09/0015-0114-p".length());
    }

    public long getCommitNumber() {
        return Long.parseLong(name, "hour=09/0015-0114-p03-".length(), name.indexOf('.'), 10);
    }

    /** Returns a time at or before that of every event. */
    public Instant getStartTime() {
        return parseTime("hour=09/".length());
    }

    /** Returns a time after that of every event. */
    public Instant getEndTime() {
        return parseTime("hour=09/0015-".length()).plusSeconds(1);
    }

    /** Returns one frame with a checksum. A file is any number of them. */
    public static byte[] compressFrame(byte[] bytes, int length) {
        try (var context = new ZstdCompressCtx()) {
            return context.setLevel(COMPRESSION_LEVEL).setChecksum(true).compress(Arrays.copyOf(bytes, length));
        }
    }

    /** Returns false if the file does not exist. */
    public boolean readLines(ObjectStore store, LineVisitor visitor) {
        return readLines(store, "", visitor);
    }

    /** Visits only the lines that contain the ASCII text {@code substring}. */
    public boolean readLines(ObjectStore store, String substring, LineVisitor visitor) {
        StoredObject object = store.readObject(getKey());
        if (object != null) {
            visitLines(object.content(), substring, visitor);
        }
        return object != null;
    }

    public void visitLines(byte[] content, LineVisitor visitor) {
        visitLines(content, "", visitor);
    }

    private void visitLines(byte[] content, String substring, LineVisitor visitor) {
        try (var input = new ZstdInputStreamNoFinalizer(new ByteArrayInputStream(content))) {
            byte[] buffer = new byte[BUFFER_BYTES];
            int length = 0;
            for (int count; (count = input.read(buffer, length, buffer.length - length)) >= 0; ) {
                length += count;
                var text = new String(buffer, 0, length, StandardCharsets.ISO_8859_1);
                int tailStart = text.lastIndexOf('\n') + 1;
                for (int index = text.indexOf(substring); index >= 0 && index < tailStart; ) {
                    int end = text.indexOf('\n', index);
                    visitor.visitLine(buffer, text.lastIndexOf('\n', index - 1) + 1, end);
                    index = text.indexOf(substring, end + 1);
                }
                length -= tailStart;
                System.arraycopy(buffer, tailStart, buffer, 0, length);
                if (length == buffer.length) {
                    buffer = Arrays.copyOf(buffer, 2 * length);
                }
            }
            if (length > 0) {
                throw new IOException("the last line has no end");
            }
        } catch (IOException | JacksonException exception) {
            throw new ArchiveException(getKey(), exception);
        }
    }

    private Instant parseTime(int minuteIndex) {
        return day.date()
                .atTime(parseDigits("hour=".length()), parseDigits(minuteIndex), parseDigits(minuteIndex + 2))
                .toInstant(ZoneOffset.UTC);
    }

    private int parseDigits(int index) {
        return Integer.parseInt(name, index, index + 2, 10);
    }
}
