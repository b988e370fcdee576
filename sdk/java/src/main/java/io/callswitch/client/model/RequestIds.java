package io.callswitch.client.model;

import java.security.SecureRandom;
import java.util.SplittableRandom;
import java.util.UUID;

/** Generates request ids. */
public final class RequestIds {
    private static final SecureRandom SEEDS = new SecureRandom();
    // ThreadLocalRandom is seeded from the clock, so processes that start together could generate equal ids.
    private static final ThreadLocal<SplittableRandom> RANDOM =
            ThreadLocal.withInitial(() -> new SplittableRandom(SEEDS.nextLong()));

    private RequestIds() {}

    /** Returns a UUIDv7. Its timestamp lets the cluster refuse a retry whose outcome it no longer stores. */
    public static String generateId() {
        SplittableRandom random = RANDOM.get();
        long timeAndVersion = (System.currentTimeMillis() << 16) | 0x7000 | random.nextInt(0x1000);
        long variantAndRandom = Long.MIN_VALUE | (random.nextLong() >>> 2);
        return new UUID(timeAndVersion, variantAndRandom).toString();
    }
}
