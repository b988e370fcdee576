package io.callswitch.calls.json;

import static io.callswitch.calls.json.RequestJson.createInvalidRequest;

import io.callswitch.calls.CallLimits;
import io.callswitch.calls.HangupCause;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Reads and validates the fields of one request object. A {@code read} method returns an empty string, 0 or false for
 * a field that is absent or null, and a {@code require} method rejects the request.
 */
final class FieldReader {
    private static final int MAX_QUOTED_LENGTH = 64;

    private final RequestObject object;
    private final List<String> knownFields = new ArrayList<>();

    /** The indexes of the members that were read. */
    private final BitSet knownMembers = new BitSet();

    FieldReader(RequestObject object) {
        this.object = object;
    }

    /** Returns the index of the member {@code field}, or -1 if it is absent or null. */
    private int findMember(String field) {
        knownFields.add(field);
        int index = object.findMember(field);
        if (index < 0) {
            return -1;
        }
        knownMembers.set(index);
        return object.isNull(index) ? -1 : index;
    }

    @Nullable
    JsonNode readNode(String field) {
        int index = findMember(field);
        return index < 0 ? null : object.getValue(index);
    }

    @Nullable
    RequestObject readObject(String field) {
        int index = findMember(field);
        RequestObject value = index < 0 ? null : object.getObject(index);
        if (index >= 0 && value == null) {
            throw createInvalidRequest(field + " must be a JSON object.");
        }
        return value;
    }

    RequestObject requireObject(String field) {
        return requirePresent(field, readObject(field));
    }

    JsonNode requireNode(String field) {
        return requirePresent(field, readNode(field));
    }

    private static <T> T requirePresent(String field, @Nullable T value) {
        if (value == null) {
            throw createInvalidRequest(field + " is required.");
        }
        return value;
    }

    /** Reads a string of any length, which may be empty. */
    String readText(String field) {
        return Objects.requireNonNullElse(findText(field), "");
    }

    private @Nullable String findText(String field) {
        int index = findMember(field);
        String text = index < 0 ? null : object.getPlainString(index);
        return text != null || index < 0 ? text : convertText(field, object.getValue(index));
    }

    String requireText(String field) {
        return requirePresent(field, findText(field));
    }

    /** Reads an id or name, which is short and not empty. */
    String readName(String field) {
        String name = findText(field);
        return name == null ? "" : requireLength(field, name, CallLimits.MAX_NAME_LENGTH);
    }

    String requireName(String field) {
        return requireLength(field, requireText(field), CallLimits.MAX_NAME_LENGTH);
    }

    /** Reads a name that the call will store. */
    String readLabel(String field) {
        return Names.requireLabel(field, readName(field));
    }

    String requireLabel(String field) {
        return Names.requireLabel(field, requireName(field));
    }

    int readTimeoutMillis(String field) {
        JsonNode node = readNode(field);
        return node == null ? 0 : (int) convertPositiveInteger(field, node, CallLimits.MAX_TIMEOUT_MILLIS);
    }

    /** Returns 0 if {@code field} is absent. */
    long readPositiveInteger(String field, long maximum) {
        JsonNode node = readNode(field);
        return node == null ? 0 : convertPositiveInteger(field, node, maximum);
    }

    long requirePositiveInteger(String field, long maximum) {
        return convertPositiveInteger(field, requireNode(field), maximum);
    }

    boolean readBoolean(String field) {
        JsonNode node = readNode(field);
        return node != null && convertBoolean(field, node);
    }

    boolean requireBoolean(String field) {
        return convertBoolean(field, requireNode(field));
    }

    private static boolean convertBoolean(String field, JsonNode node) {
        if (!node.isBoolean()) {
            throw createInvalidRequest(field + " must be true or false.");
        }
        return node.booleanValue();
    }

    <E extends Enum<E>> E readEnum(String field, EnumNames<E> names, E defaultValue) {
        JsonNode node = readNode(field);
        return node == null ? defaultValue : convertEnum(field, node, names);
    }

    <E extends Enum<E>> E requireEnum(String field, EnumNames<E> names) {
        return convertEnum(field, requireNode(field), names);
    }

    /** Reads the field {@code cause}: a Q.850 number or its name. */
    int readCause() {
        JsonNode node = readNode("cause");
        if (node == null) {
            return 0;
        }
        return node.isString()
                ? convertEnum("cause", node, EnumNames.CAUSES).getCode()
                : (int) convertPositiveInteger("cause", node, HangupCause.MAX_CODE);
    }

    /** Rejects a field that was not read, since it is probably a misspelled one. */
    void rejectUnknownFields() {
        int index = knownMembers.nextClearBit(0);
        if (index < object.getMemberCount()) {
            throw createInvalidRequest("Unknown field " + quoteValue(object.getName(index)) + ". This type accepts: "
                    + String.join(", ", knownFields) + ".");
        }
    }

    static String convertName(String field, JsonNode node) {
        return requireLength(field, convertText(field, node), CallLimits.MAX_NAME_LENGTH);
    }

    static String requireLength(String field, String value, int maxLength) {
        int length = value.codePointCount(0, value.length());
        if (length == 0 || length > maxLength) {
            throw createInvalidRequest(field + " must have 1 to " + maxLength + " characters, but has " + length + ".");
        }
        return value;
    }

    /** Rejects an unpaired surrogate, which UTF-8 cannot store. */
    static String requireWellFormed(String field, String value) {
        // This scan is several times faster than that of the code points, which starts at the first surrogate.
        int index = 0;
        while (index < value.length() && value.charAt(index) < Character.MIN_SURROGATE) {
            index++;
        }
        while (index < value.length()) {
            int codePoint = value.codePointAt(index);
            if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
                throw createInvalidRequest(field + " has an unpaired surrogate at index " + index + ".");
            }
            index += Character.charCount(codePoint);
        }
        return value;
    }

    private static String convertText(String field, JsonNode node) {
        if (!node.isString()) {
            throw createInvalidRequest(field + " must be a string.");
        }
        return requireWellFormed(field, node.stringValue());
    }

    private static long convertPositiveInteger(String field, JsonNode node, long maximum) {
        if (!node.isIntegralNumber()
                || !node.canConvertToLong()
                || node.longValue() < 1
                || node.longValue() > maximum) {
            throw createInvalidRequest(field + " must be an integer from 1 to " + maximum + ".");
        }
        return node.longValue();
    }

    private static <E extends Enum<E>> E convertEnum(String field, JsonNode node, EnumNames<E> names) {
        String name = convertText(field, node);
        E constant = names.findConstant(name);
        if (constant == null) {
            throw createInvalidRequest(field + " is " + quoteValue(name) + ", but must be one of: "
                    + String.join(", ", names.getNames()) + ".");
        }
        return constant;
    }

    static String quoteValue(String value) {
        var quoted = new StringBuilder("\"");
        value.codePoints()
                .limit(MAX_QUOTED_LENGTH)
                .forEach(codePoint ->
                        quoted.appendCodePoint(Character.getType(codePoint) == Character.SURROGATE ? '?' : codePoint));
        return quoted.append('"').toString();
    }
}
