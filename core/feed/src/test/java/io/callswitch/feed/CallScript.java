package io.callswitch.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.EventBlockBuilder;
import io.callswitch.protocol.PublicationBuilder;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.RelatedCall;
import io.callswitch.runtime.Messages;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** Builds the logs of several shards from call actions. Entry indexes count from 1. */
public final class CallScript {
    private final List<List<List<ByteString>>> shardLogs = new ArrayList<>();
    private final List<ByteString> events = new ArrayList<>();
    private final List<String> liveCallIds = new ArrayList<>();
    private final Map<String, Long> sequences = new HashMap<>();
    private final Map<String, Long> lastEventIndexes = new HashMap<>();
    private final Map<String, String> interactionIds = new HashMap<>();

    public CallScript(int shardCount) {
        for (int shard = 0; shard < shardCount; shard++) {
            shardLogs.add(new ArrayList<>());
        }
    }

    public static Event parseEvent(ByteString event) {
        return Messages.parseMessage(Event.parser(), event);
    }

    public String createCall(int shard) {
        String callId = allocateCall(shard, "interaction-" + sequences.size());
        appendEntry(callId, createEvent(callId, EventType.CALL_CREATED));
        return callId;
    }

    public void updateCall(String callId) {
        appendEntry(callId, createEvent(callId, EventType.CALL_ATTRIBUTES_CHANGED));
    }

    public void endCall(String callId) {
        liveCallIds.remove(callId);
        appendEntry(callId, createEvent(callId, EventType.CALL_ENDED));
    }

    public void correctBill(String sourceId) {
        String callId = allocateCall(CallIds.parseShard(sourceId), getInteractionId(sourceId));
        liveCallIds.remove(callId);
        appendEntry(
                callId,
                createEvent(callId, EventType.BILL_CORRECTED).clearCall().setSourceCallId(sourceId));
    }

    /** Joins two calls in the shard of the first, in an entry that also holds the target's second event. */
    public String joinCalls(String callId, String otherCallId) {
        return joinCalls(callId, otherCallId, lastEventIndexes.get(otherCallId));
    }

    private String joinCalls(String callId, String otherCallId, long otherEventIndex) {
        String targetId = allocateCall(CallIds.parseShard(callId), getInteractionId(callId));
        var join = createEvent(targetId, EventType.CALL_JOINED)
                .addSources(closeSource(callId))
                .addSources(closeSource(otherCallId).setLastEventIndex(otherEventIndex))
                .addTargets(describeCall(targetId));
        appendEntry(targetId, join, createEvent(targetId, EventType.CALL_ATTRIBUTES_CHANGED));
        return targetId;
    }

    public List<String> splitCall(String callId) {
        String firstId = allocateCall(CallIds.parseShard(callId), getInteractionId(callId));
        String secondId = allocateCall(CallIds.parseShard(callId), getInteractionId(callId));
        var split = createEvent(callId, EventType.CALL_SPLIT)
                .addSources(closeSource(callId))
                .addTargets(describeCall(firstId))
                .addTargets(describeCall(secondId));
        appendEntry(
                callId,
                split,
                createEvent(firstId, EventType.CALL_CREATED),
                createEvent(secondId, EventType.CALL_CREATED));
        return List.of(firstId, secondId);
    }

    public void runRandomActions(RandomGenerator random, int actionCount) {
        for (int action = 0; action < actionCount; action++) {
            if (liveCallIds.size() < 2 || random.nextInt(liveCallIds.size()) < 4) {
                createCall(random.nextInt(shardLogs.size()));
                continue;
            }
            int index = random.nextInt(liveCallIds.size());
            String callId = liveCallIds.get(index);
            switch (random.nextInt(10)) {
                case 0 -> endCall(callId);
                case 1 -> splitCall(callId);
                case 2, 3, 4 -> {
                    String otherCallId =
                            liveCallIds.get((index + random.nextInt(1, liveCallIds.size())) % liveCallIds.size());
                    joinCalls(callId, otherCallId, getLastIndex(CallIds.parseShard(otherCallId)));
                }
                default -> updateCall(callId);
            }
        }
    }

