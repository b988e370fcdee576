package io.callswitch.comparison;

/** What the peers' load copies from a callswitch run. */
record TrafficShape(int meanEventBytes, int deliveriesPerEvent) {
    static final String WORKLOAD = "shift-change";

    /** The typical result of {@link #WORKLOAD}, which applies until a callswitch run has passed. */
    static final TrafficShape DEFAULT = new TrafficShape(575, 15);

    static TrafficShape fromMeasurement(Measurement measurement) {
        return new TrafficShape((int) Math.round(measurement.meanEventBytes()), (int)
                Math.round(measurement.deliveriesPerSecond() / measurement.eventsPerSecond()));
    }
}
