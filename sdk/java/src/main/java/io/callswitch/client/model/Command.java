package io.callswitch.client.model;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** An immutable command. Factories take its required fields, and the {@code with} methods add optional ones. */
public final class Command {
    private final Fields fields;

    private Command(Fields fields) {
        this.fields = fields;
    }

    /** A leg's role in a conference. */
    public enum Role {
        PARTICIPANT,
        MONITOR,
        WHISPER,
        BARGE
    }

    /** Returns a command of any {@code type}, including one that is newer than this SDK. */
    public static Command ofType(String type) {
        return new Command(Fields.ofType(type));
    }

    public static Command originate(String to) {
        return ofType("originate").with("to", to);
    }

    public static Command incoming(String to) {
        return ofType("incoming").with("to", to);
    }

    public static Command dial(String to) {
        return ofType("dial").with("to", to);
    }

    public static Command answer(String legId) {
        return ofType("answer").withLegId(legId);
    }

    public static Command hold(String legId) {
        return ofType("hold").withLegId(legId);
    }

    public static Command unhold(String legId) {
        return ofType("unhold").withLegId(legId);
    }

    public static Command mute(String legId) {
        return ofType("mute").withLegId(legId);
    }

    public static Command unmute(String legId) {
        return ofType("unmute").withLegId(legId);
    }

    /** Ends the whole call, or one leg after {@link #withLegId}. */
    public static Command hangup() {
        return ofType("hangup");
    }

    public static Command playMedia(String media) {
        return ofType("play").with("media", media);
    }

    public static Command playText(String text) {
        return ofType("play").with("text", text);
    }

    /** Replaces the call's fallback with that of {@link #withFallback}, or else removes it. */
    public static Command setFallback() {
        return ofType("set_fallback");
    }

    public static Command stopPlayback(String playbackId) {
        return ofType("stop_playback").with("playback_id", playbackId);
    }

    public static Command gather(String legId, int maxDigits) {
        return ofType("gather").withLegId(legId).with("max_digits", maxDigits);
    }

    /** Ends the leg's gather, or the masking that continues after a sensitive gather's timeout. */
    public static Command stopGather(String legId) {
        return ofType("stop_gather").withLegId(legId);
    }

    public static Command sendDtmf(String legId, String digits) {
        return ofType("send_dtmf").withLegId(legId).with("digits", digits);
    }

    public static Command startRecording() {
        return ofType("start_recording");
    }

    public static Command pauseRecording() {
        return ofType("pause_recording");
    }

    public static Command resumeRecording() {
        return ofType("resume_recording");
    }

    public static Command stopRecording() {
        return ofType("stop_recording");
    }

    /** Sets the given attributes. A null value removes its key. */
    public static Command setAttributes(Map<String, ?> attributes) {
        return ofType("set_attributes").withAttributes(attributes);
    }

    public static Command enqueue(String queue) {
        return ofType("enqueue").withQueue(queue);
    }

    public static Command dequeue() {
        return ofType("dequeue");
    }

    public static Command bridge(String otherCallId) {
        return ofType("bridge").with("other_call_id", otherCallId);
    }

    public static Command attendedTransfer(String otherCallId, List<String> dropLegIds) {
        return ofType("attended_transfer")
                .with("other_call_id", otherCallId)
                .with("drop_leg_ids", List.copyOf(dropLegIds));
    }

    public static Command blindTransfer(String legId, String to) {
        return ofType("blind_transfer").withLegId(legId).with("to", to);
    }

    public static Command blindTransferToQueue(String legId, String queue) {
        return ofType("blind_transfer").withLegId(legId).withQueue(queue);
    }

    public static Command conference(String otherCallId) {
        return ofType("conference").with("other_call_id", otherCallId);
    }

    public static Command leaveConference(String legId) {
        return ofType("leave_conference").withLegId(legId);
    }

    /** Moves a leg to a call of its own, and releases nobody. */
    public static Command park(String legId) {
        return ofType("park").withLegId(legId);
    }

