package io.callswitch.transport.peer;

import com.google.protobuf.MessageLite;
import io.callswitch.protocol.Trunks;
import io.callswitch.runtime.Release;
import io.callswitch.transport.ConnectionLimiter;
import io.callswitch.transport.EventLoopScheduler;
import io.callswitch.transport.RoundBarrier;
import io.callswitch.transport.RoundMarker;
import io.callswitch.transport.proto.ControlFrame;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.net.ProtocolException;
import java.net.SocketTimeoutException;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One socket to a peer: framing, the handshake and detection of a half-open connection. */
final class PeerConnection extends ByteToMessageDecoder {
    private final Channel socket;
    private final EventLoopScheduler scheduler;
    private final NetworkSettings settings;
    private final Handshake handshake;
    private final RoundAlignment alignment;
    private final Listener listener;
    private final FrameWriter writer;
    private final RoundBarrier.Link roundLink;
    private @Nullable LinkDecompressor decompressor;
    private boolean authenticated;
    private boolean closed;
    private boolean sentInInterval;
    private boolean trunk;
    private String peerId = "";
    private int idleIntervalCount;

    /** Receives a connection's events. */
    interface Listener {
        void onAuthenticated(PeerConnection connection);

        void onFrame(PeerConnection connection, int channelNumber, ByteBuf payload) throws IOException;

        void onFailed(PeerConnection connection, Throwable cause);

        /** Runs only for a connection that was authenticated. */
        void onClosed(PeerConnection connection);
    }

    PeerConnection(
            Channel socket,
            EventLoopScheduler scheduler,
            NetworkSettings settings,
            Handshake handshake,
            RoundAlignment alignment,
            Listener listener) {
        this.socket = socket;
        this.scheduler = scheduler;
        this.settings = settings;
        this.handshake = handshake;
        this.alignment = alignment;
        this.listener = listener;
        this.writer = new FrameWriter(socket, scheduler);
        this.roundLink = scheduler
                .getRoundBarrier()
                .createLink(marker -> marker.writeTo(writer.startFrame(Frames.MARKER_CHANNEL, RoundMarker.BYTES)));
    }

    /** Returns the id under which this process addresses the authenticated peer. */
    String getPeerId() {
        return peerId;
    }

    /** The instances of a trunk share a peer id. Those of release 0.3.0 cannot run together, and replace each other's connections. */
    private String derivePeerId() {
        String helloId = handshake.getRemoteHello().getPeerId();
        return Trunks.isTrunk(helloId) && getPeerRelease().maxFormat() >= 4
                ? Trunks.toConnectionId(
                        helloId, HexFormat.of().toHexDigits(getPeerProcessId().hashCode()))
                : helloId;
    }

    String getPeerProcessId() {
        return handshake.getRemoteHello().getProcessId();
    }

    Release getPeerRelease() {
        return handshake.getRemoteRelease();
    }

    int getPeerActiveFormat() {
        return handshake.getRemoteHello().getActiveFormat();
    }

    boolean isDialer() {
        return handshake.isDialer();
    }

    boolean isTrunk() {
        return trunk;
    }

    long getUnsentBytes() {
        return writer.getUnsentBytes();
    }

    void enableCompression() {
        writer.enableCompression();
    }

    void sendFrame(io.callswitch.runtime.Channel.Id channelId, MessageLite message) {
        sentInInterval = true;
        writer.writeFrame(channelId.getNumber(), message);
        switch (channelId) {
            case REPLICATION -> roundLink.onReplicationSent();
            case REQUESTS -> roundLink.onRequestSent();
            case JOINS -> roundLink.onUrgentRequestSent();
            default -> {}
        }
    }

    /** Lets the peer finish its handshake too, so that it learns why the connection is refused. */
    void flushAndClose() {
        writer.flushFrames();
        close();
    }

    void close() {
        closed = true;
        socket.close();
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        handshake.start(this::sendControlFrame);
        scheduler.schedule(settings.pingIntervalMicros(), this::checkLiveness);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        closed = true;
        if (authenticated) {
            scheduler.runGuarded(() -> listener.onClosed(this));
        }
    }

