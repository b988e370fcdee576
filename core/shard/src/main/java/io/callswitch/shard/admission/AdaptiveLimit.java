package io.callswitch.shard.admission;

import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Limits the rate of one application's new calls, or of its other commands, at one node. There is no limit until the
 * cluster is congested. The limit then falls while the delay is above its target and rises while it is below, but never
 * goes under a floor that follows the application's usual rate. Rates are per second. Thread-safe.
 */
final class AdaptiveLimit {
    /** The target during a large surge, as a part of the threshold. The delay's peaks then stay under that threshold. */
    static final double MIN_TARGET = 0.4;

    /** The target during a surge that almost fits. */
    private static final double MAX_SURGE_TARGET = 0.5;
    /** The target once even the usual rate has proved too high. */
    private static final double REDUCED_FLOOR_TARGET = 0.8;

    private static final double RECENT_SECONDS = 0.5;
    private static final double USUAL_SECONDS = 10;
    /** A failover, or the handoff of a slow node's work, ends within this time. */
    private static final double TRANSIENT_SECONDS = 3;
    /** A rate of this many times the usual one is a surge. The failure of another node causes a smaller rise. */
    private static final double SURGE_FACTOR = 2;
    /** A surge of this size is limited as soon as a queue grows. At the threshold, too many calls would be live. */
    private static final double STEEP_SURGE_FACTOR = 3;

    /** The relative change of the limit per second, at twice the target. A call's later actions make a higher one oscillate. */
    private static final double GAIN = 0.3;
    /** The gain while the limit is only a guess. */
    private static final double INITIAL_GAIN = 1;
    /** The part of its distance from the highest rate that a limit gains per second. */
    private static final double FAIRNESS_GAIN = 0.15;

    private static final double USUAL_FRACTION_STEP = 0.8;
    private static final double MIN_USUAL_FRACTION = 0.25;

    private final Kind kind;
    private int offeredCount;
    private int retryCount;
    private int refusedCount;
    private double offeredRate;
    private double firstAttemptRate;
    private double admittedRate;
    private double usualRate;
    private boolean steepSurge;
    private @Nullable Episode episode;

    /** The requests that a limit applies to. */
    enum Kind {
        NEW_CALL(20, 1.1),
        COMMAND(500, SURGE_FACTOR);

        private final double minRate;
        private final double usualRateFactor;

        Kind(double minRate, double usualRateFactor) {
            this.minRate = minRate;
            this.usualRateFactor = usualRateFactor;
        }
    }

    /**
     * The cluster's state for one kind of request.
     *
     * @param delayFactor the longest delay, as a multiple of the threshold at which limits start
     * @param target the delay to aim for, in the same unit
     * @param severe whether the floor must fall below the usual rate
     * @param saturated whether a node with a severe delay has no spare CPU
     * @param queueGrowing whether any node's delay rises fast, even below the threshold
     * @param highestRate the highest rate that any node admits for one application
     */
    record Congestion(
            double delayFactor,
            double target,
            boolean severe,
            boolean saturated,
            boolean queueGrowing,
            double highestRate) {
        static final Congestion NONE = new Congestion(0, 1, false, false, false, 0);
    }

    AdaptiveLimit(Kind kind) {
        this.kind = kind;
    }

    /** {@code ageSeconds} returns the time since the request's first attempt, or 0 if that is unknown. */
    synchronized boolean tryAdmit(Congestion congestion, DoubleSupplier ageSeconds, long nowMicros) {
        offeredCount++;
        startEpisodeIfCongested(congestion);
        return episode == null || episode.tryAdmit(congestion.delayFactor(), ageSeconds.getAsDouble(), nowMicros);
    }

    /** Ends an interval of {@code seconds}. While {@code learning}, the node is so new that any demand counts as usual. */
    synchronized void updateLimit(double seconds, Congestion congestion, boolean learning) {
        double latestRate = (offeredCount - refusedCount) / seconds;
        offeredRate = smoothRate(offeredRate, offeredCount / seconds, seconds / RECENT_SECONDS);
        firstAttemptRate =
                smoothRate(firstAttemptRate, (offeredCount - retryCount) / seconds, seconds / RECENT_SECONDS);
        admittedRate = smoothRate(admittedRate, latestRate, seconds / RECENT_SECONDS);
        steepSurge = !learning && latestRate > STEEP_SURGE_FACTOR * usualRate + kind.minRate;
        startEpisodeIfCongested(congestion);
        if (learning) {
            usualRate = smoothRate(usualRate, firstAttemptRate, seconds / TRANSIENT_SECONDS);
        } else if (episode == null || episode.isUsualTraffic()) {
            usualRate = smoothRate(usualRate, latestRate, seconds / USUAL_SECONDS);
        }
        if (episode != null && !episode.advanceTime(seconds, congestion)) {
            episode = null;
        }
        offeredCount = 0;
        retryCount = 0;
        refusedCount = 0;
    }

    private void startEpisodeIfCongested(Congestion congestion) {
        if (episode == null && (congestion.delayFactor() > 1 || (steepSurge && congestion.queueGrowing()))) {
            // The calls that were just admitted have yet to cause most of their work.
            episode = new Episode(admittedRate / 2, steepSurge ? MIN_TARGET : 1);
        }
    }

    synchronized double getAdmittedRate() {
        return admittedRate;
    }

    synchronized boolean isSurging() {
        return firstAttemptRate > SURGE_FACTOR * usualRate + kind.minRate;
    }

    /** A longer delay makes larger batches, and so more capacity. So the usual demand keeps a higher target than a surge. */
    synchronized double getTargetReduction() {
        if (episode == null || episode.lowTargetUnreachable) {
            return 0;
        }
        if (!isSurging()) {
            return episode.usualFraction < 1 ? 1 - REDUCED_FLOOR_TARGET : 0;
        }
        return 1 - Math.clamp(2 * episode.limitRate / firstAttemptRate - MIN_TARGET, MIN_TARGET, MAX_SURGE_TARGET);
    }

