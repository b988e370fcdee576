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

    /** Sends a signal of a phone that has received every event. */
    void sendSignal(String legId, String typeAndFields) {
        sendSignalAfter(getPosition(legId), legId, typeAndFields);
    }

    /** Sends a signal of a phone that has received the events through {@code position}. */
    void sendSignalAfter(Position position, String legId, String typeAndFields) {
        postSignal(position.callId(), legId, typeAndFields + ",'sequence':" + position.sequence());
    }

    /** Sends a signal that names no {@code sequence}. */
    void postSignal(String legId, String typeAndFields) {
        postSignal(findCallId(legId), legId, typeAndFields);
    }

    private void postSignal(String callId, String legId, String typeAndFields) {
        long sequence = node.getCall(findCallId(legId)).findLeg(legId).getLastSignalSequence() + 1;
        node.sendSignal(
                callId, "{'leg_id':'" + legId + "','signal_sequence':" + sequence + ",'type':" + typeAndFields + "}");
    }

    /** Returns the latest event of the call of {@code legId}. */
    Position getPosition(String legId) {
        String callId = findCallId(legId);
        return new Position(callId, node.getCall(callId).getSequence());
    }

    /** Posts a signal whose {@code occurred_at} is {@code offsetMillis} after the owner's time. */
    void sendSignalAt(String legId, String typeAndFields, long offsetMillis) {
        postSignal(legId, typeAndFields + formatOccurredAt(offsetMillis));
    }

    String formatOccurredAt(long offsetMillis) {
        return ",'occurred_at':'" + Instant.ofEpochMilli(node.getNowMicros() / 1000 + offsetMillis) + "'";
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

    record Position(String callId, long sequence) {}
}