    public int getShardCount() {
        return shardLogs.size();
    }

    public long getLastIndex(int shard) {
        return shardLogs.get(shard).size();
    }

    /** Returns a publication of up to {@code maxEntries} entries after {@code previousIndex}. */
    public ByteString getEntries(int shard, long previousIndex, int maxEntries) {
        var publication = new PublicationBuilder();
        for (long index = previousIndex; index < Math.min(getLastIndex(shard), previousIndex + maxEntries); index++) {
            List<ByteString> entry = shardLogs.get(shard).get((int) index);
            boolean hasRemoteSource = parseEvent(entry.getFirst()).getSourcesList().stream()
                    .anyMatch(source -> CallIds.parseShard(source.getCallId()) != shard);
            var block = new EventBlockBuilder();
            entry.forEach(block::addEvent);
            publication.addEntry(
                    shard, index, index + 1, hasRemoteSource, ByteString.copyFrom(block.takeBlock()), entry.size());
        }
        return publication.takePublication();
    }

    /** Returns all events in the order of their actions, which is a causal order. */
    public List<ByteString> getEvents() {
        return events;
    }

    public List<String> getLiveCallIds() {
        return liveCallIds;
    }

    public String getInteractionId(String callId) {
        return interactionIds.get(callId);
    }

    /** Checks that {@code delivered} holds each event of the script once, in a causal order. */
    public void assertDelivered(List<ByteString> delivered) {
        assertThat(delivered.size()).isEqualTo(events.size());
        assertThat(new HashSet<>(delivered).containsAll(events)).isTrue();
        Map<String, Long> lastSequences = new HashMap<>();
        for (ByteString encoded : delivered) {
            Event event = parseEvent(encoded);
            assertThat(event.getSequence()).isEqualTo(lastSequences.merge(event.getCallId(), 1L, Long::sum));
            event.getSourcesList()
                    .forEach(source ->
                            assertThat(lastSequences.get(source.getCallId())).isEqualTo(source.getLastSequence()));
            if (event.getType() == EventType.CALL_SPLIT) {
                event.getTargetsList()
                        .forEach(target -> assertThat(lastSequences.get(target.getCallId()))
                                .isNull());
            }
        }
    }

    private String allocateCall(int shard, String interactionId) {
        String callId = CallIds.formatCallId(shard, sequences.size() + 1);
        sequences.put(callId, 0L);
        interactionIds.put(callId, interactionId);
        liveCallIds.add(callId);
        return callId;
    }

    private RelatedCall.Builder closeSource(String callId) {
        liveCallIds.remove(callId);
        return describeCall(callId).setLastSequence(sequences.get(callId));
    }

    private RelatedCall.Builder describeCall(String callId) {
        return RelatedCall.newBuilder().setCallId(callId).setInteractionId(getInteractionId(callId));
    }

    private Event.Builder createEvent(String callId, EventType type) {
        long sequence = sequences.merge(callId, 1L, Long::sum);
        var event = Event.newBuilder()
                .setCallId(callId)
                .setSequence(sequence)
                .setEpoch(1)
                .setOwner("switch-1")
                .setType(type)
                .setInteractionId(getInteractionId(callId));
        return sequence > 1
                ? event
                : event.setCall(
                        CallState.newBuilder().setCallId(callId).setSequence(1).setStatus(CallState.Status.ACTIVE));
    }

    private void appendEntry(String callId, Event.Builder... entryEvents) {
        List<ByteString> entry = new ArrayList<>();
        for (Event.Builder event : entryEvents) {
            entry.add(event.build().toByteString());
            lastEventIndexes.put(event.getCallId(), getLastIndex(CallIds.parseShard(callId)) + 1);
        }
        shardLogs.get(CallIds.parseShard(callId)).add(entry);
        events.addAll(entry);
    }
}
