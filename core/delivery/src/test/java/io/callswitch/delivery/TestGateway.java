package io.callswitch.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.delivery.stream.StreamRequest;
import io.callswitch.delivery.subscription.Acknowledgment;
import io.callswitch.feed.ConsumerIdentity;
import io.callswitch.feed.Partitioning;
import io.callswitch.feed.Subscription;
import io.callswitch.feed.SubscriptionKey;
import io.callswitch.feed.proto.Filter;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.RelatedCall;
import io.callswitch.runtime.Environment;
import io.callswitch.testkit.SimulatedMachine;
import io.callswitch.testkit.SimulatedProcess;
import io.callswitch.testkit.Simulation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** A gateway with two loops on an {@link InMemoryFeed}, in simulated time. */
final class TestGateway {
    static final Filter ALL = Filter.getDefaultInstance();
    static final Filter SALES = Filter.newBuilder().addQueues("sales").build();
    static final SubscriptionKey KEY = new SubscriptionKey("crm", "main");
    static final long SECOND_MICROS = 1_000_000;

    final Simulation simulation;
    final Environment environment;
    final InMemoryFeed feed;
    final Gateway gateway;

    private final SimulatedProcess process;
    private final Map<String, Long> sequences = new HashMap<>();
    private int connectionCount;

    volatile boolean hasTenants;

    TestGateway(long seed, DeliverySettings settings) {
        this(new Simulation(seed), "gateway-1", settings);
    }

    TestGateway(Simulation simulation, String nodeId, DeliverySettings settings) {
        this.simulation = simulation;
        SimulatedMachine machine = simulation.addMachine(nodeId);
        environment = machine.start(Function.identity());
        process = machine.getProcess();
        feed = new InMemoryFeed(environment.scheduler());
        gateway = new Gateway(
                environment,
                feed,
                List.of(process.createScheduler(), process.createScheduler()),
                settings,
                _ -> environment.scheduler().getWallMicros(),
                () -> hasTenants);
    }

    TestGateway() {
        this(1, DeliverySettings.createSmall());
    }

    static List<Long> listOffsets(long first, long last) {
        return LongStream.rangeClosed(first, last).boxed().toList();
    }

    /** Creates the next events of the call {@code name}, which waits in the queue of the same name. */
    List<Event> createEvents(String name, int count) {
        RelatedCall call = TestEvents.createCall(name, name);
        return IntStream.range(0, count)
                .mapToObj(_ -> TestEvents.createEvent(call, sequences.merge(name, 1L, Long::sum), EventType.LEG_HELD))
                .toList();
    }

    void publishEvents(String name, int count) {
        runOnCore(() -> feed.appendEvents(createEvents(name, count)));
    }

    void submitToCore(Runnable task) {
        process.getEnvironment().scheduler().execute(task);
    }

    void runOnCore(Runnable task) {
        submitToCore(task);
        runBriefly();
    }

    /** Runs long enough for pending work to finish, but for less than a heartbeat interval. */
    void runBriefly() {
        simulation.runFor(SECOND_MICROS / 5);
    }

    void runUntil(BooleanSupplier condition) {
        simulation.runUntil(condition, 60 * SECOND_MICROS);
    }

    /** Returns at once. Connections alternate between the loops. */
    RecordingSink startStream(StreamRequest request, long bufferCapacity) {
        return new RecordingSink(gateway.getLoops().get(connectionCount++ % 2), request, bufferCapacity);
    }

    RecordingSink openStream(StreamRequest.Source source, OptionalLong afterOffset) {
        RecordingSink sink = startStream(new StreamRequest(source, afterOffset), Long.MAX_VALUE);
        runBriefly();
        return sink;
    }

    RecordingSink streamEvents(Filter filter, long afterOffset) {
        return openStream(new StreamRequest.Ephemeral(filter), OptionalLong.of(afterOffset));
    }

    RecordingSink connectConsumer() {
        return openStream(new StreamRequest.Durable(KEY, "", 0), OptionalLong.empty());
    }

    RecordingSink connectConsumer(long afterOffset) {
        return openStream(new StreamRequest.Durable(KEY, "", 0), OptionalLong.of(afterOffset));
    }

    void createSubscription(Filter filter) {
        createSubscription(filter, Partitioning.NONE);
    }

    void createSubscription(Filter filter, Partitioning partitioning) {
        runOnCore(() -> feed.put(
                KEY, filter, partitioning, true, 1, result -> assertThat(result).isInstanceOf(Result.Success.class)));
    }

    RecordingSink connectPartition(int partition, ConsumerIdentity consumer) {
        return openStream(new StreamRequest.Durable(KEY.withPartition(partition), consumer), OptionalLong.empty());
    }

    Result<Subscription> acknowledge(Acknowledgment acknowledgment) {
        return acknowledge(KEY, acknowledgment);
    }

    Result<Subscription> acknowledge(SubscriptionKey key, Acknowledgment acknowledgment) {
        DeliveryLoop loop = gateway.getLoops().getLast();
        return waitForResult(
                callback -> loop.getScheduler().execute(() -> loop.acknowledge(key, acknowledgment, callback)));
    }

    <T> Result<T> waitForResult(Consumer<Consumer<Result<T>>> operation) {
        List<Result<T>> results = new ArrayList<>();
        operation.accept(results::add);
        runBriefly();
        assertThat(results).hasSize(1);
        return results.getFirst();
    }

    double getMetric(String name) {
        return process.getMetrics().getValue("delivery_" + name);
    }
}
