package io.callswitch.transport;

/** Describes exceptions for logs and error messages. */
public final class RootCauses {
    private RootCauses() {}

    /** Returns the innermost cause's message. The TLS engine wraps a certificate's fault in a generic message. */
    public static String getRootCauseMessage(Throwable failure) {
        Throwable cause = failure.getCause();
        return cause == null || cause.getMessage() == null
                ? String.valueOf(failure.getMessage())
                : getRootCauseMessage(cause);
    }
}
