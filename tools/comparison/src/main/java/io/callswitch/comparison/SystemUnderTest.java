package io.callswitch.comparison;

import java.nio.file.Path;

/** callswitch, or a peer with one tuning. */
interface SystemUnderTest {
    String getName();

    /** Starts a cluster in the empty {@code directory}, measures it and stops it. */
    Measurement measureRun(RunPlan plan, TrafficShape shape, Path directory);
}
