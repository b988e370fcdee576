package io.callswitch.bench.traffic;

import io.callswitch.bench.measurement.ActionTagCodec;
import io.callswitch.bench.workload.Workload;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One generator thread's seeded draws. */
public final class RandomValues {
    // Larger than the window of a compressor, so that payloads do not look like repeats.
    private static final int TEXT_POOL_LENGTH = 4 << 20;

    final SplittableRandom random;
    private final TrafficPlan plan;
    private final WeightedChoice queues;
    private final @Nullable Companies companies;
    private final String textPool;
    private final List<String> tenantsByQueue;

    public RandomValues(TrafficPlan plan, SplittableRandom random) {
        this.plan = plan;
        this.random = random;
        companies = plan.workload().companies() == 0 ? null : new Companies(plan);
        queues = companies != null
                ? companies.createQueueChoice(plan.partition())
                : WeightedChoice.createZipf(
                        plan.workload().queues(),
                        plan.workload().distributions().queueExponent());
        tenantsByQueue = IntStream.range(0, plan.workload().queues())
                .mapToObj(plan.workload()::getTenantOfQueue)
                .map(String::intern)
                .toList();
        textPool = SyntheticText.generateText(plan.workload().payload().content(), TEXT_POOL_LENGTH, random);
    }

    public double drawLognormal(double mean, double sigma) {
        return mean * Math.exp(sigma * random.nextGaussian() - sigma * sigma / 2);
    }

    double drawDuration(double mean) {
        return mean == 0
                ? 0
                : drawLognormal(mean, plan.workload().distributions().durationSigma());
    }

    /** Draws what is left of a duration that is in progress at a random time. Long ones are likelier to be. */
    double drawResidualDuration(double mean) {
        double sigma = plan.workload().distributions().durationSigma();
        return random.nextDouble() * drawDuration(mean * Math.exp(sigma * sigma));
    }

    public String drawQueue() {
        return TrafficPlan.formatQueue(drawQueueIndex());
    }

    int drawQueueIndex() {
        return queues.drawIndex(random);
    }

    String getTenantOfQueue(int queueIndex) {
        return tenantsByQueue.get(queueIndex);
    }

    /** With companies, only the queue's own agents take its calls. */
    String drawAgentId(int queueIndex) {
        return companies == null ? drawAgentId() : TrafficPlan.formatAgentId(companies.drawAgent(queueIndex, random));
    }

    public String drawAgentId() {
        return TrafficPlan.formatAgentId(random.nextInt(plan.getAgentCount()));
    }

    String drawPhoneNumber() {
        return "+1" + random.nextLong(2_000_000_000L, 10_000_000_000L);
    }

    String drawDigit() {
        return Integer.toString(random.nextInt(10));
    }

    /** Draws an action's application data, less the bytes of its action tag. */
    String drawPayload() {
        Workload.Payload payload = plan.workload().payload();
        int length = Math.clamp(
                        Math.round(drawLognormal(payload.meanBytes(), payload.sigma())),
                        ActionTagCodec.LENGTH + 1,
                        payload.maxBytes())
                - ActionTagCodec.LENGTH;
        return drawText(length);
    }

    public String drawText(int length) {
        int start = random.nextInt(TEXT_POOL_LENGTH - length);
        return textPool.substring(start, start + length);
    }
}
