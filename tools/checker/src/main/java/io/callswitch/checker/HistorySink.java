package io.callswitch.checker;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** Writes observations as JSON lines, if there is an output. Thread-safe. */
final class HistorySink {
    private static final int BUFFER_BYTES = 256 * 1024;

    private volatile @Nullable OutputStream output;

    HistorySink(@Nullable OutputStream target) {
        output = target == null ? null : new BufferedOutputStream(target, BUFFER_BYTES);
        write(Observation.Header.CURRENT);
    }

    boolean isEnabled() {
        return output != null;
    }

    void write(Observation observation) {
        if (isEnabled()) {
            writeLine(HistoryFile.MAPPER.writeValueAsBytes(observation), false);
        }
    }

    /** Writes the last line and flushes. Later observations are dropped. */
    void finish(Observation.End end) {
        if (isEnabled()) {
            writeLine(HistoryFile.MAPPER.writeValueAsBytes(end), true);
        }
    }

    private synchronized void writeLine(byte[] line, boolean isLast) {
        OutputStream target = output;
        if (target == null) {
            return;
        }
        try {
            target.write(line);
            target.write('\n');
            if (isLast) {
                output = null;
                target.flush();
            }
        } catch (IOException cause) {
            throw new UncheckedIOException("cannot write the history", cause);
        }
    }
}
