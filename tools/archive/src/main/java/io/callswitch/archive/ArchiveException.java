package io.callswitch.archive;

/** A damaged archive, or a request that cannot be served. A retry does not help. */
public final class ArchiveException extends RuntimeException {
    public ArchiveException(String message) {
        super(message);
    }

    public ArchiveException(String key, Exception cause) {
        super(key + " is damaged: " + cause.getMessage(), cause);
    }
}
