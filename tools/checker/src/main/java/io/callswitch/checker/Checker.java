package io.callswitch.checker;

import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Judges what clients send and receive, while it happens. Thread-safe, with no thread of its own.
 *
 * <p>The rules about calls read each event once, from the unfiltered consumer that reaches its offset first. So a history
 * needs an unfiltered consumer, and starts where the first one does. One of several checkers may have a {@link #addReference
 * reference} instead.
 */
public final class Checker {
    /** The version of a signal that states none. */
    public static final long NO_VERSION = -1;

    private static final long NOT_STARTED = Long.MIN_VALUE;
    private static final int PARALLEL_BATCH_SIZE = 1024;
    private static final int MAX_DELIVERY_BATCH_SIZE = 128;

    private final Findings findings = new Findings();
    private final HistorySink history;
    private final boolean knowsAllLineages;
    private final int deliveryBatchSize;
    private final EventWindow window;
    private final Stages stages;
    private final Pipeline pipeline;
    private final CommandLedger commands;
    private final List<LegLedger> legPartitions;
    private final List<ConsumerRecorder> consumers = new ArrayList<>();
    private final List<StreamVerifier> streams = new ArrayList<>();
    private final Map<String, PartitionOrder> ordersBySubscription = new LinkedHashMap<>();
    private volatile long submittedOffset = NOT_STARTED;
    private volatile boolean hasReference;
    private boolean finished;

    /** Creates a checker that does all its work on the calling threads. */
    public Checker(CheckerSettings settings) {
        this(settings, null);
    }

    /** Also writes all input to {@code historyOutput}, for {@link HistoryFile}. The caller closes it after finishing. */
    public Checker(CheckerSettings settings, @Nullable OutputStream historyOutput) {
        this(settings, historyOutput, Runnable::run, null, 1);
    }

    /**
     * Creates a checker that parses and applies the rules on {@code executor}, so that recording is cheap.
     *
     * @param divisions selects the calls that other checkers judge, or is null if there is no other. The rules about streams and
     *     commands still read every recorded event.
     */
    public Checker(
            CheckerSettings settings,
            @Nullable OutputStream historyOutput,
            Executor executor,
            @Nullable Divisions divisions) {
        this(settings, historyOutput, executor, divisions, PARALLEL_BATCH_SIZE);
    }

    private Checker(
            CheckerSettings settings,
            @Nullable OutputStream historyOutput,
            Executor executor,
            @Nullable Divisions divisions,
            int batchSize) {
        knowsAllLineages = divisions == null;
        deliveryBatchSize = Math.min(batchSize, MAX_DELIVERY_BATCH_SIZE);
        history = new HistorySink(historyOutput);
        window = new EventWindow(settings);
        stages = new Stages(settings, findings, history, window, divisions);
        pipeline = new Pipeline(stages, executor, batchSize);
        commands = stages.getCommands();
        legPartitions = stages.getLegPartitions();
    }

    /**
     * Records that the feed's first event follows {@code afterOffset}, which is 0 by default. Call it before any event is
     * recorded. A history that starts there, or at 0 for the beginning, has every call whole.
     */
    public synchronized void recordFeedStart(long afterOffset) {
        history.write(new Observation.FeedStart(afterOffset));
        window.setFeedStartOffset(afterOffset);
        if (submittedOffset == 0) {
            window.setStartOffset(afterOffset);
            submittedOffset = afterOffset;
        }
    }

    /** Adds a consumer that must get every event after {@code afterOffset} that {@code filter} matches. */
    public synchronized ConsumerRecorder addConsumer(String name, EventFilter filter, long afterOffset) {
        return addRecorder(new Observation.Consumer(name, filter, afterOffset), null);
    }

