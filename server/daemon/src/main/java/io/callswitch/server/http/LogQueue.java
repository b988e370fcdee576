package io.callswitch.server.http;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import org.slf4j.LoggerFactory;

/** Holds log records until standard error accepts them, and never blocks. Only audit records may use its second half. */
public final class LogQueue extends AsyncAppender {
    private static final String APPENDER_NAME = "queue";
    private static final int MAX_RECORD_COUNT = 8192;

    public LogQueue() {
        setName(APPENDER_NAME);
        setQueueSize(MAX_RECORD_COUNT);
        setDiscardingThreshold(MAX_RECORD_COUNT / 2);
        setNeverBlock(true);
    }

    /** Returns whether another request's records fit, beside the responses of those that are running. */
    static boolean hasAuditCapacity() {
        var root = (Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME);
        return !(root.getAppender(APPENDER_NAME) instanceof LogQueue queue)
                || queue.getRemainingCapacity() > MAX_RECORD_COUNT / 3;
    }

    @Override
    protected boolean isDiscardable(ILoggingEvent event) {
        return !event.getLoggerName().equals(AuditLog.LOGGER_NAME);
    }
}
