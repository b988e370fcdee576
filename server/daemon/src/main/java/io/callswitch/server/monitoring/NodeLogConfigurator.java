package io.callswitch.server.monitoring;

import ch.qos.logback.classic.BasicConfigurator;
import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;

/** Saves a node the 500 classes that parse {@code logback.xml}, since {@link Logging#startJsonLog} replaces that configuration. */
public final class NodeLogConfigurator extends BasicConfigurator {
    private static volatile boolean enabled;

    /** Has no effect once the process has created a logger. */
    public static void enable() {
        enabled = true;
    }

    @Override
    public ExecutionStatus configure(LoggerContext context) {
        if (!enabled) {
            return ExecutionStatus.INVOKE_NEXT_IF_ANY;
        }
        super.configure(context);
        context.getLogger(Logger.ROOT_LOGGER_NAME).setLevel(Level.WARN);
        return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
    }
}
