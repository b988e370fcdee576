package io.callswitch.cli.cluster;

import io.callswitch.launcher.AotCache;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** Creates this installation's {@link AotCache}. */
@Command(
        name = "aot-cache",
        description = {
            "Write the JVM's ahead-of-time cache, with which nodes restart sooner.",
            "Run it after each installation of callswitch or of the JDK."
        })
public final class AotCacheCommand implements Runnable {
    @Spec
    private CommandSpec spec;

    @Override
    public void run() {
        spec.commandLine().getOut().println("Wrote " + AotCache.create());
    }
}