    /**
     * Adds the first consumer of a checker that does not read the whole feed, from which the rules then read their events. {@code
     * filter} must match every event of this checker's division, and all that the later consumers' filters match.
     *
     * <p>The rules about calls and commands notice most events that the reference omits. To exclude the rest, compare {@link
     * #getDigests} with those of a checker that reads the whole feed, which also finds call ids that two divisions use.
     */
    public synchronized ConsumerRecorder addReference(String name, EventFilter filter, long afterOffset) {
        if (!consumers.isEmpty()) {
            throw new IllegalArgumentException("the reference " + name + " is not the first consumer");
        }
        history.write(new Observation.Reference());
        hasReference = true;
        window.setStartOffset(afterOffset);
        submittedOffset = afterOffset;
        return addRecorder(new Observation.Consumer(name, filter, afterOffset), null);
    }

    /** Returns whether the consumer with the index {@code consumerId} supplies the rules' events. */
    boolean isSupplier(int consumerId, boolean unfiltered) {
        return hasReference ? consumerId == 0 : unfiltered;
    }

    /** Adds the consumers of one partition. Add all partitions of a subscription that this history has before the first delivery to any. */
    public synchronized ConsumerRecorder addPartition(
            SubscriptionPartition partition, EventFilter filter, long afterOffset) {
        return addRecorder(
                new Observation.Consumer(partition.subscription() + "/" + partition.index(), filter, afterOffset),
                partition);
    }

    synchronized PartitionOrder.Deliveries addToPartitionOrder(SubscriptionPartition partition, long afterOffset) {
        return ordersBySubscription
                .computeIfAbsent(partition.subscription(), _ -> {
                    var order = new PartitionOrder(partition, findings);
                    stages.addPartitionOrder(order, afterOffset);
                    return order;
                })
                .addPartition(partition.index());
    }

    private ConsumerRecorder addRecorder(Observation.Consumer observation, @Nullable SubscriptionPartition partition) {
        String name = observation.name();
        EventFilter filter = observation.filter();
        long afterOffset = observation.afterOffset();
        if (!knowsAllLineages
                && !(filter.callIds().isEmpty() && filter.interactionIds().isEmpty())) {
            throw new IllegalArgumentException(
                    "consumer " + name + " filters by call_ids or interaction_ids, but this checker delegates calls");
        }

        if (hasReference && filter.equals(EventFilter.ALL)) {
            throw new IllegalArgumentException("consumer " + name + " is unfiltered, but this checker has a reference");
        }
        var consumer = new ConsumerRecorder(this, findings, history, consumers.size(), observation, partition);
        history.write(partition == null ? observation : new Observation.Partition(partition, filter, afterOffset));
        consumers.add(consumer);
        if (partition == null && filter.equals(EventFilter.ALL) && submittedOffset == NOT_STARTED) {
            window.setStartOffset(afterOffset);
            submittedOffset = afterOffset;
        }
        return consumer;
    }

    /** Records an attempt of a command, before it is sent. {@code requestId} is unique in the whole history. */
    public void recordCommand(String requestId, String type) {
        recordCommand(requestId, type, EventFilter.ALL_TENANTS);
    }

    /** The same for a sender that may control only the calls of {@code tenant}. */
    public void recordCommand(String requestId, String type, String tenant) {
        var command = new Observation.Command(requestId, type, tenant);
        pipeline.submitInput(new Input.Client(command, List.of()));
    }

    /** Records that the command of the preceding attempt follows the leg {@code legId}, or its call if that is empty. */
    public void recordAddress(String requestId, String legId) {
        pipeline.submitInput(new Input.Client(new Observation.Address(requestId, legId), List.of()));
    }

    /** Records the HTTP status and JSON body of an attempt. An attempt with no response needs no call. */
    public void recordResponse(String requestId, int status, byte[] body) {
        recordResponse(requestId, status, PublicJson.parseResponse(body));
    }

    /** Does the same for a body that the client has already parsed, and does not modify afterwards. */
    public void recordResponse(String requestId, int status, JsonNode body) {
        pipeline.submitInput(new Input.Response(
                requestId, CommandLedger.Response.fromBody(status, body), history.isEnabled() ? body.toString() : ""));
    }

