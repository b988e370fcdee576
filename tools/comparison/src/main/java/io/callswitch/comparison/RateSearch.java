package io.callswitch.comparison;

import java.util.function.DoublePredicate;

/** Brackets the highest sustained scale by doubling or halving, then bisects to within 9%. */
final class RateSearch {
    static final double MIN_SCALE = 0.01;
    static final double MAX_SCALE = 64;

    private static final int BISECTION_COUNT = 3;

    private RateSearch() {}

    static void probeScales(double startScale, DoublePredicate isSustained) {
        boolean startSustained = isSustained.test(startScale);
        double factor = startSustained ? 2 : 0.5;
        double scale = startScale;
        do {
            scale *= factor;
            if (scale < MIN_SCALE || scale > MAX_SCALE) {
                return;
            }
        } while (isSustained.test(scale) == startSustained);
        double lowerScale = startSustained ? scale / 2 : scale;
        double upperScale = lowerScale * 2;
        for (int step = 0; step < BISECTION_COUNT; step++) {
            double middleScale = Math.sqrt(lowerScale * upperScale);
            if (isSustained.test(middleScale)) {
                lowerScale = middleScale;
            } else {
                upperScale = middleScale;
            }
        }
    }
}
