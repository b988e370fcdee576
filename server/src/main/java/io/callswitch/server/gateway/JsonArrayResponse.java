package io.callswitch.server.gateway;

import io.callswitch.server.http.Exchange;
import io.callswitch.server.http.Json;
import io.callswitch.server.http.StreamConnection;
import io.callswitch.server.http.StreamListener;
import java.io.ByteArrayOutputStream;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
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

    private final Iterator<T> elements;
    private final Function<T, byte[]> renderer;
    private final ByteArrayOutputStream part = new ByteArrayOutputStream();
    private @Nullable StreamConnection connection;

    private JsonArrayResponse(Iterator<T> elements, Function<T, byte[]> renderer) {
        this.elements = elements;
        this.renderer = renderer;
    }

    /**
     * Must be called on the exchange's scheduler.
     *
     * @param propertyWriter writes the properties that precede the array
     */
    static <T> void sendResponse(
            Exchange exchange,
            Consumer<JsonGenerator> propertyWriter,
            String arrayName,
            List<T> elements,
            Function<T, byte[]> renderer) {
        byte[] emptyResponse = Json.writeObject(
                propertyWriter.andThen(generator -> Json.writeStrings(generator, arrayName, List.of())));
        var response = new JsonArrayResponse<>(elements.iterator(), renderer);
        response.part.write(emptyResponse, 0, emptyResponse.length - "]}".length());
        byte[] firstPart = response.renderPart();
        if (response.elements.hasNext()) {
            response.connection = exchange.startJsonStream(response);
            response.writePart(firstPart);
            response.onWritable();
        } else {
            exchange.respondJson(200, firstPart);
        }
    }

    @Override
    public void onWritable() {
        while (elements.hasNext() && Objects.requireNonNull(connection).isWritable()) {
            writePart(renderPart());
        }
    }

    private byte[] renderPart() {
        while (elements.hasNext() && part.size() < PART_BYTES) {
            part.writeBytes(renderer.apply(elements.next()));
            if (elements.hasNext()) {
                part.write(',');
            }
        }
        if (!elements.hasNext()) {
            part.writeBytes(new byte[] {']', '}'});
        }
        byte[] bytes = part.toByteArray();
        part.reset();
        return bytes;
    }

    private void writePart(byte[] bytes) {
        StreamConnection output = Objects.requireNonNull(connection);
        output.write(output.getAllocator().ioBuffer(bytes.length).writeBytes(bytes));
        if (!elements.hasNext()) {
            output.close();
        }
    }
}
