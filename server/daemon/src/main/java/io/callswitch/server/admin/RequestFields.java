package io.callswitch.server.admin;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.ProblemException;
import io.callswitch.server.http.Json;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;

/** Validates the fields of a request body. Every method throws a {@link ProblemException} that names the field. */
final class RequestFields {
    private final JsonNode body;

    RequestFields(JsonNode body, List<String> knownNames) {
        for (String name : body.propertyNames()) {
            if (!knownNames.contains(name)) {
                throw createProblem(name, "is not a field of this request, which accepts " + knownNames);
            }
        }
        this.body = body;
    }

    boolean hasField(String name) {
        return body.hasNonNull(name);
    }

    /** Returns a string that matches {@code pattern}, which {@code rule} describes to the client. */
    String requireString(String name, String pattern, String rule) {
        JsonNode value = body.path(name);
        if (!value.isString() || !value.stringValue().matches(pattern)) {
            throw createProblem(name, "must be " + rule);
        }
        return value.stringValue();
    }

    /** Returns false for an absent field. */
    boolean readFlag(String name) {
        if (hasField(name) && !body.path(name).isBoolean()) {
            throw createProblem(name, "must be true or false");
        }
        return hasField(name) && body.path(name).booleanValue();
    }

    Instant requireTime(String name) {
        try {
            return Instant.parse(body.path(name).stringValue(""));
        } catch (DateTimeParseException _) {
            throw createProblem(name, "must be an RFC 3339 time, such as 2027-01-08T09:00:00Z");
        }
    }

    /** Returns an empty list for an absent field or an empty array. */
    <E extends Enum<E>> List<E> readEnums(String name, List<E> constants) {
        boolean empty =
                !hasField(name) || (body.path(name).isArray() && body.path(name).isEmpty());
        return empty ? List.of() : requireEnums(name, constants);
    }

    int requirePositiveInteger(String name, int max) {
        JsonNode value = body.path(name);
        if (!value.isInt() || value.intValue() < 1 || value.intValue() > max) {
            throw createProblem(name, "must be an integer from 1 to " + max);
        }
        return value.intValue();
    }

    long requireNonNegativeInteger(String name, long max) {
        JsonNode value = body.path(name);
        if (!value.isIntegralNumber()
                || !value.canConvertToLong()
                || value.longValue() < 0
                || value.longValue() > max) {
            throw createProblem(name, "must be an integer from 0 to " + max);
        }
        return value.longValue();
    }

    /** Returns the elements of an array that is not empty. {@code elementRule} describes them to the client, in the plural. */
    List<JsonNode> requireArray(String name, Predicate<JsonNode> isValid, String elementRule) {
        JsonNode values = body.path(name);
        if (!values.isArray() || values.isEmpty() || !values.valueStream().allMatch(isValid)) {
            throw createProblem(name, "must be an array of one or more " + elementRule);
        }
        return values.valueStream().toList();
    }

    <E extends Enum<E>> List<E> requireEnums(String name, List<E> constants) {
        List<String> names = constants.stream().map(Json::formatEnum).toList();
        JsonNode values = body.path(name);
        List<Integer> indexes = values.valueStream()
                .map(value -> value.isString() ? names.indexOf(value.stringValue()) : -1)
                .distinct()
                .toList();
        if (!values.isArray() || indexes.isEmpty() || indexes.contains(-1)) {
            throw createProblem(name, "must be an array with one or more of " + names);
        }
        return indexes.stream().map(constants::get).toList();
    }

    static ProblemException createProblem(String name, String rule) {
        return new ProblemException(ErrorCode.INVALID_REQUEST, name + " " + rule + ".");
    }
}
