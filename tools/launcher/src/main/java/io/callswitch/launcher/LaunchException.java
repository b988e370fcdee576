package io.callswitch.launcher;

/** A cluster could not be created or started. The message is ready to show to the user. */
public final class LaunchException extends RuntimeException {
    public LaunchException(String message) {
        super(message);
    }

    public LaunchException(String message, Throwable cause) {
        super(message, cause);
    }
}
