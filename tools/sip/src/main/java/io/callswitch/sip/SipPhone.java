package io.callswitch.sip;

import gov.nist.javax.sip.message.SIPRequest;
import gov.nist.javax.sip.message.SIPResponse;
import io.callswitch.client.model.Command;
import io.callswitch.sip.MediaSession.Purpose;
import io.callswitch.sip.SipEndpoint.ServerRequest;
import io.callswitch.trunk.Directive;
import io.callswitch.trunk.Leg;
import io.callswitch.trunk.Phone;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import javax.sip.message.Request;
import javax.sip.message.Response;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One leg's INVITE dialog. Every input only records a fact and calls {@link #reconcileDialog}, which takes the next step toward the
 * latest directive. At most one INVITE is in progress, as {@code serverInvite} or {@code clientInvite}.
 */
final class SipPhone implements Phone {
    private static final Logger LOGGER = LoggerFactory.getLogger(SipPhone.class);

    /** Longer than a shard's failover, and far shorter than an endpoint waits for a response or ACK. */
    private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(6);

    /** A peer's hangup in this time bills the leg that much too long, so it is within a bill's tolerance. */
    private static final Duration MISSED_BYE_TIMEOUT = Duration.ofMillis(500);

    private final SipContext context;
    private final DialogChannel channel;
    private final MediaSession media;
    private final DialogRequests requests;
    private @Nullable Leg leg;
    private Directive.State state = Directive.State.RING;
    private @Nullable ServerRequest serverInvite;
    private @Nullable ClientInvite clientInvite;
    private boolean dialed;
    private boolean established;
    private boolean ringing;
    private boolean holding;
    private boolean ackHasAnswer;
    private boolean answerOverdue;
    private boolean retryDelayed;
    private boolean closed;

    /** Whether the endpoint still has the Contact of another instance. */
    private boolean contactOutdated;

    private Instant adoptedAt = Instant.EPOCH;

    /** The Q.850 cause once the dialog is to end, and otherwise 0. */
    private int endCause;

    /** Cancels the timeout of the INVITE in progress. */
    private Runnable cancelTimeout = () -> {};

    SipPhone(SipContext context, DialogChannel channel, long mediaSessionId) {
        this.context = context;
        this.channel = channel;
        String host = context.getContactAddress().host();
        media = new MediaSession(
                description -> getLeg().sendMedia(description),
                SipMessages::generateToken,
                (host.contains(":") ? "c=IN IP6 " : "c=IN IP4 ") + host,
                mediaSessionId);
        requests = new DialogRequests(context, channel, this::hangUp, this::runGuarded);
    }

    DialogChannel getChannel() {
        return channel;
    }

    /** Creates the call of an initial INVITE. */
    void startInbound(ServerRequest invite, Command incoming, @Nullable Sdp offer) {
        dialed = true;
        serverInvite = invite;
        leg = context.trunk()
                .createInboundLeg(
                        context.api(),
                        offer == null ? incoming : incoming.withMedia(media.takeInitialOffer(offer)),
                        this);
    }

    void restoreSnapshot(Leg adoptedLeg, PhoneSnapshot snapshot) {
        leg = adoptedLeg;
        media.restoreSnapshot(snapshot.media());
        requests.setPeerLegId(snapshot.peerLegId());
        holding = snapshot.holding();
        dialed = true;
        contactOutdated = true;
        adoptedAt = Instant.now();
        establishDialog();
    }

    @Override
    public byte @Nullable [] exportState(Leg source) {
        return established && endCause == 0 && !isInviteInProgress() && !retryDelayed && requests.isIdle()
                ? new PhoneSnapshot(channel.createSnapshot(), media.createSnapshot(), holding, requests.getPeerLegId())
                        .encodeState()
                : null;
    }

    @Override
    public void onLost(Leg source) {
        closePhone();
    }

    /** Passes on what the dialog still needs once this phone is closed. */
    void moveDialog(FormerDialogs formerDialogs) {
        if (endCause == 0) {
            formerDialogs.addMovedDialog(channel, getLeg());
        } else if (established && clientInvite != null) {
            formerDialogs.addEndedDialog(channel);
        }
    }

