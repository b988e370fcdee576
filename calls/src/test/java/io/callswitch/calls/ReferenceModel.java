package io.callswitch.calls;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;

/**
 * The documented behavior of calls as mutable objects, sharing no code with the engine. It predicts each command's error
 * code, each event's call, type and leg, and each call's state.
 */
final class ReferenceModel {
    private static final long NEVER = Long.MAX_VALUE;

    /** Each event as {@code "<call id> <sequence> <type> <leg id>"}. */
    final List<String> events = new ArrayList<>();

    final Map<String, Call> calls = new LinkedHashMap<>();
    final Map<String, Leg> legs = new LinkedHashMap<>();
    private long nowMillis;

    static final class Call {
        String id;
        String status = "active";
        int sequence;
        int createdLegCount;
        final List<Leg> legs = new ArrayList<>();
        final Map<String, JsonNode> attributes = new TreeMap<>();
        /** The leg id, or an empty string, of each playback id. */
        final Map<String, String> playbacks = new LinkedHashMap<>();

        String queue = "";
        boolean enqueued;
        String recording = "none";
        boolean conference;
        boolean bridged;
        long deadlineMillis = NEVER;
    }

    static final class Leg {
        String id;
        String firstCallId;
        Call call;
        String state = "created";
        String role = "participant";
        boolean muted;
        int signalCount;
        int missingDigitCount;
        long gatherDeadlineMillis;
        long ringDeadlineMillis;
    }

    static final class Rejection extends RuntimeException {
        Rejection(String code) {
            super(code, null, false, false);
        }
    }

    void createCall(JsonNode command) {
        Call call = addCall();
        call.queue = command.path("queue").asString("");
        call.deadlineMillis = computeDeadline(command.path("max_duration_ms"));
        emitEvent(call, "call.created", addLeg(call, command).id);
    }

