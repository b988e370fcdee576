package io.callswitch.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import org.junit.jupiter.api.Test;

class CheckerTest {
    private static final EventFilter ODD_OFFSETS =
            new EventFilter(List.of(), List.of(), List.of("queue1"), List.of(), List.of());

    private final ValidHistory history = new ValidHistory();

    @Test
    void acceptsHistoryThatStartsAtAnyOffset() {
        for (int afterOffset = 0; afterOffset <= history.events.size(); afterOffset++) {
            var checker = new Checker(CheckerSettings.createDefault());
            history.deliverAfter(checker.addConsumer("late", EventFilter.ALL, afterOffset), afterOffset);
            checker.recordPhone(new PhoneRecord(
                    "a", ValidHistory.ANSWER_MICROS, ValidHistory.END_MICROS, ValidHistory.END_MICROS, List.of("p")));
            Verdict verdict = checker.finish();
            assertThat(verdict.examples()).as("afterOffset %d", afterOffset).isEmpty();
            assertThat(verdict.eventCount()).isEqualTo(history.events.size() - afterOffset);
        }
    }

    @Test
    void reportsWhenAllEventsAreDelivered() {
        var checker = new Checker(CheckerSettings.createDefault());
        ConsumerRecorder fast = checker.addConsumer("fast", EventFilter.ALL, 0);
        ConsumerRecorder slow = checker.addConsumer("slow", EventFilter.ALL, 0);
        checker.recordCommand("r1", "originate");
        checker.recordResponse("r1", 200, ValidHistory.encodeJson("{'call_id':'A','sequence':1}"));
        assertThat(checker.hasAllConfirmedEvents()).isFalse();
        history.deliverAfter(fast, 0);
        assertThat(checker.hasAllConfirmedEvents()).isTrue();
        assertThat(checker.hasDeliveredThrough(2)).isFalse();
        history.deliver(slow, 1, 2);
        assertThat(checker.hasDeliveredThrough(2)).isTrue();
        assertThat(checker.finish(2).formatReport())
                .contains("18 events, 20 deliveries")
                .doesNotContain("FAIL");
    }

    @Test
    void rejectsHistoryWithoutUnfilteredConsumer() {
        var checker = new Checker(CheckerSettings.createDefault());
        deliverLongCall(checker.addConsumer("filtered", ODD_OFFSETS, 0), 10, 2);
        assertThat(checker.finish().examples()).extracting(Violation::rule).containsExactly(Rule.TRUNCATED_TAIL);
    }

    @Test
    void countsDeliveriesBehindTheWindowAsUnverified() {
        var checker = new Checker(new CheckerSettings(1_000, 100, 100, 100));
        deliverLongCall(checker.addConsumer("fast", EventFilter.ALL, 0), 30_000, 1);
        deliverLongCall(checker.addConsumer("slow", EventFilter.ALL, 0), 30_000, 1);
        Verdict verdict = checker.finish();
        assertThat(verdict.examples()).isEmpty();
        assertThat(verdict.getUnverifiedCount()).isEqualTo(29_000);
    }

    @Test
    void verifiesConcurrentConsumersAndReplaysTheirHistory() throws InterruptedException {
        var file = new ByteArrayOutputStream();
        var checker = new Checker(CheckerSettings.createDefault(), file, ForkJoinPool.commonPool(), null);
        List<Thread> threads = new ArrayList<>();
        for (int index = 0; index < 6; index++) {
            int step = 1 + index % 2;
            ConsumerRecorder consumer = checker.addConsumer("c" + index, step == 1 ? EventFilter.ALL : ODD_OFFSETS, 0);
            threads.add(Thread.ofPlatform().start(() -> deliverLongCall(consumer, 30_000, step)));
        }
        for (Thread thread : threads) {
            thread.join();
        }
        Verdict verdict = checker.finish();
        assertThat(verdict.examples()).isEmpty();
        assertThat(verdict.getUnverifiedCount()).isZero();
        assertThat(verdict.deliveryCount()).isEqualTo(135_000);
        assertThat(HistoryFile.check(new ByteArrayInputStream(file.toByteArray()), CheckerSettings.createDefault()))
                .isEqualTo(verdict);
    }

    private static void deliverLongCall(ConsumerRecorder consumer, int eventCount, int step) {
        for (int offset = 1; offset <= eventCount; offset += step) {
            consumer.recordEvent(ValidHistory.encodeJson("{'offset':" + offset + ",'call_id':'A','sequence':" + offset
                    + ",'type':'" + (offset == 1 ? "call.created" : "call.attributes_changed") + "','queue':'queue"
                    + offset % 2 + "','epoch':1,'owner':'switch-1','time':'2027-01-01T00:00:00Z','data':{}}"));
        }
    }
}
