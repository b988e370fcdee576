package io.callswitch.delivery.page;

import io.callswitch.calls.json.EventJson;
import io.callswitch.delivery.filter.EventMatcher;
import io.callswitch.delivery.filter.FilterIndex;
import io.callswitch.delivery.filter.IndexedField;
import io.callswitch.delivery.filter.RoutingKeys;
import io.callswitch.delivery.partition.Partition;
import io.callswitch.feed.EventBatch;
import io.callswitch.protocol.wire.WireMessage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One or more consecutive events, with the results that their readers share. An event that no reader selects stays
 * encoded, and costs no object. Thread-safe.
 */
public final class EventPage {
    private final EventBatch batch;

    /** Shared with the slices of this page. Element {@code firstIndex} is this page's first event. */
    private final AtomicReferenceArray<@Nullable FeedEvent> events;

    private final BatchSignatures routingSignatures;
    private final int firstIndex;

    /** Not a monitor, because a contended one keeps its object alive in young collections; see journal/decisions/json-rendering.md. */
    private final Lock renderingLock;

    private final Map<IndexedField, long[]> signaturesByField = new ConcurrentHashMap<>();
    private final Map<PageEncoder, byte[]> bytesByEncoder = new ConcurrentHashMap<>();
    private volatile @Nullable PageCalls calls;
    private volatile boolean rendered;

    public EventPage(EventBatch batch) {
        this(batch, new BatchSignatures(batch));
    }

    EventPage(EventBatch batch, BatchSignatures routingSignatures) {
        this(batch, new AtomicReferenceArray<>(batch.getEventCount()), routingSignatures, 0, new ReentrantLock());
    }

    private EventPage(
            EventBatch batch,
            AtomicReferenceArray<@Nullable FeedEvent> events,
            BatchSignatures routingSignatures,
            int firstIndex,
            Lock renderingLock) {
        this.batch = batch;
        this.events = events;
        this.routingSignatures = routingSignatures;
        this.firstIndex = firstIndex;
        this.renderingLock = renderingLock;
    }

    public EventBatch getBatch() {
        return batch;
    }

    public long getFirstOffset() {
        return batch.getFirstOffset();
    }

    public long getLastOffset() {
        return batch.getLastOffset();
    }

    public int getEventCount() {
        return batch.getEventCount();
    }

    public long getByteCount() {
        return batch.countBytes();
    }

    public boolean containsOffset(long offset) {
        return offset >= getFirstOffset() && offset <= getLastOffset();
    }

    /** Returns the events in ({@code afterOffset}, {@code throughOffset}], of which this page must have one. They are rendered once for both pages. */
    public EventPage slice(long afterOffset, long throughOffset) {
        EventBatch part = batch.sliceAfter(afterOffset).sliceThrough(throughOffset);
        return part.getEventCount() == getEventCount()
                ? this
                : new EventPage(
                        part,
                        events,
                        routingSignatures,
                        firstIndex + (int) (part.getFirstOffset() - getFirstOffset()),
                        renderingLock);
    }

    /** Threads may race to compute the result. */
    public PageCalls getCalls() {
        PageCalls result = calls;
        if (result == null) {
            result = new PageCalls(this);
            calls = result;
        }
        return result;
    }

    public FeedEvent getEvent(int index) {
        FeedEvent event = events.get(firstIndex + index);
        if (event != null) {
            return event;
        }
        var created = new FeedEvent(getFirstOffset() + index, batch.wrapEvent(index, EventJson.MAX_FIELD_NUMBER));
        return Objects.requireNonNullElse(events.compareAndExchange(firstIndex + index, null, created), created);
    }

    public List<FeedEvent> listEvents() {
        List<FeedEvent> list = new ArrayList<>(getEventCount());
        for (int index = 0; index < getEventCount(); index++) {
            list.add(getEvent(index));
        }
        return list;
    }

    /** Returns the events of the tenant of {@code matcher}, whatever its other conditions are. */
    public List<FeedEvent> listEventsOfTenant(EventMatcher matcher) {
        List<FeedEvent> list = listEvents();
        list.removeIf(event -> !matcher.matchesTenant(event.getEncoded()));
        return list;
    }

