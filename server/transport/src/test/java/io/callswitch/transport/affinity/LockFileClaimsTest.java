package io.callswitch.transport.affinity;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LockFileClaimsTest {
    private static final int FOREIGN_CPU = 2;

    @Test
    void excludesAnotherProcessUntilItEnds(@TempDir Path directory) throws IOException, InterruptedException {
        Path file = directory.resolve("claims");
        var cpus = new BitSet();
        cpus.set(0, 8);
        Process other = new ProcessBuilder(
                        ProcessHandle.current().info().command().orElseThrow(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        ClaimingProcess.class.getName(),
                        file.toString())
                .start();
        try (var claims = new LockFileClaims(file)) {
            assertThat(other.inputReader().readLine()).isEqualTo("true");
            assertThat(claims.findClaimedCpus(cpus).stream()).containsExactly(FOREIGN_CPU);
            assertThat(claims.tryClaim(FOREIGN_CPU)).isFalse();
            assertThat(claims.tryClaim(5)).isTrue();
            assertThat(claims.findClaimedCpus(cpus).stream()).containsExactly(FOREIGN_CPU, 5);

            other.destroyForcibly().waitFor();
            claims.releaseClaim(5);
            assertThat(claims.findClaimedCpus(cpus).stream()).isEmpty();
        } finally {
            other.destroyForcibly();
        }
    }

    static final class ClaimingProcess {
        private ClaimingProcess() {}

        public static void main(String[] arguments) throws IOException {
            try (var claims = new LockFileClaims(Path.of(arguments[0]))) {
                System.out.println(claims.tryClaim(FOREIGN_CPU));
                var _ = System.in.read();
            }
        }
    }
}
