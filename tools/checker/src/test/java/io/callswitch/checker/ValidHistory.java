package io.callswitch.checker;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** The events of two calls that are bridged, split by a blind transfer and ended, in which a test plants a fault. */
final class ValidHistory {
    static final long START_MICROS = 1_800_000_000_000_000L;
    static final long ANSWER_MICROS = START_MICROS + 1_000_000;
    static final long END_MICROS = START_MICROS + 9_000_000;

    private static final JsonMapper MAPPER = new JsonMapper();
    /** The call id, the sequence, the type and the other fields of each event. The row number is the offset. */
    private static final String ROWS = """
            A 1 call.created {'leg_id':'a','request_id':'r1','queue':'sales','data':{'reason':'originate'}}
            A 2 leg.ringing {'leg_id':'a','signal_sequence':1,'queue':'sales','data':{'occurred_at':'START'}}
            A 3 leg.answered {'leg_id':'a','signal_sequence':2,'queue':'sales','data':{'occurred_at':'ANSWER'}}
            B 1 call.created {'leg_id':'b','agent_ids':['ann'],'data':{'reason':'originate'}}
            B 2 recording.started {'request_id':'r2','agent_ids':['ann'],'data':{'recording_id':'rec'}}
            C 1 call.joined {'data':{'reason':'bridge','targets':[{'call_id':'C','leg_ids':['a','b']}],\
            'sources':[{'call_id':'A','last_sequence':3,'queue':'sales'},\
            {'call_id':'B','last_sequence':2,'agent_ids':['ann']}]}}
            C 2 playback.started {'data':{'playback_id':'p'}}
            C 3 playback.finished {'leg_id':'a','signal_sequence':3,'data':{'playback_id':'p'}}
            C 4 dtmf.received {'leg_id':'a','signal_sequence':5,'data':{}}
            C 5 call.split {'leg_id':'a','data':{'reason':'blind_transfer',\
            'sources':[{'call_id':'C','last_sequence':5}],\
            'targets':[{'call_id':'D','leg_ids':['a']},{'call_id':'E','leg_ids':['b']}]}}
            D 1 call.created {'data':{'reason':'blind_transfer','recording':{'recording_id':'rec'}}}
            E 1 call.created {'data':{'reason':'blind_transfer'}}
            E 2 leg.hangup {'leg_id':'b','request_id':'r3','data':{'ended_at':'START'}}
            E 3 call.ended {'data':{}}
            D 2 leg.hangup {'leg_id':'a','signal_sequence':6,'time':'END',\
            'data':{'occurred_at':'END','answered_at':'ANSWER','ended_at':'END','talk_ms':8000}}
            D 3 recording.stopped {'data':{'recording_id':'rec'}}
            D 4 call.ended {'data':{}}
            F 1 call.created {'leg_id':'f','data':{'reason':'incoming'}}
            """;

    final List<ObjectNode> events = new ArrayList<>();

    ValidHistory() {
        ROWS.lines().forEach(this::addEvent);
    }

    static byte[] encodeJson(String singleQuotedJson) {
        return singleQuotedJson.replace('\'', '"').getBytes(UTF_8);
    }

    void addEvent(String row) {
        events.add(parseRow(row));
    }

    void replaceEvent(int offset, String row) {
        events.set(offset - 1, parseRow(row));
    }

    /** Returns the object at a JSON pointer inside an event. */
    ObjectNode getObject(int offset, String pointer) {
        return (ObjectNode) events.get(offset - 1).at(pointer);
    }

    byte[] renderEvent(int offset) {
        return MAPPER.writeValueAsBytes(
                MAPPER.createObjectNode().put("offset", offset).setAll(events.get(offset - 1)));
    }

    void deliver(ConsumerRecorder consumer, int... offsets) {
        for (int offset : offsets) {
            consumer.recordEvent(renderEvent(offset));
        }
    }

    void deliverAfter(ConsumerRecorder consumer, int afterOffset) {
        for (int offset = afterOffset + 1; offset <= events.size(); offset++) {
            deliver(consumer, offset);
        }
    }

    private static ObjectNode parseRow(String row) {
        String[] columns = row.split(" ", 4);
        String fields = columns[3]
                .replace("START", formatTime(START_MICROS))
                .replace("ANSWER", formatTime(ANSWER_MICROS))
                .replace("END", formatTime(END_MICROS));
        return MAPPER.createObjectNode()
                .put("call_id", columns[0])
                .put("sequence", Long.parseLong(columns[1]))
                .put("type", columns[2])
                .put("epoch", 2)
                .put("owner", "switch-1")
                .put("interaction_id", "i" + columns[0])
                .put("time", formatTime(START_MICROS))
                .setAll((ObjectNode) MAPPER.readTree(encodeJson(fields)));
    }

    private static String formatTime(long micros) {
        return Instant.ofEpochMilli(micros / 1_000).toString();
    }
}
