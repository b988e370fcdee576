package io.callswitch.checker;

import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;

/** Parses RFC 3339 times, with a shortcut past {@link java.time.format.DateTimeFormatter} for the server's layout. */
final class Timestamps {
    private static final String LAYOUT = "0000-00-00T00:00:00.000000Z";

    private Timestamps() {}

    static Instant parseInstant(String text) {
        if (!matchesLayout(text)) {
            return Instant.parse(text);
        }
        return LocalDateTime.of(
                        parseField(text, 0, 4),
                        parseField(text, 5, 2),
                        parseField(text, 8, 2),
                        parseField(text, 11, 2),
                        parseField(text, 14, 2),
                        parseField(text, 17, 2),
                        parseField(text, 20, 6) * 1_000)
                .toInstant(ZoneOffset.UTC);
    }

    private static boolean matchesLayout(String text) {
        boolean matches = text.length() == LAYOUT.length();
        for (int index = 0; matches && index < LAYOUT.length(); index++) {
            char character = text.charAt(index);
            matches = LAYOUT.charAt(index) == ('0' <= character && character <= '9' ? '0' : character);
        }
        return matches;
    }

    private static int parseField(String text, int start, int length) {
        return Integer.parseInt(text, start, start + length, 10);
    }
}
