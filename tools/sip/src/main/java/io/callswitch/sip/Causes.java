package io.callswitch.sip;

import gov.nist.javax.sip.message.SIPMessage;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Converts between Q.850 causes and SIP statuses, following RFC 3398 for the usual ones. */
final class Causes {
    static final int NO_ROUTE = 3;
    static final int NORMAL_CLEARING = 16;
    static final int TEMPORARY_FAILURE = 41;
    static final int CIRCUIT_UNAVAILABLE = 34;
    static final int INCOMPATIBLE_DESTINATION = 88;
    static final int TIMER_EXPIRED = 102;

    private static final int MAX_CAUSE = 127;
    private static final Pattern REASON = Pattern.compile("(?i)Q\\.850.*?;\\s*cause\\s*=\\s*([0-9]{1,3})\\b");

    private Causes() {}

    /** Returns the cause in a {@code Reason} header of {@code message}, or else {@code defaultCause}. */
    static int readCause(SIPMessage message, int defaultCause) {
        for (String value : SipMessages.listHeaderValues(message, "Reason")) {
            Matcher reason = REASON.matcher(value);
            int cause = reason.lookingAt() ? Integer.parseInt(reason.group(1)) : 0;
            if (cause >= 1 && cause <= MAX_CAUSE) {
                return cause;
            }
        }
        return defaultCause;
    }

    static <M extends SIPMessage> M addReason(M message, int cause) {
        SipMessages.addHeader(message, "Reason", "Q.850;cause=" + cause);
        return message;
    }

    static int convertStatus(int status) {
        return switch (status) {
            case 404, 485, 604 -> 1;
            case 486, 600 -> 17;
            case 480 -> 18;
            case 401, 402, 403, 407, 603 -> 21;
            case 410 -> 22;
            case 482, 483 -> 25;
            case 484 -> 28;
            case 502 -> 38;
            case 400, 481, 500, 503 -> TEMPORARY_FAILURE;
            case 405 -> 63;
            case 406, 415, 501 -> 79;
            case 488, 606 -> INCOMPATIBLE_DESTINATION;
            case 408, 504 -> TIMER_EXPIRED;
            default -> 31;
        };
    }

    static int convertCause(int cause) {
        return switch (cause) {
            case 1, 2, NO_ROUTE -> 404;
            case 17 -> 486;
            case 18 -> 408;
            case NORMAL_CLEARING, 19, 20, 31 -> 480;
            case 21, 55, 57 -> 403;
            case 22, 23 -> 410;
            case 27 -> 502;
            case 28 -> 484;
            case 29, 79 -> 501;
            case CIRCUIT_UNAVAILABLE, 38, TEMPORARY_FAILURE, 42, 47, 58, INCOMPATIBLE_DESTINATION -> 503;
            case 65 -> 488;
            case 95 -> 400;
            case TIMER_EXPIRED -> 504;
            default -> 500;
        };
    }
}
