package io.callswitch.shard.loop;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.callswitch.protocol.wire.WireReader;
import io.callswitch.runtime.Scheduler;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PayloadBuffersTest {
    private static final int PAYLOAD_COUNT = 5_000;

    private final Queue<Runnable> coreTasks = new ArrayDeque<>();
    private final Queue<Runnable> loopTasks = new ArrayDeque<>();
    private final LoopLink link = new LoopLink(createScheduler(coreTasks), createScheduler(loopTasks));

    @Test
    void reusesAnArrayOnlyAfterTheLoopHasReadIt() {
        var random = new SplittableRandom(1);
        Set<Object> arrays = new HashSet<>();
        var readCount = new int[1];
        for (int index = 0; index < PAYLOAD_COUNT; index++) {
            byte[] source = new byte[index % 1000 == 0 ? PayloadBuffers.BUFFER_BYTES + 1 : random.nextInt(1, 4000)];
            random.nextBytes(source);
            ByteString expected = ByteString.copyFrom(source);
            ByteString copy = link.getPayloadBuffers().copyPayload(expected);
            arrays.add(WireReader.wrapContent(copy).toByteBuffer().array());
            link.postToLoop(() -> {
                assertThat(copy).isEqualTo(expected);
                readCount[0]++;
            });
            runTasks(coreTasks);
            if (random.nextInt(40) == 0 || index == PAYLOAD_COUNT - 1) {
                runTasks(loopTasks);
            }
        }

        assertThat(readCount).containsExactly(PAYLOAD_COUNT);
        assertThat(arrays).as("arrays for about 300 buffers of payloads").hasSizeLessThan(40);
    }

    private static void runTasks(Queue<Runnable> tasks) {
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }

    /** A {@link LoopLink} calls only the methods that take one task. */
    private static Scheduler createScheduler(Queue<Runnable> tasks) {
        return (Scheduler) Proxy.newProxyInstance(
                Scheduler.class.getClassLoader(),
                new Class<?>[] {Scheduler.class},
                (_, _, arguments) -> tasks.add((Runnable) arguments[0]));
    }
}
