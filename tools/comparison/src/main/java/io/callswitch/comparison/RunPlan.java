package io.callswitch.comparison;

/**
 * One run of one system on a new cluster.
 *
 * @param repetition counts from 1, and seeds the traffic
 */
record RunPlan(int repetition, double scale, int warmUpSeconds, int durationSeconds, LeaderFault fault) {
    RunPlan withScale(double newScale) {
        return new RunPlan(repetition, newScale, warmUpSeconds, durationSeconds, fault);
    }

    RunPlan withFault(LeaderFault newFault) {
        return new RunPlan(repetition, scale, warmUpSeconds, durationSeconds, newFault);
    }
}
