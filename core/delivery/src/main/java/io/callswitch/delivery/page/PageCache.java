package io.callswitch.delivery.page;

import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Pages by offset, up to a total size. It evicts the page that was added first. */
public final class PageCache {
    private final long maxBytes;
    private final NavigableMap<Long, EventPage> pagesByFirstOffset = new TreeMap<>();
    private final LinkedHashSet<EventPage> pagesByAge = new LinkedHashSet<>();
    private long byteCount;

    public PageCache(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    public long getByteCount() {
        return byteCount;
    }

    public @Nullable EventPage findPage(long offset) {
        Map.Entry<Long, EventPage> entry = pagesByFirstOffset.floorEntry(offset);
        return entry != null && entry.getValue().containsOffset(offset) ? entry.getValue() : null;
    }

    /** Adds {@code page} and keeps it, even if it alone exceeds the size limit. */
    public void addPage(EventPage page) {
        EventPage replaced = pagesByFirstOffset.get(page.getFirstOffset());
        if (replaced != null) {
            removePage(replaced);
        }
        byteCount += page.getByteCount();
        while (byteCount > maxBytes && !pagesByAge.isEmpty()) {
            removePage(pagesByAge.getFirst());
        }
        pagesByFirstOffset.put(page.getFirstOffset(), page);
        pagesByAge.add(page);
    }

    /** Removes and returns the page of {@code offset}. */
    public @Nullable EventPage takePage(long offset) {
        EventPage page = findPage(offset);
        if (page != null) {
            removePage(page);
        }
        return page;
    }

    private void removePage(EventPage page) {
        if (pagesByAge.remove(page)) {
            pagesByFirstOffset.remove(page.getFirstOffset());
            byteCount -= page.getByteCount();
        }
    }

    public void clear() {
        pagesByFirstOffset.clear();
        pagesByAge.clear();
        byteCount = 0;
    }
}
