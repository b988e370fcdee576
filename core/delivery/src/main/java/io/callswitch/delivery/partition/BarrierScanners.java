package io.callswitch.delivery.partition;

import io.callswitch.delivery.DeliveryLoop;
import io.callswitch.delivery.page.EventPage;
import io.callswitch.feed.Subscription;
import io.callswitch.feed.SubscriptionKey;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One loop's {@link BarrierScanner}s. */
public final class BarrierScanners {
    private final Map<SubscriptionKey, BarrierScanner> scanners = new LinkedHashMap<>();
    private @Nullable LiveJoins joins;

    /** Passes the current cursors of {@code subscription} to the scanner of {@code gate}, which the first call creates. */
    public void updateCursors(DeliveryLoop loop, PartitionGate gate, Subscription subscription) {
        BarrierScanner scanner =
                scanners.computeIfAbsent(gate.getSubscriptionKey(), _ -> new BarrierScanner(loop, subscription));
        if (scanner.isOutdatedBy(subscription)) {
            scanner = scanner.createSuccessor(subscription);
            scanners.put(gate.getSubscriptionKey(), scanner);
        }
        scanner.addGate(gate);
        scanner.updateCursors(subscription);
    }

    public void removeGate(PartitionGate gate) {
        scanners.computeIfPresent(gate.getSubscriptionKey(), (_, scanner) -> scanner.removeGate(gate) ? null : scanner);
    }

    public boolean isEmpty() {
        return scanners.isEmpty();
    }

    public void scanLivePages(List<EventPage> pages) {
        if (scanners.isEmpty()) {
            joins = null;
            return;
        }
        for (EventPage page : pages) {
            if (joins == null || joins.getEndOffset() + 1 != page.getFirstOffset()) {
                joins = new LiveJoins(page.getFirstOffset() - 1);
            }
            List<LiveJoins.Succession> successions = joins.addPage(page);
            for (BarrierScanner scanner : scanners.values()) {
                scanner.scanLivePage(page, joins, successions);
            }
        }
    }

    public void resumeReading() {
        scanners.values().forEach(BarrierScanner::resumeReading);
    }
}