    /**
     * Records a valid signal, before it is first sent.
     *
     * @param type the API's name, such as {@code playback_finished}
     * @param occurredAtMicros its {@code occurred_at} since the Unix epoch, or 0 if it has none
     * @param digit the key of a {@code dtmf} signal, or an empty string
     * @param appliedVersion the version of the latest directive or event that its phone had received, or {@link #NO_VERSION}
     */
    public void recordSignal(
            String legId, long signalSequence, String type, long occurredAtMicros, String digit, long appliedVersion) {
        SignalTracker.checkType(type);
        var signal = new Observation.Signal(legId, signalSequence, type, occurredAtMicros, digit, appliedVersion);
        submitLegInput(signal, new LegUpdate(legId, (legs, _) -> legs.addSignal(signal)));
    }

    /** Records that a leg's signals through {@code signalSequence} are confirmed. */
    public void recordSignalConfirmation(String legId, long signalSequence) {
        var confirmation = new Observation.SignalConfirmation(legId, signalSequence);
        submitLegInput(
                confirmation,
                new LegUpdate(legId, (legs, commandCount) -> legs.confirmSignals(legId, signalSequence, commandCount)));
    }

    /** Records a phone once the switch has released it or confirmed its hangup. */
    public void recordPhone(PhoneRecord phone) {
        submitLegInput(new Observation.Phone(phone), new LegUpdate(phone.legId(), (legs, _) -> legs.addPhone(phone)));
    }

    /** Records that no running instance of a trunk has the records of {@code legIds}, so that the estimates of their calls may stay. */
    public void recordLostRecords(List<String> legIds) {
        stages.getCorrections().addLostRecords(legIds);
        pipeline.submitInput(new Input.Client(new Observation.LostRecords(legIds), List.of()));
    }

    /** Records that one instance of a trunk may be unreachable while another works, which no event shows. */
    public void recordInstanceFaults() {
        stages.getCalls().getEstimateRules().allowUnreachableInstances();
        pipeline.submitInput(new Input.Client(new Observation.InstanceFaults(), List.of()));
    }

    /** Returns the offset through which unfiltered consumers have received the events. */
    public long getHeadOffset() {
        return Math.max(0, submittedOffset);
    }

    /** Returns the offset after which the history starts. */
    public long getStartOffset() {
        return window.getStartOffset();
    }

    /** Returns the digest of each division that has a recorded event. */
    public Map<Integer, EventDigest> getDigests() {
        return pipeline.queryAfterFlush(stages::copyDigests);
    }

    /** Returns the first violations of each rule so far. Like the queries below, it waits for the executor. */
    public List<Violation> getViolations() {
        copyConsumers().forEach(ConsumerRecorder::verifyDeliveries);
        return pipeline.queryAfterFlush(findings::getExamples);
    }

    /** Returns whether every confirmed command and signal, and every recorded phone, has its event. It scans them all. */
    public boolean hasAllConfirmedEvents() {
        return pipeline.queryAfterFlush(() -> !commands.hasMissingResults()
                && legPartitions.stream().noneMatch(LegLedger::hasMissingEvents)
                && stages.getCorrections().listUncorrectedLegIds().isEmpty());
    }

    /** Returns the legs with an estimated bill whose recorded phones require a {@code bill.corrected} that is still missing. */
    public List<String> listUncorrectedLegIds() {
        return pipeline.queryAfterFlush(stages.getCorrections()::listUncorrectedLegIds);
    }

    /** Returns whether every consumer has received its events through {@code offset}. */
    public boolean hasDeliveredThrough(long offset) {
        copyConsumers().forEach(ConsumerRecorder::verifyDeliveries);
        return haveStreamsReached(offset);
    }

    private synchronized boolean haveStreamsReached(long offset) {
        return pipeline.queryAfterFlush(() -> offset <= getHeadOffset()
                && streams.stream().allMatch(stream -> stream.findUndeliveredOffset(offset) == 0));
    }

    /** Returns the highest offset that any consumer has received. A filtered one can be ahead of the head. */
    public long getHighestDeliveredOffset() {
        return copyConsumers().stream()
                .mapToLong(ConsumerRecorder::getHighestDeliveredOffset)
                .max()
                .orElse(0);
    }

    /** Ends a quiescent history, in which every consumer must have caught up with every other. */
    public Verdict finish() {
        return finish(getHighestDeliveredOffset());
    }

