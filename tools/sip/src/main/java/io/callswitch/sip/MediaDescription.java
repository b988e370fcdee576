package io.callswitch.sip;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a SIP leg stores as its {@code media}: SDP, if it has any, and a last line {@code a=x-callswitch:KIND ID}.
 *
 * @param offerId the exchange that it belongs to
 */
record MediaDescription(Kind kind, String offerId, @Nullable Sdp sdp) {
    static final String ATTRIBUTE = "a=x-callswitch:";

    private static final Pattern LAST_LINE =
            Pattern.compile(ATTRIBUTE + "(idle|passive|offer|answer|rejection) ([0-9a-f]{1,16})\r\n\\z");

    enum Kind {
        /** The endpoint has answered, and exchanges audio with nobody. */
        IDLE,
        /** The same for an endpoint that refuses to make an offer on request. */
        PASSIVE,
        OFFER,
        ANSWER,
        REJECTION,
        /** Plain SDP from another adapter or an application, which serves as both an offer and an answer. */
        FIXED
    }

    /** Returns null if {@code media} is empty or no SDP. */
    static @Nullable MediaDescription parseMedia(String media) {
        Matcher lastLine = LAST_LINE.matcher(media);
        Sdp sdp = Sdp.parseText(media);
        if (!lastLine.find()) {
            return sdp == null ? null : new MediaDescription(Kind.FIXED, Integer.toHexString(media.hashCode()), sdp);
        }
        Kind kind = Kind.valueOf(lastLine.group(1).toUpperCase(Locale.ROOT));
        return sdp == null && (kind == Kind.OFFER || kind == Kind.ANSWER)
                ? null
                : new MediaDescription(kind, lastLine.group(2), sdp);
    }

    boolean isOffer() {
        return kind == Kind.OFFER || kind == Kind.FIXED;
    }

    String formatMedia() {
        return (sdp == null ? "" : sdp.copyLayout(null).formatText(0, 0)) + ATTRIBUTE
                + kind.name().toLowerCase(Locale.ROOT) + " " + offerId + "\r\n";
    }
}
