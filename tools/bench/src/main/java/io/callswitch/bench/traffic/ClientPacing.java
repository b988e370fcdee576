package io.callswitch.bench.traffic;

/**
 * How the generator's threads batch their work. More threads and shorter cycles add less to the measured latency, which is
 * worth their wake-ups and socket writes only where cores are idle.
 */
public record ClientPacing(int eventsPerSecondPerActionThread, long actionCycleMicros, long consumerCycleMicros) {
    private static final int MAX_LIGHT_EVENTS_PER_SECOND_PER_CORE = 1000;
    private static final int MAX_MEDIUM_EVENTS_PER_SECOND_PER_CORE = 2000;
    private static final int MIN_LIGHT_CORE_COUNT = 16;
    private static final ClientPacing LIGHT_LOAD = new ClientPacing(15_000, 200, 100);
    private static final ClientPacing MEDIUM_LOAD = new ClientPacing(15_000, 500, 500);
    private static final ClientPacing HEAVY_LOAD = new ClientPacing(27_000, 1500, 500);

    /** With more switch nodes than a cycle has actions, each action is a socket write of its own. */
    private static final int MAX_BATCHING_SWITCH_COUNT = 40;

    private static final ClientPacing HEAVY_LOAD_ON_MANY_NODES = new ClientPacing(15_000, 1500, 500);

    public static ClientPacing selectForPlan(TrafficPlan plan) {
        int coreCount = Runtime.getRuntime().availableProcessors();
        double ratePerCore = plan.getPeakEventRate() / coreCount;
        if (coreCount >= MIN_LIGHT_CORE_COUNT && ratePerCore <= MAX_LIGHT_EVENTS_PER_SECOND_PER_CORE) {
            return LIGHT_LOAD;
        }
        if (ratePerCore <= MAX_MEDIUM_EVENTS_PER_SECOND_PER_CORE) {
            return MEDIUM_LOAD;
        }
        return plan.switchCount() > MAX_BATCHING_SWITCH_COUNT ? HEAVY_LOAD_ON_MANY_NODES : HEAVY_LOAD;
    }
}
