package io.callswitch.calls;

import com.google.protobuf.ByteString;
import io.callswitch.calls.json.RequestJson;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.ProblemException;
import io.callswitch.protocol.proto.Attribute;
import java.util.List;

/** Operations on attribute lists that are sorted by key. */
public final class Attributes {
    /** The two quotes, the colon, and the comma or closing brace of an attribute in a JSON object. */
    private static final int PUNCTUATION_BYTES = 4;

    private static final int MAX_BYTES_PER_CHAR = 3;

    /** A control character of a key is stored as one byte, and rendered as a Unicode escape. */
    private static final int MAX_ESCAPE_BYTES = 6;

    private static final int QUOTE_BYTES = 2;

    private Attributes() {}

    /** Throws {@code errorCode} if {@code attributes} exceed {@link CallLimits#MAX_ATTRIBUTE_BYTES}. */
    public static void requireWithinLimit(List<Attribute> attributes, ErrorCode errorCode) {

        int upperBound = 1;
        for (Attribute attribute : attributes) {
            upperBound += PUNCTUATION_BYTES
                    + MAX_ESCAPE_BYTES * attribute.getKey().length()
                    + MAX_BYTES_PER_CHAR * attribute.getValueJson().length();
        }
        if (upperBound <= CallLimits.MAX_ATTRIBUTE_BYTES) {
            return;
        }
        int byteCount = 1;
        for (Attribute attribute : attributes) {
            byteCount += RequestJson.countStringBytes(attribute.getKey())
                    - QUOTE_BYTES
                    + ByteString.copyFromUtf8(attribute.getValueJson()).size()
                    + PUNCTUATION_BYTES;
        }
        if (byteCount > CallLimits.MAX_ATTRIBUTE_BYTES) {
            throw new ProblemException(
                    errorCode,
                    "The call's attributes would take " + byteCount + " bytes, and the limit is "
                            + CallLimits.MAX_ATTRIBUTE_BYTES + ".");
        }
    }

    /** The same check for the attributes of {@code call}. */
    public static void requireWithinLimit(WireCall call, ErrorCode errorCode) {
        if (call.getAttributeBytes() * MAX_ESCAPE_BYTES >= CallLimits.MAX_ATTRIBUTE_BYTES) {
            requireWithinLimit(call.decodeState().getAttributesList(), errorCode);
        }
    }
}
