package io.callswitch.shard.owner;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.shard.owner.task.Stage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StageTest {
    private final List<String> steps = new ArrayList<>();
    private final Stage stage = new Stage(() -> steps.add("scheduled"));

    @Test
    void runsEachJobOnceInTheOrderOfItsFirstRequest() {
        Stage.Job first = stage.createJob(() -> steps.add("first"));
        Stage.Job second = stage.createJob(() -> steps.add("second"));

        List.of(second, first, second).forEach(Stage.Job::requestRun);
        stage.runJobs();

        assertThat(steps).containsExactly("scheduled", "second", "first");
    }

    @Test
    void leavesAJobThatRequestsItselfToTheNextRun() {
        var jobs = new ArrayList<Stage.Job>();
        jobs.add(stage.createJob(() -> {
            steps.add("ran");
            jobs.getFirst().requestRun();
        }));
        jobs.getFirst().requestRun();

        for (int run = 0; run < 10; run++) {
            steps.clear();
            stage.runJobs();

            assertThat(steps).containsExactly("ran", "scheduled");
        }
    }
}
