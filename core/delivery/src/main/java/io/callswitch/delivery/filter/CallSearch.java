package io.callswitch.delivery.filter;

import io.callswitch.protocol.proto.Attribute;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Leg;
import java.util.Locale;

/** Finds a text, ignoring case, within a call's ids, numbers, queue, agents and attribute values. */
public record CallSearch(String lowerCaseText) {
    public static final CallSearch ALL = new CallSearch("");

    public CallSearch {
        lowerCaseText = lowerCaseText.toLowerCase(Locale.ROOT);
    }

    public boolean matchesAll() {
        return lowerCaseText.isEmpty();
    }

    public boolean matchesCall(CallState call) {
        if (matchesValue(call.getCallId())
                || matchesValue(call.getInteractionId())
                || matchesValue(call.getConferenceId())
                || matchesValue(call.getCaller())
                || matchesValue(call.getFrom())
                || matchesValue(call.getTo())
                || matchesValue(call.getQueue())) {
            return true;
        }
        for (Leg leg : call.getLegsList()) {
            if (matchesValue(leg.getLegId())
                    || matchesValue(leg.getAgentId())
                    || matchesValue(leg.getFrom())
                    || matchesValue(leg.getTo())) {
                return true;
            }
        }
        for (Attribute attribute : call.getAttributesList()) {
            String json = attribute.getValueJson();
            if (matchesValue(json)
                    || (json.contains("\\")
                            && matchesValue(json.replace("\\\"", "\"").replace("\\\\", "\\")))) {
                return true;
            }
        }
        return false;
    }

    private boolean matchesValue(String value) {
        return value.length() >= lowerCaseText.length()
                && value.toLowerCase(Locale.ROOT).contains(lowerCaseText);
    }
}
