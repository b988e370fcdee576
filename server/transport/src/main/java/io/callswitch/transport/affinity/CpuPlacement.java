package io.callswitch.transport.affinity;

import io.callswitch.transport.affinity.KernelScheduler.ThreadTimes;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Pins each busy event loop of a process to a CPU that it has claimed, and keeps the other threads off every claimed CPU. In a virtual
 * machine, Linux otherwise queues a woken thread behind the one that woke it, for milliseconds, while most CPUs are idle. See
 * journal/decisions/cpu-affinity.md.
 *
 * <p>A pinned thread cannot leave a busy CPU, and an unused part of a claimed CPU is lost. So a loop is pinned only while the unclaimed
 * CPUs have idle time, and only while it hardly waits for its own. Thread-safe.
 */
final class CpuPlacement {
    private static final int NO_CPU = -1;
    private static final double MIN_UTILIZATION_TO_PIN = 0.08;
    private static final double MIN_UTILIZATION_TO_STAY = 0.04;
    private static final double MAX_SHARED_UTILIZATION_TO_PIN = 0.4;
    private static final double MAX_SHARED_UTILIZATION_TO_STAY = 0.7;
    private static final int MIN_SHARED_CPU_COUNT = 4;

    /** A surge needs room before the next update. */
    private static final double MIN_SHARED_CPU_FRACTION = 0.375;

    /** A pinned loop that is queued for this share of its run time has a competitor that ignores the claims. */
    private static final double MAX_QUEUED_SHARE = 0.1;

    /** The other processes need one period to leave a claimed CPU. */
    private static final int MAX_CONTENDED_PERIOD_COUNT = 3;

    private static final int MIN_BACKOFF_PERIOD_COUNT = 8;
    private static final int MAX_BACKOFF_PERIOD_COUNT = 1024;

    /** With fewer CPUs, work on further threads costs more in hand-offs than it gains. See journal/decisions/surges-with-no-idle-cpu.md. */
    private static final double MIN_PARALLEL_CPU_COUNT = 1.6;

    private final KernelScheduler kernel;
    private final CpuClaims claims;
    private final Map<Integer, Loop> loopsByThreadId = new LinkedHashMap<>();

    /** Empty while no thread is restricted. */
    private final Map<Integer, BitSet> masksByThreadId = new HashMap<>();

    /** The mask of the main thread, which this class never changes, so that {@code taskset} still limits the process. */
    private BitSet allowedCpus = new BitSet();

    private Map<Integer, Long> idleNanosByCpu = Map.of();
    private BitSet previousClaimedCpus = new BitSet();
    private final AtomicInteger pinnedLoopCount = new AtomicInteger();
    private long processNanos;
    private volatile boolean lacksCpus;

    private static final class Loop {
        ThreadTimes times = new ThreadTimes(0, 0);
        double utilization;
        int cpu = NO_CPU;
        int contendedPeriodCount;
        int backoffPeriodCount = MIN_BACKOFF_PERIOD_COUNT;
        int remainingBackoffCount;
    }

    CpuPlacement(KernelScheduler kernel, CpuClaims claims) {
        this.kernel = kernel;
        this.claims = claims;
    }

    synchronized void addLoop(int threadId) {
        loopsByThreadId.put(threadId, new Loop());
    }

    /** Lets a thread use every CPU until the next update, whatever mask it has inherited. */
    synchronized void resetThread(int threadId) {
        if (!masksByThreadId.isEmpty()) {
            kernel.setAffinity(threadId, allowedCpus);
            masksByThreadId.put(threadId, allowedCpus);
        }
    }

    int getPinnedLoopCount() {
        return pinnedLoopCount.get();
    }

    /** Returns whether the CPU time of this process and the idle time of its CPUs together have been too little for parallel work. */
    boolean lacksCpus() {
        return lacksCpus;
    }

