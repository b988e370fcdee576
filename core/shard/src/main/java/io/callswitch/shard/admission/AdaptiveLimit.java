package io.callswitch.shard.admission;

import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Limits the rate of one application's new calls, or of its other commands, at one node. There is no limit until the
 * cluster is congested. The limit then falls while the congestion grows and rises while there is none, but never goes
 * below a floor that follows the application's usual rate. Rates are per second. Thread-safe.
 */
final class AdaptiveLimit {
    private static final double RECENT_SECONDS = 0.5;
    private static final double USUAL_SECONDS = 10;
    /** The relative change of the limit per second, at an excess of 1. A call's later actions make a higher one oscillate. */
    private static final double GAIN = 0.3;
    /** The gain while the limit is still a guess. */
    private static final double INITIAL_GAIN = 1;

    private static final double IDLE_EXCESS = -0.75;
    /** The part of its distance from the highest rate that a limit gains per second. */
    private static final double FAIRNESS_GAIN = 0.15;
    /** A failover, or the handoff of a slow node's work, ends within this time. */
    private static final double TRANSIENT_SECONDS = 3;
    /** A rate of this many times the usual one is a surge. The failure of another node causes a smaller rise. */
    private static final double SURGE_FACTOR = 2;

    private static final double USUAL_FRACTION_STEP = 0.8;
    private static final double MIN_USUAL_FRACTION = 0.25;

    /** The part of the rate that goes to the oldest retries. With all of it, every caller would wait until its timeout. */
    private static final double RETRY_SHARE = 0.5;

    private static final double CREDIT_SECONDS_PER_SECOND = 0.03;
    private static final double MAX_AGE_SECONDS = 30;

    private final Kind kind;
    private int offeredCount;
    private int refusedCount;
    private double offeredRate;
    private double admittedRate;
    private double usualRate;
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
     * @param excess the delay less its target, as a multiple of the target; from 1, only the floor is admitted
     * @param severe whether the floor must fall below the usual rate
     * @param highestRate the highest rate that any node admits for one application
     */
    record Congestion(double excess, boolean severe, double highestRate) {
        static final Congestion NONE = new Congestion(-1, false, 0);
    }

    AdaptiveLimit(Kind kind) {
        this.kind = kind;
    }

    /** {@code ageSeconds} returns the time since the request's first attempt, or 0 if that is unknown. */
    synchronized boolean tryAdmit(double excess, DoubleSupplier ageSeconds, long nowMicros) {
        offeredCount++;
        if (episode == null || episode.tryTakeToken(excess, ageSeconds, nowMicros)) {
            return true;
        }
        refusedCount++;
        return false;
    }

    /** Ends an interval of {@code seconds}. */
    synchronized void updateLimit(double seconds, Congestion congestion) {
        double latestRate = (offeredCount - refusedCount) / seconds;
        offeredRate = smoothRate(offeredRate, offeredCount / seconds, seconds / RECENT_SECONDS);
        admittedRate = smoothRate(admittedRate, latestRate, seconds / RECENT_SECONDS);
        if (episode == null && congestion.excess() > 0) {
            // The calls that were just admitted have yet to cause most of their work.
            episode = new Episode(latestRate / 2);
        }
        if (episode == null || episode.isUsualTraffic()) {
            usualRate = smoothRate(usualRate, latestRate, seconds / USUAL_SECONDS);
        }
        if (episode != null && !episode.advanceTime(seconds, congestion)) {
            episode = null;
        }
        offeredCount = 0;
        refusedCount = 0;
    }

    synchronized double getAdmittedRate() {
        return admittedRate;
    }

