package io.callswitch.sip;

import io.callswitch.sip.MediaDescription.Kind;
import io.callswitch.trunk.Directive;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Negotiates one endpoint's audio with its leg's peer, as the third party of RFC 3725. The two legs see only each other's latest
 * {@link MediaDescription}, so they may be in different processes, and may miss descriptions.
 *
 * <p>A leg publishes its endpoint's offer under a new id. The peer passes that to its own endpoint, and publishes the answer under the
 * same id. The legs agree while both descriptions have the id of their {@code agreement}. A leg that loses its agreement
 * publishes a new id, so its peer loses it too. Then the leg with the lower id asks its endpoint for a fresh offer. An offer
 * that gets no answer is answered with silence, which loses the agreement again, so every state leads to a new attempt.
 */
final class MediaSession {
    private final Consumer<String> publisher;
    private final Supplier<String> idGenerator;
    private final String silentConnectionLine;
    private final long sessionId;

    private String legId = "";

    /** Null while the leg has no peer with a description. */
    private @Nullable Link link;

    private @Nullable MediaDescription peer;
    private String savedMedia = "";
    private String publishedMedia = "";
    private @Nullable Agreement agreement;

    /** The link to which the endpoint's audio is directed. */
    private @Nullable Link audibleLink;

    private @Nullable Sdp remoteSdp;
    private @Nullable Sdp localSdp;
    private long localVersion;
    private @Nullable PendingOffer pendingOffer;

    /** The peer's offer in the INVITE that is in progress. */
    private @Nullable Agreement relayedOffer;

    private String lastRelayedOfferId = "";
    private boolean awaitsOffer;
    private boolean passive;
    private boolean held;
    private boolean refusesSilence;

    /** The peer, and which directions are allowed. */
    record Link(String peerLegId, boolean muted, boolean peerMuted) {}

    record Agreement(Link link, String offerId) {}

    /** {@code requested} is true if this leg asked the endpoint for it. */
    private record PendingOffer(String offerId, boolean requested, boolean unchanged, Purpose purpose) {}

    /** Why an endpoint makes an offer. */
    enum Purpose {
        CONNECT,
        /** The offer needs no peer, as when the phone holds. */
        SILENCE,
        /** The offer is followed by an unhold signal, which gives the leg its peer back. */
        RESUME
    }

    /** An INVITE to send. Without an {@code offer}, it asks the endpoint for one. */
    record Invite(@Nullable String offer) {}

    /** What another process needs to continue a session in which no exchange is in progress. */
    record Snapshot(
            long sessionId,
            long localVersion,
            @Nullable Sdp localSdp,
            @Nullable Sdp remoteSdp,
            @Nullable Agreement agreement,
            @Nullable Link audibleLink,
            String publishedMedia,
            String lastRelayedOfferId,
            boolean passive) {}

    MediaSession(
            Consumer<String> publisher, Supplier<String> idGenerator, String silentConnectionLine, long sessionId) {
        this.publisher = publisher;
        this.idGenerator = idGenerator;
        this.silentConnectionLine = silentConnectionLine;
        this.sessionId = sessionId;
    }

    Snapshot createSnapshot() {
        return new Snapshot(
                sessionId,
                localVersion,
                localSdp,
                remoteSdp,
                agreement,
                audibleLink,
                publishedMedia,
                lastRelayedOfferId,
                passive);
    }

    void restoreSnapshot(Snapshot snapshot) {
        localVersion = snapshot.localVersion;
        localSdp = snapshot.localSdp;
        remoteSdp = snapshot.remoteSdp;
        agreement = snapshot.agreement;
        audibleLink = snapshot.audibleLink;
        publishedMedia = snapshot.publishedMedia;
        lastRelayedOfferId = snapshot.lastRelayedOfferId;
        passive = snapshot.passive;
    }

    void applyDirective(String newLegId, Directive directive) {
        Directive.Peer other = directive.peer();
        legId = newLegId;
        savedMedia = directive.media();
        held = directive.state() == Directive.State.HOLD;
        peer = other == null ? null : MediaDescription.parseMedia(other.media());
        link = other == null || peer == null ? null : new Link(other.legId(), directive.muted(), other.muted());
    }

