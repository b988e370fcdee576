package io.callswitch.sip;

import gov.nist.javax.sip.message.SIPRequest;

/** An INVITE that this instance has sent, until its ACK. */
final class ClientInvite {
    final SIPRequest request;

    /** The session to return to if the INVITE fails. */
    final MediaSession.Snapshot previousMedia;

    boolean proceeding;
    boolean canceled;
    boolean accepted;

    ClientInvite(SIPRequest request, MediaSession.Snapshot previousMedia) {
        this.request = request;
        this.previousMedia = previousMedia;
    }

    long getSequence() {
        return request.getCSeq().getSeqNumber();
    }
}
