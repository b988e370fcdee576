package io.callswitch.sip;

import gov.nist.javax.sip.message.SIPMessage;
import gov.nist.javax.sip.message.SIPRequest;
import gov.nist.javax.sip.message.SIPResponse;
import io.callswitch.transport.HostPort;
import io.callswitch.trunk.Trunk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramPacket;
import java.time.Instant;
import java.util.TooManyListenersException;
import java.util.concurrent.Semaphore;
import javax.sip.ClientTransaction;
import javax.sip.DialogTerminatedEvent;
import javax.sip.IOExceptionEvent;
import javax.sip.InvalidArgumentException;
import javax.sip.RequestEvent;
import javax.sip.ResponseEvent;
import javax.sip.ServerTransaction;
import javax.sip.SipException;
import javax.sip.SipListener;
import javax.sip.SipProvider;
import javax.sip.TimeoutEvent;
import javax.sip.TransactionTerminatedEvent;
import javax.sip.message.Request;
import javax.sip.message.Response;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The UDP socket, parser and transactions of JAIN SIP. Its dialog layer is off, because that blocks its caller during a
 * re-INVITE and cannot move a dialog to another process. A message that cannot be sent counts as lost.
 */
final class SipEndpoint implements AutoCloseable {

    private static final Logger LOGGER = LoggerFactory.getLogger(SipEndpoint.class);
    private static final int MAX_QUEUED_MESSAGE_COUNT = 256;
    private static final long MIN_WARNING_INTERVAL_NANOS = 10_000_000_000L;

    private final Semaphore queueCapacity = new Semaphore(MAX_QUEUED_MESSAGE_COUNT);
    private final SipPeers peers;
    private final Trunk trunk;
    private final ConfinedStack stack;
    private final SipProvider provider;

    /** Only the socket's thread uses it. */
    private long nextWarningNanos = System.nanoTime();

    /** Runs on the trunk's thread. */
    interface Receiver {
        void onRequest(ServerRequest request);

        void onAck(SipPeers.Peer peer, SIPRequest ack);

        /** Also gets a 408 for a request that has timed out, and each retransmission of a 2xx to an INVITE. */
        void onResponse(SipPeers.Peer peer, SIPResponse response);
    }

    /** A request other than ACK. Its transaction answers retransmissions. */
    record ServerRequest(SipPeers.Peer peer, SIPRequest message, ServerTransaction transaction) {
        void sendResponse(SIPResponse response) {
            try {
                transaction.sendResponse(response);
            } catch (SipException | InvalidArgumentException exception) {
                LOGGER.debug("Cannot send {} to peer {}", response.getStatusCode(), peer.name(), exception);
            }
        }

        void sendStatus(int status) {
            sendResponse(SipMessages.createResponse(message, status, SipMessages.generateToken()));
        }

        void sendStatus(int status, String headerName, String headerValue) {
            SIPResponse response = SipMessages.createResponse(message, status, SipMessages.generateToken());
            SipMessages.addHeader(response, headerName, headerValue);
            sendResponse(response);
        }
    }

    SipEndpoint(HostPort listenAddress, SipPeers peers, Trunk trunk) {
        this.peers = peers;
        this.trunk = trunk;
        try {
            stack = new ConfinedStack(this::admitDatagram, this::submitTask);
            provider = stack.createSipProvider(stack.createListeningPoint(
                    listenAddress.resolve().getAddress().getHostAddress(),
                    listenAddress.port(),
                    ConfinedStack.TRANSPORT));
        } catch (SipException | InvalidArgumentException exception) {
            throw new UncheckedIOException(
                    "Cannot listen on UDP " + listenAddress + ": " + exception.getMessage(),
                    new IOException(exception));
        }
    }

    void start(Receiver receiver) {
        try {
            provider.addSipListener(new Listener(receiver));
        } catch (TooManyListenersException exception) {
            throw new IllegalStateException(exception);
        }
    }

    /** Returns the transaction, which retransmits {@code request}. */
    ClientTransaction sendRequest(SipPeers.Peer peer, SIPRequest request) {
        request.setApplicationData(peer);
        ClientTransaction transaction;
        try {
            transaction = provider.getNewClientTransaction(request);
        } catch (SipException exception) {
            throw new IllegalStateException("Cannot create a transaction with peer " + peer.name(), exception);
        }
        transaction.setApplicationData(peer);
        try {
            transaction.sendRequest();
        } catch (SipException exception) {
            LOGGER.debug("Cannot send {} to peer {}", request.getMethod(), peer.name(), exception);
        }
        return transaction;
    }

