package io.callswitch.feed.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.callswitch.feed.CallScript;
import io.callswitch.feed.codec.EventHeader;
import io.callswitch.feed.codec.ReleasedEvents;
import io.callswitch.feed.proto.SequencerState;
import io.callswitch.protocol.PublicationReader;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SequencerTest {
    private static final int MAX_ENTRY_BYTES = 200;

    private final CallScript script = new CallScript(4);
    private final Sequencer sequencer = new Sequencer(SequencerState.getDefaultInstance());
    private final List<ByteString> released = new ArrayList<>();

    @Test
    void holdsJoinAndDescendantsWhileOtherCallsOfTheShardAreReleased() {
        script.splitCall(script.joinCalls(script.createCall(0), script.createCall(1)));
        String unrelatedCallId = script.createCall(0);

        takeShard(0, Long.MAX_VALUE);
        assertThat(released).hasSize(2);
        assertThat(CallScript.parseEvent(released.getLast()).getCallId()).isEqualTo(unrelatedCallId);
        assertThat(sequencer.getHeldEventCount()).isEqualTo(5);

        takeShard(1, Long.MAX_VALUE);
        script.assertDelivered(released);
        assertThat(sequencer.getHeldBytes()).isZero();
    }

    @Test
    void holdsCorrectionWhileTheCallOfItsHangupIsHeld() {
        String joinedId = script.joinCalls(script.createCall(0), script.createCall(1));
        script.endCall(joinedId);
        script.correctBill(joinedId);

        takeShard(0, Long.MAX_VALUE);
        assertThat(released).hasSize(1);

        takeEntries(new Sequencer(sequencer.captureState()), script.getEntries(1, 0, 1), Long.MAX_VALUE, released);
        script.assertDelivered(released);
        assertThat(released.getLast()).isEqualTo(script.getEvents().getLast());
    }

    @Test
    void holdsJoinWhoseSourceIsTakenButItselfHeld() {
        String firstTarget = script.joinCalls(script.createCall(1), script.createCall(2));
        script.joinCalls(script.createCall(0), firstTarget);

        takeShard(1, Long.MAX_VALUE);
        takeShard(0, Long.MAX_VALUE);
        assertThat(released).hasSize(2);

        takeShard(2, Long.MAX_VALUE);
        script.assertDelivered(released);
    }

    @Test
    void fullQueueDoesNotDeadlockShardsThatWaitForEachOther() {
        String sourceInShard0 = script.createCall(0);
        String sourceInShard1 = script.createCall(1);
        script.joinCalls(script.createCall(0), sourceInShard1);
        script.joinCalls(script.createCall(1), sourceInShard0);

        assertThat(takeShard(0, 0).isJoin()).isTrue();
        assertThat(sequencer.getLastIndex(0)).isEqualTo(script.getLastIndex(0) - 1);
        assertThat(takeShard(1, 0)).isNull();
        assertThat(takeShard(0, 0)).isNull();
        script.assertDelivered(released);
    }

    @Test
    void keepsNoStateForReleasedCalls() {
        script.runRandomActions(new SplittableRandom(1), 500);

        for (int shard = 0; shard < script.getShardCount(); shard++) {
            takeShard(shard, Long.MAX_VALUE);
        }
        assertThat(sequencer.captureState().toBuilder()
                        .clearShards()
                        .clearLosses()
                        .build())
                .isEqualTo(SequencerState.getDefaultInstance());
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 100, 300, 2000, 1_000_000})
    void replicaRestoredAtEachStepReleasesTheSameOrder(long maxHoldbackBytes) {
        var random = new SplittableRandom(maxHoldbackBytes);
        script.runRandomActions(random, 3000);
        for (int step = 0;
                step < 100_000 && released.size() < script.getEvents().size();
                step++) {
            int shard = random.nextInt(script.getShardCount());
            long previousIndex =
                    Math.clamp(sequencer.getLastIndex(shard) + random.nextInt(-1, 2), 0, script.getLastIndex(shard));
            ByteString entries = script.getEntries(shard, previousIndex, random.nextInt(1, 30));
            var restored = new Sequencer(sequencer.captureState());
            List<ByteString> restoredReleased = new ArrayList<>();
            int previousCount = released.size();

            takeEntries(sequencer, entries, maxHoldbackBytes, released);
            takeEntries(restored, entries, maxHoldbackBytes, restoredReleased);

            assertThat(restoredReleased).isEqualTo(released.subList(previousCount, released.size()));
            assertThat(restored.captureState()).isEqualTo(sequencer.captureState());
            assertThat(sequencer.getHeldBytes()).isLessThan(maxHoldbackBytes + MAX_ENTRY_BYTES);
        }
        script.assertDelivered(released);
    }

    /** Returns the first refused event, or null. */
    private static EventHeader takeEntries(
            Sequencer target, ByteString entries, long maxHoldbackBytes, List<ByteString> events) {
        var entry = new PublicationReader(entries);
        var block = new ReleasedEvents(entry.getEventArray());
        EventHeader refusedEvent = null;
        while (entry.readEntry()) {
            EventHeader result = target.takeEntry(entry, maxHoldbackBytes, block);
            refusedEvent = refusedEvent == null ? result : refusedEvent;
        }
        events.addAll(block.toBatch(1, ByteString.EMPTY).getEvents());
        return refusedEvent;
    }

    private EventHeader takeShard(int shard, long maxHoldbackBytes) {
        return takeEntries(
                sequencer,
                script.getEntries(shard, sequencer.getLastIndex(shard), Integer.MAX_VALUE),
                maxHoldbackBytes,
                released);
    }
}
