package io.callswitch.delivery.page;

import io.callswitch.calls.json.EventJson;
import io.callswitch.delivery.filter.EventMatcher;
import io.callswitch.delivery.filter.IndexedField;
import io.callswitch.feed.EventBatch;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A page whose events are all rendered once, by the first thread that needs them. Thread-safe. */
public final class RenderedPage extends EventPage {

    /** Not a monitor, because a contended one keeps its object alive in young collections; see journal/decisions/json-rendering.md. */
    private final Lock lock = new ReentrantLock();

    private final Map<IndexedField, long[]> signaturesByField = new ConcurrentHashMap<>();
    private final Map<PageEncoder, byte[]> bytesByEncoder = new ConcurrentHashMap<>();
    private final List<PageEncoder> expectedEncoders;
    private final SharedMatchers expectedMatchers;
    private Map<EventMatcher, IntList> matches = Map.of();
    private int jsonByteCount;
    private volatile @Nullable List<FeedEvent> events;

    /** {@link #prepare} applies {@code expectedEncoders}. */
    public RenderedPage(EventBatch batch, List<PageEncoder> expectedEncoders) {
        this(batch, expectedEncoders, SharedMatchers.NONE);
    }

    /** It then also applies {@code expectedMatchers}, and must have finished before the page is scanned. */
    public RenderedPage(EventBatch batch, List<PageEncoder> expectedEncoders, SharedMatchers expectedMatchers) {
        super(batch);
        this.expectedMatchers = expectedMatchers;
        this.expectedEncoders = expectedEncoders;
    }

    @Override
    @Nullable
    IntList findPreparedMatches(EventMatcher matcher) {
        return expectedMatchers.getMatchers().contains(matcher) ? matches.getOrDefault(matcher, IntList.of()) : null;
    }

    public boolean isRendered() {
        return events != null;
    }

    public List<FeedEvent> getEvents() {
        List<FeedEvent> rendered = events;
        return rendered != null ? rendered : callLocked(this::renderEvents);
    }

    @Override
    public void prepare() {
        prepare(expectedEncoders);
        matches = expectedMatchers.matchEvents(getEvents());
    }

    public void prepare(List<PageEncoder> encoders) {
        getEvents();
        encoders.forEach(this::encodeOnce);
    }

    /** The caller must not modify the result. */
    public byte[] encodeOnce(PageEncoder encoder) {
        byte[] bytes = bytesByEncoder.get(encoder);
        return bytes != null
                ? bytes
                : callLocked(() -> bytesByEncoder.computeIfAbsent(encoder, _ -> encoder.encodeEvents(getEvents())));
    }

    /** Must be called after {@link #getEvents}. */
    public int getJsonByteCount() {
        return jsonByteCount;
    }

    @Override
    FeedEvent getEvent(int index, ScanBudget budget) {
        return getEvents().get(index);
    }

    @Override
    long[] getSignatures(IndexedField field, ScanBudget budget) {
        return signaturesByField.computeIfAbsent(field, _ -> {
            budget.chargeScan(getEventCount(), 0);
            return computeSignatures(field);
        });
    }

    private long[] computeSignatures(IndexedField field) {
        return getEvents().stream()
                .mapToLong(event -> field.computeSignature(event.getKeys()))
                .toArray();
    }

    private <T> T callLocked(Supplier<T> task) {
        lock.lock();
        try {
            return task.get();
        } finally {
            lock.unlock();
        }
    }

    private List<FeedEvent> renderEvents() {
        List<FeedEvent> rendered = events;
        if (rendered == null) {
            rendered = new ArrayList<>(getEventCount());
            var renderer = new EventJson();
            for (int index = 0; index < getEventCount(); index++) {
                rendered.add(new FeedEvent(getFirstOffset() + index, getEncodedEvent(index), renderer));
                jsonByteCount += rendered.getLast().getJson().length;
            }
            events = rendered;
        }
        return rendered;
    }
}
