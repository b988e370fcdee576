package io.callswitch.server.monitoring;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.LayoutBase;
import ch.qos.logback.core.encoder.LayoutWrappingEncoder;
import io.callswitch.server.http.AuditLog;
import io.callswitch.server.http.Json;
import io.callswitch.server.http.LogQueue;
import java.nio.charset.StandardCharsets;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Writes the process's log to standard error, one JSON object per line. */
public final class Logging {
    private Logging() {}

    /** Replaces the current log configuration. A blocked standard error drops records and never stalls the caller. */
    public static void startJsonLog(String nodeId, Level level) {
        LoggerContext context = getContext();
        context.reset();
        var encoder = new LayoutWrappingEncoder<ILoggingEvent>();
        encoder.setLayout(new JsonLayout(nodeId));
        var console = new ConsoleAppender<ILoggingEvent>();
        console.setContext(context);
        console.setTarget("System.err");
        console.setEncoder(encoder);
        console.start();
        var queue = new LogQueue();
        queue.setContext(context);
        queue.addAppender(console);
        queue.start();
        Logger root = context.getLogger(Logger.ROOT_LOGGER_NAME);
        root.setLevel(ch.qos.logback.classic.Level.WARN);
        root.addAppender(queue);
        context.getLogger("io.callswitch").setLevel(ch.qos.logback.classic.Level.convertAnSLF4JLevel(level));
        context.getLogger(AuditLog.LOGGER_NAME).setLevel(ch.qos.logback.classic.Level.INFO);
    }

    /** Writes the queued records, waiting for at most a second. */
    public static void stopLog() {
        getContext().stop();
    }

    private static LoggerContext getContext() {
        return (LoggerContext) LoggerFactory.getILoggerFactory();
    }

    private static final class JsonLayout extends LayoutBase<ILoggingEvent> {
        private final String nodeId;

        JsonLayout(String nodeId) {
            this.nodeId = nodeId;
        }

        @Override
        public String doLayout(ILoggingEvent event) {
            byte[] json = Json.write(generator -> {
                generator.writeStartObject();
                generator.writeStringProperty("time", event.getInstant().toString());
                generator.writeStringProperty("level", event.getLevel().toString());
                generator.writeStringProperty("node", nodeId);
                generator.writeStringProperty("message", event.getFormattedMessage());
                generator.writeStringProperty("logger", event.getLoggerName());
                if (event.getKeyValuePairs() != null) {
                    event.getKeyValuePairs()
                            .forEach(pair -> generator.writeStringProperty(pair.key, String.valueOf(pair.value)));
                }
                if (event.getThrowableProxy() != null) {
                    generator.writeStringProperty("exception", ThrowableProxyUtil.asString(event.getThrowableProxy()));
                }
                generator.writeEndObject();
            });
            return new String(json, StandardCharsets.UTF_8) + "\n";
        }
    }
}
