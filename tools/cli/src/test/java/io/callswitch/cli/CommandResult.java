package io.callswitch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** What one run of the CLI returned and printed. */
record CommandResult(int status, String output, String errors) {
    static CommandResult runCommand(Path clusterPath, String... arguments) {
        return runWithoutCluster(Stream.concat(Stream.of(arguments), Stream.of("--cluster=" + clusterPath))
                .toArray(String[]::new));
    }

    static CommandResult runWithoutCluster(String... arguments) {
        var output = new StringWriter();
        var errors = new StringWriter();
        int status = Main.createCommandLine()
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(errors))
                .execute(arguments);
        return new CommandResult(status, output.toString(), errors.toString());
    }

    JsonNode parseJson() {
        assertThat(status).as(errors).isZero();
        return JsonMapper.shared().readTree(output);
    }
}
