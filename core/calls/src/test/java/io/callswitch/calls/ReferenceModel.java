package io.callswitch.calls;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/**
 * The documented behavior of calls as mutable objects, sharing no code with the engine. It predicts each command's error
 * code, each event's call, type and leg, each call's state and each bill's end.
 */
final class ReferenceModel {
    private static final long NEVER = Long.MAX_VALUE;

    /** Each event as {@code "<call id> <sequence> <type> <leg id>"}. */
    final List<String> events = new ArrayList<>();

    final Map<String, ReferenceCall> calls = new LinkedHashMap<>();
    final Map<String, ReferenceLeg> legs = new LinkedHashMap<>();
    long nowMillis;

    /** The time of the cause of the current action's hangups. */
    private long causeMillis;

    static final class Rejection extends RuntimeException {
        Rejection(String code) {
            super(code, null, false, false);
        }
    }

    void createCall(JsonNode command) {
        ReferenceCall call = addCall();
        call.queue = command.path("queue").asString("");
        call.deadlineMillis = computeDeadline(command.path("max_duration_ms"));
        emitEvent(call, "call.created", addLeg(call, command).id);
    }

    void executeCommand(ReferenceCall call, JsonNode command) {
        requireActive(call);
        String legId = command.path("leg_id").asString("");
        ReferenceLeg leg = legs.get(legId);
        requireState(legId.isEmpty() || call.legs.contains(leg));
        String type = command.get("type").asString();
        switch (type) {
            case "answer", "hold", "unhold" -> requireState(changeLegState(leg, type));
            case "mute", "unmute" -> {
                requireState(leg.muted != type.equals("mute"));
                leg.muted = !leg.muted;
                emitEvent(call, "leg." + type + "d", legId);
            }
            case "dial" -> emitEvent(call, "leg.created", addLeg(call, command).id);
            case "hangup" -> endLegs(call, leg == null ? call.legs : List.of(leg));
            case "play" -> {
                emitEvent(call, "playback.started", legId);
                call.playbacks.put("p" + call.id.substring(1) + "-" + call.sequence, legId);
            }
            case "stop_playback" -> {
                String listener =
                        call.playbacks.remove(command.get("playback_id").asString());
                requireState(listener != null);
                emitEvent(call, "playback.finished", listener);
            }
            case "gather" -> {
                requireState(!leg.gathering);
                stopGather(leg);
                leg.gathering = true;
                leg.masked = command.path("sensitive").asBoolean(false);
                leg.everMasked |= leg.masked;
                leg.interDigitTimeoutMillis =
                        command.path("inter_digit_timeout_ms").asLong(Integer.MAX_VALUE);
                leg.digitDeadlineMillis = NEVER;
                leg.missingDigitCount = command.get("max_digits").asInt();
                leg.gatherDeadlineMillis = computeDeadline(command.get("timeout_ms"));
                emitEvent(call, "gather.started", legId);
            }
            case "stop_gather" -> {
                requireState(leg.gathering || leg.masked);
                stopGather(leg);
            }
            case "send_dtmf" -> emitEvent(call, "dtmf.sent", legId);
            case "start_recording" -> changeRecording(call, "none", "running", "started");
            case "pause_recording" -> changeRecording(call, "running", "paused", "paused");
            case "resume_recording" -> changeRecording(call, "paused", "running", "resumed");
            case "stop_recording" -> changeRecording(call, "running|paused", "none", "stopped");
            case "set_attributes" -> {
                command.get("attributes").forEachEntry(call.attributes::put);
                call.attributes.values().removeIf(JsonNode::isNull);
                emitEvent(call, "call.attributes_changed", "");
            }
            case "enqueue" -> {
                requireState(call.waitingLeg == null
                        || !call.queue.equals(command.get("queue").asString()));
                enqueueCall(
                        call,
                        ReferenceCall.selectCustomer(call.legs),
                        command.get("queue").asString());
            }
            case "dequeue" -> {
                requireState(call.enqueued);
                dequeueCall(call);
            }
            case "set_fallback" -> emitEvent(call, "fallback.set", "");
            case "set_role" -> {
                requireState(
                        call.conference && !leg.role.equals(command.get("role").asString()));
                boolean wasAudible = leg.isAudible();
                leg.role = command.get("role").asString();
                if (!wasAudible) {
                    call.endWaitIfAnswered(leg);
                }
                emitEvent(call, "leg.role_changed", legId);
            }
            case "blind_transfer" -> splitCall(call, leg, command);
            case "update_leg" -> {
                if (leg.keepAlone && !command.get("keep_alone").asBoolean()) {
                    call.connectedThroughMillis = Math.max(call.connectedThroughMillis, nowMillis);
                }
                leg.keepAlone = command.get("keep_alone").asBoolean();
                emitEvent(call, "leg.updated", legId);
            }
            case "park" -> {
                requireState(call.legs.size() > 1);
                splitCall(call, leg, command);
            }
            case "leave_conference" -> {
                requireState(call.conference);
                splitCall(call, leg, command);
            }
            default -> joinCalls(call, calls.get(command.get("other_call_id").asString()), command);
        }
    }