    /** Returns the media for the creation of an inbound leg whose INVITE has {@code offer}. */
    String takeInitialOffer(Sdp offer) {
        remoteSdp = offer;
        pendingOffer = new PendingOffer(idGenerator.get(), false, false, Purpose.CONNECT);
        publishedMedia = new MediaDescription(Kind.OFFER, pendingOffer.offerId, offer).formatMedia();
        return publishedMedia;
    }

    /** Returns whether {@code offer} puts the call on hold, and does not just repeat a direction that this side has imposed. */
    boolean isHoldOffer(Sdp offer) {
        return !offer.receives() && (remoteSdp == null || remoteSdp.receives() || remoteSdp.sends() != offer.sends());
    }

    /** Takes the offer in a re-INVITE, or in the 2xx to an INVITE without one. {@link #pollAnswer} answers it. */
    void takeOffer(Sdp offer, Purpose purpose) {
        boolean unchanged = !awaitsOffer && localSdp != null && offer.equals(remoteSdp);
        pendingOffer = new PendingOffer(idGenerator.get(), awaitsOffer, unchanged, purpose);
        awaitsOffer = false;
        remoteSdp = offer;
        if (!unchanged && purpose != Purpose.SILENCE) {
            agreement = null;
            publishDescription(Kind.OFFER, pendingOffer.offerId, offer);
        }
    }

    boolean hasPeer() {
        return link != null;
    }

    boolean hasPendingOffer() {
        return pendingOffer != null;
    }

    /** Returns the answer to the pending offer, or null if {@code mayWait} and the peer can be expected to supply it. */
    @Nullable
    String pollAnswer(boolean mayWait) {
        PendingOffer offer = Objects.requireNonNull(pendingOffer);
        if (offer.unchanged) {
            pendingOffer = null;
            return repeatLocalSdp();
        }
        if (link != null && peer != null && offer.purpose != Purpose.SILENCE) {
            boolean isResponse = peer.offerId().equals(offer.offerId);
            if (peer.kind() == Kind.FIXED || (isResponse && peer.kind() == Kind.ANSWER)) {
                pendingOffer = null;
                agreement = new Agreement(link, peer.offerId());
                audibleLink = link;
                Sdp remote = Objects.requireNonNull(remoteSdp);
                return formatLocalSdp(restrictToLink(peer, link).restrictDirection(remote.receives(), remote.sends()));
            }
            if (isResponse && offer.requested) {
                // The endpoints have no codec in common, so another attempt would fail too.
                pendingOffer = null;
                agreement = new Agreement(link, offer.offerId);
                return formatSilence();
            }
            if (mayWait && !isResponse && !hasNewPeerOffer()) {
                return null;
            }
        }
        if (mayWait
                && offer.purpose != Purpose.SILENCE
                && (!isDirectiveCurrent() || (held && offer.purpose == Purpose.RESUME))) {
            return null;
        }
        pendingOffer = null;
        dropAgreement();
        return formatSilence();
    }

    /** Returns the initial INVITE of an outbound leg. */
    Invite startDialing() {
        return hasNewPeerOffer() ? relayPeerOffer() : requestOffer();
    }

    /** Returns the re-INVITE that is due, if any. No other exchange may be in progress. */
    @Nullable
    Invite pollInvite() {
        if (agreement != null && !agreement.link.equals(link)) {
            dropAgreement();
        }
        if (agreement != null && peer != null && peer.offerId().equals(agreement.offerId)) {
            return pollSilencingInvite();
        }
        if (link != null && peer != null && isDirectiveCurrent()) {
            if (hasNewPeerOffer()) {
                return relayPeerOffer();
            }
            if (passive && agreement != null) {
                // Only this description makes the peer ask for an offer regardless of the ids.
                dropAgreement();
            }
            if (!passive && (peer.kind() == Kind.PASSIVE || legId.compareTo(link.peerLegId) < 0)) {
                return requestOffer();
            }
        }
        return pollSilencingInvite();
    }

