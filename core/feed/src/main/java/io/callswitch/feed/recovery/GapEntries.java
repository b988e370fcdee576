package io.callswitch.feed.recovery;

import com.google.protobuf.ByteString;
import io.callswitch.calls.Calls;
import io.callswitch.calls.LiveCall;
import io.callswitch.feed.EventBatch;
import io.callswitch.feed.LiveCallsSnapshot;
import io.callswitch.feed.sequencer.Sequencer;
import io.callswitch.feed.store.EventStore;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.PublicationBuilder;
import io.callswitch.protocol.PublicationReader;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.Truncation;
import io.callswitch.runtime.Messages;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Adds each call's last published queue and agents to the resynchronizations of a shard's gap entry. A stream whose filter the
 * call left in the lost events then gets that event too. Only the feed has those values, so its leader drops the shard's entries until
 * it has read them, and the owner resends.
 */
public final class GapEntries {
    private final Sequencer sequencer;
    private final EventStore store;
    private final Set<Integer> waitingShards = new TreeSet<>();
    private final Map<Integer, PublishedCalls> publishedByShard = new HashMap<>();
    private boolean reading;

    private record FilterValues(String queue, List<String> agentIds) {}

    /** The calls of one shard after its entry at {@code index}. */
    private record PublishedCalls(long index, Map<String, FilterValues> valuesByCallId) {}

    public GapEntries(Sequencer sequencer, EventStore store) {
        this.sequencer = sequencer;
        this.store = store;
    }

    /** Returns the reader whose current entry replaces that of {@code entry}, or null if that entry must be dropped. */
    public @Nullable PublicationReader prepareEntry(PublicationReader entry) {
        if (!waitingShards.isEmpty() && waitingShards.contains(entry.getShard())) {
            return null;
        }
        Truncation gap = entry.getGap();
        if (gap == null || entry.getPreviousIndex() < sequencer.getLastIndex(entry.getShard())) {
            return entry;
        }
        PublishedCalls published = publishedByShard.get(entry.getShard());
        if (published == null || published.index() != entry.getPreviousIndex()) {
            waitingShards.add(entry.getShard());
            return null;
        }
        List<ByteString> events = new EventBatch(
                        0, entry.getEventCount(), entry.getEvents().toByteArray())
                .getEvents().stream()
                        .map(event -> addPublishedValues(Messages.parseMessage(Event.parser(), event), published))
                        .toList();
        var publication = new PublicationBuilder();
        publication.addGap(entry.getPreviousIndex(), entry.getIndex(), gap, events);
        var replacement = new PublicationReader(publication.takePublication());
        return replacement.readEntry() ? replacement : null;
    }

    /** Starts one read for all waiting shards, and forgets the calls of the shards that have advanced. */
    public void onTick() {
        publishedByShard
                .entrySet()
                .removeIf(shard -> shard.getValue().index() != sequencer.getLastIndex(shard.getKey()));
        if (reading || waitingShards.isEmpty()) {
            return;
        }
        reading = true;
        Map<Integer, PublishedCalls> results = new HashMap<>();
        waitingShards.forEach(
                shard -> results.put(shard, new PublishedCalls(sequencer.getLastIndex(shard), new HashMap<>())));
        List<ByteString> heldEvents = sequencer.listHeldEvents();
        store.getQueries().readAllLiveCallsOnce(result -> {
            reading = false;
            waitingShards.removeAll(results.keySet());
            if (result instanceof Result.Success<LiveCallsSnapshot>(var snapshot)) {
                for (LiveCall call : snapshot.calls()) {
                    CallState state = call.decodeState();
                    putValues(results, state.getCallId(), state.getQueue(), Calls.getAgentIds(state));
                }
                // A held event is later than its call's state, and precedes the resynchronization.
                for (ByteString encoded : heldEvents) {
                    Event event = Messages.parseMessage(Event.parser(), encoded);
                    putValues(results, event.getCallId(), event.getQueue(), event.getAgentIdsList());
                }
                publishedByShard.putAll(results);
            }
        });
    }

    private static void putValues(
            Map<Integer, PublishedCalls> results, String callId, String queue, List<String> agentIds) {
        PublishedCalls published = results.get(CallIds.parseShard(callId));
        if (published != null) {
            published.valuesByCallId().put(callId, new FilterValues(queue, agentIds));
        }
    }

    private static ByteString addPublishedValues(Event event, PublishedCalls published) {
        Event.Builder result = event.toBuilder();
        FilterValues values = published.valuesByCallId().get(event.getCallId());
        if (values != null) {
            if (!values.queue().equals(event.getQueue())) {
                result.setOtherQueue(values.queue());
            }
            values.agentIds().stream()
                    .filter(agentId -> !event.getAgentIdsList().contains(agentId))
                    .forEach(result::addAgentIds);
        }
        return result.build().toByteString();
    }
}
