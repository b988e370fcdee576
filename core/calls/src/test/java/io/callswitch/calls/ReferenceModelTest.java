package io.callswitch.calls;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.calls.json.EnumNames;
import io.callswitch.calls.signal.SignalResult;
import io.callswitch.protocol.ProblemException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class ReferenceModelTest {
    private static final int SEED_COUNT = 300;
    private static final int STEP_COUNT = 300;

    private final Set<String> acceptedCommandTypes = new TreeSet<>();
    private final Set<String> emittedEventTypes = new TreeSet<>();
    private SplittableRandom random;
    private InMemorySwitch actual;
    private ReferenceModel model;

    @Test
    void agreesWithModelOnRandomCommandsSignalsAndTimeouts() {
        for (int seed = 1; seed <= SEED_COUNT; seed++) {
            try {
                runSeed(seed);
            } catch (AssertionError | RuntimeException failure) {
                throw new AssertionError("Seed " + seed + " failed", failure);
            }
        }
        assertThat(acceptedCommandTypes).containsExactlyInAnyOrderElementsOf(EnumNames.COMMAND_TYPES.getNames());
        // Only a recovery causes call.resynchronized, only an outage of a trunk bill.corrected, and only an adapter
        // leg.media_changed. FallbacksTest runs fallbacks.
        assertThat(emittedEventTypes)
                .containsExactlyInAnyOrderElementsOf(EnumNames.EVENT_TYPES.getNames().stream()
                        .filter(name -> !List.of(
                                        "call.resynchronized",
                                        "bill.corrected",
                                        "leg.media_changed",
                                        "fallback.started",
                                        "fallback.skipped")
                                .contains(name))
                        .toList());
    }

    private void runSeed(int seed) {
        random = new SplittableRandom(seed);
        actual = new InMemorySwitch();
        model = new ReferenceModel();
        for (int step = 0; step < STEP_COUNT; step++) {
            int firstEventIndex = model.events.size();
            runRandomAction();
            List<JsonNode> newEvents = actual.events.subList(firstEventIndex, actual.events.size());
            assertThat(newEvents.stream().map(this::describeEvent))
                    .isEqualTo(model.events.subList(firstEventIndex, model.events.size()));
            newEvents.forEach(
                    event -> compareCall(model.calls.get(event.get("call_id").asString())));
        }
        assertThat(actual.liveCalls.copyCalls().stream()
                        .map(call -> call.decodeState().getCallId()))
                .isEqualTo(getActiveCalls().stream().map(call -> call.id).toList());
        model.calls.values().forEach(this::compareCall);
        for (JsonNode hangup : actual.findEvents("leg.hangup")) {
            assertThat(Instant.parse(hangup.at("/data/ended_at").asString()))
                    .as(hangup.toString())
                    .isEqualTo(toInstant(model.legs.get(hangup.get("leg_id").asString()).endMillis));
        }
    }

    private void runRandomAction() {
        int percent = random.nextInt(100);
        if (getActiveCalls().size() < 3) {
            String type = pickOne(List.of("originate", "incoming"));
            String body = "{'type':'" + type + "','to':'1'" + createLegOptions()
                    + includeRandomly(",'queue':'" + pickQueue() + "'")
                    + includeRandomly(",'max_duration_ms':" + random.nextInt(1, 5000)) + "}";
            actual.createCall(body);
            model.createCall(InMemorySwitch.parseJson(body));
            acceptedCommandTypes.add(type);
        } else if (percent < 5) {
            int millis = random.nextInt(500);
            actual.advanceTime(millis);
            model.advanceTime(millis);
        } else if (percent < 35) {
            sendRandomSignal();
        } else {
            sendRandomCommand();
        }
    }

    private void sendRandomCommand() {
        ReferenceCall call = pickCall();
        List<String> types = EnumNames.COMMAND_TYPES.getNames();
        String type = pickOne(types.subList(types.indexOf("answer"), types.size()));
        String body = "{'type':'" + type + "'" + createArguments(type, call) + "}";
        String expectedCode = "";
        String actualCode = "";
        try {
            model.executeCommand(call, InMemorySwitch.parseJson(body));
            acceptedCommandTypes.add(type);
        } catch (ReferenceModel.Rejection rejection) {
            expectedCode = rejection.getMessage();
        }
        int firstEventIndex = actual.events.size();
        try {
            JsonNode response = actual.sendCommand(call.id, body);
            assertThat(actual.events.subList(firstEventIndex, actual.events.size()))
                    .filteredOn(event -> event.has("request_id"))
                    .singleElement()
                    .matches(event -> List.of("request_id", "call_id", "sequence").stream()
                            .allMatch(field -> event.get(field).equals(response.get(field))));
        } catch (ProblemException exception) {
            actualCode = exception.getProblem().code().name().toLowerCase(Locale.ROOT);
        }
        assertThat(actualCode).as(body).isEqualTo(expectedCode);
    }

    private String createArguments(String type, ReferenceCall call) {
        String legId = pickLeg(call).id;
        String leg = ",'leg_id':'" + legId + "'";
        ReferenceCall otherCall = pickCall();
        String other = ",'other_call_id':'" + otherCall.id + "'";
        String role = ",'role':'" + pickOne(List.of("participant", "monitor", "whisper", "barge")) + "'";
        String queue = ",'queue':'" + pickQueue() + "'";
        String keep = includeRandomly(",'keep_on_failure':true");
        return switch (type) {
            case "answer", "hold", "unhold", "mute", "unmute", "stop_gather", "leave_conference", "park" -> leg;
            case "update_leg" -> leg + ",'keep_alone':" + random.nextBoolean();
            case "dial" -> ",'to':'2'" + createLegOptions();
            case "hangup" -> includeRandomly(leg);
            case "play" -> ",'text':'Hello'" + includeRandomly(leg);
            case "stop_playback" -> createPlaybackField(call);
            case "gather" ->
                leg + ",'terminator':'#','max_digits':" + random.nextInt(1, 4) + includeRandomly(",'sensitive':true")
                        + includeRandomly(",'inter_digit_timeout_ms':100") + ",'timeout_ms':" + random.nextInt(1, 2000);
            case "send_dtmf" -> leg + ",'digits':'12#'";
            case "set_attributes" ->
                ",'attributes':{'k" + random.nextInt(3) + "':" + pickOne(List.of("null", "1", "'a'", "[true]")) + ",'k"
                        + random.nextInt(3) + "x':" + random.nextInt(9) + "}";
            case "enqueue" -> queue;
            case "bridge" -> other + keep;
            case "attended_transfer" ->
                other + keep + ",'drop_leg_ids':['"
                        + String.join("','", new TreeSet<>(List.of(legId, pickLeg(otherCall).id))) + "']";
            case "blind_transfer" -> leg + keep + (random.nextBoolean() ? queue : ",'to':'3'" + createLegOptions());
            case "conference" -> other + includeRandomly(role);
            case "set_role" -> leg + role;
            default -> "";
        };
    }

    private void sendRandomSignal() {
        ReferenceCall call = pickCall();
        ReferenceLeg leg = pickLeg(call);
        String type = pickOne(EnumNames.SIGNAL_TYPES.getNames());
        long occurredMillis = random.nextLong(leg.signalMillis, model.nowMillis + 1);
        String arguments = switch (type) {
            case "hangup" -> ",'occurred_at':'" + toInstant(occurredMillis) + "'";
            case "dtmf" -> ",'digit':'" + pickOne(List.of("1", "2", "#")) + "'";
            case "speech" -> ",'text':'yes'";
            case "playback_finished" -> createPlaybackField(call);
            default -> "";
        };
        int signalSequence = Math.max(1, leg.signalCount + pickOne(List.of(0, 1, 1, 1, 1, 2)));
        String body = "{'type':'" + type + "','leg_id':'" + leg.id + "','signal_sequence':" + signalSequence + arguments
                + "}";
        boolean namesSequence = leg.call != null && random.nextBoolean();
        if (namesSequence) {
            body = body.replace(
                    "}", ",'sequence':" + actual.getCall(leg.call.id).getSequence() + "}");
        }
        assertThat(actual.sendSignal(namesSequence ? leg.call.id : leg.firstCallId, body))
                .isNotInstanceOf(SignalResult.UnknownLeg.class);
        model.applySignal(leg, InMemorySwitch.parseJson(body), occurredMillis);
    }

    private void compareCall(ReferenceCall expected) {
        JsonNode call = actual.readCall(expected.id);
        assertThat(call.get("status").asString()).isEqualTo(expected.status);
        assertThat(call.get("legs")
                        .valueStream()
                        .map(leg -> List.of(
                                leg.get("leg_id").asString(),
                                leg.get("state").asString(),
                                leg.get("role").asString(),
                                leg.get("muted").asBoolean(),
                                leg.get("last_signal_sequence").asInt())))
                .isEqualTo(expected.legs.stream()
                        .map(leg -> List.of(leg.id, leg.state, leg.role, leg.muted, leg.signalCount))
                        .toList());
        if (expected.status.equals("active")) {
            var attributes = new TreeMap<String, JsonNode>();
            call.get("attributes").forEachEntry(attributes::put);
            assertThat(attributes).isEqualTo(expected.attributes);
            assertThat(call.path("queue").asString("")).isEqualTo(expected.queue);
            assertThat(call.has("queue_stay")).isEqualTo(expected.enqueued);
            assertThat(
                            call.path("queue_stay").has("answered_at")
                                    ? ""
                                    : call.at("/queue_stay/leg_id").asString(""))
                    .isEqualTo(expected.waitingLeg == null ? "" : expected.waitingLeg.id);
            assertThat(call.at("/recording/paused").asBoolean(false)).isEqualTo(expected.recording.equals("paused"));
            assertThat(call.has("conference_id")).isEqualTo(expected.conference);
        }
    }

    private String describeEvent(JsonNode event) {
        String type = event.get("type").asString();
        emittedEventTypes.add(type);
        boolean masked = event.at(type.equals("dtmf.received") ? "/data/digit" : "/data/text")
                .asString("")
                .equals("X");
        return event.get("call_id").asString() + " " + event.get("sequence") + " " + type + (masked ? " X " : " ")
                + event.path("leg_id").asString("");
    }

    private List<ReferenceCall> getActiveCalls() {
        return model.calls.values().stream()
                .filter(call -> call.status.equals("active"))
                .toList();
    }

    private ReferenceCall pickCall() {
        return pickOne(random.nextInt(30) == 0 ? model.calls.values() : getActiveCalls());
    }

    private ReferenceLeg pickLeg(ReferenceCall call) {
        return pickOne(call.legs.isEmpty() || random.nextInt(20) == 0 ? model.legs.values() : call.legs);
    }

    private static Instant toInstant(long modelMillis) {
        return Instant.ofEpochMilli(InMemorySwitch.START_MICROS / 1_000 + modelMillis);
    }

    private String pickQueue() {
        return pickOne(List.of("sales", "support"));
    }

    private String createPlaybackField(ReferenceCall call) {
        return ",'playback_id':'" + (call.playbacks.isEmpty() ? "p0-1-1" : pickOne(call.playbacks.keySet())) + "'";
    }

    private String createLegOptions() {
        return (random.nextInt(5) == 0 ? ",'keep_alone':true" : "")
                + includeRandomly(",'agent_id':'a" + random.nextInt(3) + "'")
                + includeRandomly(",'ring_timeout_ms':" + random.nextInt(1, 3000));
    }

    private String includeRandomly(String fields) {
        return random.nextBoolean() ? fields : "";
    }

    private <T> T pickOne(Collection<T> values) {
        return new ArrayList<>(values).get(random.nextInt(values.size()));
    }
}
