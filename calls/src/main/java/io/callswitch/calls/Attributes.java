package io.callswitch.calls;

import com.google.protobuf.ByteString;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.ProblemException;
import io.callswitch.protocol.proto.Attribute;
import java.util.ArrayList;
import java.util.List;

/** Operations on attribute lists that are sorted by key. Results share their elements with the arguments. */
public final class Attributes {
    /** The two quotes, the colon, and the comma or closing brace of an attribute in a JSON object. */
    private static final int PUNCTUATION_BYTES = 4;

    private Attributes() {}

    /** Throws {@code errorCode} if {@code attributes} exceed {@link CallLimits#MAX_ATTRIBUTE_BYTES}. */
    public static void requireWithinLimit(List<Attribute> attributes, ErrorCode errorCode) {
        // The encoded size is cached and is an upper bound, since it has at least 4 bytes of tags and lengths.
        int upperBound = 1;
        for (Attribute attribute : attributes) {
            upperBound += attribute.getSerializedSize();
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

    /** Returns {@code attributes} with {@code changes} applied. A change with an empty value removes its key. */
    static List<Attribute> mergeChanges(List<Attribute> attributes, List<Attribute> changes) {
        var merged = new ArrayList<Attribute>(attributes.size() + changes.size());
        int index = 0;
        for (Attribute change : changes) {
            while (index < attributes.size() && attributes.get(index).getKey().compareTo(change.getKey()) < 0) {
                merged.add(attributes.get(index++));
            }
            if (index < attributes.size() && attributes.get(index).getKey().equals(change.getKey())) {
                index++;
            }
            if (!change.getValueJson().isEmpty()) {
                merged.add(change);
            }
        }
        merged.addAll(attributes.subList(index, attributes.size()));
        return merged;
    }
}
