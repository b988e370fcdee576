package io.callswitch.delivery.page;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.delivery.DeliverySettings;
import io.callswitch.delivery.filter.EventMatcher;
import io.callswitch.delivery.partition.Partition;
import io.callswitch.feed.EventBatch;
import io.callswitch.feed.proto.Filter;
import io.callswitch.protocol.proto.Event;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EventPageTest {
    private static final int EVENT_COUNT = 2000;

    @Test
    void skipsAPageThatHasNoValueOfTheFilter() {
        var events = IntStream.rangeClosed(1, EVENT_COUNT)
                .mapToObj(number -> Event.newBuilder()
                        .addAgentIds("agent-" + number)
                        .build()
                        .toByteString())
                .toList();
        var page = new CompactPage(new EventBatch(1, events), new RenderedEventCache());
        page.prepare();
        int skipCount = 0;

        for (long number = 1; number <= 2 * EVENT_COUNT; number++) {
            var matcher = new EventMatcher(
                    Filter.newBuilder().addAgentIds("agent-" + number).build());
            var budget = new ScanBudget(DeliverySettings.createSmall(), 1);
            List<Long> offsets = new ArrayList<>();
            for (long position = 0; position < EVENT_COUNT; ) {
                position = page.scanEvents(
                        position,
                        Long.MAX_VALUE,
                        matcher,
                        Partition.ALL,
                        budget,
                        event -> offsets.add(event.getOffset()));
            }
            assertThat(offsets).isEqualTo(number <= EVENT_COUNT ? List.of(number) : List.of());
            skipCount += budget.isSpent() ? 0 : 1;
        }

        assertThat(skipCount).isBetween(EVENT_COUNT * 9 / 10, EVENT_COUNT);
    }
}
