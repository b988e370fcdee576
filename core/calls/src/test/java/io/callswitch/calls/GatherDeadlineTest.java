package io.callswitch.calls;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The call ends after 4 s, within an outage of 8 s. */
class GatherDeadlineTest extends CallFixture {
    @ParameterizedTest
    @CsvSource({"6000,0,hangup", "6000,7000,hangup", "60000,7000,hangup", "2000,7000,timeout", "6000,3000,max_digits"})
    void finishesGatherByEarliestCause(int timeoutMillis, int keyMillis, String expectedReason) {
        String caller = answerLeg(createLeg("'incoming','to':'800','max_duration_ms':4000"));
        sendLegCommand(caller, "'gather','max_digits':1,'timeout_ms':" + timeoutMillis);
        node.advanceClock(8000);
        if (keyMillis != 0) {
            sendSignalAt(caller, "'dtmf','digit':'1'", keyMillis - 8000);
        }
        node.advanceTime(0);

        assertThat(node.findValues("gather.finished", "/data/reason")).containsExactly(expectedReason);
    }

    @Test
    @ExpectedFailure(bug = "audit-4", message = "reason of the gather")
    void finishesGatherByEarlierHangupOfPeer() {
        String caller = createCaller();
        sendLegCommand(answerLeg(dialAgent(caller, "a1")), "'gather','max_digits':1,'timeout_ms':6000");
        node.hasUnconfirmedTrunk = true;
        node.advanceTime(8000);
        sendSignalAt(caller, "'hangup'", -4000);

        assertThat(node.findValues("gather.finished", "/data/reason"))
                .as("reason of the gather")
                .containsExactly("hangup");
    }
}