    void executeCommand(Call call, JsonNode command) {
        requireActive(call);
        String legId = command.path("leg_id").asString("");
        Leg leg = legs.get(legId);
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
                requireState(leg.missingDigitCount == 0);
                leg.missingDigitCount = command.get("max_digits").asInt();
                leg.gatherDeadlineMillis = computeDeadline(command.get("timeout_ms"));
                emitEvent(call, "gather.started", legId);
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
                requireState(!call.enqueued
                        || !call.queue.equals(command.get("queue").asString()));
                enqueueCall(call, command.get("queue").asString());
            }
            case "dequeue" -> {
                requireState(call.enqueued);
                dequeueCall(call);
            }
            case "set_role" -> {
                requireState(
                        call.conference && !leg.role.equals(command.get("role").asString()));
                leg.role = command.get("role").asString();
                emitEvent(call, "leg.role_changed", legId);
            }
            case "blind_transfer" -> splitCall(call, leg, command);
            case "leave_conference" -> {
                requireState(call.conference);
                splitCall(call, leg, command);
            }
            default -> joinCalls(call, calls.get(command.get("other_call_id").asString()), command);
        }
    }

    void applySignal(Leg leg, JsonNode signal) {
        if (leg.call == null || signal.get("signal_sequence").asInt() != leg.signalCount + 1) {
            return;
        }
        leg.signalCount++;
        switch (signal.get("type").asString()) {
            case "hangup" -> endLegs(leg.call, List.of(leg));
            case "speech" -> emitEvent(leg.call, "speech.transcribed", leg.id);
            case "dtmf" -> {
                emitEvent(leg.call, "dtmf.received", leg.id);
                if (leg.missingDigitCount <= 1 || signal.get("digit").asString().equals("#")) {
                    finishGather(leg);
                } else {
                    leg.missingDigitCount--;
                }
            }
            case "playback_finished" -> {
                String playbackId = signal.get("playback_id").asString();
                if (leg.call.playbacks.remove(playbackId, "") || leg.call.playbacks.remove(playbackId, leg.id)) {
                    emitEvent(leg.call, "playback.finished", leg.id);
                }
            }
            default -> changeLegState(leg, signal.get("type").asString());
        }
    }

    void advanceTime(long millis) {
        nowMillis += millis;
        for (Call call : calls.values()) {
            call.legs.stream()
                    .filter(leg -> leg.gatherDeadlineMillis <= nowMillis)
                    .forEach(this::finishGather);
            endLegs(
                    call,
                    call.legs.stream()
                            .filter(leg -> leg.ringDeadlineMillis <= nowMillis)
                            .toList());
            endLegs(call, call.deadlineMillis <= nowMillis ? call.legs : List.of());
        }
    }

    private boolean changeLegState(Leg leg, String action) {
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
        leg.state = eventName.equals("unheld") ? "answered" : eventName;
        if (action.equals("answer")) {
            leg.ringDeadlineMillis = NEVER;
        }
        emitEvent(leg.call, "leg." + eventName, leg.id);
        return true;
    }

    private void joinCalls(Call addressed, Call other, JsonNode command) {
        if (addressed.id.equals(other.id)) {
            throw new Rejection("invalid_request");
        }
        requireActive(other);
        List<Leg> dropped = command.path("drop_leg_ids")
                .valueStream()
                .map(id -> legs.get(id.asString()))
                .toList();
        requireState(dropped.stream().allMatch(leg -> addressed.legs.contains(leg) || other.legs.contains(leg)));
        requireState(!dropped.containsAll(addressed.legs) && !dropped.containsAll(other.legs));
        if (!command.path("role").asString("participant").equals("participant")) {
            other.legs.forEach(leg -> leg.role = command.get("role").asString());
        }
        Call target = addCall();
        inheritState(target, other, List.of());
        inheritState(target, addressed, addressed.legs);
        moveLegs(target, other, other.legs);
        target.playbacks.putAll(addressed.playbacks);
        target.playbacks.putAll(other.playbacks);
        target.conference = addressed.conference
                || other.conference
                || command.get("type").asString().equals("conference");
        target.bridged = !target.conference;
        target.recording = addressed.recording.equals("none") ? other.recording : addressed.recording;
        boolean keepsOtherStay = other.enqueued && !addressed.enqueued && other.queue.equals(target.queue);
        target.enqueued = addressed.enqueued || keepsOtherStay;
        emitEvent(target, "call.joined", "");
        endLegs(target, target.legs.stream().filter(dropped::contains).toList());
        finishPlaybacks(target, "");
        if (!addressed.recording.equals("none") && !other.recording.equals("none")) {
            emitEvent(target, "recording.stopped", "");
        }
        if (other.enqueued && !keepsOtherStay) {
            emitEvent(target, "call.dequeued", "");
        }
    }

    private void splitCall(Call source, Leg leg, JsonNode command) {
        emitEvent(source, "call.split", leg.id);
        leg.role = "participant";
        Call moved = addCall();
        inheritState(moved, source, List.of(leg));
        Call remainder = source.legs.isEmpty() ? null : addCall();
        if (remainder != null) {
            inheritState(remainder, source, source.legs);
            remainder.conference = source.conference;
            remainder.bridged = source.bridged;
        }
        Call primary = source.conference && remainder != null ? remainder : moved;
        primary.playbacks.putAll(source.playbacks);
        primary.enqueued = source.enqueued;
        primary.recording = source.recording;
        moved.bridged = command.has("to");
        emitEvent(moved, "call.created", command.has("to") ? addLeg(moved, command).id : "");
        copyRecording(moved, source);
        if (command.has("queue")) {
            enqueueCall(moved, command.get("queue").asString());
        }
        if (remainder != null) {
            emitEvent(remainder, "call.created", "");
            if (remainder.legs.size() == 1 && !remainder.conference) {
                endLegs(remainder, remainder.legs);
            } else {
                copyRecording(remainder, source);
            }
        }
    }

    private void copyRecording(Call target, Call source) {
        if (!target.recording.equals(source.recording)) {
            changeRecording(target, "none", source.recording, "started");
        }
    }

    private static void inheritState(Call target, Call source, List<Leg> movedLegs) {
        source.status = "superseded";
        target.attributes.putAll(source.attributes);
        target.queue = source.queue.isEmpty() ? target.queue : source.queue;
        target.deadlineMillis = Math.min(target.deadlineMillis, source.deadlineMillis);
        moveLegs(target, source, movedLegs);
    }

    private static void moveLegs(Call target, Call source, List<Leg> movedLegs) {
        for (Leg leg : List.copyOf(movedLegs)) {
            source.legs.remove(leg);
            target.legs.add(leg);
            leg.call = target;
            for (String playbackId : List.copyOf(source.playbacks.keySet())) {
                if (source.playbacks.remove(playbackId, leg.id)) {
                    target.playbacks.put(playbackId, leg.id);
                }
            }
        }
    }

    private void endLegs(Call call, List<Leg> endingLegs) {
        if (endingLegs.isEmpty()) {
            return;
        }
        for (Leg leg : List.copyOf(endingLegs)) {
            finishGather(leg);
            finishPlaybacks(call, leg.id);
            emitEvent(call, "leg.hangup", leg.id);
            call.legs.remove(leg);
            leg.call = null;
        }
        if (call.legs.isEmpty()) {
            finishPlaybacks(call, "");
            if (!call.recording.equals("none")) {
                changeRecording(call, call.recording, "none", "stopped");
            }
            dequeueCall(call);
            emitEvent(call, "call.ended", "");
            call.status = "ended";
        } else if (call.legs.size() == 1 && call.bridged) {
            endLegs(call, call.legs);
        }
    }

    private void finishPlaybacks(Call call, String legId) {
        while (call.playbacks.values().remove(legId)) {
            emitEvent(call, "playback.finished", legId);
        }
    }

    private void finishGather(Leg leg) {
        if (leg.missingDigitCount > 0) {
            leg.missingDigitCount = 0;
            emitEvent(leg.call, "gather.finished", leg.id);
        }
    }

    private void enqueueCall(Call call, String queue) {
        dequeueCall(call);
        call.queue = queue;
        call.enqueued = true;
        emitEvent(call, "call.enqueued", "");
    }

    private void dequeueCall(Call call) {
        if (call.enqueued) {
            call.enqueued = false;
            emitEvent(call, "call.dequeued", "");
        }
    }

    private void changeRecording(Call call, String expectedPattern, String state, String eventName) {
        requireState(call.recording.matches(expectedPattern));
        call.recording = state;
        emitEvent(call, "recording." + eventName, "");
    }

    private Call addCall() {
        var call = new Call();
        call.id = "c0-" + Integer.toString(calls.size() + 1, 36);
        calls.put(call.id, call);
        return call;
    }

    private Leg addLeg(Call call, JsonNode command) {
        var leg = new Leg();
        leg.id = call.id + "-" + ++call.createdLegCount;
        leg.firstCallId = call.id;
        leg.call = call;
        leg.ringDeadlineMillis = computeDeadline(command.path("ring_timeout_ms"));
        call.legs.add(leg);
        legs.put(leg.id, leg);
        return leg;
    }

    private long computeDeadline(JsonNode timeoutMillis) {
        return timeoutMillis.isMissingNode() ? NEVER : nowMillis + timeoutMillis.asLong();
    }

    private void emitEvent(Call call, String type, String legId) {
        events.add(call.id + " " + ++call.sequence + " " + type + " " + legId);
    }

    private static void requireActive(Call call) {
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
