package io.callswitch.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;

/** The disk repeatedly fails to read a range of an open file, as it does for a bad sector. */
public final class UnreadableDataException extends UncheckedIOException {
    public UnreadableDataException(String message, IOException cause) {
        super(message, cause);
    }
}
