package io.callswitch.feed.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.runtime.Scheduler;
import io.callswitch.runtime.Worker;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** Times are in microseconds. */
class RoundGathererTest {
    private static final long ROUND = 4000;

    private final ManualTimers timers = new ManualTimers();
    private final RoundGatherer gatherer = new RoundGatherer(timers, ROUND, this::closeEntryIfDue);
    private final List<Long> entryTimes = new ArrayList<>();
    private long nodeRound = ROUND;

    @Test
    void neverDelaysALightlyLoadedFeed() {
        for (long time = 0; time < 100 * ROUND; time += 3 * ROUND) {
            publish("a", time);
            publish("b", time + 100);
            assertThat(entryTimes).endsWith(time, time + 100);
        }
    }

    @Test
    void closesOneEntryWhenTheLastBusyNodeHasPublished() {
        runBusyRounds();

        publish("c", 0);
        publish("a", 100);
        publish("c", 200);
        publish("b", 600);

        assertThat(entryTimes).containsExactly(600L);
    }

    @Test
    void waitsASixthOfARoundForALateNodeAndThenDoesNotDelayIt() {
        runBusyRounds();

        publish("a", 0);
        publish("b", 100);
        publish("c", 2500);

        assertThat(entryTimes).containsExactly(ROUND / 6, 2500L);
    }

    @Test
    void stopsWaitingForAnIdleNode() {
        runBusyRounds();

        for (long time = 0; time < 4 * ROUND; time += ROUND) {
            publish("a", time);
            publish("b", time + 100);
        }

        assertThat(entryTimes).containsExactly(ROUND / 6, ROUND + ROUND / 6, 2 * ROUND + 100, 3 * ROUND + 100);
    }

    @Test
    void addsOtherInputToTheNextRoundOrClosesItsEntryIfNoneFollows() {
        runBusyRounds();

        closeEntryIfDue();
        List.of("a", "b", "c").forEach(nodeId -> publish(nodeId, 0));
        closeEntryIfDue();
        timers.advanceTo(10 * ROUND);

        assertThat(entryTimes).containsExactly(0L, ROUND * 5 / 2);
    }

    @Test
    void followsTheLongerRoundsOfNodesWithDistantPeers() {
        nodeRound = 3 * ROUND;

        for (long time = 0; time <= 10 * nodeRound; time += nodeRound) {
            publish("a", time);
            publish("b", time + 1500);
        }

        assertThat(entryTimes).endsWith(9 * nodeRound + 1500, 10 * nodeRound + 1500);
    }

    @Test
    void waitsUpToHalfARoundForManyNodes() {
        for (long time = 0; time <= 10 * ROUND; time += ROUND) {
            for (int number = 0; number < 20; number++) {
                publish("node-" + number, time + 100L * number);
            }
        }

        assertThat(entryTimes).endsWith(9 * ROUND + 1900, 10 * ROUND + 1900);
    }

    @Test
    void distantNodesDoNotLengthenTheWait() {
        for (long time = 0; time <= 10 * ROUND; time += ROUND) {
            publish("a", time);
            for (int number = 0; number < 8; number++) {
                publish("distant-" + number, time + 1900);
            }
        }

        assertThat(entryTimes).contains(10 * ROUND + ROUND / 6);
    }

    private void runBusyRounds() {
        for (long time = -10 * ROUND; time < 0; time += ROUND) {
            publish("a", time);
            publish("b", time + 100);
            publish("c", time + 200);
        }
        entryTimes.clear();
    }

    private void publish(String nodeId, long time) {
        timers.advanceTo(time);
        gatherer.onPublication(nodeId, nodeRound, nodeId.startsWith("distant"));
        closeEntryIfDue();
    }

    private void closeEntryIfDue() {
        if (gatherer.pollEntryDue()) {
            gatherer.onEntryClosed();
            entryTimes.add(timers.getMonotonicMicros());
        }
    }

    /** Unlike the simulation's scheduler, it runs each timer at exactly its deadline. */
    private static final class ManualTimers implements Scheduler {
        private final TreeMap<Long, Runnable> tasksByDeadline = new TreeMap<>();
        private long nowMicros = -10 * ROUND;

        void advanceTo(long time) {
            while (tasksByDeadline.floorKey(time) != null) {
                nowMicros = tasksByDeadline.firstKey();
                tasksByDeadline.remove(nowMicros).run();
            }
            nowMicros = time;
        }

        @Override
        public long getMonotonicMicros() {
            return nowMicros;
        }

        @Override
        public Timer schedule(long delayMicros, Runnable task) {
            long deadline = nowMicros + delayMicros;
            tasksByDeadline.put(deadline, task);
            return () -> tasksByDeadline.remove(deadline);
        }

        @Override
        public long getWallMicros() {
            throw new UnsupportedOperationException();
        }

        @Override
        public RandomGenerator getRandom() {
            throw new UnsupportedOperationException();
        }

        @Override
        public void execute(Runnable task) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void runAtCycleEnd(Runnable task) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Worker createWorker(String name) {
            throw new UnsupportedOperationException();
        }
    }
}
