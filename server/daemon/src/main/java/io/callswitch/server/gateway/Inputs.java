package io.callswitch.server.gateway;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.ProblemException;
import io.callswitch.server.auth.TenantSelector;
import io.callswitch.server.auth.Tickets;
import io.callswitch.server.http.Exchange;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/** Validates request parameters and body fields. Each method throws a {@link ProblemException} that names the input. */
final class Inputs {
    private static final Pattern DIGITS = Pattern.compile("[0-9]{1,18}");

    private static final int MAX_SEARCH_LENGTH = 256;

    private Inputs() {}

    /** Returns the parameter {@code search}, or an empty string. */
    static String parseSearchText(Exchange exchange) {
        String text = Objects.requireNonNullElse(exchange.getQueryParameter("search"), "");
        if (text.length() > MAX_SEARCH_LENGTH) {
            throw createInvalidRequest("\"search\" must have at most " + MAX_SEARCH_LENGTH + " characters.");
        }
        return text;
    }

    /** Returns whether the query parameter {@code name} selects the request's principal, so that every route takes it. */
    static boolean isCredentialParameter(String name) {
        return name.equals(Tickets.QUERY_PARAMETER) || name.equals(TenantSelector.QUERY_PARAMETER);
    }

    static ProblemException createInvalidRequest(String detail) {
        return new ProblemException(ErrorCode.INVALID_REQUEST, detail);
    }

    static OptionalLong parseQueryInteger(Exchange exchange, String name, long min, long max) {
        String text = exchange.getQueryParameter(name);
        return text == null ? OptionalLong.empty() : OptionalLong.of(parseInteger(name, text, min, max));
    }

    static long parseInteger(String name, String text, long min, long max) {
        long value = DIGITS.matcher(text).matches() ? Long.parseLong(text) : -1;
        if (value < min || value > max) {
            String range = max == Long.MAX_VALUE ? "of at least " + min : "from " + min + " to " + max;
            throw createInvalidRequest("\"" + name + "\" must be an integer " + range + ".");
        }
        return value;
    }

    static OptionalLong parseQueryTime(Exchange exchange, String name) {
        String text = exchange.getQueryParameter(name);
        // In a query string, the unescaped plus sign of a time zone is a space.
        return text == null ? OptionalLong.empty() : OptionalLong.of(parseTimeMicros(name, text.replace(' ', '+')));
    }

    static long parseTimeMicros(String name, String text) {
        try {
            return TimeUnit.MICROSECONDS.convert(Duration.between(Instant.EPOCH, Instant.parse(text)));
        } catch (DateTimeParseException _) {
            throw createInvalidRequest("\"" + name + "\" must be an RFC 3339 time, such as 2027-01-08T09:00:00Z.");
        }
    }

    static long readNonNegativeInteger(String name, JsonNode value) {
        return parseInteger(name, value.isIntegralNumber() ? value.asString() : "", 0, Long.MAX_VALUE);
    }

    /** Rejects unknown fields, because a misspelled filter field would otherwise select every event. */
    static void requireObject(String description, JsonNode value, List<String> knownFields) {
        if (!value.isObject()) {
            throw createInvalidRequest(description + " must be a JSON object.");
        }
        for (String field : value.propertyNames()) {
            if (!knownFields.contains(field)) {
                throw createInvalidRequest("%s has the unknown field \"%s\". Its fields are %s."
                        .formatted(description, field, String.join(", ", knownFields)));
            }
        }
    }

    /** Cuts {@code text} after {@code maxLength} code points, and marks the cut. */
    public static String abbreviateText(String text, int maxLength) {
        return text.codePointCount(0, text.length()) <= maxLength
                ? text
                : text.substring(0, text.offsetByCodePoints(0, maxLength)) + "...";
    }
}
