package io.callswitch.transport;

import java.util.Objects;

/** Describes exceptions for logs and error messages. */
public final class RootCauses {
    private RootCauses() {}

    /** Returns the innermost cause's message. The TLS engine wraps a certificate's fault in a generic message. */
    public static String getRootCauseMessage(Throwable failure) {
        Throwable cause = failure.getCause();
        return cause == null || cause.getMessage() == null
                ? Objects.requireNonNullElse(
                        failure.getMessage(), failure.getClass().getSimpleName())
                : getRootCauseMessage(cause);
    }
}