    synchronized boolean isSurging() {
        return offeredRate > SURGE_FACTOR * usualRate + kind.minRate;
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

    /** The limit from the start of a congestion until it has ended and nothing has been refused for a while. */
    private final class Episode {
        private final double maxTokens = Math.max(10 * kind.minRate, usualRate);
        private double tokens = maxTokens;
        private double borrowedSeconds;
        private long refillMicros;
        private double limitRate;
        private double floorRate;
        private double usualFraction = 1;
        private double previousExcess;
        private double congestedSeconds;
        private double severeSeconds;
        private double mildSeconds;
        private double uncongestedSeconds;
        private double secondsSinceRefusal = Double.POSITIVE_INFINITY;

        Episode(double limitRate) {
            this.limitRate = limitRate;
        }

        boolean tryTakeToken(double excess, DoubleSupplier ageSeconds, long nowMicros) {
            double rate = Math.max(floorRate, limitRate * (1 - Math.max(0, excess)));
            if (tokens < maxTokens) {
                double seconds = (double) (nowMicros - refillMicros) / 1e6;
                tokens = Math.min(maxTokens, tokens + rate * seconds);
                borrowedSeconds = Math.max(0, borrowedSeconds - RETRY_SHARE * seconds);
            }
            refillMicros = nowMicros;
            if (tokens < 1) {
                // An older retry may borrow more, so the oldest go first, and no caller loses every draw.
                if (borrowedSeconds
                        >= CREDIT_SECONDS_PER_SECOND * (Math.min(ageSeconds.getAsDouble(), MAX_AGE_SECONDS) - 1)) {
                    return false;
                }
                borrowedSeconds += 1 / rate;
            }
            tokens--;
            return true;
        }

        boolean isUsualTraffic() {
            return refusedCount == 0 ? !isSurging() : kind == Kind.NEW_CALL && hasOtherCause();
        }

        /** If refusals do not end a mild congestion, they are useless, and the floor must be able to follow the demand. */
        private boolean hasOtherCause() {
            return mildSeconds > TRANSIENT_SECONDS;
        }

        /** Returns false once the limit is no longer needed. */
        boolean advanceTime(double seconds, Congestion congestion) {
            boolean congested = congestion.excess() > 0;
            congestedSeconds = Math.clamp(
                    congestedSeconds + (congested || refusedCount > 0 ? seconds : -seconds), 0, 2 * TRANSIENT_SECONDS);
            severeSeconds = Math.max(0, severeSeconds + (congestion.severe() ? seconds : -seconds));
            boolean atFloor = limitRate * (1 - congestion.excess()) <= floorRate;
            mildSeconds = congested && atFloor && !congestion.severe() ? mildSeconds + seconds : 0;
            uncongestedSeconds = congested ? 0 : uncongestedSeconds + seconds;
            secondsSinceRefusal = refusedCount > 0 ? 0 : secondsSinceRefusal + seconds;
            updateFloor(congestion);
            // A long queue that already shrinks at the floor says nothing about the limit.
            if (congested && (congestion.excess() < 1 || congestion.excess() >= previousExcess)) {
                double gain = congestedSeconds < TRANSIENT_SECONDS ? INITIAL_GAIN : GAIN;
                limitRate *= Math.exp(-gain * Math.min(1, congestion.excess()) * seconds);
            } else if (!congested && refusedCount > 0) {
                // After a backlog has drained, the limit is far too low.
                double gain = uncongestedSeconds > 1 && congestion.excess() < IDLE_EXCESS ? INITIAL_GAIN : GAIN;
                limitRate *= Math.exp(-gain * congestion.excess() * seconds);
            }
            if (refusedCount > 0) {
                limitRate += FAIRNESS_GAIN * Math.max(0, congestion.highestRate() - admittedRate) * seconds;
            }
            limitRate = Math.max(limitRate, Math.min(floorRate, admittedRate));
            previousExcess = congestion.excess();
            return congested || secondsSinceRefusal < TRANSIENT_SECONDS;
        }

        private void updateFloor(Congestion congestion) {
            boolean lasting = congestedSeconds > TRANSIENT_SECONDS;
            if (severeSeconds > TRANSIENT_SECONDS) {
                severeSeconds -= RECENT_SECONDS;
                usualFraction = Math.max(MIN_USUAL_FRACTION, usualFraction * USUAL_FRACTION_STEP);
            } else if (hasOtherCause()) {
                usualFraction = 1;
            }
            floorRate = kind.minRate + usualRate * (lasting ? kind.usualRateFactor * usualFraction : SURGE_FACTOR);
            // An application that asks for much less than another one gets is not refused.
            if (offeredRate < congestion.highestRate() / 2) {
                floorRate = Math.max(floorRate, congestion.highestRate());
            }
        }
    }
}
