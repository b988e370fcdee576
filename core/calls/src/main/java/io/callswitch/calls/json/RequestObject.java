package io.callswitch.calls.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.callswitch.protocol.ProblemException;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;
import tools.jackson.databind.node.NullNode;
import tools.jackson.databind.node.StringNode;

/**
 * A request's JSON object, indexed in place. The members of a command are nearly always strings with no escape, which need
 * no parser, so {@link RequestJson} parses only the other values. It accepts the same UTF-8 documents as that class.
 */
public final class RequestObject {
    private static final int NAME_START = 0;
    private static final int NAME_END = 1;
    private static final int VALUE_START = 2;
    private static final int VALUE_END = 3;
    private static final int OFFSETS_PER_MEMBER = 4;
    private static final int USUAL_MEMBER_COUNT = 4;

    /** A larger object finds its duplicate keys with a set. */
    private static final int MAX_SCANNED_MEMBER_COUNT = 16;

    private final byte[] bytes;

    /** The ranges include the quotes. */
    private int[] offsets = new int[USUAL_MEMBER_COUNT * OFFSETS_PER_MEMBER];

    /** For each member, a {@code RequestObject}, a {@code JsonNode}, or null for a plain string. */
    private @Nullable Object[] values = new Object[USUAL_MEMBER_COUNT];

    /** Null if there are few names and all are plain, so that their bytes can be compared. */
    private @Nullable List<String> names;

    private int memberCount;

    private RequestObject(JsonScanner input, int depth) {
        bytes = input.getArray();
        input.startObject(depth);
        boolean plainNames = true;
        if (!input.skipIfNext('}')) {
            do {
                plainNames &= readMember(input, depth);
            } while (input.skipIfNext(','));
            input.requireNext('}');
        }
        if (plainNames && memberCount <= MAX_SCANNED_MEMBER_COUNT) {
            rejectEqualPlainNames();
        } else {
            names = decodeDistinctNames();
        }
    }

    /** Returns the JSON object in {@code body}, or throws {@link ProblemException}. */
    public static RequestObject parseBody(byte[] body) {
        RequestJson.requireWithinSizeLimit(body.length);
        return parseObject(body, 1);
    }

    /** Parses an object that encloses a body, and counts toward neither of its limits. See {@link #requireBody}. */
    public static RequestObject parseMessage(byte[] message) {
        return parseObject(message, 0);
    }

    private static RequestObject parseObject(byte[] body, int depth) {
        var input = new JsonScanner(body);
        if (input.peekToken() != '{') {
            RequestJson.parseValue(body, 0, body.length);
            throw RequestJson.createNotAnObject();
        }
        var object = new RequestObject(input, depth);
        input.requireEnd();
        return object;
    }

    /** Returns false for a member that is absent or null. */
    public boolean hasValue(String name) {
        int index = findMember(name);
        return index >= 0 && !isNull(index);
    }

    /** Returns a missing node for an absent member. */
    public JsonNode getValue(String name) {
        int index = findMember(name);
        return index < 0 ? MissingNode.getInstance() : getValue(index);
    }

    JsonNode getValue(int index) {
        String text = getPlainString(index);
        if (text != null) {
            return StringNode.valueOf(text);
        }
        return values[index] instanceof JsonNode node
                ? node
                : RequestJson.parseValue(bytes, getOffset(index, VALUE_START), getOffset(index, VALUE_END));
    }

    /** Returns the body in the member {@code name}, or throws {@link ProblemException}. */
    public RequestObject requireBody(String name) {
        int index = findMember(name);
        RequestObject body = index < 0 ? null : getObject(index);
        if (body == null) {
            throw RequestJson.createNotAnObject();
        }
        int bodyBytes = getOffset(index, VALUE_END) - getOffset(index, VALUE_START);
        RequestJson.requireWithinSizeLimit(bodyBytes);
        RequestJson.requireWithinSizeLimit(bytes.length - bodyBytes);
        return body;
    }

    int getMemberCount() {
        return memberCount;
    }

    /** Returns the index of the member with the ASCII {@code name}, or -1. */
    int findMember(String name) {
        if (names != null) {
            return names.indexOf(name);
        }
        for (int index = 0; index < memberCount; index++) {
            if (hasPlainName(index, name)) {
                return index;
            }
        }
        return -1;
    }

    String getName(int index) {
        int start = getOffset(index, NAME_START) + 1;
        return names != null
                ? names.get(index)
                : new String(bytes, start, getOffset(index, NAME_END) - 1 - start, UTF_8);
    }

    boolean isNull(int index) {
        return values[index] instanceof NullNode;
    }

    /** Returns the value if it is a plain string, which is always well-formed, and otherwise null. */
    @Nullable
    String getPlainString(int index) {
        int start = getOffset(index, VALUE_START) + 1;
        return values[index] == null ? new String(bytes, start, getOffset(index, VALUE_END) - 1 - start, UTF_8) : null;
    }

    /** Returns null for a value of another type. */
    @Nullable
    RequestObject getObject(int index) {
        return values[index] instanceof RequestObject object ? object : null;
    }

    /** The same as {@link RequestJson#formatCanonical}. A plain string is its own canonical form. */
    String formatCanonical(String field, int index) {
        int start = getOffset(index, VALUE_START);
        return values[index] == null
                ? new String(bytes, start, getOffset(index, VALUE_END) - start, UTF_8)
                : RequestJson.formatCanonical(field, getValue(index));
    }

    /** Returns whether the member's name is plain. */
    private boolean readMember(JsonScanner input, int depth) {
        if (memberCount == values.length) {
            values = Arrays.copyOf(values, 2 * memberCount);
            offsets = Arrays.copyOf(offsets, 2 * offsets.length);
        }
        int base = memberCount * OFFSETS_PER_MEMBER;
        offsets[base + NAME_START] = input.findToken();
        boolean plainName = input.skipString();
        offsets[base + NAME_END] = input.getPosition();
        input.requireNext(':');
        offsets[base + VALUE_START] = input.findToken();
        values[memberCount++] = input.peekToken() == '{'
                ? new RequestObject(input, depth + 1)
                : input.readValueUnlessPlainString(depth);
        offsets[base + VALUE_END] = input.getPosition();
        return plainName;
    }

    private boolean hasPlainName(int index, String name) {
        int start = getOffset(index, NAME_START) + 1;
        if (getOffset(index, NAME_END) - 1 - start != name.length()) {
            return false;
        }
        int position = 0;
        while (position < name.length() && bytes[start + position] == name.charAt(position)) {
            position++;
        }
        return position == name.length();
    }

    private void rejectEqualPlainNames() {
        for (int index = 1; index < memberCount; index++) {
            for (int other = 0; other < index; other++) {
                if (Arrays.equals(
                        bytes,
                        getOffset(index, NAME_START),
                        getOffset(index, NAME_END),
                        bytes,
                        getOffset(other, NAME_START),
                        getOffset(other, NAME_END))) {
                    throw RequestJson.createDuplicateKey(getName(index));
                }
            }
        }
    }

    private List<String> decodeDistinctNames() {
        var distinctNames = new LinkedHashSet<String>();
        for (int index = 0; index < memberCount; index++) {
            String name = RequestJson.parseValue(bytes, getOffset(index, NAME_START), getOffset(index, NAME_END))
                    .stringValue();
            if (!distinctNames.add(name)) {
                throw RequestJson.createDuplicateKey(name);
            }
        }
        return List.copyOf(distinctNames);
    }

    private int getOffset(int index, int part) {
        return offsets[index * OFFSETS_PER_MEMBER + part];
    }
}
