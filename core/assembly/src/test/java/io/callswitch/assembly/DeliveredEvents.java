package io.callswitch.assembly;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.callswitch.calls.Calls;
import io.callswitch.calls.Directives;
import io.callswitch.feed.EventBatch;
import io.callswitch.feed.FeedListener;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.RelatedCall;
import io.callswitch.runtime.Messages;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** Everything that any gateway has ever applied, including gateways whose disks were lost afterwards. */
final class DeliveredEvents implements FeedListener {
    private final NavigableMap<Long, Event> eventsByOffset = new TreeMap<>();

    static Event parseEvent(ByteString encoded) {
        return Messages.parseMessage(Event.parser(), encoded);
    }

    @Override
    public void onEvents(EventBatch batch) {
        for (int index = 0; index < batch.getEvents().size(); index++) {
            Event event = parseEvent(batch.getEvents().get(index));
            long offset = batch.getFirstOffset() + index;
            assertThat(eventsByOffset.computeIfAbsent(offset, _ -> event))
                    .as("offset %d", offset)
                    .isEqualTo(event);
        }
    }

    /** For a test in which an undetected rollback gives the same offsets to other events. */
    void clearEvents() {
        eventsByOffset.clear();
    }

    boolean hasCall(String callId) {
        return eventsByOffset.values().stream()
                .anyMatch(event -> event.getCallId().equals(callId));
    }

    List<Event> listDistinctEvents() {
        return eventsByOffset.values().stream()
                .filter(event -> event.getSequence() > 0)
                .distinct()
                .toList();
    }

    /** Checks that no (call id, sequence) has two contents, no leg two hangups, and no call an event after its join. */
    void verifyIdentities() {
        List<Event> events = listDistinctEvents();
        List<String> ids = events.stream()
                .map(event -> event.getCallId() + "#" + event.getSequence())
                .toList();
        assertThat(ids).doesNotHaveDuplicates();
        assertThat(events)
                .filteredOn(event -> event.getType() == EventType.LEG_HANGUP)
                .extracting(Event::getLegId)
                .doesNotHaveDuplicates();
        List<RelatedCall> sources = events.stream()
                .flatMap(event -> event.getSourcesList().stream())
                .toList();
        assertThat(sources).extracting(RelatedCall::getCallId).doesNotHaveDuplicates();
        assertThat(sources)
                .noneMatch(source -> ids.contains(source.getCallId() + "#" + (source.getLastSequence() + 1)));
    }

    /** Checks that each call counts from 1 with no gap, and that each leg hangs up unless its call shows a loss. */
    static void verifyJournals(List<Event> events) {
        Map<String, Long> sequences = new HashMap<>();
        Map<String, String> callIdsByLiveLeg = new TreeMap<>();
        Map<String, Long> versionsByLeg = new HashMap<>();
        Set<String> incompleteCallIds = new HashSet<>();
        Set<String> legIdsWithLostEvents = new HashSet<>();
        for (Event event : events) {
            String callId = event.getCallId();
            if (event.getType() == EventType.CALL_RESYNCHRONIZED) {
                incompleteCallIds.add(callId);
                continue;
            }
            assertThat(event.getSequence()).as(callId).isEqualTo(sequences.merge(callId, 1L, Long::sum));
            for (RelatedCall source : event.getSourcesList()) {
                if (sequences.getOrDefault(source.getCallId(), 0L) < source.getLastSequence()) {
                    incompleteCallIds.add(source.getCallId());
                    legIdsWithLostEvents.addAll(Calls.getLegIds(event.getCall()));
                }
            }
            for (String legId : Calls.getLegIds(event.getCall())) {
                // Two calls of a leg can arrive in either order if the events between them are lost.
                long version = Directives.getVersion(event.getCall());
                if (versionsByLeg.merge(legId, version, Math::max) == version) {
                    callIdsByLiveLeg.put(legId, callId);
                } else {
                    assertThat(legIdsWithLostEvents).as("late call %s", callId).contains(legId);
                }
            }
            if (event.getType() == EventType.LEG_CREATED && versionsByLeg.containsKey(event.getLegId())) {
                assertThat(legIdsWithLostEvents).as("late leg in %s", callId).contains(event.getLegId());
            } else if (event.getType() == EventType.LEG_CREATED) {
                callIdsByLiveLeg.put(event.getLegId(), callId);
            } else if (event.getType() == EventType.LEG_HANGUP) {
                assertThat(callIdsByLiveLeg.remove(event.getLegId()))
                        .as(event.getLegId())
                        .isEqualTo(callId);
            }
        }
        assertThat(callIdsByLiveLeg.values()).isSubsetOf(incompleteCallIds);
    }
}
