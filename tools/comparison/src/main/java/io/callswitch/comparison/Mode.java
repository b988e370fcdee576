package io.callswitch.comparison;

import java.util.List;

/** What a comparison measures. */
enum Mode {
    LATENCY,
    RATE,
    FAILOVER,
    SITES;

    List<String> getDefaultSystemNames() {
        return switch (this) {
            case LATENCY ->
                List.of(
                        CallswitchSystem.NAME,
                        "kafka-synced",
                        "kafka-synced-low-cpu",
                        "kafka-unsynced",
                        "kafka-unsynced-low-cpu",
                        "nats-unsynced",
                        "nats-unacknowledged");
            case RATE ->
                List.of(
                        CallswitchSystem.NAME,
                        "kafka-synced-high-rate",
                        "kafka-unsynced-high-rate",
                        "nats-unsynced",
                        "nats-unacknowledged");
            case FAILOVER ->
                List.of(CallswitchSystem.NAME, "kafka-synced", "kafka-synced-failover", "nats-unsynced-failover");
            case SITES -> List.of(CallswitchSystem.NAME, "kafka-synced-sites");
        };
    }
}
