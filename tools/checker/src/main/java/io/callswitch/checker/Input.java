package io.callswitch.checker;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One item in the {@link Pipeline}, with the results that each stage leaves for the later ones. */
abstract sealed class Input {
    List<LegUpdate> legUpdates = List.of();

    /** For an event, the number of its command or 0. For a client's input, the number of commands so far. */
    long commandNumber;

    /** A bit for the partition of each of {@code legUpdates}, so that the other partitions need not read them. */
    private int legPartitionBits;

    final void setLegUpdates(List<LegUpdate> updates) {
        legUpdates = updates.size() == 1 ? List.of(updates.getFirst()) : List.copyOf(updates);
        for (int index = 0; index < updates.size(); index++) {
            legPartitionBits |= 1 << updates.get(index).partition();
        }
    }

    final boolean hasLegUpdate(int partition) {
        return (legPartitionBits & (1 << partition)) != 0;
    }

    /** A command's attempt, a signal, a confirmation or a phone record. */
    static final class Client extends Input {
        final Observation observation;

        Client(Observation observation, List<LegUpdate> legUpdates) {
            this.observation = observation;
            setLegUpdates(legUpdates);
        }
    }

    static final class Response extends Input {
        final String requestId;
        final CommandLedger.Response parsed;

        /** Empty unless a history is written. */
        final String body;

        Response(String requestId, CommandLedger.Response parsed, String body) {
            this.requestId = requestId;
            this.parsed = parsed;
            this.body = body;
        }
    }

    static final class FeedEvent extends Input {
        final long offset;
        final byte[] json;
        final int contentHash;

        /** Whether another checker judges the event's call. Then only a join or split has its {@code data} parsed. */
        boolean delegated;

        int divisionNumber = Divisions.NONE;

        /** Null if the JSON is malformed. */
        @Nullable
        Event parsed;

        @Nullable
        EventSummary summary;

        FeedEvent(long offset, byte[] json, int contentHash) {
            this.offset = offset;
            this.json = json;
            this.contentHash = contentHash;
        }
    }
}
