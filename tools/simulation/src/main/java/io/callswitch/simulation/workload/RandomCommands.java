package io.callswitch.simulation.workload;

import io.callswitch.calls.json.EnumNames;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.Signal;
import io.callswitch.simulation.cluster.SimulatedCluster;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import java.util.random.RandomGenerator;

/** Draws well-formed commands and signals of every type. Commands are JSON with apostrophes for quotes. */
final class RandomCommands {
    static final List<String> AGENT_IDS = List.of("agent-1", "agent-2", "agent-3");
    static final List<String> QUEUES = List.of("sales", "support");
    static final List<String> JOIN_TYPES = List.of("bridge", "attended_transfer", "conference");
    static final List<String> CREATION_TYPES = List.of("originate", "incoming");
    static final List<String> CALL_COMMAND_TYPES = EnumNames.COMMAND_TYPES.getNames().stream()
            .filter(type -> !CREATION_TYPES.contains(type))
            .toList();

    private static final List<String> SIGNAL_TYPES = EnumNames.SIGNAL_TYPES.getNames();
    private static final List<String> NUMBERS =
            List.of("1001", "1002", "1003", "1004", "1005", "1006", "busy", "no-answer");
    private static final List<String> ROLES = List.of("participant", "monitor", "whisper", "barge");
    private static final int MAX_TIMEOUT_MILLIS = 3_000;
    private static final int MAX_USER_DATA_LENGTH = 2_000;

    private final SimulatedCluster cluster;
    private final RandomGenerator random;

    RandomCommands(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.random = cluster.getRandom();
    }

    String drawCreation() {
        String fields = drawDestination()
                + includeSometimes(drawQueue())
                + includeSometimes(drawAttributes())
                + includeSometimes(drawTimeout("max_duration_ms"))
                + includeSometimes(drawFallback());
        return formatCommand(cluster.pickRandom(CREATION_TYPES), fields);
    }

    /** Draws a command for {@code call}. Only a join uses {@code other}. */
    String drawCommand(String typeName, CallState call, CallState other) {
        String legId = cluster.pickRandom(call.getLegsList()).getLegId();
        String leg = formatField("leg_id", legId);
        Command.Type type = Objects.requireNonNull(EnumNames.COMMAND_TYPES.findConstant(typeName));
        String fields = switch (type) {
            case ANSWER, HOLD, UNHOLD, MUTE, UNMUTE, STOP_GATHER, LEAVE_CONFERENCE, PARK -> leg;
            case UPDATE_LEG -> leg + ",'keep_alone':" + random.nextBoolean();
            case DIAL -> drawDestination();
            case HANGUP -> random.nextBoolean() ? leg : "";
            case PLAY -> formatField("text", "Hello") + includeSometimes(leg);
            case STOP_PLAYBACK -> formatField("playback_id", drawPlaybackId(call));
            case GATHER ->
                leg + ",'max_digits':2,'terminator':'#','sensitive':" + random.nextBoolean() + drawTimeout("timeout_ms")
                        + includeSometimes(drawTimeout("inter_digit_timeout_ms"));
            case SEND_DTMF -> leg + formatField("digits", "42#");
            case SET_ATTRIBUTES -> drawAttributes();
            case ENQUEUE -> drawQueue();
            case BRIDGE -> formatField("other_call_id", drawTargetId(other));
            case ATTENDED_TRANSFER -> {
                var dropLegIds = new TreeSet<>(List.of(legId));
                if (other.getLegsCount() > 1) {
                    dropLegIds.add(other.getLegs(0).getLegId());
                }
                yield formatField("other_call_id", drawTargetId(other)) + ",'drop_leg_ids':['"
                        + String.join("','", dropLegIds) + "']";
            }
            case BLIND_TRANSFER -> leg + (random.nextBoolean() ? drawDestination() : drawQueue());
            case CONFERENCE -> formatField("other_call_id", drawTargetId(other)) + includeSometimes(drawRole());
            case SET_FALLBACK -> random.nextInt(4) == 0 ? "" : drawFallback();
            case SET_ROLE -> leg + drawRole();
            default -> "";
        };
        return formatCommand(typeName, fields);
    }

    /** Returns the call id or, sometimes, the conference id. */
    String drawTargetId(CallState call) {
        return call.getConferenceId().isEmpty() || random.nextBoolean() ? call.getCallId() : call.getConferenceId();
    }

    Signal.Builder drawSignal(CallState call) {
        Signal.Type type =
                Objects.requireNonNull(EnumNames.SIGNAL_TYPES.findConstant(cluster.pickRandom(SIGNAL_TYPES)));
        Signal.Builder signal = Signal.newBuilder().setType(type);
        return switch (type) {
            case DTMF -> signal.setDigit(cluster.pickRandom(List.of("1", "2", "#")));
            case SPEECH -> signal.setText("yes");
            case PLAYBACK_FINISHED -> signal.setPlaybackId(drawPlaybackId(call));
            default -> signal;
        };
    }

    private String drawPlaybackId(CallState call) {
        return call.getPlaybacksCount() == 0
                ? "none"
                : cluster.pickRandom(call.getPlaybacksList()).getPlaybackId();
    }

    private String drawDestination() {
        return formatField("to", cluster.pickRandom(NUMBERS))
                + formatField("trunk", random.nextInt(4) == 0 ? "manual" : "simulator")
                + includeSometimes(formatField("agent_id", cluster.pickRandom(AGENT_IDS)))
                + includeSometimes(",'keep_alone':true")
                + includeSometimes(drawTimeout("ring_timeout_ms"));
    }

    private String drawFallback() {
        String last = cluster.pickRandom(List.of(
                formatCommand("hangup", ""),
                formatCommand("blind_transfer", drawDestination()),
                formatCommand("dial", drawDestination()),
                formatCommand("enqueue", drawQueue())));
        return ",'fallback':{'commands':[{'type':'answer'},"
                + includeSometimes("{'type':'play','text':'Hello','loop':" + random.nextBoolean() + "},") + last + "]"
                + drawTimeout("after_ms") + "}";
    }

    private String drawQueue() {
        return formatField("queue", cluster.pickRandom(QUEUES));
    }

    private String drawRole() {
        return formatField("role", cluster.pickRandom(ROLES));
    }

    private String drawAttributes() {
        return ",'attributes':{'key-" + random.nextInt(4) + "':" + random.nextInt(1000) + "}";
    }

    private String drawTimeout(String name) {
        return ",'" + name + "':" + random.nextInt(1, MAX_TIMEOUT_MILLIS);
    }

    private String formatCommand(String type, String fields) {
        String userData = random.nextInt(20) == 0
                ? formatField("user_data", "x".repeat(random.nextInt(MAX_USER_DATA_LENGTH)))
                : "";
        return "{'type':'" + type + "'" + fields + userData + "}";
    }

    private String includeSometimes(String field) {
        return random.nextInt(3) == 0 ? field : "";
    }

    private static String formatField(String name, String value) {
        return ",'" + name + "':'" + value + "'";
    }
}
