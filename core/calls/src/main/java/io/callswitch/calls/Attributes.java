package io.callswitch.calls;

import com.google.protobuf.ByteString;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.ProblemException;
import io.callswitch.protocol.proto.Attribute;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.wire.WireEditor;
import io.callswitch.protocol.wire.WireMessage;
import java.util.List;

/** Operations on attribute lists that are sorted by key. */
public final class Attributes {
    /** The two quotes, the colon, and the comma or closing brace of an attribute in a JSON object. */
    private static final int PUNCTUATION_BYTES = 4;

    private static final int MAX_BYTES_PER_CHAR = 3;

    private Attributes() {}

    /** Throws {@code errorCode} if {@code attributes} exceed {@link CallLimits#MAX_ATTRIBUTE_BYTES}. */
    public static void requireWithinLimit(List<Attribute> attributes, ErrorCode errorCode) {

        int upperBound = 1;
        for (Attribute attribute : attributes) {
            upperBound += PUNCTUATION_BYTES
                    + MAX_BYTES_PER_CHAR
                            * (attribute.getKey().length()
                                    + attribute.getValueJson().length());
        }
        if (upperBound <= CallLimits.MAX_ATTRIBUTE_BYTES) {
            return;
        }
        int byteCount = 1;
        for (Attribute attribute : attributes) {
            byteCount += ByteString.copyFromUtf8(attribute.getKey() + attribute.getValueJson())
                            .size()
                    + PUNCTUATION_BYTES;
        }
        if (byteCount > CallLimits.MAX_ATTRIBUTE_BYTES) {
            throw new ProblemException(
                    errorCode,
                    "The call's attributes would take " + byteCount + " bytes, and the limit is "
                            + CallLimits.MAX_ATTRIBUTE_BYTES + ".");
        }
    }

    /** The same check for the attributes of an encoded {@link CallState}. */
    static void requireWithinLimit(WireMessage call, ErrorCode errorCode) {
        if (call.getFieldBytes(CallState.ATTRIBUTES_FIELD_NUMBER) >= CallLimits.MAX_ATTRIBUTE_BYTES) {
            requireWithinLimit(call.parseMessage(CallState.parser()).getAttributesList(), errorCode);
        }
    }

    /**
     * Applies the changes in {@code sourceField} to the attributes of {@code call}, which {@code editor} edits. A change
     * with an empty value removes its key.
     */
    static void mergeChanges(WireEditor editor, WireCall call, WireMessage source, int sourceField) {
        List<WireMessage> attributes =
                call.listMessages(CallState.ATTRIBUTES_FIELD_NUMBER, Attribute.VALUE_JSON_FIELD_NUMBER);
        int index = 0;
        for (WireMessage change : source.listMessages(sourceField, Attribute.VALUE_JSON_FIELD_NUMBER)) {
            while (index < attributes.size() && compareKeys(attributes.get(index), change) < 0) {
                index++;
            }
            if (index < attributes.size() && compareKeys(attributes.get(index), change) == 0) {
                editor.removeElement(CallState.ATTRIBUTES_FIELD_NUMBER, attributes.get(index++));
            }
            if (change.hasField(Attribute.VALUE_JSON_FIELD_NUMBER)) {
                editor.insertElement(
                        CallState.ATTRIBUTES_FIELD_NUMBER,
                        index < attributes.size() ? attributes.get(index) : null,
                        change);
            }
        }
    }

    private static int compareKeys(WireMessage first, WireMessage second) {
        return first.compareStrings(Attribute.KEY_FIELD_NUMBER, second);
    }
}
