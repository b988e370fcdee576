package io.callswitch.transport.affinity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.BitSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class LinuxSchedulerTest {
    private final LinuxScheduler kernel = new LinuxScheduler();

    @Test
    void changesTheAffinityOfOneThread() throws IOException {
        int threadId = LinuxScheduler.readCurrentThreadId();
        BitSet allowedCpus = kernel.readAffinity(threadId);
        var lastCpu = new BitSet();
        lastCpu.set(allowedCpus.length() - 1);
        try {
            kernel.setAffinity(threadId, lastCpu);

            assertThat(kernel.readAffinity(threadId)).isEqualTo(lastCpu);
            assertThat(kernel.readAffinity(kernel.getMainThreadId())).isEqualTo(allowedCpus);
        } finally {
            kernel.setAffinity(threadId, allowedCpus);
        }
    }

    @Test
    void readsTheStatisticsOfItsThreadsAndCpus() throws IOException {
        int threadId = LinuxScheduler.readCurrentThreadId();

        assertThat(kernel.listThreadIds()).contains(threadId, kernel.getMainThreadId());
        assertThat(kernel.readThreadTimes(threadId).runNanos()).isPositive();
        assertThat(kernel.readIdleNanosByCpu()).isNotEmpty();
        assertThatThrownBy(() -> kernel.readThreadTimes(Integer.MAX_VALUE)).isInstanceOf(NoSuchFileException.class);
    }
}
