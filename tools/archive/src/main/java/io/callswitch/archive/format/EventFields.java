package io.callswitch.archive.format;

import io.callswitch.client.model.Json;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * What the archive needs of an event, from one pass over its JSON.
 *
 * @param time RFC 3339 in UTC with a fixed length, so that the order of strings is that of times
 * @param relatedCallIds the sources and targets of a join or split
 * @param numbers every phone number or address, at any depth
 */
public record EventFields(
        long offset,
        String callId,
        long sequence,
        long epoch,
        String time,
        String tenant,
        List<String> relatedCallIds,
        List<String> numbers) {
    public static final Set<String> NUMBER_FIELDS = Set.of("from", "to", "caller");

    /** Applications and carriers choose the keys within these, so those have no meaning here. */
    public static final Set<String> OPAQUE_FIELDS = Set.of("attributes", "user_data", "headers");

    private static final String DEFAULT_TENANT = "default";

    public static EventFields parseEvent(byte[] bytes, int start, int end) {
        long offset = 0;
        long sequence = 0;
        long epoch = 0;
        String callId = "";
        String time = "";
        String tenant = DEFAULT_TENANT;
        List<String> relatedCallIds = new ArrayList<>();
        List<String> numbers = new ArrayList<>();
        try (JsonParser parser = Json.MAPPER.createParser(bytes, start, end - start)) {
            parser.nextToken();
            for (String name = parser.nextName(); name != null; name = parser.nextName()) {
                parser.nextToken();
                switch (name) {
                    case "offset" -> offset = parser.getLongValue();
                    case "call_id" -> callId = parser.getString();
                    case "sequence" -> sequence = parser.getLongValue();
                    case "epoch" -> epoch = parser.getLongValue();
                    case "time" -> time = parser.getString();
                    case "tenant" -> tenant = parser.getValueAsString(DEFAULT_TENANT);
                    case "data" -> collectKeys(parser, relatedCallIds, numbers);
                    default -> parser.skipChildren();
                }
            }
        }
        return new EventFields(offset, callId, sequence, epoch, time, tenant, relatedCallIds, numbers);
    }

    /** Returns the same value for an event that a recovery has given another offset, or whose personal data is erased. */
    public long hashIdentity() {
        return HashCommon.murmurHash3(HashCommon.murmurHash3(hashText(callId, sequence) + epoch) + hashText(time, 0));
    }

    /** Returns this event's term of the sum that {@link Commit.FileEntry#checksum} holds. */
    public long computeChecksum() {
        return HashCommon.murmurHash3(hashIdentity() + offset);
    }

    /** FNV-1a with a final mix. Archives store its values, so it cannot change. */
    public static long hashText(String text, long seed) {
        long hash = HashCommon.murmurHash3(seed) ^ 0xcbf29ce484222325L;
        for (int index = 0; index < text.length(); index++) {
            hash = (hash ^ text.charAt(index)) * 0x100000001b3L;
        }
        return HashCommon.murmurHash3(hash);
    }

    private static void collectKeys(JsonParser parser, List<String> callIds, List<String> numbers) {
        for (int depth = parser.currentToken().isStructStart() ? 1 : 0; depth > 0; ) {
            JsonToken token = parser.nextToken();
            if (token == JsonToken.VALUE_STRING && parser.currentName() != null) {
                if (parser.currentName().equals("call_id")) {
                    callIds.add(parser.getString());
                } else if (NUMBER_FIELDS.contains(parser.currentName()) && parser.getStringLength() > 0) {
                    numbers.add(parser.getString());
                }
            } else if (token == JsonToken.PROPERTY_NAME && OPAQUE_FIELDS.contains(parser.currentName())) {
                parser.nextToken();
                parser.skipChildren();
            } else {
                depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
            }
        }
    }
}
