package io.callswitch.cli.application;

import io.callswitch.cli.support.ConnectionOptions;
import io.callswitch.client.CallswitchClient;
import io.callswitch.server.ProcessLifecycle;
import io.callswitch.server.monitoring.Logging;
import org.slf4j.event.Level;

/** The start of a command that consumes events until it is terminated. */
final class ConsumerProcess {
    private ConsumerProcess() {}

    /** Logs as a node does, makes an uncaught exception fatal, and returns a client for the life of the process. */
    static CallswitchClient startProcess(String name, ConnectionOptions connection) {
        Logging.startJsonLog(name, Level.INFO);
        Thread.setDefaultUncaughtExceptionHandler((_, error) -> ProcessLifecycle.haltAfterFatalError(error));
        return connection.createClient();
    }
}
