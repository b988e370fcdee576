package io.callswitch.checker;

import java.util.List;

/** Checks that each leg and activity of a call opens once and closes once, before the call ends. */
final class CallContentRules {
    private final Findings findings;
    private final List<LegUpdate> legUpdates;

    /** {@code legUpdates} receives what an event means for the {@link LegLedger}, which a later stage owns. */
    CallContentRules(Findings findings, List<LegUpdate> legUpdates) {
        this.findings = findings;
        this.legUpdates = legUpdates;
    }

    void applyEvent(CallModel call, Event event) {
        if (event.sequence() == 1) {
            call.releaseCauses.applyFirstEvent(event);
        } else if (event.type().equals("leg.role_changed")) {
            call.releaseCauses.setRole(event.legId(), event.data().role());
        } else if (event.type().equals("leg.updated")) {
            call.releaseCauses.applyUpdate(event);
        } else if (event.type().equals("leg.created")) {
            call.releaseCauses.setKeptAlone(event.legId(), event.data().keepAlone());
        }
        switch (event.type()) {
            case "call.created", "call.joined", "leg.created" -> addLegs(call, event);
            case "playback.started", "gather.started", "recording.started", "call.enqueued" ->
                openActivity(call, event);
            case "playback.finished", "gather.finished", "recording.stopped", "call.dequeued" ->
                closeActivity(call, event);
            case "call.ended" -> checkNothingOpen(call, event);
            default -> {}
        }
        if (!event.legId().isEmpty()) {
            applyLegEvent(call, event);
        }
    }

    private void applyLegEvent(CallModel call, Event event) {
        String legId = event.legId();
        if (call.complete && !call.hasLeg(legId)) {
            findings.report(
                    Rule.LEG_NOT_IN_CALL, event + " names leg " + legId + ", which has hung up or is elsewhere");
            return;
        }
        ReleaseCauses.Cause hangupCause =
                event.type().equals("leg.hangup") ? call.releaseCauses.applyHangup(event) : null;
        if (hangupCause != null) {
            call.removeLeg(legId);
        }
        long version = call.getVersion();
        legUpdates.add(new LegUpdate(
                legId, (legs, commandNumber) -> legs.applyEvent(event, version, commandNumber, hangupCause)));
    }

    private void addLegs(CallModel call, Event event) {
        CallModel.Split split = call.pendingSplit;
        if (split != null) {
            call.pendingSplit = null;
            claimActivities(call, split, event);
        }
        if (!event.legId().isEmpty() && !event.type().equals("call.joined")) {
            call.legIds.add(event.legId());
            legUpdates.add(new LegUpdate(event.legId(), (legs, _) -> legs.createLeg(event)));
        }
        if (!call.complete) {
            call.legIds.forEach(
                    legId -> legUpdates.add(new LegUpdate(legId, (legs, _) -> legs.permitUnknownPlaybacks(legId))));
        }
        call.activities.forEach((activity, legId) -> addListeners(call, activity, legId));
    }

    private void claimActivities(CallModel call, CallModel.Split split, Event event) {
        for (Activity activity : event.data().listOpenActivities()) {
            String legId = split.unclaimedActivities().remove(activity);
            if (legId != null) {
                call.activities.put(activity, legId);
            } else if (call.complete) {
                findings.report(Rule.ACTIVITY_REPEATED, event + " inherits " + activity + ", which is not available");
            }
        }
        split.pendingTargetIds().remove(event.callId());
        if (split.pendingTargetIds().isEmpty() && !split.unclaimedActivities().isEmpty()) {
            findings.report(
                    Rule.ACTIVITY_NOT_CLOSED,
                    event + " completes a split that drops "
                            + split.unclaimedActivities().keySet());
        }
    }

    private void openActivity(CallModel call, Event event) {
        Activity activity = event.data().getActivity();
        if (call.activities.put(activity, event.legId()) != null) {
            findings.report(Rule.ACTIVITY_REPEATED, event + " opens " + activity + " again");
        }
        addListeners(call, activity, event.legId());
    }

    private void closeActivity(CallModel call, Event event) {
        Activity activity = event.data().getActivity();
        if (call.activities.remove(activity) == null && call.complete) {
            findings.report(Rule.ACTIVITY_REPEATED, event + " closes " + activity + ", which is not open");
        }
    }

    private void addListeners(CallModel call, Activity activity, String activityLegId) {
        if (!activity.kind().equals(Activity.PLAYBACK)) {
            return;
        }
        for (String legId : call.legIds) {
            if (activityLegId.isEmpty() || activityLegId.equals(legId)) {
                legUpdates.add(new LegUpdate(legId, (legs, _) -> legs.addAudiblePlayback(legId, activity.id())));
            }
        }
    }

    private void checkNothingOpen(CallModel call, Event event) {
        if (!call.legIds.isEmpty()) {
            findings.report(Rule.HANGUP_MISSING, event + " precedes the hangup of " + call.legIds);
        }
        if (!call.activities.isEmpty()) {
            findings.report(Rule.ACTIVITY_NOT_CLOSED, event + " leaves open " + call.activities.keySet());
        }
    }
}
