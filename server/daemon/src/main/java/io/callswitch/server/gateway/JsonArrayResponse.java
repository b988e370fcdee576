package io.callswitch.server.gateway;

import io.callswitch.calls.json.Redaction;
import io.callswitch.delivery.query.Lease;
import io.callswitch.protocol.Result;
import io.callswitch.runtime.Scheduler;
import io.callswitch.server.http.Exchange;
import io.callswitch.server.http.Json;
import io.callswitch.server.http.StreamConnection;
import io.callswitch.server.http.StreamListener;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/**
 * Responds with a JSON object whose last property is an array of any length. A long one is rendered only as fast as the
 * client reads, so a client that stops reading holds a fixed buffer.
 */
final class JsonArrayResponse<T> implements StreamListener {
    private static final int PART_BYTES = 64 << 10;

    private final Exchange exchange;
    private final ResponseWriter writer;

    /** Null after the last part, because the connection can outlive the lease. */
    private @Nullable Content<T> content;

    private @Nullable StreamConnection connection;
    private int nextIndex;
    private boolean turnRequested;

    /** {@code propertyWriter} writes the properties that precede the array. */
    record Body<T>(
            Consumer<JsonGenerator> propertyWriter, String arrayName, List<T> elements, Function<T, byte[]> renderer) {
        private ResponseWriter.Part renderPart(int startIndex) {
            var json = new ByteArrayOutputStream();
            if (startIndex == 0) {
                byte[] emptyBody = Json.writeObject(
                        propertyWriter.andThen(generator -> Json.writeStrings(generator, arrayName, List.of())));
                json.write(emptyBody, 0, emptyBody.length - "]}".length());
            }
            int index = startIndex;
            for (; index < elements.size() && json.size() < PART_BYTES; index++) {
                if (index > 0) {
                    json.write(',');
                }
                json.writeBytes(renderer.apply(elements.get(index)));
            }
            if (index == elements.size()) {
                json.writeBytes(new byte[] {']', '}'});
            }
            return new ResponseWriter.Part(json.toByteArray(), index);
        }
    }

    /** Creates the responses of one route. Thread-safe. */
    static final class Factory {
        private final Map<Scheduler, ResponseWriter> writers = new ConcurrentHashMap<>();

        /** Returns a callback for any thread. The result of {@code bodyFunction} must depend only on its arguments. */
        <V, T> Consumer<Result<Lease<V>>> createResponder(
                Exchange exchange, BiFunction<V, Redaction, Body<T>> bodyFunction) {
            ResponseWriter writer = writers.computeIfAbsent(exchange.getScheduler(), ResponseWriter::new);
            Redaction redaction = exchange.getPrincipal().redaction();
            return Responders.createResponder(exchange, lease -> {
                var content = new Content<>(
                        lease,
                        new ResponseWriter.PartsKey(lease.value(), redaction),
                        bodyFunction.apply(lease.value(), redaction));
                new JsonArrayResponse<>(exchange, writer, content).onWritable();
            });
        }
    }

    private record Content<T>(Lease<?> lease, ResponseWriter.PartsKey key, Body<T> body) {}

    private JsonArrayResponse(Exchange exchange, ResponseWriter writer, Content<T> content) {
        this.exchange = exchange;
        this.writer = writer;
        this.content = content;
        writer.retainParts(content.key());
    }

    @Override
    public void onWritable() {
        if (content != null && !turnRequested) {
            turnRequested = true;
            writer.requestTurn(exchange.getPrincipal().application(), this::writeNextPart);
        }
    }

    @Override
    public void onClosed() {
        releaseContent();
    }

    private void writeNextPart() {
        turnRequested = false;
        if (content == null) {
            return;
        }
        ResponseWriter.Part part = writer.obtainPart(content.key(), nextIndex, content.body()::renderPart);
        nextIndex = part.endIndex();
        boolean last = nextIndex == content.body().elements().size();
        if (last) {
            releaseContent();
        }
        if (connection == null) {
            if (last) {
                exchange.respondJson(200, part.json());
                return;
            }
            connection = exchange.startJsonStream(this);
        }
        connection.write(exchange.frameJsonPart(connection.getAllocator(), part.json(), last));
        if (last) {
            connection.close();
        } else if (connection.isWritable()) {
            onWritable();
        }
    }

    private void releaseContent() {
        if (content != null) {
            writer.releaseParts(content.key());
            content.lease().release().run();
            content = null;
        }
    }
}