    /** Sets whether the leg stays when the other legs have left its call. */
    public static Command updateLeg(String legId, boolean keepAlone) {
        return ofType("update_leg").withLegId(legId).with("keep_alone", keepAlone);
    }

    public static Command setRole(String legId, Role role) {
        return ofType("set_role").withLegId(legId).withRole(role);
    }

    /** Sets any field by its JSON name. */
    public Command with(String name, Object value) {
        return new Command(fields.with(name, value));
    }

    /** Sets the request id. Without one, each send generates a new one. */
    public Command withRequestId(String requestId) {
        return with("request_id", requestId);
    }

    /** Runs the command in the current call of its leg, or else in the newest successor of the addressed call. */
    public Command withFollowSuccessors() {
        return with("follow_successors", true);
    }

    public Command withLegId(String legId) {
        return with("leg_id", legId);
    }

    public Command withFrom(String from) {
        return with("from", from);
    }

    public Command withAgentId(String agentId) {
        return with("agent_id", agentId);
    }

    public Command withQueue(String queue) {
        return with("queue", queue);
    }

    public Command withTrunk(String trunk) {
        return with("trunk", trunk);
    }

    /** Gives the leg of an {@code incoming} command to the process of its trunk that has the phone. */
    public Command withTrunkInstance(String instanceId) {
        return with("trunk_instance", instanceId);
    }

    public Command withAttributes(Map<String, ?> attributes) {
        return with("attributes", attributes);
    }

    public Command withInteractionId(String interactionId) {
        return with("interaction_id", interactionId);
    }

    public Command withRingTimeout(Duration timeout) {
        return with("ring_timeout_ms", timeout.toMillis());
    }

    public Command withMaxDuration(Duration duration) {
        return with("max_duration_ms", duration.toMillis());
    }

    /**
     * Makes the call run {@code commands} once it has had no command for {@code timeout}. They name no leg, so create an {@code answer}
     * or a {@code blind_transfer} with {@link #ofType}.
     */
    public Command withFallback(Duration timeout, Command... commands) {
        List<Map<String, Object>> bodies =
                Arrays.stream(commands).map(command -> command.fields.toMap()).toList();
        return with("fallback", Map.of("after_ms", timeout.toMillis(), "commands", bodies));
    }

    /** Repeats a playback until it is stopped. */
    public Command withLoop() {
        return with("loop", true);
    }

    public Command withGatherTimeout(Duration timeout) {
        return with("timeout_ms", timeout.toMillis());
    }

    public Command withInterDigitTimeout(Duration timeout) {
        return with("inter_digit_timeout_ms", timeout.toMillis());
    }

    public Command withTerminator(char terminator) {
        return with("terminator", String.valueOf(terminator));
    }

    public Command withSensitiveDigits() {
        return with("sensitive", true);
    }

    /** Keeps the other party of a bridge or transfer if the target is busy or does not answer. */
    public Command withKeepOnFailure() {
        return with("keep_on_failure", true);
    }

    /** Keeps the new leg when the other legs have left its call. */
    public Command withKeepAlone() {
        return with("keep_alone", true);
    }

    /** Sets the new leg's signaling headers, such as those of a SIP INVITE. */
    public Command withHeaders(Map<String, String> headers) {
        return with("headers", Map.copyOf(headers));
    }

    /** Sets the new leg's media description, which only trunks receive. */
    public Command withMedia(String media) {
        return with("media", media);
    }

    /** Sets a hangup's Q.850 cause. */
    public Command withCause(int cause) {
        return with("cause", cause);
    }

    public Command withRole(Role role) {
        return with("role", role.name().toLowerCase(Locale.ROOT));
    }

    /** Sets the text that the result event repeats as {@code data.user_data}. */
    public Command withUserData(String userData) {
        return with("user_data", userData);
    }

    public String getType() {
        return String.valueOf(fields.findValue("type"));
    }

    /** Returns the fields by JSON name. */
    public Map<String, Object> toMap() {
        return fields.toMap();
    }

    @Override
    public String toString() {
        return Json.MAPPER.writeValueAsString(toMap());
    }
}