    @Override
    protected void handlerRemoved0(ChannelHandlerContext context) {
        closed = true;
        writer.releaseCompressor();
        if (decompressor != null) {
            decompressor.close();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        closeAfterFailure(cause);
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
        if (authenticated) {
            idleIntervalCount = 0;
        }
        try {
            handleFrames(input, /* decompressed= */ false);
        } catch (IOException exception) {
            closeAfterFailure(exception);
        }
        if (closed) {
            input.skipBytes(input.readableBytes());
        }
    }

    private void handleFrames(ByteBuf input, boolean decompressed) throws IOException {
        while (!closed && hasCompleteFrame(input)) {
            int length = input.readInt();
            int channelNumber = input.readUnsignedByte();
            ByteBuf payload = input.readSlice(length);
            if (channelNumber == Frames.COMPRESSED_CHANNEL && authenticated && !trunk && !decompressed) {
                handleCompressedBatch(payload);
            } else {
                handleFrame(channelNumber, payload);
            }
        }
    }

    private void handleCompressedBatch(ByteBuf payload) throws IOException {
        if (decompressor == null) {
            decompressor = new LinkDecompressor();
        }
        ByteBuf batch = decompressor.decompressBatch(payload);
        try {
            handleFrames(batch, /* decompressed= */ true);
            if (!closed && batch.isReadable()) {
                throw new ProtocolException(
                        "a compressed batch ends with " + batch.readableBytes() + " bytes of a frame");
            }
        } finally {
            batch.release();
        }
    }

    private boolean hasCompleteFrame(ByteBuf input) throws ProtocolException {
        if (input.readableBytes() < Frames.HEADER_BYTES) {
            return false;
        }
        long length = input.getUnsignedInt(input.readerIndex());
        if (!authenticated && length > Handshake.MAX_FRAME_BYTES) {
            throw new ProtocolException("expected a peer handshake; check the port, and that both sides agree on TLS");
        }
        if (length > settings.maxMessageBytes()) {
            throw new ProtocolException("frame length " + length + " exceeds " + settings.maxMessageBytes());
        }
        return input.readableBytes() >= Frames.HEADER_BYTES + length;
    }

    private void handleFrame(int channelNumber, ByteBuf payload) throws IOException {
        if (!authenticated) {
            authenticated = handshake.handleFrame(payload.nioBuffer(), this::sendControlFrame);
            if (authenticated) {
                peerId = derivePeerId();
                idleIntervalCount = 0;
                ConnectionLimiter.markAuthenticated(socket);
                writer.enableDirectOutput();
                trunk = Trunks.isTrunk(getPeerId());
                if (trunk) {
                    scheduler.paceReads(socket);
                }
                scheduler.runGuarded(() -> listener.onAuthenticated(this));
            }
        } else if (channelNumber == Frames.MARKER_CHANNEL && !trunk) {
            roundLink.onMarkerReceived(RoundMarker.readFrom(payload));
        } else if (channelNumber != Frames.CONTROL_CHANNEL) {
            listener.onFrame(this, channelNumber, payload);
        } else if (!trunk) {
            handleControlFrame(ControlFrame.parseFrom(ByteBufUtil.getBytes(payload)));
        }
    }

    /** Counts intervals, not elapsed time, so that a pause of this process does not close healthy connections. */
    private void checkLiveness() {
        if (closed) {
            return;
        }
        if (++idleIntervalCount > settings.maxIdleIntervals()) {
            closeAfterFailure(new SocketTimeoutException(
                    "nothing received for " + settings.maxIdleIntervals() + " ping intervals"));
            return;
        }
        if (authenticated && alignment.isReference(getPeerId())) {
            sendControlFrame(ControlFrame.newBuilder()
                    .setEchoRequest(alignment.createRequest())
                    .build());
        } else if (authenticated && !sentInInterval) {
            sendControlFrame(ControlFrame.getDefaultInstance());
        }

        sentInInterval = false;
        scheduler.schedule(settings.pingIntervalMicros(), this::checkLiveness);
    }

    private void sendControlFrame(MessageLite message) {
        writer.writeFrame(Frames.CONTROL_CHANNEL, message);
    }

    private void handleControlFrame(ControlFrame frame) {
        switch (frame.getBodyCase()) {
            case ECHO_REQUEST ->
                sendControlFrame(ControlFrame.newBuilder()
                        .setEchoReply(alignment.answerRequest(frame.getEchoRequest()))
                        .build());
            case ECHO_REPLY -> alignment.handleReply(getPeerId(), frame.getEchoReply());
            case BODY_NOT_SET -> {}
        }
    }

    void closeAfterFailure(Throwable cause) {
        if (!closed) {
            listener.onFailed(this, cause);
            close();
        }
    }

    @Override
    public String toString() {
        return (authenticated ? getPeerId() + " at " : "") + socket.remoteAddress();
    }
}
