package io.callswitch.sip;

import gov.nist.javax.sip.header.ReferTo;
import gov.nist.javax.sip.message.SIPRequest;
import gov.nist.javax.sip.message.SIPResponse;
import io.callswitch.client.model.Command;
import io.callswitch.sip.SipEndpoint.ServerRequest;
import io.callswitch.trunk.Leg;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.IntConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.sip.address.SipURI;
import javax.sip.message.Request;
import javax.sip.message.Response;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The requests of a dialog that do not change its session: keys by INFO, transfers by REFER, and checks by OPTIONS. */
final class DialogRequests {
    private static final Logger LOGGER = LoggerFactory.getLogger(DialogRequests.class);
    private static final Pattern RELAYED_KEY = Pattern.compile("(?im)^Signal *= *(1[0-5]|[0-9*#A-D]) *$");
    private static final Pattern PLAIN_KEY = Pattern.compile("(?i)^(1[0-5]|[0-9*#A-D])$");

    /** In the order of their event codes in RFC 4733, which some phones send instead. */
    private static final String KEYS = "0123456789*#ABCD";

    private static final int MAX_QUEUED_DIGIT_COUNT = 1024;

    private final SipContext context;
    private final DialogChannel channel;
    private final IntConsumer hangUp;
    private final Executor guard;
    private final StringBuilder queuedDigits = new StringBuilder(0);
    private String peerLegId = "";
    private boolean active;
    private boolean transferring;

    /** The CSeq of the INFO that has no final response yet, or 0. */
    private long infoSequence;

    private Runnable cancelCheck = () -> {};

    /** {@code hangUp} gets a cause when the endpoint no longer has the dialog. {@code guard} runs a task at once, and handles its exception. */
    DialogRequests(SipContext context, DialogChannel channel, IntConsumer hangUp, Executor guard) {
        this.context = context;
        this.channel = channel;
        this.hangUp = hangUp;
        this.guard = guard;
    }

    static boolean endsDialog(int status) {
        return status == Response.CALL_OR_TRANSACTION_DOES_NOT_EXIST || status == Response.REQUEST_TIMEOUT;
    }

    void setPeerLegId(String legId) {
        peerLegId = legId.isEmpty() ? peerLegId : legId;
    }

    String getPeerLegId() {
        return peerLegId;
    }

    boolean isIdle() {
        return infoSequence == 0 && !transferring;
    }

    void startSending() {
        active = true;
        scheduleCheck();
        sendNextDigit();
    }

    void stopSending() {
        active = false;
        cancelCheck.run();
    }

    void queueDigits(String digits) {
        if (queuedDigits.length() + digits.length() > MAX_QUEUED_DIGIT_COUNT) {
            throw new IllegalStateException(
                    "peer " + channel.getPeer().name() + " has not taken " + queuedDigits.length() + " digits");
        }
        queuedDigits.append(digits);
        sendNextDigit();
    }

    void handleRequest(Leg leg, ServerRequest request) {
        switch (request.message().getMethod()) {
            case Request.INFO -> request.sendStatus(takeKey(leg, request.message()));
            case Request.REFER -> transferPeer(leg, request);
            default -> request.sendStatus(Response.OK);
        }
    }

    void handleResponse(SIPResponse response) {
        int status = response.getStatusCode();
        String method = response.getCSeq().getMethod();
        if (endsDialog(status) && (method.equals(Request.INFO) || method.equals(Request.OPTIONS))) {
            hangUp.accept(Causes.convertStatus(status));
        } else if (status >= Response.OK && response.getCSeq().getSeqNumber() == infoSequence) {
            if (status >= Response.MULTIPLE_CHOICES) {
                LOGGER.warn("Peer {} rejected a key with {}", channel.getPeer().name(), status);
            }
            infoSequence = 0;
            sendNextDigit();
        }
    }

