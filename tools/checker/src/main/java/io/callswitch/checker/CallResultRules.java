package io.callswitch.checker;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Checks release, abandonment and queue changes, in the cases that the events alone make certain. */
final class CallResultRules {
    private final Findings findings;
    private final IdMap<Party> parties = new IdMap<>();

    CallResultRules(Findings findings) {
        this.findings = findings;
    }

    /** {@code call} already has the legs that remain after {@code event}. */
    void applyEvent(CallModel call, Event event) {
        // All events of one action have the same time.
        if (call.requiredEndTime != null && !call.requiredEndTime.equals(event.time())) {
            findings.report(Rule.LEG_NOT_RELEASED, event + " follows a hangup that left a dialed leg alone");
            call.requiredEndTime = null;
        }
        switch (event.type()) {
            case "call.created", "call.joined" -> startCall(call, event);
            case "leg.created" -> getParty(event.legId()).dialed = true;
            case "call.split" -> getParty(event.legId()).dialed = false;
            case "leg.role_changed" ->
                getParty(event.legId()).role = event.data().role();
            case "leg.answered" -> answerOthers(call, event.legId(), event);
            case "leg.hangup" -> removeParty(call, event);
            case "call.enqueued" -> startStay(call, event);
            case "call.dequeued" -> checkStay(call, event);
            default -> {}
        }
    }

    /** Returns whether the leg is a dialed party outside a conference, which the hangup of its only peer would release. */
    boolean isReleasedByPeer(CallModel call, String legId) {
        Party party = parties.findValue(legId);
        return party != null
                && party.dialed
                && !call.releaseCauses.isKeptAlone(legId)
                && !party.everEnqueued
                && !call.conference;
    }

    private void startCall(CallModel call, Event event) {
        call.queue = event.queue();
        call.conference = event.data().conferenceId() != null;
        event.data().legs().forEach(leg -> getParty(Objects.requireNonNull(leg.legId())).role = leg.role());
        Event.Data stay = event.data().queueStay();
        startWait(call, stay == null ? null : stay.legId());
        if (stay != null && event.data().reason().equals("bridge") && call.legIds.size() == 2) {
            event.data().legs().stream()
                    .filter(leg -> leg.answeredAt() != null)
                    .map(leg -> Objects.requireNonNull(leg.legId()))
                    .filter(legId -> !getParty(legId).everEnqueued)
                    .forEach(legId -> answerOthers(call, legId, event));
        }
    }

    /** In a conference, the leg may be a monitor, who answers nobody. */
    private static void answerOthers(CallModel call, String legId, Event event) {
        if (!call.stayAnswered && !call.conference && call.waitingLegId != null && !call.waitingLegId.equals(legId)) {
            call.stayAnswered = true;
            call.stayAnsweredAtMicros = Math.max(event.getTimeMicros(), event.getOccurredAtMicros());
        }
    }

    private void removeParty(CallModel call, Event event) {
        Party party = Objects.requireNonNullElseGet(parties.removeValue(event.legId()), Party::new);
        long endedAtMicros = Event.toMicros(event.data().endedAt());
        if (party.releaseTime != null
                && !party.releaseTime.equals(event.time())
                && endedAtMicros > party.aloneAtMicros) {
            findings.report(
                    Rule.LEG_NOT_RELEASED, event + " ends a dialed leg that was left alone at " + party.releaseTime);
        }
        String reason = event.data().reason();
        boolean followsDeparture = reason.equals("peer_hangup") || reason.equals("blind_transfer");
        if (reason.equals("park") || (followsDeparture && call.releaseCauses.isKeptAlone(event.legId()))) {
            findings.report(
                    Rule.KEPT_LEG_RELEASED, event + " releases a leg that must stay, with the reason " + reason);
        }
        // A delayed hangup or deadline can precede the answer.
        if (event.legId().equals(call.waitingLegId)
                && (event.signalSequence() != 0 || !event.data().estimated())
                && endedAtMicros < call.stayAnsweredAtMicros) {
            call.stayAnswered = false;
        }
        boolean talked =
                event.data().answeredAt() != null && event.data().reason().equals("hangup");
        if (talked && !ReleaseCauses.isInaudible(party.role) && call.legIds.size() == 1) {
            requireRelease(call, call.legIds.iterator().next(), event);
        }
    }

    /** A peer is not alone before the call's creation or last departure, so its own hangup before that time may end it instead. */
    private void requireRelease(CallModel call, String peerLegId, Event hangup) {
        Party peer = getParty(peerLegId);
        if (!peer.dialed || call.releaseCauses.isKeptAlone(peerLegId) || call.isWaiting(peerLegId)) {
            return;
        }
        peer.aloneAtMicros = call.releaseCauses.getConnectedThroughMicros();
        if (Event.toMicros(hangup.data().endedAt()) < peer.aloneAtMicros) {
            peer.releaseTime = hangup.time();
        } else {
            call.requiredEndTime = hangup.time();
        }
    }

    private void startStay(CallModel call, Event event) {
        if (call.complete
                && !event.queue().equals(call.queue)
                && (!event.otherQueue().equals(call.queue) || event.data().call() == null)) {
            findings.report(
                    Rule.QUEUE_CHANGE_INCOMPLETE, event + " lacks data.call or other_queue \"" + call.queue + "\"");
        }
        call.queue = event.queue();
        startWait(call, event.data().legId());
    }

    private void startWait(CallModel call, @Nullable String legId) {
        call.waitingLegId = legId;
        call.stayAnswered = false;
        if (call.waitingLegId != null) {
            getParty(call.waitingLegId).everEnqueued = true;
        }
    }

    private void checkStay(CallModel call, Event event) {
        if (event.data().abandoned() && call.stayAnswered) {
            findings.report(Rule.ANSWERED_STAY_ABANDONED, event + " abandons a stay that another party had answered");
        }
    }

    private Party getParty(String legId) {
        return parties.obtainValue(legId, Party::new);
    }

    /** What these rules know of one live leg. */
    private static final class Party {
        boolean dialed;
        boolean everEnqueued;
        String role = "";

        /** The time of an action that must release the leg, unless the leg ends by {@code aloneAtMicros}. */
        @Nullable
        String releaseTime;

        long aloneAtMicros;
    }
}
