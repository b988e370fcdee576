package io.callswitch.storage;

/** The space accounting of one file of the write-ahead log. */
final class WalSegment {
    final long number;
    final int preallocatedBytes;
    /** The end of the last closed batch. */
    int writtenBytes;
    /** The number of batches that this process has written. */
    int batchCount;
    /** The size of the entry records that some group's index still points to. */
    long liveBytes;

    WalSegment(long number, int preallocatedBytes, int writtenBytes) {
        this.number = number;
        this.preallocatedBytes = preallocatedBytes;
        this.writtenBytes = writtenBytes;
    }
}
