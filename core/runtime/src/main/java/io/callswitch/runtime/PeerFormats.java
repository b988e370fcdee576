package io.callswitch.runtime;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The releases of a process's peers. Two processes stay connected only if both support the cluster's active format.
 * That format never decreases, so the higher of their two values is the more recent.
 */
public final class PeerFormats {
    /** The active format of a trunk, and of a node that has no controller state with one. */
    public static final int UNKNOWN_FORMAT = 0;

    private static final Logger LOGGER = LoggerFactory.getLogger(PeerFormats.class);

    /** A refused peer dials again several times within this period, unless it has stopped. */
    private static final long REFUSAL_LIFETIME_MICROS = 3_000_000;

    private final Scheduler scheduler;
    private final Release localRelease;
    private final Consumer<String> disconnectPeer;
    private final SortedMap<String, Release> connectedPeers = new TreeMap<>();
    private final Map<String, Refusal> refusals = new HashMap<>();

    /** Any thread may read it. */
    private volatile int activeFormat = UNKNOWN_FORMAT;

    public PeerFormats(Scheduler scheduler, Release localRelease, Consumer<String> disconnectPeer) {
        this.scheduler = scheduler;
        this.localRelease = localRelease;
        this.disconnectPeer = disconnectPeer;
    }

    public Release getLocalRelease() {
        return localRelease;
    }

    public int getActiveFormat() {
        return activeFormat;
    }

    /** Returns the format of what this process sends and proposes. Never read it while applying an entry. */
    public int getWriteFormat() {
        return Math.max(activeFormat, localRelease.minFormat());
    }

    /** Returns whether this process may send and propose the additions of format 4. */
    public boolean canWriteFormat4() {
        return getWriteFormat() >= 4;
    }

    /**
     * Takes a committed active format, and disconnects the peers that lack it. A format below the local release's range was
     * stored before a full stop. It counts as the first of that range, which is what this process writes.
     */
    public void raiseActiveFormat(int format) {
        if (format == UNKNOWN_FORMAT) {
            return;
        }
        activeFormat = Math.max(getWriteFormat(), format);
        List<String> outdatedPeerIds = connectedPeers.entrySet().stream()
                .filter(peer -> peer.getValue().maxFormat() < activeFormat)
                .map(Map.Entry::getKey)
                .toList();
        outdatedPeerIds.forEach(disconnectPeer);
    }

    /** Records an authenticated peer, and returns whether its connection may be used. Both ends get the same result. */
    public boolean admitPeer(String peerId, Release release, int peerActiveFormat) {
        int format = Math.max(activeFormat, peerActiveFormat);
        if (format == UNKNOWN_FORMAT) {
            format = Math.max(localRelease.minFormat(), release.minFormat());
        }
        if (localRelease.supportsFormat(format) && release.supportsFormat(format)) {
            refusals.remove(peerId);
            connectedPeers.put(peerId, release);
            return true;
        }
        refusals.values().removeIf(this::hasExpired);
        Refusal previous = refusals.put(peerId, new Refusal(release, scheduler.getMonotonicMicros()));
        if (previous == null || !previous.release().equals(release)) {
            LOGGER.error(
                    "Cannot connect to {}: it runs release {} and this process runs {}, but both must support format {}",
                    peerId,
                    release,
                    localRelease,
                    format);
        }
        return false;
    }

    public void onDisconnected(String peerId) {
        connectedPeers.remove(peerId);
    }

    public SortedMap<String, Release> getConnectedPeers() {
        return Collections.unmodifiableSortedMap(connectedPeers);
    }

    /** Returns the peers that {@link #admitPeer} keeps refusing. */
    public SortedMap<String, Release> listRefusedPeers() {
        SortedMap<String, Release> peers = new TreeMap<>();
        refusals.forEach((peerId, refusal) -> {
            if (!hasExpired(refusal)) {
                peers.put(peerId, refusal.release());
            }
        });
        return peers;
    }

    private boolean hasExpired(Refusal refusal) {
        return scheduler.getMonotonicMicros() - refusal.timeMicros() > REFUSAL_LIFETIME_MICROS;
    }

    private record Refusal(Release release, long timeMicros) {}
}
