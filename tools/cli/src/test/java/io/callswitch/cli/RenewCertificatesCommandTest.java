package io.callswitch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RenewCertificatesCommandTest {
    @Test
    void printsEachDirectoryOnItsOwnLine(@TempDir Path directory) {
        Main.createCommandLine()
                .setOut(new PrintWriter(Writer.nullWriter()))
                .execute(
                        "init",
                        "--tls",
                        "--shards=1",
                        "--switch-hosts=s1",
                        "--gateway-hosts=g1",
                        "--data-dir=" + directory);

        assertThat(CommandResult.runCommand(directory, "renew-certificates")
                        .output()
                        .lines())
                .contains(
                        directory.resolve("switch-1/tls").toString(),
                        directory.resolve("gateway-1/tls").toString());
    }
}
