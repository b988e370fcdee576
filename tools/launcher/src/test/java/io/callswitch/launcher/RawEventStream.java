package io.callswitch.launcher;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A server-sent event stream on a plain socket, which reads only when a test asks it to. */
final class RawEventStream implements AutoCloseable {
    private final Socket socket;
    private final BufferedReader reader;
    private final int status;

    /** An absent field is null. */
    record Message(String name, String id, String retry, JsonNode data) {}

    RawEventStream(String url, String... headers) throws IOException {
        URI uri = URI.create(url);
        socket = new Socket(uri.getHost(), uri.getPort());
        socket.setSoTimeout((int) ApiClient.TIMEOUT.toMillis());
        String request = "GET %s HTTP/1.1\r\nHost: %s\r\nAccept: text/event-stream\r\n%s\r\n"
                .formatted(
                        url.substring(url.indexOf(uri.getRawPath())),
                        uri.getAuthority(),
                        Stream.of(headers).map(header -> header + "\r\n").collect(Collectors.joining()));
        socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
        reader = new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.UTF_8));
        status = Integer.parseInt(reader.readLine().split(" ", 3)[1]);
        readFields();
    }

    int getStatus() {
        return status;
    }

    Message readMessage() throws IOException {
        Map<String, String> fields = readFields();
        return new Message(
                fields.get("event"),
                fields.get("id"),
                fields.get("retry"),
                JsonMapper.shared().readTree(fields.get("data")));
    }

    /** Returns the next message that is not a heartbeat. */
    Message skipHeartbeats() throws IOException {
        Message message = readMessage();
        return "heartbeat".equals(message.name()) ? skipHeartbeats() : message;
    }

    /** Consumes the first line of the next message, which leaves that message incomplete. */
    void skipLine() throws IOException {
        reader.readLine();
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }

    private Map<String, String> readFields() throws IOException {
        Map<String, String> fields = new HashMap<>();
        while (true) {
            String line = Objects.requireNonNull(reader.readLine(), "The stream has ended");
            if (line.isEmpty()) {
                return fields;
            }
            String[] parts = line.split(": ", 2);
            fields.put(parts[0], parts[1]);
        }
    }
}
