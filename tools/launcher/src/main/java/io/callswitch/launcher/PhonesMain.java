package io.callswitch.launcher;

import io.callswitch.phones.PhoneSimulator;
import io.callswitch.protocol.Trunks;
import io.callswitch.server.ProcessLifecycle;
import io.callswitch.server.monitoring.Logging;
import io.callswitch.trunk.internal.TrunkConfig;
import io.callswitch.trunkclient.TrunkClient;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.event.Level;

/** The process of the phone simulator. */
public final class PhonesMain {
    private static final long HANDOFF_TIMEOUT_SECONDS = 30;

    /** The time for the last status to reach the nodes. */
    private static final long FLUSH_DELAY_MICROS = 100_000;

    private PhonesMain() {}

    /** Takes the configuration file, then any files that override it. */
    public static void main(String[] arguments) {
        ProcessLifecycle.runMain(arguments, PhonesMain::runPhones);
    }

    /** Runs the simulator until the process ends. On SIGTERM it first hands its phones to the other instances, if there are any. */
    public static void runPhones(List<Path> configFiles) {
        TrunkConfig config = TrunkConfig.read(configFiles);
        Path recordFile = config.recordFile();
        TrunkClient.Listener observer =
                recordFile == null ? new TrunkClient.Listener() {} : new PhoneRecordWriter(recordFile);
        Logging.startJsonLog(Trunks.toPeerId(config.trunk()), Level.INFO);
        var trunk = new TrunkRuntime(config, ClientSchedulers.DEFAULT_CYCLE_INTERVAL_MICROS);
        PhoneSimulator simulator = trunk.getScheduler()
                .callAndWait(() -> new PhoneSimulator(
                        trunk.getScheduler(),
                        trunk.getNetwork(),
                        trunk.getSwitchNodeIds(),
                        config.createSettings(),
                        observer));
        ProcessLifecycle.runUntilTerminated(() -> {
            var done = new CompletableFuture<Boolean>();
            trunk.getScheduler()
                    .execute(() -> simulator.handOffPhones(
                            () -> trunk.getScheduler().schedule(FLUSH_DELAY_MICROS, () -> done.complete(true))));
            done.completeOnTimeout(false, HANDOFF_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                    .join();
            trunk.close();
        });
    }
}
