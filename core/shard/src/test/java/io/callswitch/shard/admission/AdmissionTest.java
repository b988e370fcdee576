package io.callswitch.shard.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.protocol.Health;
import io.callswitch.protocol.proto.Command;
import io.callswitch.shard.admission.QueueingCluster.Source;
import io.callswitch.testing.ExpectedFailure;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdmissionTest {
    private final QueueingCluster cluster = new QueueingCluster();
    private final Source calls = cluster.addCalls("trunk", 0, 300);
    private final Source commands = cluster.addCommands("router", 0, Command.Type.HOLD, 15_000);

    @BeforeEach
    void runUsualLoad() {
        cluster.runSeconds(40);
    }

    @ParameterizedTest
    @CsvSource({"150, 0", "2000, 0", "-2000, 2000", "60000, -58000"})
    void admitsSurgeAfterClockStepOfOneGateway(int firstStepMillis, int secondStepMillis) {
        cluster.stepClock(firstStepMillis);
        cluster.runSeconds(1);
        cluster.stepClock(secondStepMillis);
        calls.rate = 3_000;
        cluster.runSeconds(10);
        assertThat(calls.refusedCount).isZero();
    }

    @Test
    void admitsUsualCallsWhileOneGatewayIsSlow() {
        cluster.eventDelayMillis = 2_000;
        cluster.runSeconds(60);
        assertThat(calls.refusedCount + commands.refusedCount).isZero();
    }

    @Test
    void admitsSurgeWhileOneGatewayIsSlow() {
        cluster.eventDelayMillis = 2_000;
        calls.rate = 3_000;
        cluster.runSeconds(10);
        assertThat(calls.refusedCount).as("refused calls").isZero();
    }

    @Test
    void admitsUsualCallsWhileConsumersSaturateOneGateway() {
        cluster.gatewayInputDelayMillis = 300;
        cluster.runSeconds(20);
        assertThat(calls.refusedCount).isZero();
    }

    @Test
    void limitsSurgeWhileEveryGatewayGetsEventsLate() {
        cluster.feedDelayMillis = 2_000;
        calls.rate = 3_000;
        cluster.runSeconds(10);
        assertThat(calls.admittedCount).isBetween(3_000L, 10_000L);
    }

    @ParameterizedTest
    @CsvSource({"15000, 120", "30000, 240"})
    void recoversFromOverloadThatBeganWithTheFirstTraffic(int callRate, int recoverySeconds) {
        var started = new QueueingCluster();
        started.addCalls("trunk", 0, callRate);
        started.addCommands("router", 0, Command.Type.HOLD, 15_000);
        started.runSeconds(recoverySeconds);
        started.runSeconds(30);

        assertThat(started.maxDelayMillis).isLessThan(200);
        assertThat(started.servedCount).isGreaterThan(30L * started.actionsPerSecond * 85 / 100);
    }

    @ParameterizedTest
    @CsvSource({"4500", "6000", "9000", "15000"})
    void keepsLatencyAtTheStartOfSurge(int callRate) {
        calls.rate = callRate;
        cluster.runSeconds(5);
        assertThat(cluster.maxDelayMillis).as("delay of live calls").isLessThan(200);
    }

    @Test
    void keepsSustainedDelayLowDuringModerateSurge() {
        calls.rate = 6_000;
        cluster.runSeconds(5);
        cluster.runSeconds(36);
        assertThat(cluster.maxDelayMillis).as("sustained delay").isLessThan(150);
    }

    @Test
    void admitsSurgeWithinCapacityWithNoMessage() {
        calls.rate = 3_000;
        cluster.runSeconds(10);

        assertThat(calls.refusedCount).isZero();
        assertThat(cluster.messageCount).isZero();
    }

    @ParameterizedTest
    @CsvSource({"6000", "15000"})
    void refusesOnlyNewCallsAndKeepsThroughputDuringSurge(int callRate) {
        calls.rate = callRate;
        cluster.runSeconds(5);
        assertThat(cluster.maxDelayMillis).isLessThan(500);

        for (int window = 0; window < 12; window++) {
            assertThat(commands.refusedCount).isZero();
            cluster.runSeconds(3);
            assertThat(cluster.maxDelayMillis).isLessThan(150);
            assertThat(cluster.servedCount).isGreaterThan(3L * cluster.actionsPerSecond * 85 / 100);
        }

        calls.rate = 300;
        cluster.runSeconds(1);
        cluster.runSeconds(5);
        assertThat(calls.refusedCount).isZero();
    }

    @Test
    void sharesCapacityBetweenApplicationsAtDifferentNodes() {
        Source first = cluster.addCalls("dialer", 1, 12_000);
        cluster.runSeconds(10);
        Source second = cluster.addCalls("survey", 2, 4_000);
        Source light = cluster.addCalls("callback", 0, 200);
        cluster.runSeconds(20);
        cluster.runSeconds(10);

        assertThat(calls.refusedCount + light.refusedCount).isZero();
        assertThat((double) first.admittedCount / (double) second.admittedCount).isBetween(0.67, 1.5);
    }

    @Test
    void refusesOnlyTheApplicationThatFloodsAnotherNodeWithCommands() {
        Source flood = cluster.addCommands("crm", 1, Command.Type.SET_ATTRIBUTES, 60_000);
        Source hangups = cluster.addCommands("crm", 1, Command.Type.HANGUP, 100);
        cluster.runSeconds(10);
        assertThat(calls.refusedCount + commands.refusedCount + hangups.refusedCount)
                .isZero();
        cluster.runSeconds(30);

        assertThat(calls.refusedCount + commands.refusedCount + hangups.refusedCount)
                .isZero();
        assertThat(flood.admittedCount).isGreaterThan(30 * 25_000);
        assertThat(cluster.maxDelayMillis).isLessThan(150);
    }

    @Test
    void refusesNothingAfterFailoverOnNoisyMachine() {
        cluster.pauseMillis = 700;
        cluster.runSeconds(20);
        cluster.pauseMillis = 0;
        cluster.actionsPerSecond = 0;
        cluster.runSeconds(2);
        cluster.actionsPerSecond = 50_000;
        calls.rate = 450;
        cluster.runSeconds(10);

        assertThat(cluster.maxDelayMillis).isGreaterThan(500);
        assertThat(calls.refusedCount + commands.refusedCount).isZero();
    }

    @ParameterizedTest
    @CsvSource({"30", "60", "100"})
    void admitsFivefoldRiseThatFitsDespitePauses(int pauseMillis) {
        cluster.pauseMillis = pauseMillis;
        cluster.runSeconds(3);
        calls.rate = 1_500;
        cluster.runSeconds(20);

        assertThat(calls.refusedCount).isZero();
    }

    @Test
    void admitsCallsOfDrainedNodeAfterBriefDelay() {
        cluster.baseLatencyMillis = 120;
        cluster.runSeconds(1);
        cluster.baseLatencyMillis = 10;
        calls.rate = 1_000;
        cluster.runSeconds(10);

        assertThat(calls.refusedCount).isZero();
    }

    @Test
    void stopsRefusingSurgeThatFitsWithModerateDelay() {
        cluster.baseLatencyMillis = 80;
        calls.rate = 3_000;
        calls.retries = true;
        cluster.runSeconds(1);
        assertThat(calls.refusedCount).isZero();

        cluster.baseLatencyMillis = 400;
        cluster.runSeconds(1);
        assertThat(calls.refusedCount).isPositive();

        cluster.baseLatencyMillis = 80;
        cluster.runSeconds(40);
        cluster.runSeconds(10);
        assertThat(calls.refusedCount).isZero();
    }

    @Test
    void refusesUsualCallsWhenCapacityFalls() {
        cluster.actionsPerSecond = 17_000;
        cluster.runSeconds(20);
        cluster.runSeconds(30);

        assertThat(calls.refusedCount).isPositive();
        assertThat(commands.refusedCount).isZero();
        assertThat(cluster.maxDelayMillis).isLessThan(200);
    }

    @Test
    void starvesNoRetriedCall() {
        calls.retries = true;
        calls.rate = 4_500;
        cluster.runSeconds(5);
        cluster.runSeconds(25);

        assertThat(calls.maxWaitMillis).isBetween(5_000, 14_000);
        assertThat(cluster.maxDelayMillis).isLessThan(150);
    }

    @Test
    void limitsGradualRise() {
        for (; calls.rate < 8_000; calls.rate += 50) {
            cluster.runSeconds(1);
            assertThat(cluster.maxDelayMillis).isLessThan(calls.rate < 5_000 ? 1000 : 200);
        }
    }

    @Test
    void admitsBacklogAfterRestart() {
        var restarted = new QueueingCluster();
        Source retries = restarted.addCalls("trunk", 0, 300);
        restarted.runSeconds(1);
        retries.rate = 15_000;
        restarted.runSeconds(4);

        assertThat(restarted.maxDelayMillis).isGreaterThan(1000);
        assertThat(retries.refusedCount).isZero();
    }

    @Test
    void usesTheWholeCapacityUntilTheRetriesOfColdStartHaveCleared() {
        var cold = new QueueingCluster();
        cold.runSeconds(25);
        Source peak = cold.addCalls("trunk", 0, 700);
        peak.retries = true;
        cold.addCommands("router", 0, Command.Type.HOLD, 15_000);
        cold.actionsPerSecond = 18_000;
        cold.runSeconds(15);
        assertThat(peak.refusedCount).isPositive();

        cold.actionsPerSecond = 25_000;
        cold.runSeconds(25);
        assertThat(cold.servedCount).isGreaterThan(25L * cold.actionsPerSecond * 95 / 100);
        cold.runSeconds(30);
        assertThat(peak.refusedCount).isZero();
    }

    @Test
    @ExpectedFailure(bug = "J1", message = "delay of live calls")
    void keepsLatencyAtTheStartOfSurgeOnBusyCluster() {
        var busy = new QueueingCluster();
        Source surge = busy.addCalls("trunk", 0, 1_500);
        busy.addCommands("router", 0, Command.Type.HOLD, 15_000);
        busy.runSeconds(40);
        surge.rate = 7_500;
        busy.runSeconds(5);
        assertThat(busy.maxDelayMillis).as("delay of live calls").isLessThan(200);
    }

    @Test
    @ExpectedFailure(bug = "J34", message = "delay of live calls")
    void keepsLatencyDuringFloodOfSignals() {
        cluster.addSignals(40_000);
        cluster.runSeconds(20);
        assertThat(cluster.maxDelayMillis).as("delay of live calls").isLessThan(200);
    }

    @Test
    @ExpectedFailure(bug = "J40", message = "delay of live calls")
    void keepsLatencyAtTheStartOfCapacityLoss() {
        cluster.actionsPerSecond = 17_000;
        cluster.runSeconds(20);
        assertThat(cluster.maxDelayMillis).as("delay of live calls").isLessThan(200);
    }

    @Test
    void ignoresDelayOfDegradedNode() {
        cluster.health = Health.DEGRADED;
        cluster.baseLatencyMillis = 2_000;
        calls.rate = 3_000;
        cluster.runSeconds(10);

        assertThat(calls.refusedCount).isZero();
    }

    @Test
    void limitsSurgeThatDegradesNode() {
        cluster.health = Health.DEGRADED;
        cluster.addCalls("dialer", 2, 15_000);
        cluster.runSeconds(10);

        assertThat(cluster.maxDelayMillis).isLessThan(500);
        assertThat(commands.refusedCount).isZero();
    }

    @Test
    void admitsUsualCallsWhileLinksAreSlow() {
        cluster.baseLatencyMillis = 300;
        cluster.runSeconds(60);

        assertThat(calls.refusedCount + commands.refusedCount).isZero();
    }
}
