package io.callswitch.launcher;

import io.callswitch.phones.PhoneSimulator;
import io.callswitch.phones.TrunkSettings;
import io.callswitch.protocol.Trunks;
import io.callswitch.server.ProcessLifecycle;
import io.callswitch.server.config.ConfigFiles;
import io.callswitch.server.monitoring.Logging;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.slf4j.event.Level;

/** The process of the phone simulator. */
public final class PhonesMain {
    private PhonesMain() {}

    /** Takes the configuration file, then any files that override it. */
    public static void main(String[] arguments) {
        ProcessLifecycle.runMain(arguments, PhonesMain::runWithFiles);
    }

    /** Runs the simulator until the process ends. */
    public static void runPhones(Path configFile) {
        runWithFiles(List.of(configFile));
    }

    private static void runWithFiles(List<Path> configFiles) {
        TrunkConfig config = ConfigFiles.readFiles(configFiles, Map.of(), TrunkConfig.class);
        Logging.startJsonLog(Trunks.toPeerId(config.trunk()), Level.INFO);
        var trunk = new TrunkRuntime(config);
        trunk.getScheduler()
                .execute(() -> new PhoneSimulator(
                        trunk.getScheduler(),
                        trunk.getNetwork(),
                        trunk.getSwitchNodeIds(),
                        TrunkSettings.createDefault()));
        ProcessLifecycle.runUntilTerminated(trunk::close);
    }
}
