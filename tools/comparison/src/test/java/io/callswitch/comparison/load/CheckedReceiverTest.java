package io.callswitch.comparison.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.bench.measurement.Latency;
import io.callswitch.bench.measurement.RunClock;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CheckedReceiverTest {
    private final RunClock clock = new RunClock();
    private final CheckedReceiver receiver = new CheckedReceiver(2, clock);

    /** Each digit is an event's id, whose parity is its key. */
    @ParameterizedTest
    @CsvSource({"0123, 4, 0", "1032, 4, 0", "013, 3, 0", "0113, 3, 1", "2013, 4, 1"})
    void countsGapsRepeatsAndReorderingWithinKey(String ids, long expectedDistinctCount, long expectedViolationCount) {
        ids.chars().forEach(digit -> deliverEvent(digit - '0', 0));

        assertThat(receiver.getDistinctCount()).isEqualTo(expectedDistinctCount);
        assertThat(receiver.getViolationCount()).isEqualTo(expectedViolationCount);
    }

    @Test
    void timesEventFromItsScheduledTimeEvenIfItArrivesAfterMeasurement() {
        clock.startMeasurement();
        long scheduledMicros = clock.getMicros();
        deliverEvent(0, -1);
        clock.sleepFor(0.02);
        clock.endMeasurement();
        deliverEvent(1, scheduledMicros);

        Histogram latencies = Latency.createHistogram();
        receiver.addLatenciesTo(latencies);
        assertThat(latencies.getTotalCount()).isOne();
        assertThat(latencies.getMaxValue()).isGreaterThanOrEqualTo(20_000);
    }

    private void deliverEvent(int id, long scheduledMicros) {
        var event = new byte[100];
        new EventHeader(id, id % 2, scheduledMicros).writeTo(event);
        receiver.receiveEvent(event);
    }
}
