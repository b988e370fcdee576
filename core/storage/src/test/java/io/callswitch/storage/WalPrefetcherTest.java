package io.callswitch.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.runtime.DiskFile;
import io.callswitch.runtime.UnreadableDataException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WalPrefetcherTest implements DiskFile {
    private static final int KIB = 1024;

    private final WalPrefetcher prefetcher = new WalPrefetcher();
    private final List<String> readRanges = new ArrayList<>();
    private boolean unreadable;

    @Test
    void readsARegionOnceThroughItsLastEntry() {
        prefetcher.prefetchRegion(this, createPointers(1100, 1200, 1300, 1400, 2100));
        prefetcher.prefetchRegion(this, createPointers(1101, 1201, 1301, 1401));

        assertThat(readRanges).containsExactly("1024-1280", "1280-1400");
    }

    @Test
    void readsNoRegionWithFewEntries() {
        prefetcher.prefetchRegion(this, createPointers(100, 200, 300, 1100, 1200));

        assertThat(readRanges).isEmpty();
    }

    @Test
    void stopsAtABadSectorWithNoError() {
        unreadable = true;

        prefetcher.prefetchRegion(this, createPointers(100, 200, 300, 900));

        assertThat(readRanges).containsExactly("0-256");
    }

    private static List<EntryPointer> createPointers(int... offsetsKib) {
        return IntStream.of(offsetsKib)
                .mapToObj(offset -> new EntryPointer(null, offset, Locations.createLocation(7, offset * KIB), 500))
                .toList();
    }

    @Override
    public int read(long position, ByteBuffer target) {
        readRanges.add(position / KIB + "-" + (position + target.remaining()) / KIB);
        if (unreadable) {
            throw new UnreadableDataException("read failed", new IOException("Input/output error"));
        }
        return target.remaining();
    }

    @Override
    public long getSize() {
        throw new UnsupportedOperationException();
    }

    @Override
    public void write(long position, ByteBuffer source) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void truncate(long size) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void sync() {
        throw new UnsupportedOperationException();
    }

    @Override
    public void close() {}
}