    void applySignal(ReferenceLeg leg, JsonNode signal, long occurredMillis) {
        if (leg.call == null || signal.get("signal_sequence").asInt() != leg.signalCount + 1) {
            return;
        }
        leg.signalCount++;
        boolean stale = leg.everMasked && !leg.masked && !signal.has("sequence");
        switch (signal.get("type").asString()) {
            case "hangup" -> endLegsAt(occurredMillis, leg.call, List.of(leg));
            case "speech" ->
                emitEvent(leg.call, leg.masked || stale ? "speech.transcribed X" : "speech.transcribed", leg.id);
            case "dtmf" -> {
                boolean terminator = signal.get("digit").asString().equals("#");
                emitEvent(leg.call, stale || (leg.masked && !terminator) ? "dtmf.received X" : "dtmf.received", leg.id);
                if (stale) {
                    return;
                }
                leg.digitDeadlineMillis = nowMillis + leg.interDigitTimeoutMillis;
                if (--leg.missingDigitCount == 0 || terminator) {
                    stopGather(leg);
                }
            }
            case "playback_finished" -> {
                String playbackId = signal.get("playback_id").asString();
                if (leg.call.playbacks.remove(playbackId, "") || leg.call.playbacks.remove(playbackId, leg.id)) {
                    emitEvent(leg.call, "playback.finished", leg.id);
                }
            }
            default -> {
                if (changeLegState(leg, signal.get("type").asString())) {
                    leg.signalMillis = nowMillis;
                }
            }
        }
    }

    void advanceTime(long millis) {
        nowMillis += millis;
        causeMillis = nowMillis;
        for (ReferenceCall call : calls.values()) {
            expireGathers(
                    call,
                    call.legs.stream().mapToLong(leg -> leg.ringDeadlineMillis).reduce(nowMillis, Math::min));
            for (long deadlineMillis : call.legs.stream()
                    .map(leg -> leg.ringDeadlineMillis)
                    .sorted()
                    .toList()) {
                if (deadlineMillis <= Math.min(nowMillis, call.deadlineMillis)) {
                    endLegsAt(
                            deadlineMillis,
                            call,
                            call.legs.stream()
                                    .filter(leg -> leg.ringDeadlineMillis == deadlineMillis)
                                    .toList());
                }
            }
            endLegsAt(call.deadlineMillis, call, call.deadlineMillis <= nowMillis ? call.legs : List.of());
            expireGathers(call, nowMillis);
        }
    }

    private void expireGathers(ReferenceCall call, long limitMillis) {
        call.legs.stream()
                .filter(leg -> Math.min(leg.gatherDeadlineMillis, leg.digitDeadlineMillis)
                        <= Math.min(limitMillis, call.deadlineMillis))
                .forEach(this::finishGather);
    }