    void sendAck(SipPeers.Peer peer, SIPRequest ack) {
        ack.setApplicationData(peer);
        try {
            provider.sendRequest(ack);
        } catch (SipException exception) {
            LOGGER.debug("Cannot send ACK to peer {}", peer.name(), exception);
        }
    }

    /** Retransmits a 2xx to an INVITE, whose transaction has ended with it. */
    void resendResponse(SIPResponse response) {
        try {
            provider.sendResponse(response);
        } catch (SipException exception) {
            LOGGER.debug("Cannot resend {}", response.getStatusCode(), exception);
        }
    }

    @Override
    public void close() {
        stack.stop();
    }

    private boolean admitDatagram(DatagramPacket datagram) {
        boolean listed = peers.findBySource(datagram.getAddress(), datagram.getPort()) != null;
        if (!listed && System.nanoTime() - nextWarningNanos >= 0) {
            nextWarningNanos = System.nanoTime() + MIN_WARNING_INTERVAL_NANOS;
            LOGGER.warn("Dropping datagrams from {}, which is not in peers", datagram.getSocketAddress());
        }
        return listed;
    }

    private void submitTask(Runnable task) {
        submitTask(stack.getArrivalTime(), task);
    }

    /** Blocks the parser while the trunk's thread is behind, so that excess datagrams are dropped unparsed. */
    private void submitTask(Instant inputTime, Runnable task) {
        queueCapacity.acquireUninterruptibly();
        trunk.execute(inputTime, () -> {
            queueCapacity.release();
            try {
                task.run();
            } catch (RuntimeException exception) {
                LOGGER.error("Cannot handle a SIP message", exception);
            }
        });
    }

    private final class Listener implements SipListener {
        private final Receiver receiver;

        Listener(Receiver receiver) {
            this.receiver = receiver;
        }

        @Override
        public void processRequest(RequestEvent event) {
            var request = (SIPRequest) event.getRequest();
            SipPeers.Peer peer = findSource(request);
            if (peer == null) {
                return;
            }
            if (request.getMethod().equals(Request.ACK)) {
                submitTask(() -> receiver.onAck(peer, request));
                return;
            }
            try {
                ServerTransaction transaction = event.getServerTransaction() == null
                        ? provider.getNewServerTransaction(request)
                        : event.getServerTransaction();
                submitRequest(new ServerRequest(peer, request, transaction));
            } catch (SipException exception) {
                LOGGER.debug("Dropping a malformed or repeated request of peer {}", peer.name(), exception);
            }
        }

        @Override
        public void processResponse(ResponseEvent event) {
            var response = (SIPResponse) event.getResponse();
            SipPeers.Peer peer = findSource(response);
            if (peer != null) {
                submitTask(() -> receiver.onResponse(peer, response));
            }
        }

        @Override
        public void processTimeout(TimeoutEvent event) {
            if (!event.isServerTransaction()) {
                ClientTransaction transaction = event.getClientTransaction();
                SIPResponse response = ((SIPRequest) transaction.getRequest()).createResponse(Response.REQUEST_TIMEOUT);
                submitTask(
                        Instant.now(),
                        () -> receiver.onResponse((SipPeers.Peer) transaction.getApplicationData(), response));
            }
        }

        @Override
        public void processIOException(IOExceptionEvent event) {
            LOGGER.warn("Cannot send to {}:{}", event.getHost(), event.getPort());
        }

        @Override
        public void processTransactionTerminated(TransactionTerminatedEvent event) {}

        @Override
        public void processDialogTerminated(DialogTerminatedEvent event) {}

        private SipPeers.@Nullable Peer findSource(SIPMessage message) {
            return peers.findBySource(message.getPeerPacketSourceAddress(), message.getPeerPacketSourcePort());
        }

        /** An overloaded adapter refuses new calls first, so that the live ones can end. */
        private void submitRequest(ServerRequest request) {
            if (request.message().getMethod().equals(Request.INVITE)) {
                if (request.message().getToTag() == null && stack.isOverloaded()) {
                    request.sendStatus(Response.SERVICE_UNAVAILABLE);
                    return;
                }
                request.sendStatus(Response.TRYING);
            }
            submitTask(() -> receiver.onRequest(request));
        }
    }
}
