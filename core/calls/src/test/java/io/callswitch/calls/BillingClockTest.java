package io.callswitch.calls;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

class BillingClockTest {
    private static final long YEAR_MILLIS = 365L * 24 * 3_600_000;

    private final InMemorySwitch node = new InMemorySwitch();
    private String callId = createCall();
    private long trunkMillis = node.getNowMicros() / 1_000;
    private int signalSequence;

    @ParameterizedTest
    @ValueSource(longs = {0, -26 * YEAR_MILLIS, -300_000, -10_000, 2_000, 3_600_000, 7_000 * YEAR_MILLIS})
    void billsTrueDurationsWithConstantClockErrorAndDelayedHangup(long clockErrorMillis) {
        trunkMillis += clockErrorMillis;
        sendSignalAfter(5_000, "answer");
        sendSignalAfter(400_000, "hold");
        sendSignalAfter(20_000, "unhold");
        // Only the owner's clock advances, so the hangup arrives 90 s after it occurs.
        node.advanceTime(90_000);
        sendSignalAfter(180_000, "hangup");

        assertThat(getDurations()).containsExactly(20_000L, 600_000L, 605_000L);
        assertThat(getTime("occurred_at")).isEqualTo(Instant.ofEpochMilli(trunkMillis));
    }

    @ParameterizedTest
    @ValueSource(longs = {-26 * YEAR_MILLIS, -60_000, 60_000, 26 * YEAR_MILLIS})
    void billsTrueDurationsWhenTrunkClockJumpsDuringHold(long jumpMillis) {
        sendSignalAfter(5_000, "answer");
        sendSignalAfter(400_000, "hold");
        trunkMillis += jumpMillis;
        sendSignalAfter(20_000, "unhold");
        sendSignalAfter(180_000, "hangup");

        assertThat(getDurations()).containsExactly(20_000L, 600_000L, 605_000L);
    }

    @Test
    void keepsClockCorrectionThroughJoinAndSplit() {
        trunkMillis -= 300_000;
        sendSignalAfter(5_000, "answer");
        String conferenceCallId = node.sendCommand(
                        createCall(), "{'type':'conference','role':'barge','other_call_id':'" + callId + "'}")
                .get("call_id")
                .asString();
        node.sendCommand(conferenceCallId, "{'type':'leave_conference','leg_id':'" + callId + "-1'}");
        sendSignalAfter(500_000, "hangup");

        assertThat(getDurations()).containsExactly(0L, 500_000L, 505_000L);
    }

    @Test
    void keepsTimesOfDelayedSignalsFromSlightlySlowClock() {
        trunkMillis -= 50;
        node.advanceTime(90_000);
        sendSignalAfter(10, "ringing");
        sendSignalAfter(5_000, "answer");
        sendSignalAfter(30_000, "hangup");

        assertThat(getDurations()).containsExactly(0L, 30_000L, 34_960L);
        assertThat(getTime("ringing_at")).isEqualTo(getTime("created_at"));
    }

    @ParameterizedTest
    @ValueSource(longs = {-3_600_000, 3_600_000})
    void keepsTrunkTimesWhenOwnerClockJumps(long jumpMillis) {
        sendSignalAfter(5_000, "answer");
        node.advanceTime(jumpMillis);
        sendSignalAfter(30_000, "hangup");

        assertThat(getDurations()).containsExactly(0L, 30_000L, 35_000L);
    }

    @Test
    void limitsHoldTimeToTalkTimeWhenCommandsPrecedeDelayedHangup() {
        sendSignalAfter(5_000, "answer");
        node.sendCommand(callId, "{'type':'hold','leg_id':'" + callId + "-1'}");
        node.advanceTime(60_000);
        node.sendCommand(callId, "{'type':'unhold','leg_id':'" + callId + "-1'}");
        sendSignalAfter(8_000, "hangup");

        assertThat(getDurations()).containsExactly(8_000L, 8_000L, 13_000L);
    }

    @Test
    void endsQueueStayAndRecordingAtDelayedHangup() {
        node.sendCommand(callId, "{'type':'enqueue','queue':'sales'}");
        node.sendCommand(callId, "{'type':'start_recording'}");
        node.advanceTime(40_000);
        sendSignalAfter(5_000, "hangup");

        assertThat(node.findValues("call.dequeued", "/data/wait_ms")).containsExactly("5000");
        assertThat(node.findValues("recording.stopped", "/data/duration_ms")).containsExactly("5000");
    }

    @Test
    void keepsTimesOrderedAndWithinLifetimeForRandomJumps() {
        var random = new Random(1);
        for (int run = 0; run < 200; run++) {
            for (String type : List.of("ringing", "answer", "hold", "unhold", "hold", "hangup")) {
                long maxJumpMillis = 1L << random.nextInt(32);
                trunkMillis = node.getNowMicros() / 1_000 + random.nextLong(-maxJumpMillis, maxJumpMillis);
                sendSignalAfter(random.nextInt(3_000), type);
            }

            assertThat(Stream.of("created_at", "ringing_at", "answered_at", "ended_at")
                            .map(this::getTime))
                    .isSorted();
            assertThat(getTime("ended_at").toEpochMilli()).isLessThanOrEqualTo(node.getNowMicros() / 1_000 + 1_000);
            assertThat(getDurations()).isSorted();
            callId = createCall();
            signalSequence = 0;
        }
    }

    private String createCall() {
        return node.createCall("{'type':'incoming','from':'1','to':'2','ring_timeout_ms':600000}");
    }

    private void sendSignalAfter(long elapsedMillis, String type) {
        node.advanceTime(elapsedMillis);
        trunkMillis += elapsedMillis;
        node.sendSignal(
                callId,
                "{'leg_id':'%s-1','signal_sequence':%d,'type':'%s','occurred_at':'%s'}"
                        .formatted(callId, ++signalSequence, type, Instant.ofEpochMilli(trunkMillis)));
    }

    private List<Long> getDurations() {
        return Stream.of("hold_ms", "talk_ms", "duration_ms")
                .map(field -> getBill().get(field).asLong())
                .toList();
    }

    private Instant getTime(String field) {
        return Instant.parse(getBill().get(field).asString());
    }

    private JsonNode getBill() {
        return node.findEvents("leg.hangup").getLast().get("data");
    }
}
