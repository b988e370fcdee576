package io.callswitch.calls.json;

import static io.callswitch.calls.json.RequestJson.createInvalidRequest;

import com.google.protobuf.ByteString;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.ProblemException;
import io.callswitch.protocol.Trunks;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.Header;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/** Parses the leg options {@code headers} and {@code media}. */
final class LegDetailsJson {
    /** An adapter copies names and values into a text protocol, so neither may end a line. */
    private static final Pattern HEADER_NAME = Pattern.compile("[A-Za-z0-9.!%*_+`'~-]{1,128}");

    private static final Pattern FORBIDDEN_IN_VALUE = Pattern.compile("[\\p{Cc}&&[^\\t]]");

    private LegDetailsJson() {}

    static void readDetails(FieldReader fields, Command.Builder command) {
        command.setLegMedia(fields.readText("media"));
        requireSize("media", command.getLegMediaBytes().size(), Trunks.MAX_MEDIA_BYTES);
        RequestObject headers = fields.readObject("headers");
        if (headers == null) {
            return;
        }
        Map<String, String> valuesByName = new TreeMap<>();
        int sizeBytes = 0;
        for (int index = 0; index < headers.getMemberCount(); index++) {
            if (!headers.isNull(index)) {
                String name = headers.getName(index);
                String value = convertHeader(name, headers.getValue(index));
                valuesByName.put(name, value);
                sizeBytes += name.length() + ByteString.copyFromUtf8(value).size() + Trunks.HEADER_OVERHEAD_BYTES;
            }
        }
        requireSize("headers", sizeBytes, Trunks.MAX_HEADER_BYTES);
        valuesByName.forEach((name, value) ->
                command.addHeaders(Header.newBuilder().setName(name).setValue(value)));
    }

    private static String convertHeader(String name, JsonNode value) {
        if (!HEADER_NAME.matcher(name).matches()) {
            throw createInvalidRequest("The header name " + FieldReader.quoteValue(name)
                    + " must have 1 to 128 letters, digits or characters of -.!%*_+`'~.");
        }
        if (!value.isString() || FORBIDDEN_IN_VALUE.matcher(value.stringValue()).find()) {
            throw createInvalidRequest("headers." + name + " must be a string with no control character.");
        }
        return FieldReader.requireWellFormed("headers." + name, value.stringValue());
    }

    private static void requireSize(String field, int sizeBytes, int limitBytes) {
        if (sizeBytes > limitBytes) {
            throw new ProblemException(
                    ErrorCode.REQUEST_TOO_LARGE,
                    field + " has " + sizeBytes + " bytes, and the limit is " + limitBytes + ".");
        }
    }
}
