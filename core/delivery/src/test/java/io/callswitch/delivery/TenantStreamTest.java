package io.callswitch.delivery;

import static io.callswitch.delivery.TestGateway.ALL;
import static io.callswitch.delivery.TestGateway.KEY;
import static io.callswitch.delivery.TestGateway.SALES;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.delivery.stream.StreamRequest;
import io.callswitch.delivery.subscription.Acknowledgment;
import io.callswitch.feed.proto.Filter;
import io.callswitch.protocol.Tenants;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Streams on a feed that has the events of several tenants, with equal queues and interaction ids. */
class TenantStreamTest extends PartitionFixture {
    private final List<Event> events = new ArrayList<>();

    TenantStreamTest() {
        node.hasTenants = true;
    }

    @ParameterizedTest
    @ValueSource(strings = {Tenants.DEFAULT, "bank", Tenants.ALL})
    void sendsOnlyEventsOfTenantLiveAndFromStore(String tenant) {
        List<Filter> filters = List.of(
                ALL,
                SALES,
                HOLDS,
                Filter.newBuilder().addInteractionIds("shared").build());
        List<RecordingSink> streams = new ArrayList<>();
        filters.forEach(filter -> streams.add(openStream(tenant, filter)));
        // Some pages have one tenant, so that an unfiltered stream sends their shared encoding.
        publishEvents(200, Tenants.DEFAULT);
        publishEvents(200, Tenants.DEFAULT, "bank", "shop");
        publishEvents(200, "bank");
        publishEvents(200, Tenants.DEFAULT);
        filters.forEach(filter -> streams.add(openStream(tenant, filter)));

        List<Long> expected = LongStream.rangeClosed(1, events.size())
                .filter(offset ->
                        Tenants.canAccess(tenant, events.get((int) offset - 1).getTenant()))
                .boxed()
                .toList();
        node.runUntil(() -> streams.stream().allMatch(stream -> stream.position == events.size()));
        assertThat(streams).allSatisfy(stream -> assertThat(stream.offsets).isEqualTo(expected));
    }

    @Test
    void keepsAPartOfTheStreamsFromOneTenant() {
        List<RecordingSink> streams = new ArrayList<>();
        for (int index = 0; index < DeliverySettings.createSmall().maxStreams(); index++) {
            streams.add(openStream("bank", SALES));
            node.runBriefly();
        }
        RecordingSink other = openStream("shop", SALES);
        node.runBriefly();

        assertThat(streams).filteredOn(stream -> stream.ready).hasSize(114);
        assertThat(other.ready).isTrue();
    }

    @Test
    void movesUnfilteredCursorOverEventsOfOtherTenants() {
        node.createSubscription(ALL);
        RecordingSink stream = node.connectConsumer();
        publishEvents(5, Tenants.DEFAULT, "bank");

        node.acknowledge(new Acknowledgment.OfCalls(stream.consumerEpoch, Map.of("c0-1", 5L)));

        assertThat(node.feed.findLocal(KEY).ackedOffset()).isEqualTo(5);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void waitsForNoJoinOfAnotherTenant(boolean connectsFirst) {
        node.createSubscription(ALL, CAUSAL);
        List<RecordingSink> streams = connectsFirst ? connectAll() : List.of();
        for (Event event : List.of(
                TestEvents.createEvent(createCall("c1-1"), 1, EventType.LEG_HELD),
                TestEvents.createJoin(createCall("c0-1"), createCall("c1-1"), createCall("c0-2")))) {
            publishEvent(event.toBuilder().setTenant("bank").build());
        }
        publishEvent(TestEvents.createEvent(createCall("c0-3"), 1, EventType.LEG_HELD));

        assertThat((connectsFirst ? streams : connectAll()).getFirst().offsets).containsExactly(3L);
    }

    private RecordingSink openStream(String tenant, Filter filter) {
        return node.openStream(
                new StreamRequest.Ephemeral(
                        Tenants.qualifyApplication(tenant, "crm"), filter, /* startEarliest= */ false),
                OptionalLong.of(0));
    }

    /** Takes the tenants in turn. The call {@code c0-N} is that of the Nth. */
    private void publishEvents(int count, String... tenants) {
        List<Event> added = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            var call =
                    createCall("c0-" + (index % tenants.length + 1)).toBuilder().setInteractionId("shared");
            added.add(TestEvents.createEvent(call.build(), index + 1, EventType.LEG_HELD).toBuilder()
                    .setTenant(tenants[index % tenants.length])
                    .build());
        }
        events.addAll(added);
        node.runOnCore(() -> node.feed.appendEvents(added));
    }
}
