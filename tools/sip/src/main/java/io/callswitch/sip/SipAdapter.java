package io.callswitch.sip;

import gov.nist.javax.sip.message.SIPMessage;
import gov.nist.javax.sip.message.SIPRequest;
import gov.nist.javax.sip.message.SIPResponse;
import io.callswitch.client.CallswitchClient;
import io.callswitch.client.model.Command;
import io.callswitch.sip.SipEndpoint.ServerRequest;
import io.callswitch.trunk.Adapter;
import io.callswitch.trunk.Directive;
import io.callswitch.trunk.Leg;
import io.callswitch.trunk.Phone;
import io.callswitch.trunk.Trunk;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import javax.sip.message.Request;
import javax.sip.message.Response;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives each SIP message to its dialog, and creates the dialogs of new legs. Its state belongs to the trunk's thread. */
public final class SipAdapter implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(SipAdapter.class);
    private static final List<String> ALLOWED_METHODS = List.of(SipMessages.ALLOWED_METHODS.split(", "));

    private final SipPeers peers;
    private final SipContext context;
    private final Map<String, SipPhone> phonesByLocalTag = new HashMap<>();

    /** The inbound phones, for the requests that do not have the local tag yet. */
    private final Map<Caller, SipPhone> phonesByCaller = new HashMap<>();

    private final FormerDialogs formerDialogs;

    private boolean draining;

    private record Caller(SipPeers.Peer peer, String callId, String tag) {}

    /** Binds the socket, and starts {@code trunk}. */
    public SipAdapter(SipConfig config, Trunk trunk, CallswitchClient api) {
        peers = new SipPeers(config.peers());
        context = new SipContext(config, trunk, api, new SipEndpoint(config.listen(), peers, trunk), this::removePhone);
        formerDialogs = new FormerDialogs(context);
        trunk.start(new Phones());
        context.endpoint().start(new Messages());
        LOGGER.info("Listening for SIP on UDP {}, as trunk {}", config.listen(), trunk.getName());
    }

    /** Refuses new calls, and blocks until every leg has moved to another instance or has ended. */
    @Override
    public void close() {
        LOGGER.info("Draining for at most {} s", context.config().drainTimeout().toSeconds());
        context.trunk().execute(() -> draining = true);
        context.trunk().drain(context.config().drainTimeout()).join();
        context.endpoint().close();
        context.trunk().close();
    }

    private SipPhone addPhone(DialogChannel channel) {
        return addPhone(channel, ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE));
    }

    private SipPhone addPhone(DialogChannel channel, long mediaSessionId) {
        var phone = new SipPhone(context, channel, mediaSessionId);
        phonesByLocalTag.put(channel.getDialog().localTag(), phone);
        return phone;
    }

    private void removePhone(SipPhone phone) {
        Dialog dialog = phone.getChannel().getDialog();
        phonesByLocalTag.remove(dialog.localTag());
        phone.moveDialog(formerDialogs);
        phonesByCaller.remove(new Caller(phone.getChannel().getPeer(), dialog.callId(), dialog.remoteTag()), phone);
    }

    private boolean isFull() {
        return phonesByLocalTag.size() >= context.config().maxLegs();
    }

    private @Nullable SipPhone findPhone(SipPeers.Peer peer, SIPMessage message, @Nullable String localTag) {
        SipPhone phone = phonesByLocalTag.get(localTag);
        return phone != null && phone.getChannel().matchesMessage(peer, message) ? phone : null;
    }

    private final class Phones implements Adapter {
        @Override
        public Phone createPhone(Leg leg, Directive directive) {
            String number = SipMessages.extractUser(directive.to());
            SipPeers.Peer peer = number.isEmpty() ? null : peers.findRoute(number);
            if (peer == null || isFull()) {
                leg.sendHangup(peer == null ? Causes.NO_ROUTE : Causes.CIRCUIT_UNAVAILABLE);
                return (_, _) -> {};
            }
            String caller = SipMessages.extractUser(directive.from());
            String callerUri = caller.isEmpty()
                    ? "sip:anonymous@anonymous.invalid"
                    : SipMessages.formatUri(caller, context.getContactAddress().toString());
            Dialog dialog = Dialog.createOutbound(callerUri, SipMessages.formatUri(number, peer.domain()));
            return addPhone(new DialogChannel(context, peer, dialog, 0, -1));
        }

        @Override
        public Phone adoptPhone(Leg leg, byte[] state) {
            PhoneSnapshot snapshot = PhoneSnapshot.decodeState(state);
            DialogChannel.Snapshot channel = snapshot.channel();
            SipPeers.Peer peer = peers.findByName(channel.peerName());
            if (peer == null) {
                throw new IllegalStateException(
                        "this instance has no peer " + channel.peerName() + ", unlike the leg's previous one");
            }
            SipPhone phone = addPhone(
                    new DialogChannel(
                            context, peer, channel.dialog(), channel.localSequence(), channel.remoteSequence()),
                    snapshot.media().sessionId());
            phone.restoreSnapshot(leg, snapshot);
            return phone;
        }
    }

    private final class Messages implements SipEndpoint.Receiver {
        @Override
        public void onRequest(ServerRequest request) {
            SIPRequest message = request.message();
            List<String> extensions = SipMessages.listHeaderValues(message, "Require");
            if (!ALLOWED_METHODS.contains(message.getMethod())) {
                request.sendStatus(Response.METHOD_NOT_ALLOWED, "Allow", SipMessages.ALLOWED_METHODS);
            } else if (message.getFromTag() == null) {
                request.sendStatus(Response.BAD_REQUEST);
            } else if (!extensions.isEmpty() && !message.getMethod().equals(Request.CANCEL)) {
                request.sendStatus(Response.BAD_EXTENSION, "Unsupported", String.join(", ", extensions));
            } else if (message.getToTag() == null || message.getMethod().equals(Request.CANCEL)) {
                handleOutsideDialog(request);
            } else {
                SipPhone phone = findPhone(request.peer(), message, message.getToTag());
                if (phone == null) {
                    formerDialogs.handleRequest(request);
                } else {
                    phone.runGuarded(() -> phone.handleRequest(request));
                }
            }
        }

        @Override
        public void onAck(SipPeers.Peer peer, SIPRequest ack) {
            SipPhone phone = findPhone(peer, ack, ack.getToTag());
            if (phone != null) {
                phone.runGuarded(() -> phone.handleAck(ack));
            }
        }

        @Override
        public void onResponse(SipPeers.Peer peer, SIPResponse response) {
            SipPhone phone = findPhone(peer, response, response.getFromTag());
            if (phone != null) {
                phone.runGuarded(() -> phone.handleResponse(response));
            } else {
                formerDialogs.handleResponse(peer, response);
            }
        }

        private void handleOutsideDialog(ServerRequest request) {
            SIPRequest message = request.message();
            var caller = new Caller(request.peer(), message.getCallId().getCallId(), message.getFromTag());
            SipPhone phone = phonesByCaller.get(caller);
            String method = message.getMethod();
            boolean invite = method.equals(Request.INVITE);
            if (phone != null && method.equals(Request.CANCEL)) {
                phone.runGuarded(() -> phone.handleCancel(request));
            } else if (phone != null && invite) {
                request.sendStatus(Response.LOOP_DETECTED);
            } else if (!invite && !method.equals(Request.OPTIONS)) {
                request.sendStatus(Response.CALL_OR_TRANSACTION_DOES_NOT_EXIST);
            } else if (draining || isFull()) {
                request.sendStatus(Response.SERVICE_UNAVAILABLE);
            } else if (invite) {
                createInboundCall(caller, request);
            } else {
                request.sendStatus(Response.OK, "Allow", SipMessages.ALLOWED_METHODS);
            }
        }

        private void createInboundCall(Caller caller, ServerRequest request) {
            SIPRequest invite = request.message();
            String to = SipMessages.readUser(invite.getRequestURI());
            String from = SipMessages.readUser(invite.getFrom().getAddress().getURI());
            Sdp offer = SipMessages.readSdp(invite);
            if (to.isEmpty()) {
                request.sendStatus(Response.ADDRESS_INCOMPLETE);
                return;
            }
            if (offer == null && SipMessages.hasBody(invite)) {
                request.sendStatus(Response.NOT_ACCEPTABLE_HERE);
                return;
            }
            Command incoming = Command.incoming(to).withHeaders(SipMessages.readLegHeaders(invite));
            Dialog dialog = Dialog.createInbound(invite);
            try {
                dialog.createRequest(Request.BYE, 1, context.getContactAddress());
            } catch (IllegalArgumentException _) {
                // The stack accepts some values that it cannot parse again, so this dialog could never be ended.
                request.sendStatus(Response.BAD_REQUEST);
                return;
            }
            SipPhone phone = addPhone(new DialogChannel(
                    context, request.peer(), dialog, 0, invite.getCSeq().getSeqNumber()));
            phonesByCaller.put(caller, phone);
            phone.startInbound(
                    request,
                    from.isEmpty() || from.equalsIgnoreCase("anonymous") ? incoming : incoming.withFrom(from),
                    offer);
        }
    }
}