    /** Ends the history, once. Every consumer must have received its events through {@code requiredOffset}. */
    public Verdict finish(long requiredOffset) {
        long deliveryCount = 0;
        for (ConsumerRecorder consumer : copyConsumers()) {
            consumer.flushDeliveries();
            deliveryCount += consumer.getDeliveryCount();
        }
        return finishOnce(requiredOffset, deliveryCount);
    }

    synchronized StreamVerifier openStream(
            String consumerName,
            EventFilter filter,
            @Nullable SubscriptionPartition partition,
            long afterOffset,
            Acknowledgments acknowledgments) {
        if (afterOffset < 0) {
            throw new IllegalArgumentException("afterOffset " + afterOffset + " of " + consumerName + " is negative");
        }
        boolean filtered = partition != null || !filter.equals(EventFilter.ALL);
        var stream = new StreamVerifier(
                consumerName, filter.tenant(), filtered, afterOffset, window, acknowledgments, findings);
        if (filtered) {
            stages.addFilteredStream(filter, partition, stream, afterOffset);
        }
        if (streams.size() > 2 * consumers.size()) {
            streams.removeIf(StreamVerifier::isFinished);
        }
        streams.add(stream);
        return stream;
    }

    int getDeliveryBatchSize() {
        return deliveryBatchSize;
    }

    /** Submits those events of {@code batch} to the rules that continue the history. It copies them outside the lock. */
    void offerEvents(EventBatch batch) {
        long lastOffset = submittedOffset;
        if (batch.size() == 0 || batch.getDelivery(batch.size() - 1).offset <= lastOffset) {
            return;
        }
        List<Input.FeedEvent> events = new ArrayList<>(batch.size());
        for (int index = 0; index < batch.size(); index++) {
            EventBatch.Delivery delivery = batch.getDelivery(index);
            if (hasReference ? delivery.offset > lastOffset : delivery.offset == lastOffset + 1) {
                lastOffset = delivery.offset;
                events.add(new Input.FeedEvent(
                        lastOffset,
                        Arrays.copyOfRange(delivery.bytes, delivery.start, delivery.end),
                        delivery.contentHash));
            }
        }
        if (!events.isEmpty()) {
            submitEvents(events);
        }
    }

    private synchronized void submitEvents(List<Input.FeedEvent> events) {
        // Another consumer may have submitted some of them meanwhile.
        events.removeIf(event -> event.offset <= submittedOffset);
        if (!events.isEmpty()) {
            submittedOffset = events.getLast().offset;
            pipeline.submitInputs(events);
        }
    }

    private void submitLegInput(Observation observation, LegUpdate update) {
        pipeline.submitInput(new Input.Client(observation, List.of(update)));
    }

    private synchronized List<ConsumerRecorder> copyConsumers() {
        return List.copyOf(consumers);
    }

    private synchronized Verdict finishOnce(long requiredOffset, long deliveryCount) {
        if (finished) {
            throw new IllegalStateException("finish() was already called");
        }
        finished = true;
        return pipeline.queryAfterFlush(() -> createVerdict(requiredOffset, deliveryCount));
    }

    private Verdict createVerdict(long requiredOffset, long deliveryCount) {
        history.finish(new Observation.End(requiredOffset));
        if (requiredOffset > getHeadOffset()) {
            findings.report(
                    Rule.TRUNCATED_TAIL,
                    "no unfiltered consumer got offset " + (getHeadOffset() + 1) + " of " + requiredOffset);
        }
        commands.finish();
        ordersBySubscription.values().forEach(order -> order.verifyThrough(Long.MAX_VALUE));
        legPartitions.forEach(LegLedger::finish);
        stages.getCorrections().finish();
        streams.forEach(stream -> stream.finish(requiredOffset));
        return new Verdict(
                findings.getCountsByPromise(),
                findings.getExamples(),
                window.getEventCount(),
                deliveryCount,
                commands.getCommandCount(),
                legPartitions.stream().mapToLong(LegLedger::getSignalCount).sum(),
                legPartitions.stream().mapToLong(LegLedger::getPhoneCount).sum(),
                findings.getUnverifiedCounts());
    }
}
