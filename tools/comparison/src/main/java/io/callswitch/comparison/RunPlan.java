package io.callswitch.comparison;

/**
 * One run of one system on a new cluster.
 *
 * @param round counts from 1, and seeds the traffic
 */
record RunPlan(int round, double scale, int warmUpSeconds, int durationSeconds, LeaderFault fault) {
    RunPlan withScale(double newScale) {
        return new RunPlan(round, newScale, warmUpSeconds, durationSeconds, fault);
    }

    RunPlan withFault(LeaderFault newFault) {
        return new RunPlan(round, scale, warmUpSeconds, durationSeconds, newFault);
    }
}