    private boolean changeLegState(ReferenceLeg leg, String action) {
        String eventName = switch (leg.state + " " + action) {
            case "created ringing" -> "ringing";
            case "created answer", "ringing answer" -> "answered";
            case "answered hold" -> "held";
            case "held unhold" -> "unheld";
            default -> "";
        };
        if (eventName.isEmpty()) {
            return false;
        }
        leg.setUpMillis = action.endsWith("hold") ? leg.setUpMillis : nowMillis;
        leg.state = eventName.equals("unheld") ? "answered" : eventName;
        if (action.equals("answer")) {
            leg.ringDeadlineMillis = NEVER;
            leg.call.endWaitIfAnswered(leg);
        }
        emitEvent(leg.call, "leg." + eventName, leg.id);
        return true;
    }

    private void joinCalls(ReferenceCall addressed, ReferenceCall other, JsonNode command) {
        if (addressed.id.equals(other.id)) {
            throw new Rejection("invalid_request");
        }
        requireActive(other);
        List<ReferenceLeg> dropped = command.path("drop_leg_ids")
                .valueStream()
                .map(id -> legs.get(id.asString()))
                .toList();
        requireState(dropped.stream().allMatch(leg -> addressed.legs.contains(leg) || other.legs.contains(leg)));
        requireState(dropped.isEmpty()
                || (!dropped.containsAll(addressed.listTransferableLegs())
                        && !dropped.containsAll(other.listTransferableLegs())));
        if (!command.path("role").asString("participant").equals("participant")) {
            other.legs.forEach(leg -> leg.role = command.get("role").asString());
        }
        boolean otherListens = other.legs.stream().noneMatch(ReferenceLeg::isAudible);
        boolean addressedListens = addressed.legs.stream().noneMatch(ReferenceLeg::isAudible);
        boolean keepsOtherStay = other.getStayPriority() > addressed.getStayPriority();
        ReferenceCall peer = keepsOtherStay ? addressed : other;
        List<ReferenceLeg> peerLegs = List.copyOf(peer.legs);
        ReferenceCall target = addCall();
        target.inheritState(other, List.of());
        target.inheritState(addressed, addressed.legs);
        target.takeLegs(other, other.legs);
        target.playbacks.putAll(addressed.playbacks);
        target.playbacks.putAll(other.playbacks);
        target.conference = addressed.conference
                || other.conference
                || command.get("type").asString().equals("conference");
        target.partyConference = addressed.partyConference
                || other.partyConference
                || command.get("type").asString().equals("conference");
        target.bridged = !target.partyConference;
        target.recording = addressed.recording.equals("none") ? other.recording : addressed.recording;
        target.keepOnFailure = target.bridged && command.has("keep_on_failure");
        if (otherListens || addressedListens) {
            ReferenceCall supervised = otherListens ? addressed : other;
            target.partyConference = supervised.partyConference;
            target.bridged = supervised.bridged;
            target.keepOnFailure = supervised.keepOnFailure;
        }
        target.inheritStay(keepsOtherStay ? other : addressed, peer, peerLegs, dropped);
        emitEvent(target, "call.joined", "");
        target.legs.stream().filter(dropped::contains).toList().forEach(this::endLeg);
        finishPlaybacks(target, "");
        if (!addressed.recording.equals("none") && !other.recording.equals("none")) {
            emitEvent(target, "recording.stopped", "");
            if (other.recording.equals("paused") && addressed.recording.equals("running")) {
                changeRecording(target, "running", "paused", "paused");
            }
        }
        if (peer.enqueued) {
            emitEvent(target, "call.dequeued", "");
        }
    }

