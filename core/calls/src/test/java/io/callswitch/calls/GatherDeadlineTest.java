package io.callswitch.calls;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.calls.signal.SignalResult;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The call ends after 4 s, within an outage of 8 s. */
class GatherDeadlineTest extends CallFixture {
    @ParameterizedTest
    @CsvSource({"6000,0,hangup", "6000,7000,hangup", "60000,7000,hangup", "2000,7000,timeout", "6000,3000,max_digits"})
    void finishesGatherByEarliestCause(int timeoutMillis, int keyMillis, String expectedReason) {
        String caller = answerLeg(createLeg("'incoming','to':'800','max_duration_ms':4000"));

        assertThat(runGatherThroughOutage(caller, timeoutMillis, keyMillis)).containsExactly(expectedReason);
    }

    @ParameterizedTest
    @CsvSource({"6000,0,hangup", "6000,7000,hangup", "60000,7000,hangup", "2000,7000,timeout", "6000,3000,max_digits"})
    void ordersGatherWithRingTimeoutOfTransferTarget(int timeoutMillis, int keyMillis, String expectedReason) {
        String caller = createCaller();
        sendLegCommand(caller, "'blind_transfer','to':'1','ring_timeout_ms':4000");

        assertThat(runGatherThroughOutage(caller, timeoutMillis, keyMillis)).containsExactly(expectedReason);
    }

    @ParameterizedTest
    @CsvSource({"6000,0,timeout", "6000,7000,timeout", "60000,7000,max_digits"})
    void continuesGatherAfterRingTimeoutThatKeepsItsLeg(int timeoutMillis, int keyMillis, String expectedReason) {
        String caller = createCaller();
        sendLegCommand(caller, "'blind_transfer','to':'1','ring_timeout_ms':4000,'keep_on_failure':true");

        assertThat(runGatherThroughOutage(caller, timeoutMillis, keyMillis)).containsExactly(expectedReason);
    }

    @Test
    void finishesSensitiveGatherByEarlierRingTimeout() {
        String caller = createCaller();
        sendLegCommand(caller, "'blind_transfer','to':'1','ring_timeout_ms':4000");
        sendLegCommand(caller, "'gather','max_digits':1,'sensitive':true");
        node.advanceClock(8000);
        sendSignalAt(caller, "'dtmf','digit':'1'", -1000);

        assertThat(node.findValues("gather.finished", "/data/reason"))
                .as("reason of the sensitive gather")
                .containsExactly("hangup");
    }

    @Test
    void firesInterDigitTimeoutOfDelayedKeyBeforeEnd() {
        String caller = answerLeg(createLeg("'incoming','to':'800','max_duration_ms':4000"));
        sendLegCommand(caller, "'gather','max_digits':2,'inter_digit_timeout_ms':2000");
        node.advanceClock(8000);
        sendSignalAt(caller, "'dtmf','digit':'1'", -7000);
        node.advanceTime(0);

        assertThat(node.findValues("gather.finished", "/data/reason")).containsExactly("inter_digit_timeout");
    }

    @Test
    void timesOutGatherBeforeLaterHangupOfPeer() {
        assertThat(runGatherWithDelayedHangupOfPeer(2000)).containsExactly("timeout");
    }

    @Test
    void finishesGatherByEarlierHangupOfPeer() {
        assertThat(runGatherWithDelayedHangupOfPeer(6000))
                .as("reason of the gather")
                .containsExactly("hangup");
    }

    @ParameterizedTest
    @CsvSource({"true,false", "false,false", "false,true"})
    void delaysNoKeyForPeer(boolean sensitive, boolean hasOverdueRingTimer) {
        assertThat(listLegsThatKeyWaitsFor(sensitive, hasOverdueRingTimer)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"command", "peer", "max_duration"})
    void reportsNoInterDigitTimeoutFromSlowClock(String releaseCause) {
        String caller = answerLeg(createLeg("'incoming','to':'800','trunk':'manual','max_duration_ms':6000"));
        String agent = answerLeg(dialAgent(caller, "a1"));
        String leg = releaseCause.equals("peer") ? agent : caller;
        sendLegCommand(leg, "'gather','max_digits':9,'inter_digit_timeout_ms':3000");
        node.advanceTime(5000);
        sendSignalAt(leg, "'dtmf','digit':'1'", -4000);
        node.advanceTime(200);
        switch (releaseCause) {
            case "command" -> sendLegCommand(caller, "'hangup'");
            case "peer" -> sendSignalAt(caller, "'hangup'", -100);
            default -> node.advanceTime(1000);
        }

        assertThat(node.findValues("gather.finished", "/data/reason")).containsExactly("hangup");
    }

    private List<WireLeg> listLegsThatKeyWaitsFor(boolean sensitive, boolean hasOverdueRingTimer) {
        String caller = createCaller();
        String agent = answerLeg(dialAgent(caller, "a1"));
        if (hasOverdueRingTimer) {
            dialLeg(caller, "'to':'1','ring_timeout_ms':4000");
        }
        sendLegCommand(agent, "'gather','max_digits':1,'sensitive':" + sensitive);
        node.hasUnconfirmedTrunk = true;
        node.advanceClock(8000);
        SignalResult result = node.sendSignal(
                readCall(agent).get("call_id").asString(),
                "{'leg_id':'" + agent
                        + "','signal_sequence':2,'type':'dtmf','digit':'1','occurred_at':'2027-01-08T09:00:07Z'}");
        return ((SignalResult.Applied) result).transition().unconfirmedLegs();
    }

    private List<String> runGatherWithDelayedHangupOfPeer(int timeoutMillis) {
        String caller = createCaller();
        sendLegCommand(answerLeg(dialAgent(caller, "a1")), "'gather','max_digits':1,'timeout_ms':" + timeoutMillis);
        node.hasUnconfirmedTrunk = true;
        node.advanceTime(8000);
        sendSignalAt(caller, "'hangup'", -4000);
        return node.findValues("gather.finished", "/data/reason");
    }

    private List<String> runGatherThroughOutage(String caller, int timeoutMillis, int keyMillis) {
        sendLegCommand(caller, "'gather','max_digits':1,'timeout_ms':" + timeoutMillis);
        node.advanceClock(8000);
        if (keyMillis != 0) {
            sendSignalAt(caller, "'dtmf','digit':'1'", keyMillis - 8000);
        }
        node.advanceTime(0);
        return node.findValues("gather.finished", "/data/reason");
    }
}
