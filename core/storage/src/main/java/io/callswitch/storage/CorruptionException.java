package io.callswitch.storage;

/** Data that was synced is missing or does not match its checksum. */
public final class CorruptionException extends RuntimeException {
    CorruptionException(String message) {
        super(message);
    }

    CorruptionException(String message, Throwable cause) {
        super(message, cause);
    }
}
