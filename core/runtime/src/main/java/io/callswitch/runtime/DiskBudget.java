package io.callswitch.runtime;

/**
 * Samples the free space of a node's disk, and keeps a reserve of it. The node refuses new work once it reaches the
 * reserve. The first half of the reserve lets accepted work finish, and the second holds the snapshots and checkpoints
 * that must be written before anything can be deleted. Any thread may read it.
 */
public final class DiskBudget {
    private static final long SAMPLE_INTERVAL_MICROS = 250_000;

    /** A replica that catches up writes as fast as the disk allows, so samples are more frequent near the reserve. */
    private static final long SHORT_SAMPLE_INTERVAL_MICROS = 10_000;

    private static final int TOTAL_TO_RESERVE_RATIO = 8;
    private static final long MAX_RESERVE_BYTES = 512L << 20;

    private final Scheduler scheduler;
    private final Disk disk;
    private final Worker worker;
    private volatile Sample sample;

    /** Blocks for the first sample. */
    public DiskBudget(Environment environment) {
        scheduler = environment.scheduler();
        disk = environment.disk();
        worker = scheduler.createWorker("disk-space");
        sample = readSample();
        scheduleSample();

        Metrics metrics = environment.metrics();
        metrics.registerGauge("disk_total_bytes", "The size of the data directory's file system.", this::getTotalBytes);
        metrics.registerGauge("disk_free_bytes", "The free space of that file system.", this::getFreeBytes);
        metrics.registerGauge(
                "disk_reserve_bytes", "The free space below which the node refuses new work.", this::getReserveBytes);
    }

    public long getTotalBytes() {
        return sample.totalBytes;
    }

    public long getFreeBytes() {
        return sample.freeBytes;
    }

    public long getReserveBytes() {
        return Math.min(sample.totalBytes / TOTAL_TO_RESERVE_RATIO, MAX_RESERVE_BYTES);
    }

    /** Returns whether the free space is below the reserve, so that new work must be refused. */
    public boolean isLow() {
        return sample.freeBytes < getReserveBytes();
    }

    /** Returns whether the free space is below half of the reserve, so that no log may grow. */
    public boolean isExhausted() {
        return sample.freeBytes < getReserveBytes() / 2;
    }

    private void scheduleSample() {
        boolean nearReserve = sample.freeBytes < 2 * getReserveBytes();
        scheduler.schedule(
                nearReserve ? SHORT_SAMPLE_INTERVAL_MICROS : SAMPLE_INTERVAL_MICROS,
                () -> worker.submit(this::readSample, newSample -> {
                    sample = newSample;
                    scheduleSample();
                }));
    }

    private Sample readSample() {
        return new Sample(disk.getTotalBytes(), disk.getFreeBytes());
    }

    private record Sample(long totalBytes, long freeBytes) {}
}
