package io.callswitch.cli.support;

/** A failure whose message tells the user the cause and the fix. */
public final class CommandException extends RuntimeException {
    public CommandException(String message) {
        super(message);
    }
}
