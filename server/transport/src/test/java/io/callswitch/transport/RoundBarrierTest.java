package io.callswitch.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two nodes that follow each other, on a manual clock. Markers arrive at once. */
class RoundBarrierTest {
    private static final long INTERVAL_MICROS = 3_000;

    private final List<Node> nodes = new ArrayList<>();
    private long nowMicros = 1_000 * INTERVAL_MICROS;
    private final Node first = new Node();
    private final Node second = new Node();

    @Test
    void idleNodesSyncAtOnce() {
        first.runRound(/* hasEntries= */ true, /* hasRequests= */ true);

        assertThat(first.barrier.tryPass()).isTrue();
        assertThat(second.barrier.tryPass()).isTrue();
    }

    @Test
    void busyNodesSyncOnceAfterBothRounds() {
        runBusyRounds();

        first.runRound(true, false);
        assertThat(first.barrier.tryPass()).isFalse();
        assertThat(second.barrier.tryPass()).isFalse();

        second.runRound(true, false);
        assertThat(nodes).allMatch(node -> node.barrier.tryPass()).noneMatch(node -> node.barrier.tryPass());
    }

    @Test
    void anEmptyRoundEndsTheWaitAndIsNotAwaitedAgain() {
        runBusyRounds();

        first.runRound(true, false);
        second.runRound(false, false);
        assertThat(first.barrier.tryPass()).isTrue();

        nowMicros += INTERVAL_MICROS;
        first.runRound(true, false);
        assertThat(first.barrier.tryPass()).isTrue();
    }

    @Test
    void anUnresponsivePeerDelaysOnlyOneSync() {
        runBusyRounds();

        first.runRound(true, false);
        assertThat(first.barrier.getDeadlineMicros()).isLessThan(first.pacer.getDeadlineMicros());
        nowMicros = first.barrier.getDeadlineMicros() - 1;
        assertThat(first.barrier.tryPass()).isFalse();
        nowMicros++;
        assertThat(first.barrier.tryPass()).isTrue();

        nowMicros = first.pacer.getDeadlineMicros();
        first.runRound(true, false);
        assertThat(first.barrier.tryPass()).isTrue();
    }

    @Test
    void theSyncWaitsForTheEntriesOfForwardedRequests() {
        runBusyRounds();

        second.runRound(true, false);
        first.runRound(true, true);
        assertThat(first.barrier.tryPass()).isFalse();
        assertThat(second.barrier.needsLateRelease()).isTrue();

        second.barrier.sendMarkers(/* late= */ true);
        assertThat(nodes).allMatch(node -> node.barrier.tryPass());
    }

    @Test
    void requestsThatPrecedeTheRoundNeedNoLateRelease() {
        runBusyRounds();

        first.runRound(true, true);
        assertThat(second.barrier.needsLateRelease()).isFalse();

        second.runRound(true, false);
        assertThat(nodes).allMatch(node -> node.barrier.tryPass());
    }

    @Test
    void aJoinFromAnotherSetOfReplicasGetsItsOwnSync() {
        runBusyRounds();
        nodes.forEach(node -> node.runRound(true, false));
        assertThat(nodes).allMatch(node -> node.barrier.tryPass());

        first.barrier
                .createLink(_ -> {})
                .onMarkerReceived(new RoundMarker(
                        first.pacer.getRoundTime(),
                        0,
                        /* requestsRelease= */ true,
                        /* awaitsRelease= */ false,
                        /* released= */ false));
        assertThat(first.barrier.needsLateRelease()).isTrue();
        first.barrier.setPhase(RoundBarrier.Phase.RELEASING);
        first.link.onReplicationSent();
        first.barrier.sendMarkers(/* late= */ true);

        assertThat(nodes).allMatch(node -> node.barrier.tryPass());
    }

    @Test
    void onlyOneFollowerSyncsALockSeparately() {
        List<RoundMarker> markers = new ArrayList<>();
        first.barrier
                .createLink(_ -> {})
                .onMarkerReceived(new RoundMarker(
                        nowMicros, 0, /* requestsRelease= */ true, /* awaitsRelease= */ false, /* released= */ false));
        first.barrier.setPhase(RoundBarrier.Phase.RELEASING);
        first.barrier.createLink(markers::add).onReplicationSent();
        first.barrier.createLink(markers::add).onReplicationSent();

        first.barrier.sendMarkers(/* late= */ true);

        assertThat(markers).hasSize(1);
    }

    @Test
    void alignsOnTheReferenceWhateverTheWallClockShows() {
        for (long skewMicros : new long[] {0, 70_000, -3_600_000_000L, 0}) {
            second.skewMicros = skewMicros;
            // Each direction takes 100 microseconds, and a busy thread delays first the reply and then the request.
            second.clock.addSample(first.clock.getTimeMicros() - 5_000, 5_100);
            second.clock.addSample(first.clock.getTimeMicros() - 100, 5_100);

            assertThat(Math.abs(second.clock.getTimeMicros() - first.clock.getTimeMicros()))
                    .isLessThanOrEqualTo(skewMicros == 0 ? 0 : 50);
        }
    }

    private void runBusyRounds() {
        for (int count = 0; count < 20; count++) {
            nodes.forEach(node -> node.runRound(true, false));
            assertThat(nodes).allMatch(node -> node.barrier.tryPass());
            nowMicros += INTERVAL_MICROS;
        }
    }

    private final class Node {
        long skewMicros;
        final RoundClock clock = new RoundClock(
                () -> nowMicros, () -> nowMicros + skewMicros, RoundIntervals.createFixed(INTERVAL_MICROS));
        final RoundPacer pacer = new RoundPacer(clock, 0);
        final RoundBarrier barrier = new RoundBarrier(clock, pacer);
        final int peerIndex = 1 - nodes.size();
        final RoundBarrier.Link link =
                barrier.createLink(marker -> nodes.get(peerIndex).link.onMarkerReceived(marker));

        Node() {
            nodes.add(this);
        }

        void runRound(boolean hasEntries, boolean hasRequests) {
            pacer.requestRound();
            assertThat(pacer.tryStartRound()).isTrue();
            barrier.setPhase(RoundBarrier.Phase.READING);
            if (hasRequests) {
                link.onRequestSent();
            }
            pacer.closeRound();
            barrier.setPhase(RoundBarrier.Phase.RELEASING);
            if (hasEntries) {
                link.onReplicationSent();
            }
            barrier.sendMarkers(/* late= */ false);
        }
    }
}
