package io.callswitch.network;

import io.callswitch.network.proto.Payload;
import io.callswitch.network.proto.Probe;
import io.callswitch.network.proto.Route;
import io.callswitch.network.proto.RoutingMessage;
import io.callswitch.runtime.Environment;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Selects the path of the messages to one node: the direct link, or a relay while that link is cut or congested. A null relay id is the direct path. */
final class PeerRoute {
    /** A peer that resumes from a pause answers on every path at once, so its direct answer gets this long to arrive. */
    private static final long RELAY_DELAY_MICROS = 20_000;

    private static final int RELAY_TIMEOUT_TICKS = 4;

    /** The consecutive ticks in which the direct link must answer before it is used again. */
    private static final int RETURN_TICKS = 10;

    /** After this many ticks without a relay, the peer is probably down, and the search repeats at this interval. */
    private static final int SEARCH_TICKS = 10;

    /** The probes of two ticks. A direct link that answers only older ones is slower than the relay. */
    private static final int RECENT_PROBE_COUNT = 4;

    /** A congested link answers promptly once its traffic has left, so only returning that traffic shows whether it has recovered. */
    private static final int CONGESTION_HOLD_TICKS = 200;

    private static final int MAX_HELD_BYTES = 1 << 20;

    final String peerId;
    final InactivityDetector inactivity = new InactivityDetector();
    final InboundOrder inboundOrder = new InboundOrder();

    /** The peer's site, or null unless it is distant. */
    @Nullable
    String distantSite;

    private final CongestionDetector congestion = new CongestionDetector();
    private final Environment environment;
    private final Listener listener;
    private final List<Payload> heldPayloads = new ArrayList<>();
    private Route route;
    private @Nullable String relayId;
    private long probeNumber;
    private int ticksSinceRelayAnswer;
    private int ticksSinceDirectAnswer;
    private int answeredTicks;
    private int remainingHoldTicks;
    private int heldBytes;

    /** The probe that follows the relay's last payload, or 0. Until its answer, payloads are held, since they would overtake those. */
    private long lastRelayProbeNumber;

    /** The owner of all routes. */
    interface Listener {
        List<String> selectRelayCandidates(Predicate<PeerRoute> filter);

        /** {@code lossless} is false if messages on the previous path may have been lost. */
        void onRouteChanged(PeerRoute route, boolean lossless);
    }

    /** {@code environment} has the direct network. */
    PeerRoute(String peerId, Environment environment, Listener listener) {
        this.peerId = peerId;
        this.environment = environment;
        this.listener = listener;
        this.route = Route.newBuilder()
                .setIncarnation(environment.scheduler().getRandom().nextLong())
                .build();
    }

    @Nullable
    String getRelayId() {
        return relayId;
    }

    /** Sends {@code payload} over the current route. */
    void sendPayload(Payload payload) {
        if (lastRelayProbeNumber == 0) {
            sendMessage(relayId, RoutingMessage.newBuilder().setPayload(payload));
            return;
        }
        heldPayloads.add(payload);
        heldBytes += payload.getSerializedSize();
        if (heldBytes >= MAX_HELD_BYTES) {
            changeRoute(null, /* lossless= */ false);
        }
    }

    void onTick() {
        inactivity.onTick();
        if (relayId != null) {
            checkRelay();
            return;
        }
        int overdueTicks = inactivity.getOverdueTicks();
        boolean due = overdueTicks <= SEARCH_TICKS || overdueTicks % SEARCH_TICKS == 0;
        if (due && (overdueTicks > 0 || !inboundOrder.acceptsDirectMessages())) {
            sendProbe(null);
        }
        if (due && overdueTicks > 1) {
            listener.selectRelayCandidates(_ -> true).forEach(this::sendProbe);
        }
        checkCongestion();
    }

    void handleProbe(@Nullable String probeRelayId, Probe probe) {
        sendMessage(probeRelayId, RoutingMessage.newBuilder().setAnsweredProbeNumber(probe.getNumber()));
        if (probe.getRequestsRelay() && probeRelayId != null && relayId == null) {
            changeRoute(probeRelayId, /* lossless= */ false);
        } else if (probe.getRequestsRelay()) {
            answeredTicks = 0;
        }
    }

