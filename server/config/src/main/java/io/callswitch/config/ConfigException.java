package io.callswitch.config;

/** An invalid configuration. The message names the file and the key, and is ready to show to the user. */
public final class ConfigException extends RuntimeException {
    public ConfigException(String message, Throwable cause) {
        super(message, cause);
    }

    public ConfigException(String message) {
        super(message);
    }
}
