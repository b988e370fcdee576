package io.callswitch.checker;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.OutputStream;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * Judges what clients send and receive, while it happens. Thread-safe, with no thread of its own.
 *
 * <p>The rules about calls read each event once, from the unfiltered consumer that reaches its offset first. So a history
 * needs an unfiltered consumer, and starts where the first one does.
 */
public final class Checker {
    private static final long NOT_STARTED = Long.MIN_VALUE;

    private final Findings findings = new Findings();
    private final HistorySink history;
    private final EventWindow window;
    private final CommandLedger commands;
    private final LegLedger legs;
    private final CallLedger calls;
    private final FilterIndex filters = new FilterIndex();
    private final List<ConsumerRecorder> consumers = new ArrayList<>();
    private final List<StreamVerifier> streams = new ArrayList<>();
    /** The last offset that some thread has taken to parse, which it does outside the lock. */
    private final AtomicLong claimedOffset = new AtomicLong(NOT_STARTED);

    private final Long2ObjectMap<Runnable> parsedEvents = new Long2ObjectOpenHashMap<>();
    private boolean finished;

    public Checker(CheckerSettings settings) {
        this(settings, null);
    }

    /** Also writes all input to {@code historyOutput}, for {@link HistoryFile}. The caller closes it after finishing. */
    public Checker(CheckerSettings settings, @Nullable OutputStream historyOutput) {
        history = new HistorySink(historyOutput);
        window = new EventWindow(settings);
        commands = new CommandLedger(findings, settings);
        legs = new LegLedger(findings, settings, window, commands);
        calls = new CallLedger(findings, settings, window, legs);
    }

    /** Adds a consumer that must get every event after {@code afterOffset} that {@code filter} matches. */
    public synchronized ConsumerRecorder addConsumer(String name, EventFilter filter, long afterOffset) {
        var observation = new Observation.Consumer(name, filter, afterOffset);
        var consumer = new ConsumerRecorder(this, findings, history, consumers.size(), observation);
        history.write(observation);
        consumers.add(consumer);
        if (filter.equals(EventFilter.ALL) && claimedOffset.compareAndSet(NOT_STARTED, afterOffset)) {
            window.setStartOffset(afterOffset);
        }
        return consumer;
    }

    /** Records an attempt of a command, before it is sent. {@code requestId} is unique in the whole history. */
    public synchronized void recordCommand(String requestId, String type) {
        history.write(new Observation.Command(requestId, type));
        commands.addAttempt(requestId, type);
    }

    /** Records the HTTP status and JSON body of an attempt. An attempt with no response needs no call. */
    public void recordResponse(String requestId, int status, byte[] body) {
        var response = CommandLedger.Response.parse(status, body);
        synchronized (this) {
            if (history.isEnabled()) {
                history.write(new Observation.Response(requestId, status, new String(body, UTF_8)));
            }
            commands.addResponse(requestId, response);
        }
    }

    /**
     * Records a valid signal, before it is first sent.
     *
     * @param type the API's name, such as {@code playback_finished}
     * @param occurredAtMicros its {@code occurred_at} since the Unix epoch, or 0 if it has none
     */
    public synchronized void recordSignal(String legId, long signalSequence, String type, long occurredAtMicros) {
        SignalTracker.checkType(type);
        var signal = new Observation.Signal(legId, signalSequence, type, occurredAtMicros);
        history.write(signal);
        legs.addSignal(signal);
    }

    /** Records that a leg's signals through {@code signalSequence} are confirmed. */
    public synchronized void recordSignalConfirmation(String legId, long signalSequence) {
        history.write(new Observation.SignalConfirmation(legId, signalSequence));
        legs.confirmSignals(legId, signalSequence);
    }

    /** Records a phone once the switch has released it or confirmed its hangup. */
    public synchronized void recordPhone(PhoneRecord phone) {
        history.write(new Observation.Phone(phone));
        legs.addPhone(phone);
    }

    /** Returns the offset through which the events have been checked. */
    public long getHeadOffset() {
        return window.getHeadOffset();
    }

    /** Returns the first violations of each rule so far. */
    public List<Violation> getViolations() {
        return findings.getExamples();
    }

    /** Returns whether every confirmed command and signal, and every recorded phone, has its event. It scans them all. */
    public synchronized boolean hasAllConfirmedEvents() {
        return !commands.hasMissingResults() && !legs.hasMissingEvents();
    }

