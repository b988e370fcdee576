package io.callswitch.delivery.filter;

import io.callswitch.feed.proto.Filter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** An application that keeps a snapshot current from its filtered stream, with only the public JSON. */
final class CallMirror {
    private static final List<String> EVENT_ONLY_FIELDS =
            List.of("reason", "sources", "targets", "source_call_id", "call", "occurred_at", "user_data");
    private static final List<String> ENVELOPE_FIELDS =
            List.of("call_id", "sequence", "epoch", "owner", "interaction_id");

    final Map<String, ObjectNode> calls = new TreeMap<>();
    private final Filter filter;

    CallMirror(Filter filter, Map<String, ObjectNode> snapshot) {
        this.filter = filter;
        snapshot.forEach((callId, call) -> calls.put(callId, call.deepCopy()));
    }

    void applyEvent(JsonNode event) {
        String callId = event.get("call_id").asString();
        String type = event.get("type").asString();
        event.at("/data/sources")
                .forEach(source -> calls.remove(source.get("call_id").asString()));
        ObjectNode call = calls.remove(callId);
        ObjectNode data = ((ObjectNode) event.get("data").deepCopy()).remove(EVENT_ONLY_FIELDS);
        if (event.get("data").has("call")) {
            call = (ObjectNode) event.at("/data/call").deepCopy();
        } else if (type.matches("call.created|call.joined")) {
            call = data;
        } else if (call == null || type.equals("call.ended")) {
            return;
        } else {
            updateCall(call, event, data);
        }
        for (String field : ENVELOPE_FIELDS) {
            call.set(field, event.get(field));
        }
        call.put("status", "active").putArray("successors");
        List<String> agentIds = call.get("legs").findValuesAsString("agent_id").stream()
                .distinct()
                .toList();
        agentIds.forEach(call.putArray("agent_ids")::add);
        if ((filter.getQueuesCount() == 0
                        || filter.getQueuesList().contains(call.path("queue").asString("")))
                && (filter.getAgentIdsCount() == 0 || agentIds.stream().anyMatch(filter.getAgentIdsList()::contains))) {
            calls.put(callId, call);
        }
    }

    private static void updateCall(ObjectNode call, JsonNode event, ObjectNode data) {
        if (data.has("stay_answered_at")) {
            call.withObjectProperty("queue_stay").set("answered_at", data.remove("stay_answered_at"));
        }
        switch (event.get("type").asString()) {
            case "fallback.set" -> {
                call.remove("fallback");
                if (data.has("fallback")) {
                    call.set("fallback", data.get("fallback"));
                }
            }
            case "call.attributes_changed" ->
                call.withObjectProperty("attributes")
                        .setAll((ObjectNode) data.get("attributes"))
                        .removeNulls();
            case "call.enqueued" -> call.set("queue_stay", data);
            case "call.dequeued" -> call.removeIf(value -> value.path("stay_id").equals(data.get("stay_id")));
            case "recording.started", "recording.paused", "recording.resumed" -> call.set("recording", data);
            case "recording.stopped" ->
                call.removeIf(value -> value.path("recording_id").equals(data.get("recording_id")));
            case "playback.started" -> call.withArrayProperty("playbacks").add(data);
            case "playback.finished" -> {
                if (call.withArrayProperty("playbacks")
                        .removeIf(playback -> playback.get("playback_id").equals(data.get("playback_id")))
                        .isEmpty()) {
                    call.remove("playbacks");
                }
            }
            case "leg.created" -> {
                call.setAll(data.deepCopy().retain("caller"));
                data.put("state", "created")
                        .put("muted", false)
                        .put("role", "participant")
                        .put("last_signal_sequence", 0);
                call.withArrayProperty("legs")
                        .add(data.remove(List.of("caller", "queue", "attributes"))
                                .set("leg_id", event.get("leg_id")));
            }
            case "leg.hangup" ->
                call.withArrayProperty("legs").removeIf(leg -> leg.get("leg_id").equals(event.get("leg_id")));
            default -> {}
        }
        for (JsonNode leg : call.get("legs")) {
            if (leg.get("leg_id").equals(event.get("leg_id"))) {
                updateLeg((ObjectNode) leg, event, data);
            }
        }
    }

    private static void updateLeg(ObjectNode leg, JsonNode event, ObjectNode data) {
        if (event.has("signal_sequence")) {
            leg.set("last_signal_sequence", event.get("signal_sequence"));
        }
        switch (event.get("type").asString()) {
            case "leg.ringing" -> leg.put("state", "ringing").set("ringing_at", event.get("time"));
            case "leg.answered" -> leg.put("state", "answered").set("answered_at", event.get("time"));
            case "leg.held" -> leg.put("state", "held");
            case "leg.unheld" -> leg.put("state", "answered");
            case "leg.muted" -> leg.put("muted", true);
            case "leg.unmuted" -> leg.put("muted", false);
            case "leg.role_changed" -> leg.set("role", data.get("role"));
            case "leg.updated" -> {
                if (data.get("keep_alone").asBoolean()) {
                    leg.put("keep_alone", true);
                } else {
                    leg.remove("keep_alone");
                }
            }
            case "gather.started" -> leg.set("gather", data);
            case "gather.finished" -> {
                leg.remove("gather");
                if (data.has("masking_continues")) {
                    leg.set("masking", data);
                }
            }
            case "masking.stopped" -> leg.remove("masking");
            case "dtmf.received" -> {
                if (leg.path(leg.has("masking") ? "masking" : "gather") instanceof ObjectNode gather) {
                    gather.put(
                            "digits",
                            gather.get("digits").asString() + data.get("digit").asString());
                }
            }
            default -> {}
        }
    }
}
