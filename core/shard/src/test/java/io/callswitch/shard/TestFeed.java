package io.callswitch.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.PublicationReader;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.PublicationMessage;
import io.callswitch.protocol.proto.RelatedCall;
import io.callswitch.protocol.proto.ShardProgress;
import io.callswitch.replication.StateMachine;
import io.callswitch.runtime.Network;
import io.callswitch.shard.publication.FeedChannel;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** The feed's side of the publication protocol, which keeps every event that it takes. */
final class TestFeed {
    final List<Event> events = new ArrayList<>();
    boolean available = true;
    private final List<Event> heldEvents = new ArrayList<>();
    private final Map<String, Long> releasedSequences = new HashMap<>();
    private final Map<String, Long> lastIndexesByCall = new HashMap<>();
    private final long[] lastIndexes = new long[TestCluster.SHARD_COUNT];

    void attachNetwork(Network network) {
        network.registerReceiver(FeedChannel.CHANNEL, (senderId, message) -> {
            if (available) {
                var reply = PublicationMessage.newBuilder();
                var entry = new PublicationReader(message.getPublication());
                while (entry.readEntry()) {
                    reply.addProgress(takeEntry(entry));
                }
                network.send(senderId, FeedChannel.PROGRESS_CHANNEL, reply.build());
            }
        });
    }

    List<Event> getEvents(EventType type) {
        return events.stream().filter(event -> event.getType() == type).toList();
    }

    /** Checks gap-free sequences, that each source is joined once and at its last event, and one hangup a leg. */
    void verifyJournals() {
        assertThat(heldEvents).isEmpty();
        Map<String, Long> lastSequences = new HashMap<>();
        for (Event event : events) {
            assertThat(event.getSequence())
                    .as("sequence in %s", event.getCallId())
                    .isEqualTo(lastSequences.merge(event.getCallId(), 1L, Long::sum));
        }
        List<RelatedCall> sources = events.stream()
                .flatMap(event -> event.getSourcesList().stream())
                .toList();
        assertThat(sources).extracting(RelatedCall::getCallId).doesNotHaveDuplicates();
        for (RelatedCall source : sources) {
            assertThat(lastSequences.get(source.getCallId()))
                    .as("last sequence of %s", source.getCallId())
                    .isEqualTo(source.getLastSequence());
        }
        for (Event join : getEvents(EventType.CALL_JOINED)) {
            RelatedCall other = join.getSources(1);
            if (CallIds.parseShard(other.getCallId()) != CallIds.parseShard(join.getCallId())) {
                assertThat(other.getLastEventIndex()).isGreaterThanOrEqualTo(lastIndexesByCall.get(other.getCallId()));
            }
        }
        assertThat(getEvents(EventType.LEG_HANGUP)).extracting(Event::getLegId).doesNotHaveDuplicates();
    }

    private ShardProgress.Builder takeEntry(PublicationReader entry) {
        int shard = entry.getShard();
        var progress = ShardProgress.newBuilder().setShard(shard);
        if (entry.getPreviousIndex() == lastIndexes[shard]) {
            holdEvents(entry);
            releaseEvents();
            lastIndexes[shard] = entry.getIndex();
        } else {
            progress.setResendAfterIndex(lastIndexes[shard]);
        }
        return progress.setCommittedIndex(lastIndexes[shard]);
    }

    private void holdEvents(PublicationReader entry) {
        try (InputStream input = entry.getEvents().newInput()) {
            for (int index = 0; index < entry.getEventCount(); index++) {
                Event event = Event.parseDelimitedFrom(input);
                heldEvents.add(event);
                lastIndexesByCall.put(event.getCallId(), entry.getIndex());
                if (!entry.hasRemoteSource()) {
                    assertThat(event.getSourcesList())
                            .allMatch(source -> CallIds.parseShard(source.getCallId()) == entry.getShard());
                }
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Releases a join after its sources' events, and a call's events after the join or split that created it. */
    private void releaseEvents() {
        int previousCount;
        do {
            previousCount = events.size();
            Set<String> blockedCallIds = new HashSet<>();
            for (Iterator<Event> iterator = heldEvents.iterator(); iterator.hasNext(); ) {
                Event event = iterator.next();
                if (blockedCallIds.contains(event.getCallId()) || isWaitingForSource(event)) {
                    blockedCallIds.add(event.getCallId());
                    event.getTargetsList().forEach(target -> blockedCallIds.add(target.getCallId()));
                } else {
                    iterator.remove();
                    events.add(event);
                    releasedSequences.put(event.getCallId(), event.getSequence());
                }
            }
        } while (events.size() > previousCount);
    }

    private boolean isWaitingForSource(Event event) {
        return event.getType() == EventType.CALL_JOINED
                && event.getSourcesList().stream()
                        .anyMatch(source ->
                                releasedSequences.getOrDefault(source.getCallId(), 0L) < source.getLastSequence());
    }

    /** The feed group exists only so that owners learn its leader. */
    static class EmptyStateMachine implements StateMachine {
        @Override
        public void applyEntry(long index, long term, ByteString payload) {}

        @Override
        public Supplier<ByteString> captureSnapshot() {
            return ByteString::empty;
        }

        @Override
        public void restoreSnapshot(long index, ByteString content) {}
    }
}
