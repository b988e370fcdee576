package io.callswitch.transport.affinity;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CpuPlacementTest {
    private static final long PERIOD_NANOS = 1_000_000;
    private static final int CPU_COUNT = 8;
    private static final int MAIN = 1;
    private static final int LOOP = 2;
    private static final int WORKER = 3;

    private final FakeMachine machine = new FakeMachine();
    private final CpuPlacement placement = new CpuPlacement(machine, machine);

    @BeforeEach
    void addThreads() {
        for (int threadId : Set.of(MAIN, LOOP, WORKER)) {
            machine.setAffinity(threadId, createMask(0, CPU_COUNT));
        }
        placement.addLoop(LOOP);
    }

    @Test
    void pinsABusyLoopToTheIdlestCpuAndKeepsTheOtherThreadsOffIt() throws IOException {
        runPeriods(2);

        assertThat(machine.readAffinity(LOOP)).isEqualTo(createMask(7, 8));
        assertThat(machine.readAffinity(WORKER)).isEqualTo(createMask(0, 7));
        assertThat(machine.readAffinity(MAIN)).isEqualTo(createMask(0, 8));
        assertThat(placement.getPinnedLoopCount()).isOne();
    }

    @Test
    void avoidsTheClaimsOfOtherProcesses() throws IOException {
        machine.claimedCpus.set(6, 8);
        runPeriods(2);

        assertThat(machine.readAffinity(LOOP)).isEqualTo(createMask(5, 6));
        assertThat(machine.readAffinity(WORKER)).isEqualTo(createMask(0, 5));
    }

    @Test
    void leavesFourCpusUnclaimed() throws IOException {
        machine.claimedCpus.set(4, 8);
        runPeriods(2);
        assertThat(machine.readAffinity(LOOP)).isEqualTo(createMask(0, 4));

        machine.claimedCpus.set(1, 8);
        runPeriods(1);
        assertThat(machine.readAffinity(LOOP)).isEqualTo(createMask(0, 8));
    }

    @Test
    void claimsNothingIfOthersHaveJustTakenTheRoom() throws IOException {
        machine.idleShare = 0.7;
        runPeriods(1);
        machine.claimedCpus.set(6, 8);
        runPeriods(1);
        assertThat(placement.getPinnedLoopCount())
                .as("with a load of 2.4 for 5 CPUs")
                .isZero();

        runPeriods(1);
        assertThat(placement.getPinnedLoopCount())
                .as("with a load of 1.8 for 5 CPUs")
                .isOne();
    }

    @Test
    void releasesTheCpuOfAnIdleLoop() throws IOException {
        runPeriods(2);
        machine.utilization = 0.01;
        runPeriods(1);

        assertNothingIsRestricted();
    }

    @Test
    void releasesTheCpuOfAnEndedLoop() throws IOException {
        runPeriods(2);
        machine.masksByThreadId.remove(LOOP);
        runPeriods(1);

        assertNothingIsRestricted();
    }

    @Test
    void pinsNothingWhileTheMachineIsBusy() throws IOException {
        runPeriods(2);
        machine.idleShare = 0.1;
        runPeriods(1);
        assertNothingIsRestricted();

        machine.idleShare = 0.4;
        runPeriods(5);
        assertNothingIsRestricted();
    }

    @Test
    void spendsMostOfTheTimeUnpinnedIfAnotherProgramUsesItsCpu() throws IOException {
        machine.queuedShare = 0.5;
        int pinnedPeriodCount = 0;
        for (int period = 0; period < 1000; period++) {
            runPeriods(1);
            pinnedPeriodCount += placement.getPinnedLoopCount();
        }

        assertThat(pinnedPeriodCount).isBetween(3, 30);
    }

    @Test
    void followsAMaskThatTheOperatorSetsLater() throws IOException {
        runPeriods(2);
        machine.masksByThreadId.replaceAll((_, _) -> createMask(0, 6));
        runPeriods(2);

        assertThat(machine.readAffinity(LOOP)).isEqualTo(createMask(5, 6));
        assertThat(machine.readAffinity(WORKER)).isEqualTo(createMask(0, 5));
        assertThat(machine.claimedCpus).isEqualTo(createMask(5, 6));
    }

    @Test
    void movesANewThreadOffTheCpuThatItInherited() throws IOException {
        runPeriods(2);
        int newThreadId = 4;
        machine.setAffinity(newThreadId, machine.readAffinity(LOOP));
        placement.resetThread(newThreadId);
        assertThat(machine.readAffinity(newThreadId)).isEqualTo(createMask(0, 8));

        runPeriods(1);
        assertThat(machine.readAffinity(newThreadId)).isEqualTo(createMask(0, 7));
    }

    private void assertNothingIsRestricted() {
        assertThat(machine.masksByThreadId.values()).containsOnly(createMask(0, CPU_COUNT));
        assertThat(machine.claimedCpus.stream()).isEmpty();
        assertThat(placement.getPinnedLoopCount()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"0.8, 0.05, true", "0.8, 0.2, false", "2, 0, false"})
    void lacksCpusOnlyIfItsOwnAndTheIdleOnesAreFew(double processCpuCount, double idleShare, boolean expected)
            throws IOException {
        machine.processCpuCount = processCpuCount;
        machine.idleShare = idleShare;
        runPeriods(1);
        assertThat(placement.lacksCpus()).as("before the first sample").isFalse();

        runPeriods(1);
        assertThat(placement.lacksCpus()).isEqualTo(expected);
    }

    private void runPeriods(int count) throws IOException {
        for (int period = 0; period < count; period++) {
            machine.advanceTime();
            placement.updatePlacement(PERIOD_NANOS);
        }
    }

    private static BitSet createMask(int fromCpu, int toCpu) {
        var mask = new BitSet();
        mask.set(fromCpu, toCpu);
        return mask;
    }

    /** A CPU with a higher number is slightly more idle. */
    private static final class FakeMachine implements KernelScheduler, CpuClaims {
        final Map<Integer, BitSet> masksByThreadId = new HashMap<>();
        final BitSet claimedCpus = new BitSet();
        double utilization = 0.5;
        double queuedShare;
        double idleShare = 0.9;
        double processCpuCount;
        private long processNanos;
        private final Map<Integer, Long> idleNanosByCpu = new HashMap<>();
        private ThreadTimes loopTimes = new ThreadTimes(0, 0);

        void advanceTime() {
            processNanos += (long) (processCpuCount * PERIOD_NANOS);
            long runNanos = (long) (utilization * PERIOD_NANOS);
            loopTimes = new ThreadTimes(
                    loopTimes.runNanos() + runNanos, loopTimes.queuedNanos() + (long) (queuedShare * runNanos));
            for (int cpu = 0; cpu < CPU_COUNT; cpu++) {
                idleNanosByCpu.merge(cpu, (long) (idleShare * PERIOD_NANOS) + cpu, Long::sum);
            }
        }

        @Override
        public int getMainThreadId() {
            return MAIN;
        }

        @Override
        public Set<Integer> listThreadIds() {
            return Set.copyOf(masksByThreadId.keySet());
        }

        @Override
        public BitSet readAffinity(int threadId) {
            return Objects.requireNonNull(masksByThreadId.get(threadId));
        }

        @Override
        public void setAffinity(int threadId, BitSet cpus) {
            masksByThreadId.put(threadId, cpus);
        }

        @Override
        public ThreadTimes readThreadTimes(int threadId) throws NoSuchFileException {
            if (!masksByThreadId.containsKey(threadId)) {
                throw new NoSuchFileException("thread " + threadId);
            }
            return loopTimes;
        }

        @Override
        public long readProcessNanos() {
            return processNanos;
        }

        @Override
        public Map<Integer, Long> readIdleNanosByCpu() {
            return Map.copyOf(idleNanosByCpu);
        }

        @Override
        public boolean tryClaim(int cpu) {
            boolean free = !claimedCpus.get(cpu);
            claimedCpus.set(cpu);
            return free;
        }

        @Override
        public void releaseClaim(int cpu) {
            claimedCpus.clear(cpu);
        }

        @Override
        public BitSet findClaimedCpus(BitSet cpus) {
            BitSet result = (BitSet) claimedCpus.clone();
            result.and(cpus);
            return result;
        }
    }
}
