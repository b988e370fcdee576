package io.callswitch.comparison;

/**
 * One run of one system on a new cluster.
 *
 * @param repetition counts from 1, and seeds the traffic
 */
record RunPlan(
        int repetition, double scale, int warmUpSeconds, int durationSeconds, LeaderFault fault, String workload) {
    RunPlan(int repetition, double scale, int warmUpSeconds, int durationSeconds, LeaderFault fault) {
        this(repetition, scale, warmUpSeconds, durationSeconds, fault, TrafficShape.WORKLOAD);
    }

    RunPlan withWorkload(String newWorkload) {
        return new RunPlan(repetition, scale, warmUpSeconds, durationSeconds, fault, newWorkload);
    }

    RunPlan withScale(double newScale) {
        return new RunPlan(repetition, newScale, warmUpSeconds, durationSeconds, fault, workload);
    }

    RunPlan withFault(LeaderFault newFault) {
        return new RunPlan(repetition, scale, warmUpSeconds, durationSeconds, newFault, workload);
    }
}