    private void splitCall(ReferenceCall source, ReferenceLeg leg, JsonNode command) {
        emitEvent(source, "call.split", leg.id);
        boolean transfer = command.get("type").asString().equals("blind_transfer");
        boolean partyMoves = leg.isAudible();
        leg.role = "participant";
        leg.origin = "split";
        ReferenceCall moved = addCall();
        moved.inheritState(source, List.of(leg));
        ReferenceCall remainder = source.legs.isEmpty() ? null : addCall();
        if (remainder != null) {
            remainder.inheritState(source, source.legs);
            remainder.conference = source.conference;
            remainder.partyConference = source.partyConference;
            remainder.bridged = source.bridged || (transfer && partyMoves && !source.partyConference);
            remainder.keepOnFailure = source.bridged ? source.keepOnFailure : remainder.bridged;
        }
        ReferenceCall primary = source.conference && remainder != null ? remainder : moved;
        primary.playbacks.putAll(source.playbacks);
        ReferenceCall queued = source.waitingLeg == null ? primary : source.waitingLeg.call;
        queued.enqueued = source.enqueued;
        queued.waitingLeg = source.waitingLeg;
        queued.answeredLeg = source.answeredLeg;
        queued.answeredMillis = source.answeredMillis;
        moved.keepOnFailure = transfer && (command.has("keep_on_failure") || !command.has("to"));
        primary.recording = source.recording;
        moved.bridged = transfer;
        emitEvent(moved, "call.created", command.has("to") ? addLeg(moved, command).id : "");
        copyRecording(moved, source);
        if (command.has("queue")) {
            enqueueCall(moved, leg, command.get("queue").asString());
        }
        if (remainder != null) {
            emitEvent(remainder, "call.created", "");
            List<ReferenceLeg> parties =
                    remainder.legs.stream().filter(ReferenceLeg::isAudible).toList();
            if (transfer && partyMoves && parties.size() == 1 && !remainder.partyConference) {
                boolean stays = parties.getFirst().keepAlone || parties.contains(remainder.waitingLeg);
                endLegs(remainder, stays ? List.of() : remainder.listReleasableLegs());
            } else if (transfer) {
                endLegs(remainder, remainder.selectReleasedLegs(partyMoves ? List.of(leg) : List.of(), nowMillis));
            }
            if (remainder.status.equals("active")) {
                copyRecording(remainder, source);
            }
        }
    }

    private void copyRecording(ReferenceCall target, ReferenceCall source) {
        if (!target.recording.equals(source.recording)) {
            changeRecording(target, "none", source.recording, "started");
        }
    }

    private void endLegsAt(long timeMillis, ReferenceCall call, List<ReferenceLeg> endingLegs) {
        causeMillis = timeMillis;
        endLegs(call, endingLegs);
        causeMillis = nowMillis;
    }

    private void endLegs(ReferenceCall call, List<ReferenceLeg> endingLegs) {
        if (endingLegs.isEmpty()) {
            return;
        }
        List<ReferenceLeg> departedLegs = List.copyOf(endingLegs);
        List<ReferenceLeg> presentLegs = new ArrayList<>(call.legs);
        departedLegs.forEach(this::endLeg);
        for (ReferenceLeg leg : departedLegs) {
            long departureMillis = leg.isAudible() && leg.endMillis > leg.setUpMillis ? leg.endMillis : 0;
            if (leg.isAnswered()) {
                call.connectedThroughMillis = Math.max(call.connectedThroughMillis, departureMillis);
            } else {
                call.ringingThroughMillis = Math.max(call.ringingThroughMillis, departureMillis);
            }
        }
        causeMillis = Math.max(causeMillis, call.connectedThroughMillis);
        if (departedLegs.stream().noneMatch(ReferenceLeg::isAnswered)) {
            causeMillis = Math.max(causeMillis, call.ringingThroughMillis);
        }
        call.selectReleasedLegs(departedLegs, causeMillis).forEach(this::endLeg);
        if (call.legs.isEmpty()) {
            finishPlaybacks(call, "");
            if (!call.recording.equals("none")) {
                changeRecording(call, call.recording, "none", "stopped");
            }
            dequeueCall(call);
            emitEvent(call, "call.ended", "");
            call.status = "ended";
        } else if (call.waitingLeg != null && call.waitingLeg.call == null) {
            dequeueCall(call);
        } else if (presentLegs.contains(call.answeredLeg)
                && call.answeredLeg.call == null
                && call.answeredLeg.endMillis < call.answeredMillis) {
            dequeueCall(call);
        }
    }

