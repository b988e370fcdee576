package io.callswitch.testkit;

import io.callswitch.runtime.Environment;
import io.callswitch.runtime.Release;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A persistent disk and a wall clock, on which at most one process runs at a time. */
public final class SimulatedMachine {
    /** The wall clock at simulated time 0: 2027-01-01T00:00:00Z. */
    public static final long WALL_ORIGIN_MICROS = 1_798_761_600_000_000L;

    private final Simulation simulation;
    private final String id;
    private final SimulatedDisk disk;
    private final Map<String, Double> stoppedProcessCounters = new TreeMap<>();
    private DelayRange workerDelay = new DelayRange(50, 1_000);
    private long wallOffsetMicros = WALL_ORIGIN_MICROS;
    private boolean lacksCpus;
    private boolean saturated;
    private long saturatedMicros;
    private double stealFraction;
    private long saturationChangeMicros;
    private Release release = Release.CURRENT;
    private @Nullable SimulatedProcess process;

    SimulatedMachine(Simulation simulation, String id) {
        this.simulation = simulation;
        this.id = id;
        disk = new SimulatedDisk(simulation.splitRandom(), this::resumeThreads);
    }

    public String getId() {
        return id;
    }

    public SimulatedDisk getDisk() {
        return disk;
    }

    /** Returns whether the machine has a process, paused or not. */
    public boolean isRunning() {
        return process != null;
    }

    public boolean isPaused() {
        return process != null && !process.isRunnable();
    }

    public SimulatedProcess getProcess() {
        if (process == null) {
            throw new IllegalStateException("machine " + id + " has no running process");
        }
        return process;
    }

    /** Starts a process, runs {@code main} at once and returns its result. A test may call that result directly. */
    public <T> T start(Function<Environment, T> main) {
        return tryStart(main)
                .orElseThrow(() -> new IllegalStateException("process " + id + " stopped during start-up"));
    }

    /** Like {@link #start}, but the result is empty if {@code main} fails or the machine loses power meanwhile. */
    public <T> Optional<T> tryStart(Function<Environment, T> main) {
        if (process != null) {
            throw new IllegalStateException("machine " + id + " already has a running process");
        }
        var newProcess = new SimulatedProcess(simulation, this);
        process = newProcess;
        return newProcess.runMain(main);
    }

    /** Kills the process, if any. Peers see its connections close, and unsynced writes stay in the page cache. */
    public void crash() {
        stopProcess(true);
    }

    /** Stops the process, if any, with no notification to peers. A random subset of unsynced changes survives. */
    public void losePower() {
        stopProcess(false);
        disk.losePower();
    }

    /** Freezes every thread of the process, if any. Its messages and timers wait for {@link #resume}. */
    public void pause() {
        if (process != null) {
            process.setPaused(true);
        }
    }

    public void resume() {
        if (process != null) {
            process.setPaused(false);
        }
    }

    public long getWallMicros() {
        return simulation.getNowMicros() + wallOffsetMicros;
    }

    public void jumpWallClock(long deltaMicros) {
        wallOffsetMicros += deltaMicros;
    }

    /** Sets the duration of each worker task, and so of a sync. The default is 50 to 1,000 us. */
    public void setWorkerDelay(DelayRange delay) {
        workerDelay = delay;
    }

    /** Sets what the machine reports. Its speed does not change. */
    public void setStealFraction(double fraction) {
        stealFraction = fraction;
    }

    double getStealFraction() {
        return stealFraction;
    }

    /** While {@code newSaturated}, the machine's threads report that they are always busy. Their speed does not change. */
    public void setSaturated(boolean newSaturated) {
        saturatedMicros = getSaturatedMicros();
        saturationChangeMicros = simulation.getNowMicros();
        saturated = newSaturated;
    }

    /** Sets only what the machine's schedulers report. */
    public void setLacksCpus(boolean newLacksCpus) {
        lacksCpus = newLacksCpus;
    }

    boolean lacksCpus() {
        return lacksCpus;
    }

    long getSaturatedMicros() {
        return saturatedMicros + (saturated ? simulation.getNowMicros() - saturationChangeMicros : 0);
    }

    /** Sets the release of the processes that start from now on. */
    public void installRelease(Release installedRelease) {
        release = installedRelease;
    }

    Release getRelease() {
        return release;
    }

    DelayRange getWorkerDelay() {
        return workerDelay;
    }

    void addCountersTo(Map<String, Double> totals) {
        stoppedProcessCounters.forEach((name, value) -> totals.merge(name, value, Double::sum));
        if (process != null) {
            process.getMetrics().addCountersTo(totals);
        }
    }

    private void stopProcess(boolean closesConnections) {
        SimulatedProcess stoppedProcess = process;
        if (stoppedProcess != null) {
            process = null;
            stoppedProcess.stop(closesConnections);
            if (stoppedProcess.isStarted()) {
                stoppedProcess.getMetrics().addCountersTo(stoppedProcessCounters);
            }
        }
    }

    private void resumeThreads() {
        if (process != null) {
            process.resumeThreads();
        }
    }
}