    /** Returns the status of the response. */
    private static int takeKey(Leg leg, SIPRequest info) {
        String relayed = SipMessages.readBody(info, "dtmf-relay");
        String plain = SipMessages.readBody(info, "dtmf");
        if (relayed == null && plain == null) {
            return SipMessages.hasBody(info) ? Response.UNSUPPORTED_MEDIA_TYPE : Response.OK;
        }
        Matcher key = relayed == null
                ? PLAIN_KEY.matcher(Objects.requireNonNull(plain).strip())
                : RELAYED_KEY.matcher(relayed);
        if (!key.find()) {
            return Response.BAD_REQUEST;
        }
        String text = key.group(1).toUpperCase(Locale.ROOT);
        leg.sendDigit(text.length() == 1 ? text.charAt(0) : KEYS.charAt(Integer.parseInt(text)));
        return Response.OK;
    }

    /** One INFO at a time keeps the keys in order. */
    private void sendNextDigit() {
        if (active && infoSequence == 0 && !queuedDigits.isEmpty()) {
            SIPRequest info = channel.createRequest(Request.INFO);
            SipMessages.setBody(
                    info, "application", "dtmf-relay", "Signal=" + queuedDigits.charAt(0) + "\r\nDuration=160\r\n");
            queuedDigits.deleteCharAt(0);
            infoSequence = info.getCSeq().getSeqNumber();
            channel.sendRequest(info);
        }
    }

    /** A leg whose BYE was lost would otherwise be billed forever. */
    private void scheduleCheck() {
        cancelCheck = context.trunk().schedule(context.config().dialogCheckInterval(), () -> {
            scheduleCheck();
            guard.execute(() -> channel.sendRequest(channel.createRequest(Request.OPTIONS)));
        });
    }

    /** A phone usually holds its peer first, so {@code peerLegId} is the latest peer. The switch rejects it if it has left the call. */
    private void transferPeer(Leg leg, ServerRequest refer) {
        var target = (ReferTo) refer.message().getHeader(ReferTo.NAME);
        String number =
                target == null ? "" : SipMessages.readUser(target.getAddress().getURI());
        if (!channel.getPeer().allowsRefer() || peerLegId.isEmpty() || !active) {
            refer.sendStatus(Response.FORBIDDEN);
        } else if (target == null || number.isEmpty()) {
            refer.sendStatus(Response.BAD_REQUEST);
        } else if (target.getAddress().getURI() instanceof SipURI uri && uri.getHeader("Replaces") != null) {
            refer.sendStatus(Response.NOT_IMPLEMENTED);
        } else if (transferring) {
            refer.sendStatus(Response.REQUEST_PENDING);
        } else {
            transferring = true;
            // The transfer releases this leg, whose BYE could overtake a later response.
            refer.sendResponse(channel.createResponse(refer, Response.ACCEPTED));
            sendNotify(refer, "active;expires=60", "100 Trying");
            var _ = context.api()
                    .sendCommand(
                            leg.getCallId(),
                            Command.blindTransfer(peerLegId, number)
                                    .withTrunk(context.trunk().getName()))
                    .whenCompleteAsync(
                            (_, error) -> {
                                transferring = false;
                                if (error != null) {
                                    LOGGER.warn(
                                            "Cannot transfer the peer of leg {}: {}",
                                            leg.getLegId(),
                                            error.getMessage());
                                }
                                sendNotify(
                                        refer,
                                        "terminated;reason=noresource",
                                        error == null ? "200 OK" : "503 Service Unavailable");
                            },
                            task -> context.trunk().execute(() -> guard.execute(task)));
        }
    }

    private void sendNotify(ServerRequest refer, String subscriptionState, String status) {
        SIPRequest notify = channel.createRequest(Request.NOTIFY);
        notify.addHeader("Event: refer;id=" + refer.message().getCSeq().getSeqNumber());
        notify.addHeader("Subscription-State: " + subscriptionState);
        SipMessages.setBody(notify, "message", "sipfrag", "SIP/2.0 " + status + "\r\n");
        channel.sendRequest(notify);
    }
}
