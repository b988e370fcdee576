package io.callswitch.config;

import static io.callswitch.config.DurationModule.formatDuration;

import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Rejects one key of a section, from that section's constructor. {@link ConfigFiles} adds the file and the section. */
public final class InvalidKeyException extends IllegalArgumentException {
    private final String key;
    private final String reason;

    private InvalidKeyException(String key, String reason) {
        super(key + ": " + reason);
        this.key = key;
        this.reason = reason;
    }

    public static void checkKey(boolean valid, String key, String reason) {
        if (!valid) {
            throw new InvalidKeyException(key, reason);
        }
    }

    /** Returns the result of {@code parser}, and reports its {@link IllegalArgumentException} as an error of {@code key}. */
    public static <T> T parseKey(String key, Supplier<T> parser) {
        try {
            return parser.get();
        } catch (IllegalArgumentException exception) {
            throw new InvalidKeyException(key, String.valueOf(exception.getMessage()));
        }
    }

    public static void checkPresent(@Nullable Object value, String key) {
        checkKey(value != null, key, "is required");
    }

    public static void checkRange(long value, long min, long max, String key) {
        checkKey(min <= value && value <= max, key, "must be from " + min + " to " + max + ", but is " + value);
    }

    public static void checkRange(Duration value, Duration min, Duration max, String key) {
        checkKey(
                min.compareTo(value) <= 0 && value.compareTo(max) <= 0,
                key,
                "must be from %s to %s, but is %s"
                        .formatted(formatDuration(min), formatDuration(max), formatDuration(value)));
    }

    String getKey() {
        return key;
    }

    String getReason() {
        return reason;
    }
}
