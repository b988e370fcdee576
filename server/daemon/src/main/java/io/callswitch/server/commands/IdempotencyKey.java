package io.callswitch.server.commands;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.ProblemException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The header that replaces {@code request_id}. Its specification quotes the value, and many clients do not. */
final class IdempotencyKey {
    static final String HEADER_NAME = "Idempotency-Key";

    /** A string of RFC 8941, section 3.3.3, and its parameters, none of which has a meaning here. */
    private static final Pattern QUOTED_KEY =
            Pattern.compile("\"((?:[ -~&&[^\"\\\\]]|\\\\[\"\\\\])*+)\"(?:;[a-z* ].*)?");

    private static final Pattern ESCAPE = Pattern.compile("\\\\(.)");

    private IdempotencyKey() {}

    /** Returns the request id in {@code value}, or throws a {@link ProblemException}. */
    static @Nullable String parseHeader(@Nullable String value) {
        if (value == null || !value.startsWith("\"")) {
            return value;
        }
        Matcher matcher = QUOTED_KEY.matcher(value);
        if (!matcher.matches()) {
            throw new ProblemException(
                    ErrorCode.INVALID_REQUEST,
                    "A quoted " + HEADER_NAME + " must be one RFC 8941 string, such as \"k1\".");
        }
        return ESCAPE.matcher(matcher.group(1)).replaceAll("$1");
    }
}
