package io.callswitch.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class HeapPagesTest {
    private static final int MIB = 1 << 20;

    @Test
    void allocatesOnlyTheRequestedGrowthAndKeepsTheHeapsContent() throws Exception {
        Process process = new ProcessBuilder(
                        ProcessHandle.current().info().command().orElseThrow(),
                        "-XX:+UseZGC",
                        "-Xms64m",
                        "-Xmx512m",
                        "--enable-native-access=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        GrowingProcess.class.getName())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();

        assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
                .isEqualToIgnoringNewLines("before=false prepared=true beyond=false intact=true");
        assertThat(process.waitFor()).isZero();
    }

    /** Runs under ZGC, which the tests' own JVM does not use. */
    static final class GrowingProcess {
        private GrowingProcess() {}

        public static void main(String[] arguments) throws IOException {
            byte[] content = createContent();
            boolean before = isResident(100, 128);

            // The range includes the committed part, as it does when the heap grows during the call.
            HeapPages.prepareGrowth(0, 128 * MIB);

            System.out.printf(
                    "before=%s prepared=%s beyond=%s intact=%s%n",
                    before, isResident(0, 128), isResident(128, 129), Arrays.equals(content, createContent()));
        }

        private static byte[] createContent() {
            byte[] content = new byte[8 * MIB];
            new Random(1).nextBytes(content);
            return content;
        }

        private static boolean isResident(long startMib, long endMib) throws IOException {
            try (var file = FileChannel.open(
                    Path.of("/proc/self/fd/" + HeapPages.findHeapDescriptor().orElseThrow()))) {
                return file.map(FileChannel.MapMode.READ_ONLY, startMib * MIB, (endMib - startMib) * MIB)
                        .isLoaded();
            }
        }
    }
}
