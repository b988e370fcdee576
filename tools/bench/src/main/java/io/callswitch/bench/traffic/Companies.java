package io.callswitch.bench.traffic;

import io.callswitch.launcher.LaunchException;
import java.util.Arrays;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * The client companies of a workload that has some. Their sizes follow a Zipf distribution. Each has equally many consecutive
 * queues, which share its calls, agents and applications evenly. Every queue belongs to one of the run's processes.
 */
public final class Companies {
    private final int queuesPerCompany;
    private final double[] weightsByQueue;
    /** The sum of the weights before each queue, and then 1. */
    private final double[] cumulativeWeights;
    /** Each queue's first agent, and then the agent count. */
    private final int[] firstAgentIndexes;

    private final int[] partitionNumbersByQueue;

    public Companies(TrafficPlan plan) {
        int queueCount = plan.workload().queues();
        queuesPerCompany = queueCount / plan.workload().companies();
        double[] sizes = IntStream.range(0, queueCount)
                .map(queue -> queue / queuesPerCompany + 1)
                .mapToDouble(
                        rank -> Math.pow(rank, -plan.workload().distributions().queueExponent()))
                .toArray();
        double totalSize = Arrays.stream(sizes).sum();
        weightsByQueue = Arrays.stream(sizes).map(size -> size / totalSize).toArray();
        cumulativeWeights = new double[queueCount + 1];
        firstAgentIndexes = new int[queueCount + 1];
        for (int queue = 1; queue <= queueCount; queue++) {
            cumulativeWeights[queue] = cumulativeWeights[queue - 1] + weightsByQueue[queue - 1];
            firstAgentIndexes[queue] =
                    queue + (int) Math.round((plan.getAgentCount() - queueCount) * cumulativeWeights[queue]);
        }
        partitionNumbersByQueue = assignQueues(plan);
    }

    public int getPartitionNumber(int queueIndex) {
        return partitionNumbersByQueue[queueIndex];
    }

    public IntStream streamQueues(Partition partition) {
        return IntStream.range(0, weightsByQueue.length)
                .filter(queue -> getPartitionNumber(queue) == partition.number());
    }

    public int findQueueOfAgent(int agentIndex) {
        int position = Arrays.binarySearch(firstAgentIndexes, agentIndex);
        return position < 0 ? -position - 2 : position;
    }

    /** Returns the queue that the application at {@code index} of {@code count} reads. */
    public int findQueueOfApplication(int index, int count) {
        int position = Arrays.binarySearch(cumulativeWeights, (index + 0.5) / count);
        return position < 0 ? -position - 2 : position;
    }

    WeightedChoice createQueueChoice(Partition partition) {
        return new WeightedChoice(IntStream.range(0, weightsByQueue.length)
                .mapToDouble(queue -> getPartitionNumber(queue) == partition.number() ? weightsByQueue[queue] : 0));
    }

    int drawAgent(int queueIndex, RandomGenerator random) {
        return random.nextInt(firstAgentIndexes[queueIndex], firstAgentIndexes[queueIndex + 1]);
    }

    /** Gives each queue, from the busiest, to the process that lacks the most of its share. */
    private int[] assignQueues(TrafficPlan plan) {
        double[] missingShares = IntStream.rangeClosed(1, plan.partition().count())
                .mapToDouble(plan::getPartitionShare)
                .toArray();
        int[] numbers = new int[weightsByQueue.length];
        for (int queue = 0; queue < numbers.length; queue++) {
            int index = IntStream.range(0, missingShares.length)
                    .reduce((best, other) -> missingShares[other] > missingShares[best] ? other : best)
                    .orElseThrow();
            missingShares[index] -= weightsByQueue[queue];
            numbers[queue] = index + 1;
        }
        if (Arrays.stream(numbers).distinct().count() < missingShares.length) {
            throw new LaunchException("The workload's %d queues cannot be divided among %d partitions."
                    .formatted(numbers.length, missingShares.length));
        }
        return numbers;
    }
}
