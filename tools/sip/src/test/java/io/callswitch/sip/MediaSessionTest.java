package io.callswitch.sip;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.sip.MediaSession.Purpose;
import io.callswitch.trunk.Directive;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Three endpoints are paired, muted and moved at random, while signals and directives are delayed and directives are skipped. */
class MediaSessionTest {
    private static final int SEED_COUNT = 2000;
    private static final int STEP_COUNT = 120;
    private static final int MAX_SETTLING_ROUND_COUNT = 40;

    private SplittableRandom random;
    private List<Endpoint> endpoints;
    private long idCount;

    @Test
    void connectsExactlyThePairedEndpointsAfterAnyInterleaving() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            random = new SplittableRandom(seed);
            endpoints = List.of(new Endpoint("a"), new Endpoint("b"), new Endpoint("c"));
            endpoints.get(random.nextInt(3)).refusesToOffer = random.nextBoolean();
            for (int step = 0; step < STEP_COUNT; step++) {
                runRandomStep(endpoints.get(random.nextInt(3)));
            }
            for (int round = 0; round < MAX_SETTLING_ROUND_COUNT; round++) {
                runRound(/* expiresOffers= */ round % 10 == 9);
            }
            long settledIdCount = idCount;
            runRound(/* expiresOffers= */ true);

            assertThat(idCount).as("the descriptions of seed %d", seed).isEqualTo(settledIdCount);
            for (Endpoint endpoint : endpoints) {
                Endpoint peer = endpoint.peer;
                assertThat(endpoint.findDestinationPort())
                        .as("the audio of %s in seed %d", endpoint.legId, seed)
                        .isEqualTo(peer == null || endpoint.muted ? 0 : peer.port);
            }
        }
    }

    private void runRandomStep(Endpoint endpoint) {
        switch (random.nextInt(24)) {
            case 0, 1 -> pairEndpoints(endpoint, endpoints.get(random.nextInt(3)));
            case 2 -> endpoint.muted = !endpoint.muted;
            case 3 -> endpoint.changePort();
            case 4 -> endpoint.reconcileSession(/* mayWait= */ false);
            case 5 -> endpoint.completeInvite(/* collides= */ true);
            case 6, 7, 8, 9, 10, 11 -> endpoint.saveSignal();
            case 12, 13, 14, 15, 16, 17 -> endpoint.receiveDirective();
            default -> endpoint.completeInvite(/* collides= */ false);
        }
    }

    private void runRound(boolean expiresOffers) {
        for (Endpoint endpoint : endpoints) {
            while (!endpoint.signals.isEmpty()) {
                endpoint.saveSignal();
            }
            endpoint.receiveDirective();
            endpoint.completeInvite(/* collides= */ false);
            endpoint.reconcileSession(!expiresOffers);
        }
    }

    private void pairEndpoints(Endpoint first, Endpoint second) {
        endpoints.forEach(endpoint -> endpoint.peer = null);
        if (!first.equals(second)) {
            first.peer = second;
            second.peer = first;
        }
    }

    private final class Endpoint {
        final String legId;
        final Queue<String> signals = new ArrayDeque<>();
        final MediaSession session =
                new MediaSession(signals::add, () -> Long.toHexString(++idCount), "c=IN IP4 192.0.2.1", 1);
        int port = 10 + (int) ++idCount % 60_000;
        boolean refusesToOffer;
        boolean muted;
        Endpoint peer;
        String savedMedia = "";
        Sdp receivedSdp;
        MediaSession.Invite invite;
        MediaSession.Snapshot beforeInvite;

        Endpoint(String legId) {
            this.legId = legId;
            savedMedia = session.takeInitialOffer(createOffer());
            reconcileSession(/* mayWait= */ false);
        }

        int findDestinationPort() {
            return receivedSdp.receives()
                    ? Integer.parseInt(receivedSdp.audioLines().getFirst().split(" ", -1)[1])
                    : 0;
        }

        void changePort() {
            if (invite == null && !session.hasPendingOffer()) {
                port = 10 + (int) ++idCount % 60_000;
                session.takeOffer(createOffer(), Purpose.CONNECT);
                reconcileSession(/* mayWait= */ true);
            }
        }

        void saveSignal() {
            savedMedia = signals.isEmpty() ? savedMedia : signals.remove();
        }

        void receiveDirective() {
            var other = peer == null ? null : new Directive.Peer(peer.legId, Map.of(), peer.savedMedia, peer.muted);
            session.applyDirective(
                    legId,
                    new Directive(Directive.State.CONNECT, "", "", "", Map.of(), savedMedia, other, muted, "", 0));
            reconcileSession(/* mayWait= */ true);
        }

        void completeInvite(boolean collides) {
            if (invite == null) {
                return;
            }
            String offer = invite.offer();
            invite = null;
            if (collides || (offer == null && refusesToOffer)) {
                session.failInvite(beforeInvite, collides);
            } else if (offer == null) {
                session.takeOffer(createOffer(), session.hasPeer() ? Purpose.CONNECT : Purpose.SILENCE);
            } else {
                receivedSdp = Sdp.parseText(offer);
                session.takeAnswer(createOffer().restrictDirection(receivedSdp.receives(), receivedSdp.sends()));
            }
            reconcileSession(/* mayWait= */ true);
        }

        void reconcileSession(boolean mayWait) {
            String answer = session.hasPendingOffer() ? session.pollAnswer(mayWait) : null;
            receivedSdp = answer == null ? receivedSdp : Sdp.parseText(answer);
            if (invite == null && !session.hasPendingOffer()) {
                beforeInvite = session.createSnapshot();
                invite = session.pollInvite();
            }
        }

        private Sdp createOffer() {
            return Sdp.parseText("c=IN IP4 192.0.2.2\nm=audio " + port + " RTP/AVP 0\n");
        }
    }
}
