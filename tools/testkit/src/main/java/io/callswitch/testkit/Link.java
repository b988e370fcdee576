package io.callswitch.testkit;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The state of one direction between two machines, which outlives their processes. */
final class Link {
    final String receiverId;
    /** The in-order messages of the cycle that is being flushed. */
    List<Envelope> batch = new ArrayList<>();

    @Nullable
    LinkConditions conditions;

    /** Null unless the two machines are in different sites. */
    @Nullable
    SiteLink siteLink;

    boolean blocked;
    boolean writable = true;
    long lastArrivalMicros;

    Link(String receiverId) {
        this.receiverId = receiverId;
    }

    boolean dropsMessages() {
        return blocked || (siteLink != null && siteLink.isCut());
    }

    long getSiteTransitMicros() {
        return siteLink == null ? 0 : siteLink.getTransitMicros();
    }
}
