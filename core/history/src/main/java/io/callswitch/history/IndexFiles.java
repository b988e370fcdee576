package io.callswitch.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.callswitch.runtime.Disk;
import io.callswitch.runtime.DiskFile;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.zip.CRC32C;

/**
 * The files in {@code history/}. Each is a list of {@code long} values in pages, of which only the last is not full. A
 * page starts with a CRC32C that also covers the file's name and the page's index.
 */
final class IndexFiles {
    static final int PAGE_VALUES = 1024;

    private static final String DIRECTORY = "history";
    private static final int PAGE_BYTES = Integer.BYTES + PAGE_VALUES * Long.BYTES;
    private static final int MAX_CACHED_PAGES = 128;

    /** One large sync would delay the write-ahead log. */
    private static final int PAGES_PER_SYNC = 32;

    private final Disk disk;
    private final SequencedMap<PageAddress, long[]> cachedPages = new LinkedHashMap<>();

    private record PageAddress(String fileName, int pageIndex) {}

    /** A page is missing, or has the wrong checksum. */
    static final class CorruptIndexException extends RuntimeException {
        CorruptIndexException(String fileName, int pageIndex) {
            super("Page " + pageIndex + " of " + toPath(fileName) + " is missing or corrupt");
        }
    }

    IndexFiles(Disk disk) {
        this.disk = disk;
    }

    boolean hasDirectory() {
        return disk.exists(DIRECTORY);
    }

    List<String> listFiles() {
        return hasDirectory() ? disk.listDirectory(DIRECTORY) : List.of();
    }

    /** Makes the content durable, but not the name. */
    void writeFile(String name, LongList values) {
        writePages(toPath(name), name, values);
    }

    private void writePages(String path, String name, LongList values) {
        disk.createDirectory(DIRECTORY);
        int pageCount = values.size() / PAGE_VALUES + 1;
        ByteBuffer buffer = ByteBuffer.allocate(Math.min(pageCount, PAGES_PER_SYNC) * PAGE_BYTES);
        long[] page = new long[PAGE_VALUES];
        try (DiskFile file = disk.openFile(path)) {
            file.truncate(0);
            for (int pageIndex = 0; pageIndex < pageCount; pageIndex++) {
                int valueCount = Math.min(PAGE_VALUES, values.size() - pageIndex * PAGE_VALUES);
                values.getElements(pageIndex * PAGE_VALUES, page, 0, valueCount);
                ByteBuffer content = buffer.slice(buffer.position() + Integer.BYTES, valueCount * Long.BYTES);
                content.asLongBuffer().put(page, 0, valueCount);
                buffer.putInt(computeChecksum(name, pageIndex, content));
                buffer.position(buffer.position() + content.capacity());
                if (!buffer.hasRemaining() || pageIndex == pageCount - 1) {
                    file.write(file.getSize(), buffer.flip());
                    file.sync();
                    buffer.clear();
                }
            }
        }
    }

    /** Atomically replaces a file, after the names of all earlier files have become durable. */
    void replaceFile(String name, LongList values) {
        writePages(toPath(name + ".tmp"), name, values);
        disk.syncDirectory(DIRECTORY);
        disk.rename(toPath(name + ".tmp"), toPath(name));
        disk.syncDirectory(DIRECTORY);
        disk.syncDirectory("");
    }

    LongList readFile(String name) {
        var values = new LongArrayList();
        for (int pageIndex = 0; values.size() == pageIndex * PAGE_VALUES; pageIndex++) {
            values.addElements(values.size(), readPage(name, pageIndex));
        }
        return values;
    }

    long[] readCachedPage(String name, int pageIndex) {
        long[] page = cachedPages.computeIfAbsent(new PageAddress(name, pageIndex), _ -> readPage(name, pageIndex));
        if (cachedPages.size() > MAX_CACHED_PAGES) {
            cachedPages.pollFirstEntry();
        }
        return page;
    }

    void deleteFiles(List<String> names) {
        if (!names.isEmpty()) {
            cachedPages.clear();
            names.forEach(name -> disk.delete(toPath(name)));
            disk.syncDirectory(DIRECTORY);
        }
    }

    private long[] readPage(String name, int pageIndex) {
        ByteBuffer buffer = ByteBuffer.allocate(PAGE_BYTES);
        try (DiskFile file = disk.openFile(toPath(name))) {
            file.readOrZeroFill((long) pageIndex * PAGE_BYTES, buffer);
        }
        if (buffer.flip().remaining() < Integer.BYTES || buffer.getInt() != computeChecksum(name, pageIndex, buffer)) {
            throw new CorruptIndexException(name, pageIndex);
        }
        long[] page = new long[buffer.remaining() / Long.BYTES];
        buffer.asLongBuffer().get(page);
        return page;
    }

    private static int computeChecksum(String name, int pageIndex, ByteBuffer content) {
        var checksum = new CRC32C();
        checksum.update((name + ":" + pageIndex).getBytes(UTF_8));
        checksum.update(content.duplicate());
        return (int) checksum.getValue();
    }

    private static String toPath(String name) {
        return DIRECTORY + "/" + name;
    }
}