    @Override
    public void onDirective(Leg source, Directive directive) {
        leg = source;
        runGuarded(() -> applyDirective(directive));
    }

    private void applyDirective(Directive directive) {
        state = directive.state();
        if (state == Directive.State.RELEASE) {
            endCause = endCause == 0 ? directive.cause() : endCause;
        } else {
            media.applyDirective(getLeg().getLegId(), directive);
            requests.setPeerLegId(
                    directive.peer() == null ? "" : directive.peer().legId());
        }
        if (!dialed && endCause == 0) {
            dialed = true;
            sendInvite(media.createSnapshot(), media.startDialing(), directive.headers());
        }
        reconcileDialog();
    }

    @Override
    public void playDigits(Leg source, String digits) {
        requests.queueDigits(digits);
    }

    /** Runs {@code task}, and abandons the dialog if it throws, so that one malformed dialog affects no other. */
    void runGuarded(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException exception) {
            LOGGER.error(
                    "Abandoning leg {} of peer {}",
                    getLeg().getLegId(),
                    channel.getPeer().name(),
                    exception);
            endCause = Causes.TEMPORARY_FAILURE;
            getLeg().sendHangup(endCause);
            closePhone();
        }
    }

    /** Ends the dialog, and reports that as the phone's hangup. */
    void hangUp(int cause) {
        if (endCause == 0) {
            endCause = cause;
            getLeg().sendHangup(cause);
            reconcileDialog();
        }
    }

    void handleCancel(ServerRequest cancel) {
        cancel.sendResponse(SipMessages.createResponse(
                cancel.message(), Response.OK, channel.getDialog().localTag()));
        if (!established) {
            finishAfterRemoteEnd(Causes.readCause(cancel.message(), Causes.NORMAL_CLEARING));
        }
    }

    /** Handles a request within the dialog. */
    void handleRequest(ServerRequest request) {
        String method = request.message().getMethod();
        if (!channel.advanceRemoteSequence(request.message())) {
            request.sendStatus(Response.SERVER_INTERNAL_ERROR);
        } else if (method.equals(Request.BYE)) {
            request.sendStatus(Response.OK);
            finishAfterRemoteEnd(Causes.readCause(request.message(), Causes.NORMAL_CLEARING));
        } else if (method.equals(Request.INVITE)) {
            handleReinvite(request);
        } else {
            requests.handleRequest(getLeg(), request);
        }
    }

    void handleAck(SIPRequest ack) {
        if (channel.takeAck(ack)) {
            if (ackHasAnswer) {
                takeAnswer(SipMessages.readSdp(ack));
            }
            reconcileDialog();
        }
    }

    void handleResponse(SIPResponse response) {
        int status = response.getStatusCode();
        ClientInvite invite = clientInvite;
        if (!response.getCSeq().getMethod().equals(Request.INVITE)) {
            requests.handleResponse(response);
        } else if (established && status / 100 == 2 && !channel.hasRemoteTag(response)) {
            channel.rejectFork(response);
        } else if (invite == null || invite.getSequence() != response.getCSeq().getSeqNumber()) {
            if (status / 100 == 2) {
                channel.resendAck(response);
            }
        } else if (invite.accepted) {
            return;
        } else if (status < Response.OK) {
            invite.proceeding = true;
            if (status > Response.TRYING && !established && !ringing) {
                ringing = true;
                getLeg().sendRinging();
            }
        } else if (status < Response.MULTIPLE_CHOICES) {
            handleSuccess(invite, response);
        } else {
            handleFailure(invite, response);
        }
        reconcileDialog();
    }

    private void handleReinvite(ServerRequest invite) {
        Sdp offer = SipMessages.readSdp(invite.message());
        if (isInviteInProgress() || endCause != 0) {
            invite.sendStatus(Response.REQUEST_PENDING);
            return;
        }
        if (offer == null && SipMessages.hasBody(invite.message())) {
            invite.sendStatus(Response.NOT_ACCEPTABLE_HERE);
            return;
        }
        channel.setDialog(channel.getDialog().refreshTarget(invite.message()));
        serverInvite = invite;
        if (offer != null) {
            takeRemoteOffer(offer);
        }
        reconcileDialog();
    }

    /** A phone ends only its own hold, and never one that an application has set. */
    private void takeRemoteOffer(Sdp offer) {
        if (holding && offer.receives()) {
            holding = false;
            // In this order, the peer finds the offer as soon as it is a peer again, and does not start an exchange of
            // its own.
            takeOffer(offer, Purpose.RESUME);
            getLeg().sendUnhold();
            return;
        }
        if (!holding && state == Directive.State.CONNECT && media.isHoldOffer(offer)) {
            holding = true;
            getLeg().sendHold();
        }
        takeOffer(offer, holding ? Purpose.SILENCE : Purpose.CONNECT);
    }

    private void handleSuccess(ClientInvite invite, SIPResponse response) {
        boolean initial = !established;
        Dialog dialog = channel.getDialog();
        channel.setDialog(initial ? dialog.confirmDialog(response) : dialog.refreshTarget(response));
        invite.accepted = true;
        contactOutdated = false;
        cancelTimeout.run();
        establishDialog();
        Sdp sdp = SipMessages.readSdp(response);
        if (media.awaitsOffer() && sdp != null) {
            takeOffer(sdp, media.hasPeer() ? Purpose.CONNECT : Purpose.SILENCE);
        } else {
            channel.sendAck(invite.getSequence(), null);
            clientInvite = null;
            takeAnswer(sdp);
        }
        if (initial) {
            // It follows the media description, so an application that reacts to it finds that in the peer's directive.
            getLeg().sendAnswer();
        }
    }

    private void handleFailure(ClientInvite invite, SIPResponse response) {
        int status = response.getStatusCode();
        clientInvite = null;
        cancelTimeout.run();
        if (contactOutdated && status == Response.CALL_OR_TRANSACTION_DOES_NOT_EXIST) {
            // The previous instance got the BYE. It takes the leg back, unless it had already stopped at the adoption.
            retryDelayed = true;
            startTimeout(
                    MISSED_BYE_TIMEOUT,
                    () -> context.trunk().execute(adoptedAt, () -> runGuarded(() -> hangUp(Causes.NORMAL_CLEARING))));
            return;
        }
        if (!established || DialogRequests.endsDialog(status)) {
            hangUp(Causes.readCause(response, Causes.convertStatus(status)));
            return;
        }
        boolean temporary = status == Response.REQUEST_PENDING || status == Response.SERVER_INTERNAL_ERROR;
        media.failInvite(invite.previousMedia, temporary);
        if (temporary) {
            retryDelayed = true;
            context.trunk()
                    .schedule(Duration.ofMillis(ThreadLocalRandom.current().nextInt(200, 2000)), () -> {
                        retryDelayed = false;
                        runGuarded(this::reconcileDialog);
                    });
        } else {
            contactOutdated = false;
            LOGGER.warn(
                    "Leg {} may have no audio: peer {} rejected a re-INVITE with {}",
                    getLeg().getLegId(),
                    channel.getPeer().name(),
                    status);
        }
        if (media.refusesSilence()) {
            // Otherwise a held or muted party would still be heard.
            hangUp(Causes.INCOMPATIBLE_DESTINATION);
        }
    }

    private void takeOffer(Sdp offer, Purpose purpose) {
        media.takeOffer(offer, purpose);
        startAnswerTimer();
    }

    private void takeAnswer(@Nullable Sdp answer) {
        if (answer == null) {
            hangUp(Causes.INCOMPATIBLE_DESTINATION);
        } else {
            media.takeAnswer(answer);
        }
    }

    private void reconcileDialog() {
        if (closed) {
            return;
        }
        if (endCause != 0) {
            endDialog();
        } else if (serverInvite != null) {
            respondToInvite(serverInvite);
        } else if (clientInvite != null && clientInvite.accepted) {
            acknowledgeOffer(clientInvite);
        }
        if (!closed && endCause == 0 && established && !isInviteInProgress() && !retryDelayed) {
            MediaSession.Snapshot previousMedia = media.createSnapshot();
            MediaSession.Invite invite = media.pollInvite();
            if (invite != null || contactOutdated) {
                sendInvite(
                        previousMedia,
                        invite == null ? new MediaSession.Invite(media.repeatLocalSdp()) : invite,
                        Map.of());
            }
        }
    }

    private void respondToInvite(ServerRequest invite) {
        if (!established && state == Directive.State.RING) {
            if (!ringing) {
                ringing = true;
                invite.sendResponse(channel.createResponse(invite, Response.RINGING));
            }
            return;
        }
        ackHasAnswer = !media.hasPendingOffer();
        // The peer of a leg that is answered only now has had all its ringing time to supply an answer.
        String sdp = ackHasAnswer ? media.repeatLocalSdp() : media.pollAnswer(established && !answerOverdue);
        if (sdp != null) {
            serverInvite = null;
            cancelTimeout.run();
            establishDialog();
            channel.acceptInvite(invite, sdp, () -> runGuarded(this::handleAckTimeout));
        }
    }

    private void handleAckTimeout() {
        hangUp(Causes.TIMER_EXPIRED);
        reconcileDialog();
    }

    private void acknowledgeOffer(ClientInvite invite) {
        String answer = media.pollAnswer(!answerOverdue && endCause == 0);
        if (answer != null) {
            clientInvite = null;
            cancelTimeout.run();
            channel.sendAck(invite.getSequence(), answer);
        }
    }

    private void sendInvite(
            MediaSession.Snapshot previousMedia, MediaSession.Invite invite, Map<String, String> headers) {
        SIPRequest request = channel.createInvite(invite.offer(), headers);
        clientInvite = new ClientInvite(request, previousMedia);
        channel.sendRequest(request);
        if (established) {
            startTimeout(DialogChannel.TRANSACTION_TIMEOUT, () -> hangUp(Causes.TIMER_EXPIRED));
        }
    }

    private void endDialog() {
        ClientInvite invite = clientInvite;
        if (invite != null && !established) {
            // A CANCEL must follow a provisional response, and a 2xx can still cross it.
            if (invite.proceeding && !invite.canceled) {
                invite.canceled = true;
                channel.sendRequest(Causes.addReason(SipMessages.createCancel(invite.request), endCause));
                startTimeout(DialogChannel.TRANSACTION_TIMEOUT, this::closePhone);
            }
            return;
        }
        if (invite != null && invite.accepted) {
            acknowledgeOffer(invite);
        }
        rejectServerInvite(established ? Response.REQUEST_TERMINATED : Causes.convertCause(endCause));
        if (!channel.awaitsAck()) {
            if (established) {
                channel.sendRequest(Causes.addReason(channel.createRequest(Request.BYE), endCause));
            }
            closePhone();
        }
    }

    private void finishAfterRemoteEnd(int cause) {
        endCause = endCause == 0 ? cause : endCause;
        getLeg().sendHangup(cause);
        if (clientInvite != null && clientInvite.accepted) {
            acknowledgeOffer(clientInvite);
        }
        rejectServerInvite(Response.REQUEST_TERMINATED);
        closePhone();
    }

    private void rejectServerInvite(int status) {
        if (serverInvite != null) {
            serverInvite.sendResponse(Causes.addReason(channel.createResponse(serverInvite, status), endCause));
            serverInvite = null;
        }
    }

    private void closePhone() {
        if (!closed) {
            closed = true;
            cancelTimeout.run();
            channel.stopResending();
            requests.stopSending();
            context.onClosed().accept(this);
        }
    }

    private void establishDialog() {
        if (!established) {
            established = true;
            requests.startSending();
        }
    }

    private void startAnswerTimer() {
        answerOverdue = false;
        startTimeout(ANSWER_TIMEOUT, () -> {
            answerOverdue = true;
            reconcileDialog();
        });
    }

    private void startTimeout(Duration timeout, Runnable task) {
        cancelTimeout.run();
        cancelTimeout = context.trunk().schedule(timeout, () -> runGuarded(task));
    }

    private boolean isInviteInProgress() {
        return serverInvite != null || clientInvite != null || channel.awaitsAck();
    }

    private Leg getLeg() {
        return Objects.requireNonNull(leg);
    }
}
