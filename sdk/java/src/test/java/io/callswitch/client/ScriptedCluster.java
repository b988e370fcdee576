package io.callswitch.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.callswitch.client.model.CallswitchException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;

/** The fixture of two scripted nodes, of which a client prefers the first. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class ScriptedCluster {
    final ScriptedNode first = new ScriptedNode();
    final ScriptedNode second = new ScriptedNode();

    @AfterEach
    void closeNodes() {
        first.close();
        second.close();
    }

    ClientBuilder configureClient() {
        return CallswitchClient.builder()
                .token("secret")
                .gatewayUrls(List.of(first.getUrl(), second.getUrl()))
                .nodeSelector(() -> 0)
                .failoverTimeout(Duration.ofMinutes(1));
    }

    static CallswitchException getFailure(CompletableFuture<?> future) {
        Throwable thrown = catchThrowable(future::join);
        assertThat(thrown).hasCauseInstanceOf(CallswitchException.class);
        return (CallswitchException) thrown.getCause();
    }

    static void waitUntil(Callable<Boolean> condition) {
        await().atMost(Duration.ofSeconds(30)).until(condition);
    }

    static String formatEvent(long offset) {
        return formatEvent(offset, "a", "leg.held", "{}");
    }

    static String formatEvent(long offset, String interactionId, String type, String data) {
        return "{'offset':%d,'call_id':'c-%s','sequence':%d,'type':'%s','interaction_id':'%s','data':%s}"
                .formatted(offset, interactionId, offset, type, interactionId, data);
    }
}