    /** Returns the offer of a 2xx to an INVITE that has none, or of a re-INVITE that changes only the dialog. */
    String repeatLocalSdp() {
        return localSdp == null ? formatSilence() : localSdp.formatText(sessionId, localVersion);
    }

    /** Returns whether the 2xx to the INVITE in progress has an offer. */
    boolean awaitsOffer() {
        return awaitsOffer;
    }

    /** Takes the endpoint's answer to any offer of this side. */
    void takeAnswer(Sdp answer) {
        boolean changed = !answer.equals(remoteSdp);
        remoteSdp = answer;
        if (relayedOffer != null) {
            agreement = relayedOffer;
            relayedOffer = null;
            publishDescription(Kind.ANSWER, agreement.offerId, answer);
        } else if ((changed && audibleLink != null) || publishedMedia.isEmpty()) {
            dropAgreement();
        }
    }

    /**
     * Takes the failure of a re-INVITE, which leaves the endpoint's session as {@code previous} describes it.
     *
     * @param temporary whether the same INVITE may succeed later
     */
    void failInvite(Snapshot previous, boolean temporary) {
        localSdp = previous.localSdp;
        audibleLink = previous.audibleLink;
        refusesSilence = false;
        if (temporary) {
            lastRelayedOfferId = previous.lastRelayedOfferId;
        } else if (relayedOffer != null) {
            agreement = relayedOffer;
            publishDescription(Kind.REJECTION, relayedOffer.offerId, null);
        } else if (awaitsOffer) {
            passive = true;
            dropAgreement();
        } else {
            refusesSilence = true;
        }
        relayedOffer = null;
        awaitsOffer = false;
    }

    /** Returns whether the endpoint still sends audio to a former peer, and has rejected the attempt to stop that. */
    boolean refusesSilence() {
        return refusesSilence && audibleLink != null && !audibleLink.equals(link);
    }

    /** A directive with this leg's latest description also reflects every earlier signal, such as a hold. */
    private boolean isDirectiveCurrent() {
        return savedMedia.equals(publishedMedia) || publishedMedia.isEmpty();
    }

    private boolean hasNewPeerOffer() {
        return peer != null
                && peer.isOffer()
                && (peer.kind() == Kind.FIXED || !peer.offerId().equals(lastRelayedOfferId));
    }

    private Invite relayPeerOffer() {
        MediaDescription offer = Objects.requireNonNull(peer);
        audibleLink = Objects.requireNonNull(link);
        relayedOffer = new Agreement(link, offer.offerId());
        lastRelayedOfferId = offer.offerId();
        return new Invite(formatLocalSdp(restrictToLink(offer, link)));
    }

    private Invite requestOffer() {
        awaitsOffer = true;
        return new Invite(null);
    }

    private @Nullable Invite pollSilencingInvite() {
        return audibleLink == null || audibleLink.equals(link) ? null : new Invite(formatSilence());
    }

    private static Sdp restrictToLink(MediaDescription peer, Link link) {
        return Objects.requireNonNull(peer.sdp()).restrictDirection(!link.peerMuted, !link.muted);
    }

    private String formatSilence() {
        audibleLink = null;
        return formatLocalSdp(
                Objects.requireNonNullElse(remoteSdp, Sdp.SILENT_G711).createSilentCopy(silentConnectionLine));
    }

    private String formatLocalSdp(Sdp sdp) {
        localSdp = sdp.copyLayout(remoteSdp);
        return localSdp.formatText(sessionId, ++localVersion);
    }

    private void dropAgreement() {
        agreement = null;
        publishDescription(passive ? Kind.PASSIVE : Kind.IDLE, idGenerator.get(), null);
    }

    private void publishDescription(Kind kind, String offerId, @Nullable Sdp sdp) {
        publishedMedia = new MediaDescription(kind, offerId, sdp).formatMedia();
        publisher.accept(publishedMedia);
    }
}