    /** Returns whether every consumer has received its events through {@code offset}. */
    public synchronized boolean hasDeliveredThrough(long offset) {
        return offset <= getHeadOffset()
                && streams.stream().allMatch(stream -> stream.findUndeliveredOffset(offset) == 0);
    }

    /** Ends a quiescent history, in which every consumer must have caught up with every other. */
    public Verdict finish() {
        return finish(copyConsumers().stream()
                .mapToLong(ConsumerRecorder::getHighestDeliveredOffset)
                .max()
                .orElse(0));
    }

    /** Ends the history, once. Every consumer must have received its events through {@code requiredOffset}. */
    public Verdict finish(long requiredOffset) {
        long deliveryCount = 0;
        for (ConsumerRecorder consumer : copyConsumers()) {
            consumer.flushDeliveries();
            deliveryCount += consumer.getDeliveryCount();
        }
        return createVerdict(requiredOffset, deliveryCount);
    }

    synchronized StreamVerifier openStream(
            String consumerName, EventFilter filter, long afterOffset, Acknowledgments acknowledgments) {
        if (afterOffset < 0) {
            throw new IllegalArgumentException("afterOffset " + afterOffset + " of " + consumerName + " is negative");
        }
        boolean filtered = !filter.equals(EventFilter.ALL);
        var stream = new StreamVerifier(consumerName, filtered, afterOffset, window, acknowledgments, findings);
        if (filtered) {
            filters.addStream(filter, stream, window.listSummariesAfter(afterOffset));
        }
        if (streams.size() > 2 * consumers.size()) {
            streams.removeIf(StreamVerifier::isFinished);
        }
        streams.add(stream);
        return stream;
    }

    /** Checks an event if it is the next one and no other thread has taken it. */
    void offerEvent(long offset, int contentHash, byte[] json, int start, int length) {
        if (claimedOffset.get() != offset - 1 || !claimedOffset.compareAndSet(offset - 1, offset)) {
            return;
        }
        Event event = parseEvent(offset, json, start, length);
        String text = history.isEnabled() ? new String(json, start, length, UTF_8) : "";
        runInOffsetOrder(offset, () -> {
            history.write(new Observation.EventContent(text));
            window.addEvent(contentHash, event == null ? null : applyEvent(event));
        });
    }

    private synchronized void runInOffsetOrder(long offset, Runnable task) {
        parsedEvents.put(offset, task);
        while (parsedEvents.containsKey(getHeadOffset() + 1)) {
            parsedEvents.remove(getHeadOffset() + 1).run();
        }
    }

    private @Nullable Event parseEvent(long offset, byte[] json, int start, int length) {
        try {
            return PublicJson.parseEvent(json, start, length);
        } catch (JacksonException cause) {
            findings.report(Rule.MALFORMED_MESSAGE, "offset " + offset + ": " + cause.getOriginalMessage());
            return null;
        }
    }

    private @Nullable EventSummary applyEvent(Event event) {
        try {
            EventSummary summary = calls.applyEvent(event);
            if (!event.requestId().isEmpty()) {
                commands.addResultEvent(event);
            }
            filters.dispatchEvent(summary);
            return summary;
        } catch (IllegalArgumentException | DateTimeException | ArithmeticException cause) {
            findings.report(Rule.MALFORMED_MESSAGE, event + ": " + cause.getMessage());
            return null;
        }
    }

    private synchronized List<ConsumerRecorder> copyConsumers() {
        return List.copyOf(consumers);
    }

    private synchronized Verdict createVerdict(long requiredOffset, long deliveryCount) {
        if (finished) {
            throw new IllegalStateException("finish() was already called");
        }
        finished = true;
        history.finish(new Observation.End(requiredOffset));
        if (requiredOffset > getHeadOffset()) {
            findings.report(
                    Rule.TRUNCATED_TAIL,
                    "no unfiltered consumer got offset " + (getHeadOffset() + 1) + " of " + requiredOffset);
        }
        commands.finish();
        legs.finish();
        streams.forEach(stream -> stream.finish(requiredOffset));
        return new Verdict(
                findings.getCountsByPromise(),
                findings.getExamples(),
                getHeadOffset() - window.getStartOffset(),
                deliveryCount,
                commands.getCommandCount(),
                legs.getSignalCount(),
                legs.getPhoneCount(),
                findings.getUnverifiedCount());
    }
}
