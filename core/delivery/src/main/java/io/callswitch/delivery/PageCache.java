package io.callswitch.delivery;

import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Pages by offset, up to a total size. It evicts the page that was added first. */
final class PageCache {
    private final LongSupplier maxBytes;
    private final NavigableMap<Long, EventPage> pagesByFirstOffset = new TreeMap<>();
    private final LinkedHashSet<EventPage> pagesByAge = new LinkedHashSet<>();
    private long byteCount;

    PageCache(LongSupplier maxBytes) {
        this.maxBytes = maxBytes;
    }

    long getByteCount() {
        return byteCount;
    }

    @Nullable
    EventPage findPage(long offset) {
        Map.Entry<Long, EventPage> entry = pagesByFirstOffset.floorEntry(offset);
        return entry != null && entry.getValue().containsOffset(offset) ? entry.getValue() : null;
    }

    /** Adds {@code page} and keeps it, even if it alone exceeds the size limit. */
    void addPage(EventPage page) {
        EventPage replaced = pagesByFirstOffset.get(page.getFirstOffset());
        if (replaced != null) {
            removePage(replaced);
        }
        byteCount += page.getByteCount();
        while (byteCount > maxBytes.getAsLong() && !pagesByAge.isEmpty()) {
            removePage(pagesByAge.getFirst());
        }
        pagesByFirstOffset.put(page.getFirstOffset(), page);
        pagesByAge.add(page);
    }

    void removePage(EventPage page) {
        if (pagesByAge.remove(page)) {
            pagesByFirstOffset.remove(page.getFirstOffset());
            byteCount -= page.getByteCount();
        }
    }

    void clear() {
        pagesByFirstOffset.clear();
        pagesByAge.clear();
        byteCount = 0;
    }
}
