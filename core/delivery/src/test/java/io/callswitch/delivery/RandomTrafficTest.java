package io.callswitch.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.delivery.page.FeedEvent;
import io.callswitch.delivery.stream.StreamRequest;
import io.callswitch.feed.proto.Filter;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.RelatedCall;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares what consumers receive across random stalls, reconnects and feed losses with {@link ReferenceFilter}. */
class RandomTrafficTest {
    private static final int STEP_COUNT = 400;
    private static final int CONSUMER_COUNT = 24;

    private final List<RelatedCall> liveCalls = new ArrayList<>();
    private SplittableRandom random;
    private TestGateway node;
    private int callCount;

    static LongStream listSeeds() {
        return LongStream.range(0, 40);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void deliversExactlyTheMatchingEvents(long seed) {
        random = new SplittableRandom(seed);
        node = new TestGateway(seed, DeliverySettings.createSmall());
        List<ResumingConsumer> consumers = IntStream.range(0, CONSUMER_COUNT)
                .mapToObj(_ -> new ResumingConsumer(createFilter()))
                .toList();
        for (int step = 0; step < STEP_COUNT; step++) {
            List<Event> events = Stream.generate(this::createEvent)
                    .limit(random.nextInt(50) == 0 ? 300 : random.nextInt(1, 8))
                    .toList();
            node.submitToCore(() -> node.feed.appendEvents(events));
            if (random.nextInt(100) == 0) {
                node.submitToCore(() -> node.feed.setAvailable(false));
                node.submitToCore(() -> node.feed.setAvailable(true));
            }
            consumers.forEach(ResumingConsumer::runRandomAction);
            node.simulation.runFor(random.nextLong(6000));
        }
        node.runBriefly();
        for (ResumingConsumer consumer : consumers) {
            assertThat(consumer.readToEnd())
                    .as("%s", consumer.filter)
                    .isEqualTo(ReferenceFilter.findMatchingOffsets(consumer.filter, node.feed.events, 0));
        }
    }

    private Filter createFilter() {
        Filter.Builder filter = Filter.newBuilder();
        for (int valueCount = random.nextInt(4); valueCount > 0; valueCount--) {
            switch (random.nextInt(5)) {
                case 0 -> filter.addTypes(random.nextBoolean() ? "leg.held" : "call.joined");
                case 1 -> filter.addAgentIds("a" + random.nextInt(4));
                case 2 -> filter.addQueues("q" + random.nextInt(3));
                case 3 -> filter.addCallIds("c" + random.nextInt(500));
                default -> filter.addInteractionIds("i-c" + random.nextInt(500));
            }
        }
        return filter.build();
    }

    private Event createEvent() {
        if (liveCalls.size() < 8) {
            return TestEvents.createEvent(addCall(), 1, EventType.CALL_CREATED);
        }
        return switch (random.nextInt(12)) {
            case 0 -> TestEvents.createJoin(removeCall(), removeCall(), addCall());
            case 1 -> TestEvents.createSplit(removeCall(), 3, addCall(), addCall());
            case 2 -> TestEvents.createEvent(removeCall(), 3, EventType.CALL_ENDED);
            default -> TestEvents.createEvent(liveCalls.get(random.nextInt(liveCalls.size())), 2, EventType.LEG_HELD);
        };
    }

    private RelatedCall addCall() {
        liveCalls.add(TestEvents.createCall(
                "c" + callCount++, "q" + random.nextInt(3), "a" + random.nextInt(4), "a" + random.nextInt(4)));
        return liveCalls.getLast();
    }

    private RelatedCall removeCall() {
        return liveCalls.remove(random.nextInt(liveCalls.size()));
    }

    private final class ResumingConsumer {
        final Filter filter;
        private final List<Long> offsets = new ArrayList<>();
        private long position;
        private RecordingSink sink;

        ResumingConsumer(Filter filter) {
            this.filter = filter;
            sink = startStream();
        }

        void runRandomAction() {
            if (sink.hasEnded() || random.nextInt(80) == 0) {
                reconnect();
            } else if (random.nextInt(10) == 0) {
                sink.drainBuffer(random.nextBoolean() ? random.nextLong(4000) : Long.MAX_VALUE);
            }
        }

        List<Long> readToEnd() {
            if (sink.hasEnded()) {
                reconnect();
            }
            sink.drainBuffer(Long.MAX_VALUE);
            node.runUntil(() -> sink.position == node.feed.getEndOffset());
            offsets.addAll(sink.offsets);
            return offsets;
        }

        private void reconnect() {
            assertThat(sink.writes.stream().flatMap(List::stream).map(FeedEvent::getOffset))
                    .as("the lists that the sink has kept")
                    .isEqualTo(sink.offsets);
            offsets.addAll(sink.offsets);
            position = Math.max(position, sink.position);
            sink.disconnect();
            sink = startStream();
        }

        private RecordingSink startStream() {
            return node.startStream(
                    new StreamRequest(new StreamRequest.Ephemeral(filter), OptionalLong.of(position), 20_000),
                    Long.MAX_VALUE);
        }
    }
}
