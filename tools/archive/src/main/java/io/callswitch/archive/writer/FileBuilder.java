package io.callswitch.archive.writer;

import io.callswitch.archive.format.Commit;
import io.callswitch.archive.format.EventFields;
import io.callswitch.archive.format.EventFile;
import io.callswitch.archive.index.IndexKeys;
import it.unimi.dsi.fastutil.io.FastByteArrayOutputStream;
import java.io.ByteArrayOutputStream;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;

/** Compresses the events of one tenant and hour as they arrive. */
final class FileBuilder {
    private static final int FRAME_BYTES = 512 << 10;

    private final String tenant;
    private final FastByteArrayOutputStream lines = new FastByteArrayOutputStream();
    private final ByteArrayOutputStream frames = new ByteArrayOutputStream();
    private final IndexKeys keys = new IndexKeys();
    private String earliestTime;
    private String latestTime;
    private int eventCount;
    private long checksum;

    FileBuilder(EventFields firstEvent) {
        tenant = firstEvent.tenant();
        earliestTime = firstEvent.time();
        latestTime = firstEvent.time();
    }

    void addEvent(EventFields event, byte[] json) {
        lines.write(json, 0, json.length);
        lines.write('\n');
        keys.addEvent(event);
        eventCount++;
        checksum += event.computeChecksum();
        earliestTime = event.time().compareTo(earliestTime) < 0 ? event.time() : earliestTime;
        latestTime = event.time().compareTo(latestTime) > 0 ? event.time() : latestTime;
        if (lines.length >= FRAME_BYTES) {
            finishFrame();
        }
    }

    IndexKeys getKeys() {
        return keys;
    }

    byte[] finishContent() {
        finishFrame();
        return frames.toByteArray();
    }

    /** Call it after {@link #finishContent}. */
    Commit.FileEntry createEntry(int partition, long commitNumber) {
        EventFile file =
                EventFile.create(tenant, parseTime(earliestTime), parseTime(latestTime), partition, commitNumber);
        return new Commit.FileEntry(file.getKey(), eventCount, checksum, frames.size());
    }

    private void finishFrame() {
        if (lines.length > 0) {
            frames.writeBytes(EventFile.compressFrame(lines.array, lines.length));
            lines.reset();
        }
    }

    private static LocalDateTime parseTime(String time) {
        return LocalDateTime.ofInstant(Instant.parse(time), ZoneOffset.UTC);
    }
}