    void handleAnswer(@Nullable String answerRelayId, long answeredNumber) {
        if (answerRelayId == null) {
            congestion.recordAnswer(answeredNumber);
            ticksSinceDirectAnswer = probeNumber - answeredNumber < RECENT_PROBE_COUNT ? 0 : ticksSinceDirectAnswer;
        } else if (answerRelayId.equals(relayId)) {
            ticksSinceRelayAnswer = 0;
            if (answeredNumber == lastRelayProbeNumber) {
                changeRoute(null, /* lossless= */ true);
            }
        } else if (relayId == null) {
            environment.scheduler().schedule(RELAY_DELAY_MICROS, () -> {
                if (relayId == null && (inactivity.getOverdueTicks() > 0 || congestion.isCongested())) {
                    remainingHoldTicks = congestion.isCongested() ? CONGESTION_HOLD_TICKS : 0;
                    changeRoute(answerRelayId, /* lossless= */ false);
                }
            });
        }
    }

    /** Returns to the direct link once the relay has delivered its payloads. */
    void leaveRelay() {
        if (relayId != null && lastRelayProbeNumber == 0) {
            remainingHoldTicks = 0;
            sendProbe(relayId);
            lastRelayProbeNumber = probeNumber;
        }
    }

    /** Gives up the relay at once, and searches for another one if the direct link is still inactive. */
    void abandonRelay() {
        changeRoute(null, /* lossless= */ false);
        if (inactivity.getOverdueTicks() > 0) {
            listener.selectRelayCandidates(_ -> true).forEach(this::sendProbe);
        }
    }

    /** The silence of a paused peer is no congestion, so its backlog gets the whole time of a new probe. */
    private void checkCongestion() {
        String site = distantSite;
        if (site == null || !inactivity.isBusy()) {
            congestion.reset();
            return;
        }
        if (congestion.onTick()) {
            sendProbe(null);
            congestion.recordProbe(probeNumber);
        }
        if (congestion.isCongested()) {
            // A relay in either end's site would use the same link.
            listener.selectRelayCandidates(other -> other.distantSite != null && !other.distantSite.equals(site))
                    .forEach(this::sendProbe);
        }
    }

    private void checkRelay() {
        remainingHoldTicks = Math.max(0, remainingHoldTicks - 1);
        answeredTicks = ticksSinceDirectAnswer++ <= 1 && remainingHoldTicks == 0 ? answeredTicks + 1 : 0;
        if (++ticksSinceRelayAnswer > RELAY_TIMEOUT_TICKS) {
            abandonRelay();
        } else if (answeredTicks >= RETURN_TICKS) {
            leaveRelay();
        } else if (lastRelayProbeNumber == 0) {
            sendProbe(null);
            sendProbe(relayId);
        }
    }

    private void changeRoute(@Nullable String newRelayId, boolean lossless) {
        relayId = newRelayId;
        route = route.toBuilder()
                .setVersion(route.getVersion() + 1)
                .setRelayed(newRelayId != null)
                .build();
        ticksSinceRelayAnswer = 0;
        answeredTicks = 0;
        remainingHoldTicks = newRelayId == null ? 0 : remainingHoldTicks;
        congestion.reset();
        lastRelayProbeNumber = 0;
        // Announces the route before its first payload.
        sendProbe(newRelayId);
        heldPayloads.forEach(this::sendPayload);
        heldPayloads.clear();
        heldBytes = 0;
        listener.onRouteChanged(this, lossless);
    }

    private void sendProbe(@Nullable String probeRelayId) {
        boolean requestsRelay = relayId != null
                && Objects.equals(probeRelayId, relayId)
                && (inactivity.getOverdueTicks() > 0 || remainingHoldTicks > 0);
        sendMessage(
                probeRelayId,
                RoutingMessage.newBuilder()
                        .setProbe(Probe.newBuilder().setNumber(++probeNumber).setRequestsRelay(requestsRelay)));
    }

    private void sendMessage(@Nullable String messageRelayId, RoutingMessage.Builder message) {
        if (messageRelayId != null) {
            message.setDestinationId(peerId);
        }
        environment
                .network()
                .send(
                        Objects.requireNonNullElse(messageRelayId, peerId),
                        RoutedNetwork.CHANNEL,
                        message.setRoute(route).build());
    }
}