    /** Runs once a period, {@code elapsedNanos} after its previous run. */
    synchronized void updatePlacement(long elapsedNanos) throws IOException {
        BitSet currentCpus = kernel.readAffinity(kernel.getMainThreadId());
        if (!currentCpus.equals(allowedCpus)) {
            allowedCpus = currentCpus;
            masksByThreadId.replaceAll((_, _) -> new BitSet());
            for (Loop loop : loopsByThreadId.values()) {
                unpinLoop(loop);
            }
        }
        for (int threadId : List.copyOf(loopsByThreadId.keySet())) {
            sampleLoop(threadId, elapsedNanos);
        }
        BitSet claimedCpus = claims.findClaimedCpus(allowedCpus);
        if (loopsByThreadId.values().stream().anyMatch(loop -> loop.utilization >= MIN_UTILIZATION_TO_STAY)) {
            Map<Integer, Double> utilizationByCpu = sampleCpus(elapsedNanos);
            sampleCpuSupply(utilizationByCpu, elapsedNanos);
            updateClaims(utilizationByCpu, claimedCpus);
        } else {
            lacksCpus = false;
            idleNanosByCpu = Map.of();
        }
        if (!claimedCpus.isEmpty() || !masksByThreadId.isEmpty()) {
            applyMasks(claimedCpus);
        }
        // A thread may have inherited a mask during the update that ended the last claim, so one more update lists the
        // threads.
        if (claimedCpus.isEmpty() && previousClaimedCpus.isEmpty()) {
            masksByThreadId.clear();
        }
        previousClaimedCpus = claimedCpus;
    }

    private void sampleLoop(int threadId, long elapsedNanos) throws IOException {
        Loop loop = Objects.requireNonNull(loopsByThreadId.get(threadId));
        ThreadTimes times;
        try {
            times = kernel.readThreadTimes(threadId);
        } catch (NoSuchFileException _) {
            loopsByThreadId.remove(threadId);
            unpinLoop(loop);
            return;
        }
        long runNanos = times.runNanos() - loop.times.runNanos();
        boolean contended =
                loop.cpu != NO_CPU && times.queuedNanos() - loop.times.queuedNanos() > MAX_QUEUED_SHARE * runNanos;
        loop.times = times;
        loop.utilization = (double) runNanos / elapsedNanos;
        loop.contendedPeriodCount = contended ? loop.contendedPeriodCount + 1 : 0;
        loop.remainingBackoffCount = Math.max(0, loop.remainingBackoffCount - 1);
        if (loop.contendedPeriodCount >= MAX_CONTENDED_PERIOD_COUNT) {
            loop.remainingBackoffCount = loop.backoffPeriodCount;
            loop.backoffPeriodCount = Math.min(2 * loop.backoffPeriodCount, MAX_BACKOFF_PERIOD_COUNT);
            unpinLoop(loop);
        } else if (loop.utilization < MIN_UTILIZATION_TO_STAY) {
            unpinLoop(loop);
        } else if (loop.cpu != NO_CPU && !contended) {
            loop.backoffPeriodCount = Math.max(MIN_BACKOFF_PERIOD_COUNT, loop.backoffPeriodCount - 1);
        }
    }

    /** Returns the utilization of each allowed CPU, or nothing if the previous period took no sample. */
    private Map<Integer, Double> sampleCpus(long elapsedNanos) throws IOException {
        Map<Integer, Long> previous = idleNanosByCpu;
        idleNanosByCpu = kernel.readIdleNanosByCpu();
        Map<Integer, Double> utilizationByCpu = new HashMap<>();
        idleNanosByCpu.forEach((cpu, nanos) -> {
            if (allowedCpus.get(cpu) && previous.containsKey(cpu)) {
                utilizationByCpu.put(cpu, 1 - (double) (nanos - previous.get(cpu)) / elapsedNanos);
            }
        });
        return utilizationByCpu;
    }

