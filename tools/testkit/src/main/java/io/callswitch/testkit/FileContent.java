package io.callswitch.testkit;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.random.RandomGenerator;

/** A file's bytes, with the durable version of each unsynced page. Pages are immutable, so copies share them. */
final class FileContent {
    /** The unit that persists atomically: one sector. */
    static final int PAGE_BYTES = 512;

    private static final byte[] ZERO_PAGE = new byte[PAGE_BYTES];

    private Map<Integer, byte[]> durablePages = new LinkedHashMap<>();

    /** The durable version of each page whose sync failed. As on Linux, a later sync skips it unless it is written again. */
    private final Map<Integer, byte[]> failedPages = new LinkedHashMap<>();

    private byte[][] pages = new byte[0][];
    private long size;
    private long durableSize;

    long getSize() {
        return size;
    }

    int read(long position, ByteBuffer target) {
        int byteCount = Math.clamp(size - position, 0, target.remaining());
        for (long cursor = position, end = position + byteCount; cursor < end; ) {
            int offset = (int) (cursor % PAGE_BYTES);
            int length = (int) Math.min(PAGE_BYTES - offset, end - cursor);
            target.put(getPage(getPageIndex(cursor)), offset, length);
            cursor += length;
        }
        return byteCount;
    }

    void write(long position, ByteBuffer source) {
        for (long cursor = position; source.hasRemaining(); ) {
            int offset = (int) (cursor % PAGE_BYTES);
            int length = Math.min(PAGE_BYTES - offset, source.remaining());
            byte[] page = getPage(getPageIndex(cursor));
            markFailedPageDirty(getPageIndex(cursor));
            if (source.slice(source.position(), length).mismatch(ByteBuffer.wrap(page, offset, length)) >= 0) {
                page = page.clone();
                source.get(source.position(), page, offset, length);
                replacePage(getPageIndex(cursor), page);
            }
            source.position(source.position() + length);
            cursor += length;
            size = Math.max(size, cursor);
        }
    }

    void truncate(long newSize) {
        if (newSize < size) {
            size = newSize;
            clearPagesAfterEnd();
        }
    }

    void sync() {
        durablePages = new LinkedHashMap<>();
        durableSize = size;
    }

    void failSync() {
        failedPages.putAll(durablePages);
        durablePages = new LinkedHashMap<>();
    }

    /** Keeps each unsynced page, and the unsynced size, with {@code keepProbability}. */
    void losePower(RandomGenerator random, double keepProbability) {
        durablePages.forEach((pageIndex, page) -> {
            if (random.nextDouble() >= keepProbability) {
                pages[pageIndex] = page;
            }
        });
        failedPages.forEach(this::setPage);
        failedPages.clear();
        if (size != durableSize && random.nextDouble() >= keepProbability) {
            size = durableSize;
        }
        clearPagesAfterEnd();
        sync();
    }

    /** Damages the medium: the bit changes in both the current and the durable version of its page. */
    void flipBit(long position, int bitIndex) {
        if (position < 0 || position >= size) {
            throw new IllegalArgumentException("position " + position + " is outside a file of size " + size);
        }
        int pageIndex = getPageIndex(position);
        setPage(pageIndex, copyWithFlippedBit(getPage(pageIndex), position, bitIndex));
        failedPages.computeIfPresent(pageIndex, (_, page) -> copyWithFlippedBit(page, position, bitIndex));
        durablePages.computeIfPresent(pageIndex, (_, page) -> copyWithFlippedBit(page, position, bitIndex));
    }

    /** Returns the position after the last non-zero byte. */
    long findDataEnd() {
        for (int pageIndex = pages.length - 1; pageIndex >= 0; pageIndex--) {
            if (!Arrays.equals(pages[pageIndex], ZERO_PAGE)) {
                int length = PAGE_BYTES;
                while (pages[pageIndex][length - 1] == 0) {
                    length--;
                }
                return (long) pageIndex * PAGE_BYTES + length;
            }
        }
        return 0;
    }

    FileContent createSyncedCopy() {
        var copy = new FileContent();
        copy.pages = pages.clone();
        copy.size = size;
        copy.durableSize = size;
        return copy;
    }

    private void clearPagesAfterEnd() {
        int lastPageIndex = getPageIndex(size);
        for (int pageIndex = lastPageIndex; pageIndex < pages.length; pageIndex++) {
            if (!Arrays.equals(pages[pageIndex], ZERO_PAGE)) {
                int keptBytes = pageIndex == lastPageIndex ? (int) (size % PAGE_BYTES) : 0;
                replacePage(pageIndex, Arrays.copyOf(Arrays.copyOf(pages[pageIndex], keptBytes), PAGE_BYTES));
            }
        }
    }

    private void markFailedPageDirty(int pageIndex) {
        byte[] durablePage = failedPages.remove(pageIndex);
        if (durablePage != null) {
            durablePages.put(pageIndex, durablePage);
        }
    }

    private void replacePage(int pageIndex, byte[] page) {
        markFailedPageDirty(pageIndex);
        durablePages.putIfAbsent(pageIndex, getPage(pageIndex));
        setPage(pageIndex, page);
    }

    private byte[] getPage(int pageIndex) {
        return pageIndex < pages.length ? pages[pageIndex] : ZERO_PAGE;
    }

    private void setPage(int pageIndex, byte[] page) {
        int pageCount = pages.length;
        if (pageIndex >= pageCount) {
            pages = Arrays.copyOf(pages, Math.max(pageIndex + 1, pageCount * 2));
            Arrays.fill(pages, pageCount, pages.length, ZERO_PAGE);
        }
        pages[pageIndex] = page;
    }

    private static int getPageIndex(long position) {
        return Math.toIntExact(position / PAGE_BYTES);
    }

    private static byte[] copyWithFlippedBit(byte[] page, long position, int bitIndex) {
        byte[] copy = page.clone();
        copy[(int) (position % PAGE_BYTES)] ^= (byte) (1 << bitIndex);
        return copy;
    }
}
