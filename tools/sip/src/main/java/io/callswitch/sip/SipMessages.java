package io.callswitch.sip;

import static java.nio.charset.StandardCharsets.UTF_8;

import gov.nist.javax.sip.address.SipUri;
import gov.nist.javax.sip.header.ContentType;
import gov.nist.javax.sip.header.ExtensionHeaderImpl;
import gov.nist.javax.sip.header.SIPHeader;
import gov.nist.javax.sip.message.SIPMessage;
import gov.nist.javax.sip.message.SIPRequest;
import gov.nist.javax.sip.message.SIPResponse;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.net.URLEncoder;
import java.security.SecureRandom;
import java.text.ParseException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import javax.sip.SipException;
import javax.sip.address.TelURL;
import javax.sip.address.URI;
import javax.sip.message.Response;
import org.jspecify.annotations.Nullable;

/** Reads and writes the parts of SIP messages. */
final class SipMessages {
    static final String ALLOWED_METHODS = "INVITE, ACK, CANCEL, BYE, INFO, OPTIONS, REFER";

    /** The headers that pass between an INVITE and its leg. Any other could change the dialog or its route. */
    private static final Pattern LEG_HEADER_NAME = Pattern.compile(
            "X-.*|P-Asserted-Identity|Privacy|Diversion|History-Info|User-to-User|Alert-Info|Call-Info|Subject",
            Pattern.CASE_INSENSITIVE);

    private static final SecureRandom RANDOM = new SecureRandom();

    private SipMessages() {}

    static String generateToken() {
        return HexFormat.of().toHexDigits(RANDOM.nextLong());
    }

    /** {@code localTag} is used unless {@code request} is within a dialog. */
    static SIPResponse createResponse(SIPRequest request, int status, String localTag) {
        SIPResponse response = request.createResponse(status);
        if (status != Response.TRYING && request.getToTag() == null) {
            response.setToTag(localTag);
        }
        return response;
    }

    static SIPRequest createCancel(SIPRequest invite) {
        try {
            return invite.createCancelRequest();
        } catch (SipException exception) {
            throw new IllegalArgumentException(exception);
        }
    }

    /** The stack does not parse {@code value}, so it must have no line break. */
    static void addHeader(SIPMessage message, String name, String value) {
        var header = new ExtensionHeaderImpl(name);
        header.setValue(value);
        message.addHeader(header);
    }

    static List<String> listHeaderValues(SIPMessage message, String name) {
        List<String> values = new ArrayList<>();
        message.getHeaders(name).forEachRemaining(header -> values.add(header.getHeaderValue()));
        return values;
    }

    static boolean isLegHeader(String name) {
        return LEG_HEADER_NAME.matcher(name).matches();
    }

    static Map<String, String> readLegHeaders(SIPRequest invite) {
        Map<String, String> valuesByName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        invite.getHeaders().forEachRemaining((SIPHeader header) -> {
            if (isLegHeader(header.getName())) {
                valuesByName.put(header.getName(), String.join(", ", listHeaderValues(invite, header.getName())));
            }
        });
        return valuesByName;
    }

    static void setBody(SIPMessage message, String type, String subtype, String body) {
        try {
            message.setContent(body.getBytes(UTF_8), new ContentType(type, subtype));
        } catch (ParseException exception) {
            throw new IllegalStateException(exception);
        }
    }

    static void setSdp(SIPMessage message, @Nullable String sdp) {
        if (sdp != null) {
            setBody(message, "application", "sdp", sdp);
        }
    }

    /** Returns null unless the body has the type {@code application/subtype}. */
    static @Nullable String readBody(SIPMessage message, String subtype) {
        ContentType type = message.getContentTypeHeader();
        return hasBody(message)
                        && type != null
                        && "application".equalsIgnoreCase(type.getContentType())
                        && subtype.equalsIgnoreCase(type.getContentSubType())
                ? new String(message.getRawContent(), UTF_8)
                : null;
    }

    static boolean hasBody(SIPMessage message) {
        return message.getRawContent() != null && message.getRawContent().length > 0;
    }

    /** Returns null unless the body is SDP that can be relayed. */
    static @Nullable Sdp readSdp(SIPMessage message) {
        String body = readBody(message, "sdp");
        return body == null ? null : Sdp.parseText(body);
    }

    /** Returns the number or user name in {@code uri} without its parameters, or an empty string. */
    static String readUser(URI uri) {
        String user = switch (uri) {
            case SipUri sip -> sip.getUser() == null ? "" : sip.getUser();
            case TelURL tel -> (tel.isGlobal() ? "+" : "") + tel.getPhoneNumber();
            default -> "";
        };
        try {
            return QueryStringDecoder.decodeComponent(user.split(";", 2)[0].replace("+", "%2B"));
        } catch (IllegalArgumentException _) {
            return "";
        }
    }

    /** Returns the user in a leg's {@code to} or {@code from}, which may be a URI. */
    static String extractUser(String address) {
        return address.replaceFirst("(?i)^(sips?|tel):([^@;]*).*", "$2");
    }

    static String formatUri(String user, String domain) {
        return "sip:" + URLEncoder.encode(user, UTF_8).replace("+", "%20").replace("%2B", "+") + "@" + domain;
    }
}
