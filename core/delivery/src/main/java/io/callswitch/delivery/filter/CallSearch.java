package io.callswitch.delivery.filter;

import io.callswitch.calls.json.ComparableNumber;
import io.callswitch.calls.json.Redaction;
import io.callswitch.protocol.proto.Attribute;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Leg;
import java.util.Locale;

/**
 * Finds a text, ignoring case, within a call's ids, numbers, queue, agents and attribute values. It skips the fields of {@code redaction}.
 *
 * @param number the text with no punctuation but a leading plus sign, if it is a phone number
 * @param wholeNumber the text as a whole number, which also matches its other forms
 * @param suffix the end of each of those forms
 */
public record CallSearch(
        String lowerCaseText, String number, ComparableNumber wholeNumber, String suffix, Redaction redaction) {
    public static final CallSearch ALL = new CallSearch("");

    public CallSearch(String text) {
        this(text, Redaction.NONE);
    }

    public CallSearch(String text, Redaction redaction) {
        this(text, ComparableNumber.parseNumber(text), redaction);
    }

    private CallSearch(String text, ComparableNumber number, Redaction redaction) {
        this(
                text.toLowerCase(Locale.ROOT),
                (text.startsWith("+") ? "+" : "") + number.text(),
                number,
                number.getSuffix(),
                redaction);
    }

    public boolean matchesAll() {
        return lowerCaseText.isEmpty();
    }

    public boolean matchesCall(CallState call) {
        if (matchesValue(call.getCallId())
                || matchesValue(call.getInteractionId())
                || matchesValue(call.getConferenceId())
                || matchesNumber(call.getCaller())
                || matchesNumber(call.getFrom())
                || matchesNumber(call.getTo())
                || matchesValue(call.getQueue())) {
            return true;
        }
        for (Leg leg : call.getLegsList()) {
            if (matchesValue(leg.getLegId())
                    || matchesValue(leg.getAgentId())
                    || matchesNumber(leg.getFrom())
                    || matchesNumber(leg.getTo())) {
                return true;
            }
        }
        return !redaction.hidesContent() && matchesAttributes(call);
    }

    private boolean matchesAttributes(CallState call) {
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

    private boolean matchesNumber(String value) {
        if (redaction.hidesNumbers()) {
            return false;
        }
        // Only an address can have punctuation, so most values need no parsing.
        return matchesValue(value)
                || (!number.isEmpty() && value.contains(number))
                || (!wholeNumber.significantDigits().isEmpty()
                        && (value.endsWith(suffix) || value.indexOf(':') >= 0)
                        && wholeNumber.matchesNumber(ComparableNumber.parseNumber(value)));
    }

    private boolean matchesValue(String value) {
        return value.length() >= lowerCaseText.length()
                && value.toLowerCase(Locale.ROOT).contains(lowerCaseText);
    }
}
