package io.callswitch.checker;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MappingIterator;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** Replays the JSON lines that a {@link Checker} wrote into a new checker. */
public final class HistoryFile {
    static final JsonMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
            .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
            .build();

    private final Checker checker;
    private final List<ConsumerRecorder> consumers = new ArrayList<>();
    private boolean expectsReference;

    private HistoryFile(CheckerSettings settings) {
        checker = new Checker(settings, null, ForkJoinPool.commonPool(), null);
    }

    /**
     * Checks a history as a stream.
     *
     * @throws IllegalArgumentException if it is malformed or incomplete, with the line number
     */
    public static Verdict check(InputStream input, CheckerSettings settings) {
        var file = new HistoryFile(settings);
        long lineNumber = 1;
        try (MappingIterator<Observation> lines =
                MAPPER.readerFor(Observation.class).readValues(input)) {
            if (!lines.hasNext() || !Observation.Header.CURRENT.equals(lines.next())) {
                throw new IllegalArgumentException("expected " + MAPPER.writeValueAsString(Observation.Header.CURRENT));
            }
            for (lineNumber++; lines.hasNext(); lineNumber++) {
                Observation observation = lines.next();
                if (observation instanceof Observation.End end && !lines.hasNext()) {
                    return file.checker.finish(end.requiredOffset());
                }
                file.replayObservation(observation);
            }
            throw new IllegalArgumentException("the history is truncated: expected a line of kind \"end\"");
        } catch (JacksonException cause) {
            throw new IllegalArgumentException("line " + lineNumber + ": " + cause.getOriginalMessage(), cause);
        } catch (IllegalArgumentException cause) {
            throw new IllegalArgumentException("line " + lineNumber + ": " + cause.getMessage(), cause);
        }
    }

    private void replayObservation(Observation observation) {
        switch (observation) {
            case Observation.Command line -> checker.recordCommand(line.requestId(), line.type(), line.tenant());
            case Observation.Address line -> checker.recordAddress(line.requestId(), line.legId());
            case Observation.Response line ->
                checker.recordResponse(
                        line.requestId(), line.status(), line.body().getBytes(UTF_8));
            case Observation.Signal line ->
                checker.recordSignal(
                        line.legId(),
                        line.signalSequence(),
                        line.type(),
                        line.occurredAtMicros(),
                        line.digit(),
                        line.appliedVersion());
            case Observation.SignalConfirmation line ->
                checker.recordSignalConfirmation(line.legId(), line.signalSequence());
            case Observation.Phone line -> checker.recordPhone(line.phone());
            case Observation.InstanceFaults _ -> checker.recordInstanceFaults();
            case Observation.LostRecords(List<String> legIds) -> checker.recordLostRecords(legIds);
            case Observation.EventContent line -> replayEvent(line.json().getBytes(UTF_8));
            case Observation.FeedStart line -> checker.recordFeedStart(line.afterOffset());
            case Observation.Reference _ -> expectsReference = true;
            case Observation.Consumer line ->
                consumers.add(
                        expectsReference && consumers.isEmpty()
                                ? checker.addReference(line.name(), line.filter(), line.afterOffset())
                                : checker.addConsumer(line.name(), line.filter(), line.afterOffset()));
            case Observation.Partition line ->
                consumers.add(checker.addPartition(line.partition(), line.filter(), line.afterOffset()));
            case Observation.Ordinals line -> replayOrdinals(line);
            case Observation.Parallel line -> getConsumer(line.consumer()).requireCallOrder();
            case Observation.HandlerCall line ->
                getConsumer(line.consumer()).recordHandlerCall(line.offset(), line.startOrdinal(), line.endOrdinal());
            case Observation.Connection line ->
                getConsumer(line.consumer()).recordConnection(line.consumerEpoch(), line.afterOffset());
            case Observation.Deliveries line -> replayDeliveries(line);
            case Observation.Progress line -> getConsumer(line.consumer()).recordProgress(line.scannedOffset());
            case Observation.ConfirmedAck line -> getConsumer(line.consumer()).recordConfirmedAck(line.offset());
            case Observation.CallAck line ->
                getConsumer(line.consumer()).recordCallAck(line.callId(), line.sequence(), line.confirmed());
            case Observation.StoredCursor line -> getConsumer(line.consumer()).recordStoredCursor(line.ackedOffset());
            case Observation.Seek line -> getConsumer(line.consumer()).recordSeek(line.afterOffset());
            case Observation.Departure line -> getConsumer(line.consumer()).recordDeparture();
            case Observation.Header _ -> throw new IllegalArgumentException("only the first line has kind \"history\"");
            case Observation.End _ -> throw new IllegalArgumentException("only the last line has kind \"end\"");
            case null -> throw new IllegalArgumentException("expected an object");
        }
    }

    private void replayEvent(byte[] json) {
        checker.offerEvents(EventBatch.createSingleton(json, 0, json.length));
    }

    private static void requireEqualSizes(List<Long> offsets, String name, List<? extends Number> values) {
        if (offsets.size() != values.size() || offsets.contains(null) || values.contains(null)) {
            throw new IllegalArgumentException("offsets and " + name + " must be equally long lists of numbers");
        }
    }

    private void replayOrdinals(Observation.Ordinals line) {
        requireEqualSizes(line.offsets(), "ordinals", line.ordinals());
        for (int index = 0; index < line.offsets().size(); index++) {
            getConsumer(line.consumer())
                    .recordOrdinal(line.offsets().get(index), line.ordinals().get(index));
        }
    }

    private void replayDeliveries(Observation.Deliveries line) {
        requireEqualSizes(line.offsets(), "hashes", line.hashes());
        ConsumerRecorder consumer = getConsumer(line.consumer());
        for (int index = 0; index < line.offsets().size(); index++) {
            consumer.recordDelivery(line.offsets().get(index), line.hashes().get(index));
        }
    }

    private ConsumerRecorder getConsumer(int id) {
        if (id < 0 || id >= consumers.size()) {
            throw new IllegalArgumentException(
                    "consumer " + id + " is not among the " + consumers.size() + " declared");
        }
        return consumers.get(id);
    }
}
