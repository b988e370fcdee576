package io.callswitch.server.auth;

import java.security.SecureRandom;
import java.util.HexFormat;

/** Generates secrets and bearer tokens of 256 random bits. */
public final class Secrets {
    private static final SecureRandom RANDOM = new SecureRandom();
    private static final int SECRET_BYTES = 32;

    private Secrets() {}

    public static String generateSecret() {
        var bytes = new byte[SECRET_BYTES];
        RANDOM.nextBytes(bytes);
        return HexFormat.of().formatHex(bytes);
    }

    /** Returns a token with a prefix that secret scanners can match. */
    public static String generateToken() {
        return "csw_" + generateSecret();
    }
}
