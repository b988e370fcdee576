package io.callswitch.feed.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.callswitch.feed.CallScript;
import io.callswitch.feed.EventBatch;
import io.callswitch.feed.FeedSettings;
import io.callswitch.testkit.SimulatedMachine;
import io.callswitch.testkit.Simulation;
import java.util.List;
import org.junit.jupiter.api.Test;

class FailedSyncTest {
    private final Simulation simulation = new Simulation(1);
    private final SimulatedMachine machine = simulation.addMachine("gateway-1");

    @Test
    void eventsWhoseSyncFailedSurviveAPowerLossAfterARestart() {
        var script = new CallScript(2);
        script.runRandomActions(simulation.getRandom(), 2000);
        int eventCount = script.getEvents().size();
        SegmentLog log = openLog();
        log.appendEvents(List.of(new EventBatch(1, script.getEvents())));
        machine.getDisk().setSyncFailing(true);
        assertThatThrownBy(() -> log.syncIfReached(eventCount)).hasMessageContaining("Input/output error");
        machine.getDisk().setSyncFailing(false);

        assertThat(machine.start(_ -> openLog().getStatus()).syncedOffset()).isEqualTo(eventCount);
        machine.losePower();

        SegmentLog reopened = openLog();
        assertThat(reopened.getLastOffset()).isEqualTo(eventCount);
        assertThat(reopened.readEvents(0, eventCount, Integer.MAX_VALUE).getEvents())
                .isEqualTo(script.getEvents());
    }

    private SegmentLog openLog() {
        return new SegmentLog(machine.getDisk(), FeedSettings.createDefault(), /* servesSnapshots= */ false);
    }
}
