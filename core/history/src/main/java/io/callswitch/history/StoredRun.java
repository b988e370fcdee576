package io.callswitch.history;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.List;

/** A run on disk, in two files that are named after its last offset. Only the summary is kept in memory. */
final class StoredRun extends IndexRun {
    private static final String SUMMARY_SUFFIX = ".summary";
    private static final String POSTINGS_SUFFIX = ".postings";
    private static final int SUMMARY_HEADER_SIZE = 3;

    private final IndexFiles files;
    private final long lastOffset;
    private final String postingsName;
    private final long[] pageLastPostings;

    private StoredRun(
            IndexFiles files,
            long firstOffset,
            long lastOffset,
            long maxEarlierStartMicros,
            LongList chunkTimes,
            long[] pageLastPostings) {
        super(firstOffset, maxEarlierStartMicros, chunkTimes);
        this.files = files;
        this.lastOffset = lastOffset;
        this.pageLastPostings = pageLastPostings;
        postingsName = lastOffset + POSTINGS_SUFFIX;
    }

    static StoredRun writeRun(IndexFiles files, ActiveRun run) {
        LongList postings = run.sortPostings();
        long[] pageLastPostings = new long[Math.ceilDiv(postings.size(), IndexFiles.PAGE_VALUES)];
        Arrays.setAll(
                pageLastPostings,
                page -> postings.getLong(Math.min((page + 1) * IndexFiles.PAGE_VALUES, postings.size()) - 1));
        var summary = LongArrayList.of(run.firstOffset, run.chunkTimes.size(), run.maxEarlierStartMicros);
        summary.addAll(run.chunkTimes);
        summary.addElements(summary.size(), pageLastPostings);
        files.writeFile(run.getLastOffset() + POSTINGS_SUFFIX, postings);
        files.writeFile(run.getLastOffset() + SUMMARY_SUFFIX, summary);
        return new StoredRun(
                files,
                run.firstOffset,
                run.getLastOffset(),
                run.maxEarlierStartMicros,
                run.chunkTimes,
                pageLastPostings);
    }

    static StoredRun readRun(IndexFiles files, long lastOffset) {
        LongList summary = files.readFile(lastOffset + SUMMARY_SUFFIX);
        int timesEnd = SUMMARY_HEADER_SIZE + (int) summary.getLong(1);
        return new StoredRun(
                files,
                summary.getLong(0),
                lastOffset,
                summary.getLong(2),
                new LongArrayList(summary.subList(SUMMARY_HEADER_SIZE, timesEnd)),
                summary.subList(timesEnd, summary.size()).toLongArray());
    }

    List<String> getFileNames() {
        return List.of(lastOffset + SUMMARY_SUFFIX, postingsName);
    }

    long estimateFileBytes() {
        return (long) pageLastPostings.length * IndexFiles.PAGE_VALUES * Long.BYTES;
    }

    @Override
    long getLastOffset() {
        return lastOffset;
    }

    @Override
    long findPosting(long lowerBound) {
        int pageIndex = findCeilingIndex(pageLastPostings, lowerBound);
        if (pageIndex == pageLastPostings.length) {
            return NO_POSTING;
        }
        long[] page = files.readCachedPage(postingsName, pageIndex);
        return page[findCeilingIndex(page, lowerBound)];
    }

    private static int findCeilingIndex(long[] values, long lowerBound) {
        int index = Arrays.binarySearch(values, lowerBound);
        return index >= 0 ? index : ~index;
    }
}
