package io.callswitch.server.config;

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

    public static void checkPresent(@Nullable Object value, String key) {
        checkKey(value != null, key, "is required");
    }

    public static void checkRange(long value, long min, long max, String key) {
        checkKey(min <= value && value <= max, key, "must be from " + min + " to " + max + ", but is " + value);
    }

    String getKey() {
        return key;
    }

    String getReason() {
        return reason;
    }
}
