package io.callswitch.sip;

import gov.nist.javax.sip.message.SIPRequest;
import gov.nist.javax.sip.message.SIPResponse;
import io.callswitch.sip.SipEndpoint.ServerRequest;
import io.callswitch.trunk.Leg;
import java.util.HashMap;
import java.util.Map;
import javax.sip.message.Request;
import javax.sip.message.Response;

/** The dialogs that have no phone in this instance, but can still get a message. Each is kept for one transaction timeout. */
final class FormerDialogs {
    private final SipContext context;
    private final Map<String, MovedDialog> movedByLocalTag = new HashMap<>();
    private final Map<String, DialogChannel> endedByLocalTag = new HashMap<>();

    private record MovedDialog(DialogChannel channel, String callId, String legId) {}

    FormerDialogs(SipContext context) {
        this.context = context;
    }

    /** Adds a dialog that another instance continues. */
    void addMovedDialog(DialogChannel channel, Leg leg) {
        putTemporarily(movedByLocalTag, channel, new MovedDialog(channel, leg.getCallId(), leg.getLegId()));
    }

    /** Adds a dialog that has ended before the final response to its re-INVITE. */
    void addEndedDialog(DialogChannel channel) {
        putTemporarily(endedByLocalTag, channel, channel);
    }

    void handleRequest(ServerRequest request) {
        SIPRequest message = request.message();
        MovedDialog moved = movedByLocalTag.get(message.getToTag());
        if (moved == null || !moved.channel().matchesMessage(request.peer(), message)) {
            request.sendStatus(Response.CALL_OR_TRANSACTION_DOES_NOT_EXIST);
        } else if (message.getMethod().equals(Request.BYE)) {
            // Only this instance knows the time and cause of the BYE, so it takes the leg back to report them.
            movedByLocalTag.remove(message.getToTag());
            request.sendStatus(Response.OK);
            context.trunk()
                    .adoptLeg(moved.callId(), moved.legId(), (_, _) -> {})
                    .sendHangup(Causes.readCause(message, Causes.NORMAL_CLEARING));
        } else {
            // A 481 would end the dialog, whose new instance is about to send its Contact.
            request.sendStatus(Response.SERVER_INTERNAL_ERROR, "Retry-After", "1");
        }
    }

    /** Every 2xx to an INVITE needs an ACK, even after the BYE (RFC 3261, section 13.2.2.4). */
    void handleResponse(SipPeers.Peer peer, SIPResponse response) {
        DialogChannel channel = endedByLocalTag.get(response.getFromTag());
        if (channel != null
                && channel.matchesMessage(peer, response)
                && response.getStatusCode() / 100 == 2
                && response.getCSeq().getMethod().equals(Request.INVITE)) {
            channel.sendAck(response.getCSeq().getSeqNumber(), null);
        }
    }

    private <T> void putTemporarily(Map<String, T> valuesByLocalTag, DialogChannel channel, T value) {
        String localTag = channel.getDialog().localTag();
        valuesByLocalTag.put(localTag, value);
        context.trunk().schedule(DialogChannel.TRANSACTION_TIMEOUT, () -> valuesByLocalTag.remove(localTag, value));
    }
}
