package io.callswitch.comparison.broker;

import io.callswitch.launcher.ChildProcess;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Starts programs that cannot outlive the benchmark. */
public final class Processes {
    private Processes() {}

    /** The kernel kills the process, even a paused one, when the calling thread ends. */
    public static ChildProcess startProcess(String name, List<String> command, Path logDirectory) {
        return new ChildProcess(
                name,
                Stream.concat(Stream.of("setpriv", "--pdeathsig", "KILL"), command.stream())
                        .toList(),
                logDirectory.resolve(name + ".log"));
    }
}