    private void endLeg(ReferenceLeg leg) {
        finishGather(leg);
        finishPlaybacks(leg.call, leg.id);
        emitEvent(leg.call, "leg.hangup", leg.id);
        leg.endMillis = Math.max(causeMillis, Math.min(leg.setUpMillis, leg.signalMillis));
        leg.call.legs.remove(leg);
        leg.call = null;
    }

    private void finishPlaybacks(ReferenceCall call, String legId) {
        while (call.playbacks.values().remove(legId)) {
            emitEvent(call, "playback.finished", legId);
        }
    }

    private void stopGather(ReferenceLeg leg) {
        if (leg.masked && !leg.gathering) {
            emitEvent(leg.call, "masking.stopped", leg.id);
        }
        leg.masked = false;
        finishGather(leg);
    }

    private void finishGather(ReferenceLeg leg) {
        if (leg.gathering) {
            leg.gathering = false;
            emitEvent(leg.call, "gather.finished", leg.id);
        }
    }

    private void enqueueCall(ReferenceCall call, ReferenceLeg waitingLeg, String queue) {
        dequeueCall(call);
        call.queue = queue;
        call.enqueued = true;
        call.waitingLeg = waitingLeg;
        emitEvent(call, "call.enqueued", "");
    }

    private void dequeueCall(ReferenceCall call) {
        if (call.enqueued) {
            call.enqueued = false;
            call.waitingLeg = null;
            call.answeredLeg = null;
            emitEvent(call, "call.dequeued", "");
        }
    }

    private void changeRecording(ReferenceCall call, String expectedPattern, String state, String eventName) {
        requireState(call.recording.matches(expectedPattern));
        call.recording = state;
        emitEvent(call, "recording." + eventName, "");
    }

    private ReferenceCall addCall() {
        var call = new ReferenceCall();
        call.clock = () -> nowMillis;
        call.connectedThroughMillis = nowMillis;
        call.id = "c0-" + Integer.toString(calls.size() + 1, 36);
        calls.put(call.id, call);
        return call;
    }

    private ReferenceLeg addLeg(ReferenceCall call, JsonNode command) {
        var leg = new ReferenceLeg();
        leg.id = call.id + "-" + ++call.createdLegCount;
        leg.firstCallId = call.id;
        leg.setUpMillis = nowMillis;
        leg.signalMillis = nowMillis;
        leg.origin = command.get("type").asString();
        leg.inbound = leg.origin.equals("incoming");
        leg.agent = command.has("agent_id");
        leg.keepAlone = command.has("keep_alone");
        leg.call = call;
        leg.ringDeadlineMillis = computeDeadline(command.path("ring_timeout_ms"));
        call.legs.add(leg);
        legs.put(leg.id, leg);
        return leg;
    }

    private long computeDeadline(JsonNode timeoutMillis) {
        return timeoutMillis.isMissingNode() ? NEVER : nowMillis + timeoutMillis.asLong();
    }

    private void emitEvent(ReferenceCall call, String type, String legId) {
        events.add(call.id + " " + ++call.sequence + " " + type + " " + legId);
    }

    private static void requireActive(ReferenceCall call) {
        if (!call.status.equals("active")) {
            throw new Rejection("call_" + call.status);
        }
    }

    private static void requireState(boolean condition) {
        if (!condition) {
            throw new Rejection("invalid_state");
        }
    }
}
