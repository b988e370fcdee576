package io.callswitch.simulation.planted;

import static org.assertj.core.api.Assertions.fail;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class PlantedBugsTest {
    private static final ClassLoader MUTATED_PRODUCT = new MutatingClassLoader();
    private static final int MAX_SEED = 500;

    @ParameterizedTest
    @EnumSource
    void someSeedFailsWithBugAndPassesWithoutIt(PlantedBug bug) throws ReflectiveOperationException {
        for (long seed = 1; seed <= MAX_SEED; seed++) {
            Object failure = runSeed(bug, /* active= */ true, seed);
            if (failure != null
                    && bug.isSymptom(failure.toString())
                    && runSeed(bug, /* active= */ false, seed) == null) {
                System.out.println(bug + " fails seed " + seed + ": " + failure);
                return;
            }
        }
        fail("None of %d seeds detects %s", MAX_SEED, bug);
    }

    private static Object runSeed(PlantedBug bug, boolean active, long seed) throws ReflectiveOperationException {
        return MUTATED_PRODUCT
                .loadClass(BugHooks.class.getName())
                .getMethod("runSeed", String.class, boolean.class, long.class)
                .invoke(null, bug.name(), active, seed);
    }
}
