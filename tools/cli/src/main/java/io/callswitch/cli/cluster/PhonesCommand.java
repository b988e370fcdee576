package io.callswitch.cli.cluster;

import io.callswitch.launcher.PhonesMain;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs the phone simulator in this process. */
@Command(name = "phones", description = "Run the phone simulator.")
public final class PhonesCommand implements Runnable {
    @Option(
            names = "--config",
            required = true,
            paramLabel = "FILE",
            description = "The phones.yaml that init wrote. Repeat it for files that override keys.")
    private List<Path> configFiles;

    @Override
    public void run() {
        PhonesMain.runPhones(configFiles);
    }
}
