package io.callswitch.sip;

import gov.nist.javax.sip.SipStackImpl;
import gov.nist.javax.sip.header.Via;
import gov.nist.javax.sip.message.SIPMessage;
import gov.nist.javax.sip.message.SIPRequest;
import gov.nist.javax.sip.message.SIPResponse;
import gov.nist.javax.sip.stack.DatagramQueuedMessageDispatch;
import gov.nist.javax.sip.stack.DefaultRouter;
import gov.nist.javax.sip.stack.HopImpl;
import gov.nist.javax.sip.stack.MessageChannel;
import gov.nist.javax.sip.stack.MessageProcessor;
import gov.nist.javax.sip.stack.SIPServerTransaction;
import gov.nist.javax.sip.stack.SIPTransaction;
import gov.nist.javax.sip.stack.SIPTransactionStack;
import gov.nist.javax.sip.stack.ServerRequestInterface;
import gov.nist.javax.sip.stack.ServerResponseInterface;
import gov.nist.javax.sip.stack.UDPMessageProcessor;
import java.io.IOException;
import java.lang.reflect.Field;
import java.net.DatagramPacket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.text.ParseException;
import java.time.Instant;
import java.util.Arrays;
import java.util.Locale;
import java.util.Properties;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import javax.sip.PeerUnavailableException;
import javax.sip.address.Hop;
import javax.sip.message.Request;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * JAIN SIP, confined to the listed peers: it parses nothing from another address, and no header can make it send to one, open a
 * connection or resolve a name.
 *
 * <p>It also never scans its transactions. The base class does so for each CANCEL and each repeated 2xx, so a short delay would cause
 * retransmissions that prolong it. See journal/decisions/sip-adapter.md.
 */
final class ConfinedStack extends SipStackImpl {
    static final String TRANSPORT = "UDP";

    private static final Logger LOGGER = LoggerFactory.getLogger(ConfinedStack.class);
    private static final int MAX_MESSAGE_BYTES = 16_384;
    private static final int MAX_TRANSACTION_COUNT = 250_000;
    private static final int MAX_QUEUED_DATAGRAM_COUNT = 16_384;
    private static final int SOCKET_BUFFER_BYTES = 4 << 20;

    private final Predicate<DatagramPacket> isListed;
    private final Executor sender;

    /** Drops a datagram before it is parsed, if its source is not listed or the parser is too far behind. */
    private final BlockingQueue<DatagramQueuedMessageDispatch> datagrams =
            new ArrayBlockingQueue<>(MAX_QUEUED_DATAGRAM_COUNT) {
                @Override
                public boolean offer(DatagramQueuedMessageDispatch datagram) {
                    DatagramPacket packet = datagram.packet;
                    packet.setData(Arrays.copyOf(packet.getData(), packet.getLength()));
                    return isListed.test(packet) && super.offer(datagram);
                }

                @Override
                public DatagramQueuedMessageDispatch take() throws InterruptedException {
                    DatagramQueuedMessageDispatch datagram = super.take();
                    arrivalMillis = datagram.getReceptionTime();
                    return datagram;
                }
            };

    /** When the datagram that is being parsed arrived. Only the parser's thread uses it. */
    private long arrivalMillis;

    /** {@code sender} is the thread that sends the final responses. */
    ConfinedStack(Predicate<DatagramPacket> isListed, Executor sender) throws PeerUnavailableException {
        super(createProperties());
        this.isListed = isListed;
        this.sender = sender;
        messageProcessorFactory = (_, address, port, _) -> createProcessor(address, port);
        setRouter(new DefaultRouter(this, null) {
            @Override
            public Hop getNextHop(Request request) {
                return selectHop((SIPRequest) request);
            }
        });
        try {
            // Only the stack's own factories can set this. Without it, each message would leave from a new socket.
            Field sharesSocket = SIPTransactionStack.class.getDeclaredField("udpFlag");
            sharesSocket.setAccessible(true);
            sharesSocket.setBoolean(this, true);
        } catch (ReflectiveOperationException exception) {
            throw new LinkageError("This version of JAIN SIP has no udpFlag", exception);
        }
    }

    /** Sends each request to the peer that is its application data, whatever its URI and routes name. */
    private static Hop selectHop(SIPRequest request) {
        InetSocketAddress address = ((SipPeers.Peer) request.getApplicationData()).address();
        return new HopImpl(address.getAddress().getHostAddress(), address.getPort(), TRANSPORT);
    }