    private void sampleCpuSupply(Map<Integer, Double> utilizationByCpu, long elapsedNanos) {
        long previousNanos = processNanos;
        processNanos = kernel.readProcessNanos();
        double idleCount = utilizationByCpu.size() - sumSharedLoad(utilizationByCpu, new BitSet());
        lacksCpus = !utilizationByCpu.isEmpty()
                && idleCount + (double) (processNanos - previousNanos) / elapsedNanos < MIN_PARALLEL_CPU_COUNT;
    }

    /** Also updates {@code claimedCpus}. */
    private void updateClaims(Map<Integer, Double> utilizationByCpu, BitSet claimedCpus) throws IOException {
        boolean crowded = sumSharedLoad(utilizationByCpu, claimedCpus)
                > MAX_SHARED_UTILIZATION_TO_STAY * countSharedCpus(claimedCpus);
        // The load of the CPUs that others have claimed during the period may yet move to the shared ones. If it did
        // not count,
        // the processes of a machine would each find room for their loops in the same period.
        double sharedLoad = sumSharedLoad(utilizationByCpu, previousClaimedCpus);
        double minSharedCount = Math.max(
                Math.max(MIN_SHARED_CPU_COUNT, MIN_SHARED_CPU_FRACTION * allowedCpus.cardinality()),
                sharedLoad / MAX_SHARED_UTILIZATION_TO_PIN);
        var candidateCpus = utilizationByCpu.keySet().stream()
                .sorted(Comparator.comparing(utilizationByCpu::get))
                .iterator();
        for (Loop loop : loopsByThreadId.values()) {
            if (crowded && loop.cpu != NO_CPU) {
                claimedCpus.clear(loop.cpu);
                unpinLoop(loop);
            }
            boolean eligible =
                    !crowded && loop.utilization >= MIN_UTILIZATION_TO_PIN && loop.remainingBackoffCount == 0;
            while (eligible
                    && loop.cpu == NO_CPU
                    && candidateCpus.hasNext()
                    && countSharedCpus(claimedCpus) - 1 >= minSharedCount) {
                int cpu = candidateCpus.next();
                if (claims.tryClaim(cpu)) {
                    loop.cpu = cpu;
                    pinnedLoopCount.incrementAndGet();
                }
                claimedCpus.set(cpu);
            }
        }
    }

    /** Returns the number of busy CPUs apart from {@code claimedCpus}. */
    private static double sumSharedLoad(Map<Integer, Double> utilizationByCpu, BitSet claimedCpus) {
        return utilizationByCpu.entrySet().stream()
                .filter(entry -> !claimedCpus.get(entry.getKey()))
                .mapToDouble(Map.Entry::getValue)
                .sum();
    }

    private int countSharedCpus(BitSet claimedCpus) {
        return allowedCpus.cardinality() - claimedCpus.cardinality();
    }

    private void unpinLoop(Loop loop) throws IOException {
        if (loop.cpu != NO_CPU) {
            claims.releaseClaim(loop.cpu);
            loop.cpu = NO_CPU;
            pinnedLoopCount.decrementAndGet();
        }
    }

    /** A process with other allowed CPUs, or another user of the claims' file, can claim nearly all of this one's. */
    private void applyMasks(BitSet claimedCpus) throws IOException {
        BitSet sharedCpus = (BitSet) allowedCpus.clone();
        if (countSharedCpus(claimedCpus) >= MIN_SHARED_CPU_COUNT) {
            sharedCpus.andNot(claimedCpus);
        }
        Set<Integer> threadIds = kernel.listThreadIds();
        masksByThreadId.keySet().retainAll(threadIds);
        for (int threadId : threadIds) {
            Loop loop = loopsByThreadId.get(threadId);
            BitSet mask = loop == null || loop.cpu == NO_CPU ? sharedCpus : createMask(loop.cpu);
            if (threadId != kernel.getMainThreadId() && !mask.equals(masksByThreadId.put(threadId, mask))) {
                kernel.setAffinity(threadId, mask);
            }
        }
    }

    private static BitSet createMask(int cpu) {
        var mask = new BitSet();
        mask.set(cpu);
        return mask;
    }
}
