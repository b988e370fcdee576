package io.callswitch.checker;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the events so far say about one live call. */
final class CallModel {
    final Lineage lineage;
    /** Only {@link #removeLeg} may remove an element. */
    final Set<String> legIds = new LinkedHashSet<>();
    /** The leg of each open activity, or an empty string for one of the whole call. */
    final Map<Activity, String> activities = new LinkedHashMap<>();
    /** False if the call or an ancestor is older than the history, so that it may have unknown legs and activities. */
    final boolean complete;

    final ReleaseCauses releaseCauses = new ReleaseCauses();
    final FallbackRules fallback = new FallbackRules();

    /** The legs that hung up in this call with an estimate. */
    final List<EstimatedLeg> estimatedLegs = new ArrayList<>(0);

    /** The legs of the source of the split that created the call, which are peers of a leg that the split ends. */
    Collection<String> splitLegIds = List.of();

    /** The legs that have hung up at the time of {@code previousHangup}. */
    final List<String> lastEndedLegIds = new ArrayList<>(0);

    @Nullable
    Event previousHangup;

    /** The latest hangup that no peer caused. */
    @Nullable
    Event causingHangup;

    /** The highest version of the call's sources. */
    long baseVersion;

    long sequence;
    long epoch;
    String owner = "";
    String queue = "";
    boolean conference;

    /** The leg of the latest queue stay, and whether another leg has answered it in this call. */
    @Nullable
    String waitingLegId;

    boolean stayAnswered;

    /** The latest time that the first answer of that stay can have. */
    long stayAnsweredAtMicros;

    /** The time of an action that must end the call. */
    @Nullable
    String requiredEndTime;

    /** Set from a split until this target's first event. */
    @Nullable
    Split pendingSplit;

    /** The hashes of two of {@code legIds}, or 0. Most calls have no more, and reading the set takes six cache misses. */
    private long recentLegHash;

    private long earlierLegHash;

    CallModel(Lineage lineage, boolean complete) {
        this.lineage = lineage;
        this.complete = complete;
    }

    /** Returns the version of the latest event, which orders it among the events of the call's ancestors. */
    long getVersion() {
        return complete ? baseVersion + sequence : Checker.NO_VERSION;
    }

    /** {@code legId} must not be empty. */
    boolean hasLeg(String legId) {
        long hash = IdMap.hashId(legId);
        if (hash != recentLegHash && hash != earlierLegHash && legIds.contains(legId)) {
            earlierLegHash = recentLegHash;
            recentLegHash = hash;
        }
        return hash == recentLegHash || hash == earlierLegHash;
    }

    boolean isWaiting(String legId) {
        return legId.equals(waitingLegId)
                && !stayAnswered
                && activities.keySet().stream()
                        .anyMatch(activity -> activity.kind().equals(Activity.QUEUE_STAY));
    }

    void removeLeg(String legId) {
        legIds.remove(legId);
        recentLegHash = 0;
        earlierLegHash = 0;
    }

    /** The activities of a split's source that no target has claimed yet, and the targets that have yet to start. */
    record Split(Map<Activity, String> unclaimedActivities, Set<String> pendingTargetIds) {}
}
