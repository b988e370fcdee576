package io.callswitch.client.transport;

import io.callswitch.client.model.CallswitchException;

/** Distinguishes one node's bad certificate, which a failover avoids, from a wrong trust store, which no retry fixes. */
public final class CertificateFailures {
    static final String CODE = "untrusted_certificate";
    private static final int MAX_CONSECUTIVE_COUNT = 8;

    private int consecutiveCount;

    public static boolean isCertificateFailure(CallswitchException failure) {
        return failure.getCode().equals(CODE);
    }

    /** Records any failed attempt. Returns whether it was a certificate failure that another node may not have. */
    public boolean recordFailure(CallswitchException failure) {
        consecutiveCount = isCertificateFailure(failure) ? consecutiveCount + 1 : 0;
        return consecutiveCount > 0 && consecutiveCount < MAX_CONSECUTIVE_COUNT;
    }
}
