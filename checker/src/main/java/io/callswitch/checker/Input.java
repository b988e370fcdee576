package io.callswitch.checker;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One item in the {@link Pipeline}, with the results that each stage leaves for the later ones. */
sealed interface Input {
    /** A command's attempt, a signal, a confirmation or a phone record. */
    record Client(Observation observation, Runnable ledgerUpdate) implements Input {}

    final class Response implements Input {
        final Observation.Response observation;
        CommandLedger.@Nullable Response parsed;

        Response(Observation.Response observation) {
            this.observation = observation;
        }
    }

    final class FeedEvent implements Input {
        final byte[] json;
        final int contentHash;
        List<Consumer<LegLedger>> legUpdates = List.of();

        /** Null if the JSON is malformed. */
        @Nullable
        Event parsed;

        @Nullable
        EventSummary summary;

        FeedEvent(byte[] json, int contentHash) {
            this.json = json;
            this.contentHash = contentHash;
        }
    }
}
