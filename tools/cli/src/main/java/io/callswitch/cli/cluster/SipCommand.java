package io.callswitch.cli.cluster;

import io.callswitch.cli.support.ConnectionOptions;
import io.callswitch.client.CallswitchClient;
import io.callswitch.server.ProcessLifecycle;
import io.callswitch.server.monitoring.Logging;
import io.callswitch.sip.SipAdapter;
import io.callswitch.sip.SipConfig;
import io.callswitch.trunk.Trunk;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.event.Level;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs the SIP adapter in this process. */
@Command(name = "sip", description = "Run one instance of a trunk that connects SIP endpoints. SIGTERM drains it.")
public final class SipCommand implements Runnable {
    @Option(
            names = "--trunk-config",
            required = true,
            paramLabel = "FILE",
            description = "The trunk.yaml that add-trunk wrote. Repeat it for files that override keys.")
    private List<Path> trunkFiles;

    @Option(
            names = "--config",
            required = true,
            paramLabel = "FILE",
            description = "sip.yaml. Repeat it for files that override keys.")
    private List<Path> configFiles;

    @Mixin
    private ConnectionOptions connection;

    @Override
    public void run() {
        SipConfig config = SipConfig.read(configFiles);
        Logging.startJsonLog("sip", Level.INFO);
        Thread.setDefaultUncaughtExceptionHandler((_, error) -> ProcessLifecycle.haltAfterFatalError(error));
        CallswitchClient client = connection.createClient();
        Trunk trunk = Trunk.create(trunkFiles);
        var _ = trunk.getCompletion().exceptionally(error -> {
            ProcessLifecycle.haltAfterFatalError(error);
            return null;
        });
        ProcessLifecycle.runUntilTerminated(new SipAdapter(config, trunk, client)::close);
    }
}
