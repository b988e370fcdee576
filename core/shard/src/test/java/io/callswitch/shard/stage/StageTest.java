package io.callswitch.shard.stage;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.runtime.Environment;
import io.callswitch.testkit.Simulation;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StageTest {
    private final Simulation simulation = new Simulation(1);
    private final Lanes lanes = new Lanes(simulation.addMachine("node").start(Environment::scheduler));
    private final List<String> effects = new ArrayList<>();
    private final Stage stage = new Stage(lanes, () -> effects.add("scheduled"));

    @Test
    void runsEffectsInJobOrderHoweverTheJobsAreDivided() {
        var jobOrder = new ArrayList<Integer>();
        var distinctJobOrders = new HashSet<List<Integer>>();
        List<Stage.Job> jobs = IntStream.range(0, 3)
                .mapToObj(index -> stage.createJob(() -> {
                    jobOrder.add(index);
                    lanes.runEffect(() -> effects.add(index + "a"));
                    lanes.runEffect(() -> effects.add(index + "b"));
                }))
                .toList();

        for (int run = 0; run < 30; run++) {
            jobs.forEach(job -> job.requestRun(1));
            jobs.forEach(job -> job.requestRun(1));
            stage.runJobs();

            assertThat(effects).containsExactly("scheduled", "0a", "0b", "1a", "1b", "2a", "2b");
            distinctJobOrders.add(List.copyOf(jobOrder));
            effects.clear();
            jobOrder.clear();
        }
        assertThat(distinctJobOrders).hasSizeGreaterThan(1);
    }

    @Test
    void leavesAJobThatRequestsItselfToTheNextRun() {
        var jobs = new ArrayList<Stage.Job>();
        jobs.add(stage.createJob(() -> {
            effects.add("ran");
            jobs.getFirst().requestRun(1);
        }));
        jobs.getFirst().requestRun(1);

        for (int run = 0; run < 10; run++) {
            effects.clear();
            stage.runJobs();

            assertThat(effects).containsExactly("ran", "scheduled");
        }
    }
}
