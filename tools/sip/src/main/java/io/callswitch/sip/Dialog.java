package io.callswitch.sip;

import gov.nist.javax.sip.header.Contact;
import gov.nist.javax.sip.message.MessageFactoryImpl;
import gov.nist.javax.sip.message.SIPMessage;
import gov.nist.javax.sip.message.SIPRequest;
import gov.nist.javax.sip.message.SIPResponse;
import io.callswitch.transport.HostPort;
import java.text.ParseException;
import java.util.List;
import javax.sip.message.Request;

/**
 * The state of a dialog (RFC 3261, section 12), from which its requests are built. Routes are loose.
 *
 * @param localParty the value of a request's {@code From}, without its tag
 * @param remoteTag empty until the called party has answered
 */
record Dialog(
        String callId,
        String localParty,
        String localTag,
        String remoteParty,
        String remoteTag,
        String remoteTarget,
        List<String> routes) {
    private static final MessageFactoryImpl MESSAGES = new MessageFactoryImpl();

    static Dialog createOutbound(String localUri, String remoteUri) {
        return new Dialog(
                SipMessages.generateToken() + SipMessages.generateToken(),
                "<" + localUri + ">",
                SipMessages.generateToken(),
                "<" + remoteUri + ">",
                "",
                remoteUri,
                List.of());
    }

    static Dialog createInbound(SIPRequest invite) {
        String remoteUri = invite.getFrom().getAddress().getURI().toString();
        return new Dialog(
                        invite.getCallId().getCallId(),
                        "<" + invite.getTo().getAddress().getURI() + ">",
                        SipMessages.generateToken(),
                        "<" + remoteUri + ">",
                        invite.getFromTag(),
                        remoteUri,
                        SipMessages.listHeaderValues(invite, "Record-Route"))
                .refreshTarget(invite);
    }

    /** Returns the dialog that a 2xx to the initial INVITE creates. */
    Dialog confirmDialog(SIPResponse response) {
        return new Dialog(
                        callId,
                        localParty,
                        localTag,
                        remoteParty,
                        response.getToTag() == null ? "" : response.getToTag(),
                        remoteTarget,
                        SipMessages.listHeaderValues(response, "Record-Route").reversed())
                .refreshTarget(response);
    }

    Dialog refreshTarget(SIPMessage message) {
        Contact contact = (Contact) message.getHeader(Contact.NAME);
        return contact == null || contact.getAddress().isWildcard()
                ? this
                : new Dialog(
                        callId,
                        localParty,
                        localTag,
                        remoteParty,
                        remoteTag,
                        contact.getAddress().getURI().toString(),
                        routes);
    }

    SIPRequest createRequest(String method, long sequence, HostPort contactAddress) {
        var text = new StringBuilder(method + " " + remoteTarget + " SIP/2.0\r\n")
                .append("Via: SIP/2.0/UDP " + contactAddress + ";rport;branch=z9hG4bK" + SipMessages.generateToken())
                .append("\r\nMax-Forwards: 70\r\nCall-ID: " + callId)
                .append("\r\nFrom: " + localParty + ";tag=" + localTag)
                .append("\r\nTo: " + remoteParty + (remoteTag.isEmpty() ? "" : ";tag=" + remoteTag))
                .append("\r\nCSeq: " + sequence + " " + method);
        routes.forEach(route -> text.append("\r\nRoute: ").append(route));
        if (method.equals(Request.INVITE) || method.equals(Request.NOTIFY)) {
            text.append("\r\nContact: ").append(formatContact(contactAddress));
        }
        try {
            return (SIPRequest) MESSAGES.createRequest(text + "\r\n\r\n");
        } catch (ParseException exception) {
            throw new IllegalArgumentException("Cannot build " + method + " for the dialog " + callId, exception);
        }
    }

    static String formatContact(HostPort address) {
        return "<sip:callswitch@" + address + ">";
    }
}
