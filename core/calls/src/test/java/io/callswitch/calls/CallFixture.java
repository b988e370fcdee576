package io.callswitch.calls;

import java.time.Instant;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** Addresses calls by one of their legs, so that a scenario need not follow joins and splits. */
abstract class CallFixture {
    final InMemorySwitch node = new InMemorySwitch();

    /** Returns the id of the new call's leg. */
    String createLeg(String typeAndFields) {
        return node.createCall("{'type':" + typeAndFields + "}") + "-1";
    }

    String createCaller() {
        return answerLeg(createLeg("'incoming','from':'+15550100','to':'800'"));
    }

    String createAgent(String agentId) {
        return createLeg("'originate','from':'800','to':'2041','agent_id':'" + agentId + "'");
    }

    String dialLeg(String legId, String fields) {
        return sendCommand(legId, "'dial'," + fields).get("leg_id").asString();
    }

    String dialAgent(String legId, String agentId) {
        return dialLeg(legId, "'to':'2041','agent_id':'" + agentId + "'");
    }

    String answerLeg(String legId) {
        sendSignal(legId, "'answer'");
        return legId;
    }

    JsonNode sendCommand(String legId, String typeAndFields) {
        return node.sendCommand(findCallId(legId), "{'type':" + typeAndFields + "}");
    }

    JsonNode sendLegCommand(String legId, String typeAndFields) {
        return sendCommand(legId, typeAndFields + ",'leg_id':'" + legId + "'");
    }

    void joinCalls(String legId, String typeAndFields, String otherLegId) {
        sendCommand(legId, typeAndFields + ",'other_call_id':'" + findCallId(otherLegId) + "'");
    }

    void sendSignal(String legId, String typeAndFields) {
        String callId = findCallId(legId);
        long sequence = node.getCall(callId).findLeg(legId).getLastSignalSequence() + 1;
        node.sendSignal(
                callId, "{'leg_id':'" + legId + "','signal_sequence':" + sequence + ",'type':" + typeAndFields + "}");
    }

    /** Sends a signal whose {@code occurred_at} is {@code offsetMillis} after the owner's time. */
    void sendSignalAt(String legId, String typeAndFields, long offsetMillis) {
        Instant time = Instant.ofEpochMilli(node.getNowMicros() / 1000 + offsetMillis);
        sendSignal(legId, typeAndFields + ",'occurred_at':'" + time + "'");
    }

    JsonNode readCall(String legId) {
        return node.readCall(findCallId(legId));
    }

    List<String> listLiveLegs() {
        return node.calls.values().stream()
                .flatMap(call -> Calls.getLegIds(call).stream())
                .sorted()
                .toList();
    }

    private String findCallId(String legId) {
        return node.calls.values().stream()
                .filter(call -> Calls.getLegIds(call).contains(legId))
                .findAny()
                .orElseThrow()
                .getCallId();
    }
}