    /** Passes each event to {@code visitor} with each of its candidates in {@code filterIndex}. */
    public <T> void visitCandidates(FilterIndex<T> filterIndex, BiConsumer<T, FeedEvent> visitor) {
        RoutingKeys keys = filterIndex.getRoutingKeys();
        long[] signatures = keys.isSelective() ? routingSignatures.obtainSignatures() : null;
        int[] fieldIndex = createFieldIndex();
        for (int index = 0; index < getEventCount(); index++) {
            if (signatures == null || keys.mayMatch(signatures[firstIndex + index])) {
                int eventIndex = index;
                filterIndex.visitCandidates(
                        peekEvent(index, fieldIndex), value -> visitor.accept(value, getEvent(eventIndex)));
            }
        }
    }

    /** The result is valid until the next use of {@code fieldIndex}, which is a result of {@link #createFieldIndex}. */
    public WireMessage peekEvent(int index, int[] fieldIndex) {
        FeedEvent event = events.get(firstIndex + index);
        return event != null ? event.getEncoded() : batch.wrapEvent(index, fieldIndex);
    }

    public static int[] createFieldIndex() {
        return WireMessage.createIndex(EventJson.MAX_FIELD_NUMBER);
    }

    /** Renders {@code selected}, which are events of this page. Loops that wake for the same page wait here, instead of repeating that work. */
    public void renderEvents(List<FeedEvent> selected) {
        renderingLock.lock();
        try {
            FeedEvent.renderEvents(selected);
        } finally {
            renderingLock.unlock();
        }
    }

    /** Renders all events, and encodes them with each of {@code encoders}. */
    public void prepareOutput(List<PageEncoder> encoders) {
        if (!rendered) {
            renderEvents(listEvents());
            rendered = true;
        }
        encoders.forEach(this::encodeOnce);
    }

    /** Returns whether {@link #prepareOutput} has finished for {@code encoders}. */
    public boolean hasOutput(List<PageEncoder> encoders) {
        return rendered && bytesByEncoder.keySet().containsAll(encoders);
    }

    /** The caller must not modify the result. */
    public byte[] encodeOnce(PageEncoder encoder) {
        return bytesByEncoder.computeIfAbsent(encoder, _ -> encoder.encodeEvents(listEvents()));
    }

    /**
     * Passes the matching events of {@code partition} after {@code afterOffset} to {@code receiver}, until it declines one,
     * or {@code limitOffset} or the end of the page is reached. Returns the last offset that was passed.
     */
    public long scanEvents(
            long afterOffset,
            long limitOffset,
            EventMatcher matcher,
            Partition partition,
            Predicate<FeedEvent> receiver) {
        int index = (int) (afterOffset + 1 - getFirstOffset());
        int endIndex = (int) (Math.min(limitOffset, getLastOffset()) + 1 - getFirstOffset());
        long[] signatures = matcher.matchesWholeTenant() ? null : getSignatures(matcher.getIndexedField());
        for (; index < endIndex; index++) {
            if (signatures == null || matcher.isCandidate(signatures[index])) {
                FeedEvent event = getEvent(index);
                if (matcher.followsLineage()) {
                    matcher.followEvent(event.getKeys());
                }
                if (partition.containsEvent(event)
                        && (signatures == null
                                ? matcher.matchesTenant(event.getEncoded())
                                : matcher.matchesEvent(event.getKeys()))
                        && !receiver.test(event)) {
                    break;
                }
            }
        }
        return getFirstOffset() + index - 1;
    }

    private long[] getSignatures(IndexedField field) {
        return signaturesByField.computeIfAbsent(field, _ -> {
            if (field.isRoutingKey()) {
                return Arrays.copyOfRange(
                        routingSignatures.obtainSignatures(), firstIndex, firstIndex + getEventCount());
            }
            int[] fieldIndex = createFieldIndex();
            long[] signatures = new long[getEventCount()];
            Arrays.setAll(signatures, index -> field.computeSignature(peekEvent(index, fieldIndex)));
            return signatures;
        });
    }
}
