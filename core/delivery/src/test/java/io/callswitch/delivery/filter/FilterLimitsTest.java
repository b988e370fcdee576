package io.callswitch.delivery.filter;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.feed.proto.Filter;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FilterLimitsTest {
    private record CountingValue(int id, AtomicInteger comparisonCount) {
        @Override
        public boolean equals(Object other) {
            comparisonCount.incrementAndGet();
            return other instanceof CountingValue value && value.id == id;
        }

        @Override
        public int hashCode() {
            return id;
        }
    }

    @Test
    void removesFiltersThatShareAValueInLinearTime() {
        var comparisonCount = new AtomicInteger();
        var index = new FilterIndex<CountingValue>(1);
        var matcher = new EventMatcher(Filter.newBuilder().addAgentIds("a1").build());
        List<Runnable> removals = IntStream.range(0, 1000)
                .mapToObj(id -> index.addFilter(matcher, new CountingValue(id, comparisonCount)))
                .toList();

        removals.reversed().forEach(Runnable::run);

        assertThat(comparisonCount).hasValueLessThan(20 * removals.size());
    }

    @Test
    void countsTheLengthOfAValueInCodePoints() {
        Filter filter = Filter.newBuilder()
                .addQueues(Character.toString(0x1F600).repeat(Filters.MAX_VALUE_LENGTH))
                .build();

        assertThat(Filters.normalizeFilter(filter)).isEqualTo(filter);
    }
}
