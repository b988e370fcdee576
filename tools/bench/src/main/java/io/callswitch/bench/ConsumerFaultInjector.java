package io.callswitch.bench;

import io.callswitch.bench.Injection.Outcome;
import io.callswitch.bench.consumers.ConsumerFleet;
import io.callswitch.bench.measurement.RunClock;
import io.callswitch.bench.workload.Fault;
import io.callswitch.checker.Checker;
import io.callswitch.client.consumer.EventConsumer;
import java.util.List;

/** Pauses, connects and stops consumer groups, on the calling thread. */
record ConsumerFaultInjector(ConsumerFleet consumers, Checker checker, RunClock clock) {
    private static final double POLL_SECONDS = 0.05;
    private static final double CATCH_UP_TIMEOUT_SECONDS = 300;
    private static final double CONNECT_TIMEOUT_SECONDS = 60;
    /** A stream with few matches reports its progress only by a heartbeat each second. */
    private static final double MAX_LIVE_LAG_SECONDS = 1.5;

    Outcome pauseConsumers(Fault fault) {
        List<EventConsumer> streams = consumers.listConsumers(fault);
        long startMicros = clock.getMicros();
        streams.forEach(EventConsumer::pause);
        clock.sleepFor(fault.seconds());
        long repairMicros = clock.getMicros();
        streams.forEach(EventConsumer::resume);
        waitUntilCaughtUp(streams, CATCH_UP_TIMEOUT_SECONDS);
        return createOutcome(fault, startMicros, repairMicros);
    }

    /** The fault lasts for the longest lag, during which each group's start offset is noted. Its repair is the connection. */
    Outcome connectConsumers(Fault fault) {
        long startMicros = clock.getMicros();
        Runnable connection = consumers.prepareLateGroups(fault);
        long repairMicros = clock.getMicros();
        connection.run();
        waitUntilCaughtUp(consumers.listConsumers(fault), CONNECT_TIMEOUT_SECONDS);
        return createOutcome(fault, startMicros, repairMicros);
    }

    /** The group first receives its backlog, which would otherwise be neither timed nor checked. */
    Outcome stopConsumers(Fault fault) {
        long startMicros = clock.getMicros();
        waitForHeadOffset(consumers.listConsumers(fault), startMicros + RunClock.toMicros(CATCH_UP_TIMEOUT_SECONDS));
        consumers.stopGroups(fault);
        return new Outcome(clock.getMicros() - startMicros, 0);
    }

    private Outcome createOutcome(Fault fault, long startMicros, long repairMicros) {
        return new Outcome(
                repairMicros - startMicros,
                clock.getMicros() - repairMicros,
                null,
                null,
                consumers.findReadyMicrosByGroup(fault));
    }

    private void waitUntilCaughtUp(List<EventConsumer> streams, double timeoutSeconds) {
        long deadlineMicros = clock.getMicros() + RunClock.toMicros(timeoutSeconds);
        long startMicros;
        do {
            startMicros = clock.getMicros();
            waitForHeadOffset(streams, deadlineMicros);
        } while (clock.getMicros() - startMicros > RunClock.toMicros(MAX_LIVE_LAG_SECONDS));
    }

    private void waitForHeadOffset(List<EventConsumer> streams, long deadlineMicros) {
        long headOffset = checker.getHeadOffset();
        for (EventConsumer stream : streams) {
            while (stream.getProcessedOffset() < headOffset
                    && !stream.getCompletion().isDone()
                    && clock.getMicros() < deadlineMicros) {
                clock.sleepFor(POLL_SECONDS);
            }
        }
    }
}
