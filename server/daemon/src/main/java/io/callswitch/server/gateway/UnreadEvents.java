package io.callswitch.server.gateway;

import io.callswitch.protocol.Tenants;
import io.callswitch.runtime.SharedBudget;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;

/**
 * Bounds the events that a gateway holds for sockets that have not accepted them. An application that has used its share loses
 * the connections that have waited longest, whose consumers resume from their offsets. Thread-safe.
 */
final class UnreadEvents {
    private final long maxBytes;
    private final SharedBudget<String> budget = new SharedBudget<>(Tenants::getTenant);

    /** Oldest first. Holds no empty set. */
    private final Map<String, SequencedSet<Write>> writesByApplication = new HashMap<>();

    private static final class Write {
        final int byteCount;
        final Runnable resetConnection;

        Write(int byteCount, Runnable resetConnection) {
            this.byteCount = byteCount;
            this.resetConnection = resetConnection;
        }
    }

    UnreadEvents(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** Charges a buffer, and returns the action that releases it. {@code resetConnection} may run on any thread, and must not block. */
    synchronized Runnable addWrite(String application, int byteCount, Runnable resetConnection) {
        var write = new Write(byteCount, resetConnection);
        SequencedSet<Write> writes = writesByApplication.computeIfAbsent(application, _ -> new LinkedHashSet<>());
        writes.add(write);
        budget.addBytes(application, byteCount);
        while (writes.size() > 1 && !budget.hasCapacity(application, maxBytes)) {
            Write oldest = writes.getFirst();
            removeWrite(application, oldest);
            oldest.resetConnection.run();
        }
        return () -> removeWrite(application, write);
    }

    private synchronized void removeWrite(String application, Write write) {
        SequencedSet<Write> writes = writesByApplication.get(application);
        if (writes != null && writes.remove(write)) {
            budget.addBytes(application, -write.byteCount);
            if (writes.isEmpty()) {
                writesByApplication.remove(application);
            }
        }
    }
}