    /** Makes each response return to the source of its request. */
    @Override
    public @Nullable ServerRequestInterface newSIPServerRequest(SIPRequest request, MessageChannel channel) {
        Via via = request.getTopmostVia();
        via.removeParameter(Via.MADDR);
        try {
            via.setReceived(request.getPeerPacketSourceAddress().getHostAddress());
            via.setParameter(Via.RPORT, String.valueOf(request.getPeerPacketSourcePort()));
        } catch (ParseException exception) {
            throw new IllegalStateException(exception);
        }
        if (request.getMethod().equals(Request.INVITE)
                && findTransaction(request.getTransactionId(), /* isServer= */ true)
                        instanceof SIPServerTransaction invite) {
            // From the parser's thread, a repeated 100 could overtake the final response.
            sender.execute(() -> resendResponse(invite));
            return null;
        }
        return hasSupportedVia(request) ? super.newSIPServerRequest(request, channel) : null;
    }

    @Override
    public @Nullable ServerResponseInterface newSIPServerResponse(SIPResponse response, MessageChannel channel) {
        if (!hasSupportedVia(response)) {
            return null;
        }
        return findTransaction(response.getTransactionId(), /* isServer= */ false) == null
                ? sipMessageFactory.newSIPServerResponse(response, channel)
                : super.newSIPServerResponse(response, channel);
    }

    @Override
    public @Nullable SIPTransaction findCancelTransaction(SIPRequest cancel, boolean isServer) {
        SIPTransaction invite = findTransaction(getBranch(cancel), isServer);
        return invite instanceof SIPServerTransaction server && !server.doesCancelMatchTransaction(cancel)
                ? null
                : invite;
    }

    Instant getArrivalTime() {
        return Instant.ofEpochMilli(arrivalMillis);
    }

    boolean isOverloaded() {
        return datagrams.size() > MAX_QUEUED_DATAGRAM_COUNT / 2;
    }

    private static void resendResponse(SIPServerTransaction transaction) {
        try {
            transaction.resendLastResponseAsBytes();
        } catch (IOException exception) {
            LOGGER.debug("Cannot resend a response", exception);
        }
    }

    /** A branch without this prefix is of RFC 2543, and identifies no transaction. */
    private static boolean hasSupportedVia(SIPMessage message) {
        return TRANSPORT.equalsIgnoreCase(message.getTopmostVia().getTransport())
                && getBranch(message).startsWith("z9hg4bk");
    }

    private static String getBranch(SIPMessage message) {
        return String.valueOf(message.getTopmostVia().getBranch()).toLowerCase(Locale.ROOT);
    }

    private MessageProcessor createProcessor(InetAddress address, int port) throws IOException {
        return new UDPMessageProcessor(address, this, port) {
            {
                messageQueue = datagrams;
            }
        };
    }

    private static Properties createProperties() {
        var properties = new Properties();
        properties.setProperty("javax.sip.STACK_NAME", "sip");
        properties.setProperty("javax.sip.AUTOMATIC_DIALOG_SUPPORT", "off");
        String prefix = "gov.nist.javax.sip.";
        // Its log would quote messages, with their keys and SDP.
        properties.setProperty(prefix + "TRACE_LEVEL", "OFF");
        // One thread parses and calls the listener, which keeps a dialog's messages in order.
        properties.setProperty(prefix + "THREAD_POOL_SIZE", "1");
        properties.setProperty(prefix + "REENTRANT_LISTENER", "true");
        properties.setProperty(prefix + "CONGESTION_CONTROL_TIMEOUT", "0");
        properties.setProperty(prefix + "CANCEL_CLIENT_TRANSACTION_CHECKED", "false");
        properties.setProperty(prefix + "MAX_MESSAGE_SIZE", String.valueOf(MAX_MESSAGE_BYTES));
        properties.setProperty(prefix + "MAX_SERVER_TRANSACTIONS", String.valueOf(MAX_TRANSACTION_COUNT));
        properties.setProperty(prefix + "RECEIVE_UDP_BUFFER_SIZE", String.valueOf(SOCKET_BUFFER_BYTES));
        properties.setProperty(prefix + "SEND_UDP_BUFFER_SIZE", String.valueOf(SOCKET_BUFFER_BYTES));
        // A finished transaction stays for up to 40 s, and then keeps its messages only in encoded form.
        properties.setProperty(prefix + "RELEASE_REFERENCES_STRATEGY", "Normal");
        return properties;
    }
}
