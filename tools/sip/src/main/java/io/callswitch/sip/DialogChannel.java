package io.callswitch.sip;

import gov.nist.javax.sip.message.SIPMessage;
import gov.nist.javax.sip.message.SIPRequest;
import gov.nist.javax.sip.message.SIPResponse;
import io.callswitch.sip.SipEndpoint.ServerRequest;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import javax.sip.message.Request;
import javax.sip.message.Response;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Numbers and sends the messages of one dialog, and does the retransmissions that SIP leaves outside of transactions. */
final class DialogChannel {
    /** 64 times T1. */
    static final Duration TRANSACTION_TIMEOUT = Duration.ofSeconds(32);

    private static final Logger LOGGER = LoggerFactory.getLogger(DialogChannel.class);
    private static final Duration FIRST_RESEND_DELAY = Duration.ofMillis(500);
    private static final Duration MAX_RESEND_DELAY = Duration.ofSeconds(4);

    private final SipContext context;
    private final SipPeers.Peer peer;
    private Dialog dialog;
    private long localSequence;
    private long remoteSequence;
    private @Nullable SIPRequest lastAck;
    private @Nullable SIPResponse unacknowledgedResponse;
    private Runnable cancelResend = () -> {};

    record Snapshot(String peerName, Dialog dialog, long localSequence, long remoteSequence) {}

    /** {@code remoteSequence} is -1 before the peer's first request. */
    DialogChannel(SipContext context, SipPeers.Peer peer, Dialog dialog, long localSequence, long remoteSequence) {
        this.context = context;
        this.peer = peer;
        this.dialog = dialog;
        this.localSequence = localSequence;
        this.remoteSequence = remoteSequence;
    }

    Snapshot createSnapshot() {
        return new Snapshot(peer.name(), dialog, localSequence, remoteSequence);
    }

    Dialog getDialog() {
        return dialog;
    }

    void setDialog(Dialog newDialog) {
        dialog = newDialog;
    }

    SipPeers.Peer getPeer() {
        return peer;
    }

    /** Returns false for a request that is out of order. */
    boolean advanceRemoteSequence(SIPRequest request) {
        long previousSequence = remoteSequence;
        remoteSequence = Math.max(remoteSequence, request.getCSeq().getSeqNumber());
        return remoteSequence > previousSequence;
    }

    SIPRequest createRequest(String method) {
        return dialog.createRequest(method, ++localSequence, context.getContactAddress());
    }

    SIPRequest createInvite(@Nullable String offer, Map<String, String> legHeaders) {
        SIPRequest request = createRequest(Request.INVITE);
        SipMessages.addHeader(request, "Allow", SipMessages.ALLOWED_METHODS);
        legHeaders.forEach((name, value) -> {
            if (SipMessages.isLegHeader(name)) {
                SipMessages.addHeader(request, name, value);
            } else {
                LOGGER.warn(
                        "Omitting the header {} of dialog {}, because an application cannot set it",
                        name,
                        dialog.callId());
            }
        });
        SipMessages.setSdp(request, offer);
        return request;
    }

    /** No peer can reach another's dialog. */
    boolean matchesMessage(SipPeers.Peer source, SIPMessage message) {
        return peer.equals(source) && dialog.callId().equals(message.getCallId().getCallId());
    }

    boolean hasRemoteTag(SIPResponse response) {
        return dialog.remoteTag().equals(Objects.requireNonNullElse(response.getToTag(), ""));
    }

    /** Ends the dialog of a second phone that has answered, after a proxy forked the INVITE. */
    void rejectFork(SIPResponse response) {
        long sequence = response.getCSeq().getSeqNumber();
        var fork = new DialogChannel(context, peer, dialog.confirmDialog(response), sequence, -1);
        fork.sendAck(sequence, null);
        fork.sendRequest(fork.createRequest(Request.BYE));
    }

    void sendRequest(SIPRequest request) {
        context.endpoint().sendRequest(peer, request);
    }

    void sendAck(long inviteSequence, @Nullable String answer) {
        lastAck = dialog.createRequest(Request.ACK, inviteSequence, context.getContactAddress());
        SipMessages.setSdp(lastAck, answer);
        context.endpoint().sendAck(peer, lastAck);
    }

    /** Handles the retransmission of a 2xx. */
    void resendAck(SIPResponse response) {
        if (lastAck != null
                && lastAck.getCSeq().getSeqNumber() == response.getCSeq().getSeqNumber()) {
            context.endpoint().sendAck(peer, lastAck);
        }
    }

    SIPResponse createResponse(ServerRequest request, int status) {
        SIPResponse response = SipMessages.createResponse(request.message(), status, dialog.localTag());
        if (status > Response.TRYING && status < Response.MULTIPLE_CHOICES) {
            SipMessages.addHeader(response, "Contact", Dialog.formatContact(context.getContactAddress()));
        }
        return response;
    }

    /** Sends a 2xx until {@link #takeAck} gets its ACK, or until it runs {@code onTimeout}. */
    void acceptInvite(ServerRequest invite, String sdp, Runnable onTimeout) {
        SIPResponse response = createResponse(invite, Response.OK);
        SipMessages.addHeader(response, "Allow", SipMessages.ALLOWED_METHODS);
        SipMessages.setSdp(response, sdp);
        unacknowledgedResponse = response;
        invite.sendResponse(response);
        scheduleResend(FIRST_RESEND_DELAY, TRANSACTION_TIMEOUT, onTimeout);
    }

    boolean awaitsAck() {
        return unacknowledgedResponse != null;
    }

    /** Returns whether {@code ack} is the first one for the latest 2xx. */
    boolean takeAck(SIPRequest ack) {
        boolean expected = unacknowledgedResponse != null
                && unacknowledgedResponse.getCSeq().getSeqNumber()
                        == ack.getCSeq().getSeqNumber();
        if (expected) {
            stopResending();
        }
        return expected;
    }

    void stopResending() {
        unacknowledgedResponse = null;
        cancelResend.run();
    }

    private void scheduleResend(Duration delay, Duration remainingTime, Runnable onTimeout) {
        cancelResend = context.trunk().schedule(delay, () -> {
            if (delay.compareTo(remainingTime) >= 0) {
                unacknowledgedResponse = null;
                onTimeout.run();
                return;
            }
            context.endpoint().resendResponse(Objects.requireNonNull(unacknowledgedResponse));
            Duration nextDelay = delay.multipliedBy(2);
            scheduleResend(
                    nextDelay.compareTo(MAX_RESEND_DELAY) < 0 ? nextDelay : MAX_RESEND_DELAY,
                    remainingTime.minus(delay),
                    onTimeout);
        });
    }
}
