package io.callswitch.client;

import io.callswitch.client.ScriptedNode.Exchange;
import io.callswitch.client.consumer.EventHandler;
import io.callswitch.client.consumer.StreamTransport;
import io.callswitch.client.model.Event;
import io.callswitch.client.model.Filter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;

/** Measures one consumer's highest rate against a loopback server that sends prepared bytes. */
final class ConsumerBenchmark {
    private static final int EVENT_COUNT = 1_000_000;
    private static final int EVENTS_PER_WRITE = 100;
    private static final String FIELDS =
            ("'call_id':'c12-3f','sequence':7,'epoch':3,'owner':'switch-2','type':'speech.transcribed',"
                            + "'time':'2027-01-08T09:00:03.001200Z','interaction_id':'i12-3f','leg_id':'c12-3f-2','agent_ids':['a17'],'queue':'sales',"
                            + "'signal_sequence':2,'data':{'occurred_at':'2027-01-08T09:00:03.000000Z','text':'"
                            + "word ".repeat(55) + "'}}")
                    .replace('\'', '"');

    private ConsumerBenchmark() {}

    public static void main(String[] arguments) throws InterruptedException {
        for (StreamTransport transport : StreamTransport.values()) {
            List<ByteBuf> writes = encodeStream(transport);
            for (int round = 1; round <= 3; round++) {
                System.out.printf(
                        "%s, events/s: %,.0f reading the offset, %,.0f the header, %,.0f the data%n",
                        transport,
                        measureRate(transport, writes, Event::getOffset),
                        measureRate(transport, writes, Event::getCallId),
                        measureRate(transport, writes, Event::getData));
            }
            writes.forEach(ByteBuf::release);
        }
    }

    private static List<ByteBuf> encodeStream(StreamTransport transport) {
        List<ByteBuf> writes = new ArrayList<>();
        for (int firstOffset = 1; firstOffset <= EVENT_COUNT; firstOffset += EVENTS_PER_WRITE) {
            ByteBuf buffer = Unpooled.directBuffer(64 << 10);
            var chunk = new StringBuilder();
            for (int offset = firstOffset; offset < firstOffset + EVENTS_PER_WRITE; offset++) {
                String json = "{\"offset\":" + offset + "," + FIELDS;
                if (transport == StreamTransport.SSE) {
                    chunk.append("id: ")
                            .append(offset)
                            .append("\ndata: ")
                            .append(json)
                            .append("\n\n");
                } else {
                    // A final text frame with a 16-bit length.
                    buffer.writeShort(0x817e)
                            .writeShort(json.length())
                            .writeCharSequence(json, StandardCharsets.US_ASCII);
                }
            }
            if (transport == StreamTransport.SSE) {
                buffer.writeCharSequence(
                        Integer.toHexString(chunk.length()) + "\r\n" + chunk + "\r\n", StandardCharsets.US_ASCII);
            }
            writes.add(buffer);
        }
        return writes;
    }

    private static double measureRate(StreamTransport transport, List<ByteBuf> writes, EventHandler handler)
            throws InterruptedException {
        try (var node = new ScriptedNode();
                var client = CallswitchClient.builder()
                        .token("secret")
                        .gatewayUrls(List.of(node.getUrl()))
                        .build()) {
            var remaining = new CountDownLatch(EVENT_COUNT);
            client.consumeEvents(Filter.ALL).transport(transport).start(event -> {
                handler.handleEvent(event);
                remaining.countDown();
            });
            Exchange stream = node.takeRequest().startStream(0, 0);
            long startNanos = System.nanoTime();
            for (ByteBuf write : writes) {
                stream.channel()
                        .pipeline()
                        .firstContext()
                        .writeAndFlush(write.retainedDuplicate())
                        .sync();
            }
            remaining.await();
            return EVENT_COUNT * 1e9 / (double) (System.nanoTime() - startNanos);
        }
    }
}