    synchronized boolean isLimiting() {
        return episode != null;
    }

    synchronized boolean isUnused() {
        return episode == null && usualRate < 0.01;
    }

    private static double smoothRate(double average, double sample, double weight) {
        return average + Math.min(1, weight) * (sample - average);
    }

    /** The limit from the start of a congestion until the demand fits again. */
    private final class Episode {
        private final AdmissionTokens tokens = new AdmissionTokens(Math.max(10 * kind.minRate, usualRate));
        private double limitRate;
        private double floorRate;
        private double usualFraction = 1;
        private double target;
        private boolean lowTargetUnreachable;
        private double previousExcess;
        private double congestedSeconds;
        private double severeSeconds;
        private double mildSeconds;
        private double idleSeconds;
        private double secondsSinceRefusal = Double.POSITIVE_INFINITY;

        Episode(double limitRate, double target) {
            this.limitRate = limitRate;
            this.target = target;
            floorRate = kind.minRate + SURGE_FACTOR * usualRate;
        }

        boolean tryAdmit(double delayFactor, double ageSeconds, long nowMicros) {
            retryCount += ageSeconds > RECENT_SECONDS ? 1 : 0;
            boolean admitted = tokens.tryTakeToken(Math.max(floorRate, getRate(delayFactor)), ageSeconds, nowMicros);
            refusedCount += admitted ? 0 : 1;
            return admitted;
        }

        boolean isUsualTraffic() {
            return refusedCount == 0 ? !isSurging() : kind == Kind.NEW_CALL && hasOtherCause();
        }

        /** Returns false once the limit is no longer needed. */
        boolean advanceTime(double seconds, Congestion congestion) {
            target = Math.min(congestion.target(), 1 - getTargetReduction());
            double excess = congestion.delayFactor() / target - 1;
            boolean congested = excess > 0;
            congestedSeconds = Math.clamp(
                    congestedSeconds + (congested || refusedCount > 0 ? seconds : -seconds), 0, 2 * TRANSIENT_SECONDS);
            severeSeconds = Math.max(0, severeSeconds + (congestion.severe() ? seconds : -seconds));
            boolean atFloor = getRate(congestion.delayFactor()) <= floorRate;
            mildSeconds = congested && atFloor && !congestion.severe() ? mildSeconds + seconds : 0;
            if (hasOtherCause() && !lowTargetUnreachable && congestion.delayFactor() < 1) {
                lowTargetUnreachable = true;
                limitRate = Math.max(limitRate, firstAttemptRate);
            }
            idleSeconds = excess < -0.5 ? idleSeconds + seconds : 0;
            secondsSinceRefusal = refusedCount > 0 ? 0 : secondsSinceRefusal + seconds;
            updateFloor(congestion);
            adjustRate(seconds, excess, congestion.highestRate());
            boolean demandFits = idleSeconds > RECENT_SECONDS
                    && !isSurging()
                    && usualFraction == 1
                    && offeredRate < SURGE_FACTOR * admittedRate;
            return congested
                    || (secondsSinceRefusal < (usualFraction < 1 ? USUAL_SECONDS : TRANSIENT_SECONDS) && !demandFits);
        }

        /** Falls from the limit, at the target, to 0 at twice the target. */
        private double getRate(double delayFactor) {
            return limitRate * Math.min(1, 2 - delayFactor / target);
        }

        /** If refusals do not end a mild congestion, they are useless, and the floor must be able to follow the demand. */
        private boolean hasOtherCause() {
            return mildSeconds > TRANSIENT_SECONDS;
        }

        private void adjustRate(double seconds, double excess, double highestRate) {
            // A long queue that already shrinks at the floor says nothing about the limit.
            if (excess > 0 && (excess < 1 || excess >= previousExcess)) {
                double gain = congestedSeconds < 2 * TRANSIENT_SECONDS ? INITIAL_GAIN : GAIN;
                limitRate *= Math.exp(-gain * Math.min(1, excess) * seconds);
            } else if (excess < 0 && refusedCount > 0) {
                limitRate *= Math.exp(-(idleSeconds > 1.5 ? INITIAL_GAIN : GAIN) * excess * seconds);
            }
            if (refusedCount > 0) {
                limitRate += FAIRNESS_GAIN * Math.max(0, highestRate - admittedRate) * seconds;
            }
            limitRate = Math.max(limitRate, Math.min(floorRate, admittedRate));
            previousExcess = excess;
        }

        private void updateFloor(Congestion congestion) {
            if (severeSeconds > TRANSIENT_SECONDS / 2) {
                severeSeconds -= RECENT_SECONDS;
                if (usualFraction == MIN_USUAL_FRACTION && congestion.saturated()) {
                    // A new node takes any demand for the usual one, even many times the capacity.
                    usualRate *= USUAL_FRACTION_STEP;
                }
                usualFraction = Math.max(MIN_USUAL_FRACTION, usualFraction * USUAL_FRACTION_STEP);
            } else if (hasOtherCause() || idleSeconds > USUAL_SECONDS) {
                usualFraction = 1;
            }
            double factor = congestedSeconds > TRANSIENT_SECONDS || usualFraction < 1
                    ? kind.usualRateFactor * usualFraction
                    : SURGE_FACTOR;
            floorRate = kind.minRate + usualRate * factor;
            // An application that asks for much less than another one gets is not refused.
            if (offeredRate < congestion.highestRate() / 2) {
                floorRate = Math.max(floorRate, congestion.highestRate());
            }
        }
    }
}
