package io.callswitch.comparison.feed;

import io.callswitch.cli.support.CommandException;
import java.util.Collections;
import java.util.List;
import picocli.CommandLine.Option;

/** The traffic of {@code bench feed}. The getters return the share of this process. */
final class LoadOptions {
    private static final int MAX_EVENTS_PER_SECOND_PER_THREAD = 130_000;

    @Option(names = "--rate", description = "Offered events per second.")
    private int eventsPerSecond = 250_000;

    @Option(names = "--calls", description = "Live calls.")
    private int liveCallCount = 400_000;

    @Option(names = "--publishers", description = "Mock switch nodes.")
    private int publisherCount = 96;

    @Option(names = "--round-micros", description = "The interval between one publisher's messages.")
    private int roundMicros = 2000;

    @Option(
            names = "--sample",
            paramLabel = "N",
            description = "Consume and check one call in N, for rates that one stream cannot carry.")
    private int sampleInterval = 1;

    @Option(
            names = "--partitions",
            paramLabel = "N",
            description = "Divide the publishers among N processes on one --cluster. Needs --sample.")
    private int partitionCount = 1;

    @Option(names = "--partition", paramLabel = "NUMBER", description = "Which of those processes this is, from 1.")
    private int partitionNumber = 1;

    void checkValues() {
        if (Collections.min(List.of(eventsPerSecond, liveCallCount, roundMicros, sampleInterval, partitionNumber))
                < 1) {
            throw new CommandException("--rate, --calls, --round-micros, --sample and --partition must be positive.");
        }
        if (partitionNumber > partitionCount || partitionCount > publisherCount) {
            throw new CommandException("--partitions must be between --partition and --publishers.");
        }
        if (partitionCount > 1 && !isSampled()) {
            throw new CommandException("--partitions needs a --sample above 1.");
        }
    }

    double getEventsPerSecond() {
        return (double) eventsPerSecond / partitionCount;
    }

    int getRoundMicros() {
        return roundMicros;
    }

    int getThreadCount() {
        return Math.clamp(
                Math.ceilDiv(eventsPerSecond / partitionCount, MAX_EVENTS_PER_SECOND_PER_THREAD),
                1,
                publisherCount / partitionCount);
    }

    /** Number 0 is skipped, because the cluster's real switch node owns shard 0. */
    int getFirstPublisherNumber(int threadIndex) {
        return 1
                + publisherCount
                        * ((partitionNumber - 1) * getThreadCount() + threadIndex)
                        / (partitionCount * getThreadCount());
    }

    int getCallsPerThread() {
        return Math.ceilDiv(liveCallCount, partitionCount * getThreadCount());
    }

    boolean isSampled() {
        return sampleInterval > 1;
    }

    int getSampleInterval() {
        return sampleInterval;
    }

    /** Returns the queue of the sampled calls. */
    String getSampleQueue() {
        return "sample-" + partitionNumber;
    }
}
