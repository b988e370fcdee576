package io.callswitch.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.util.ContextInitializer;
import io.callswitch.calls.json.Redaction;
import io.callswitch.server.auth.Principal;
import io.callswitch.server.monitoring.Logging;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

@Isolated
class AuditLogTest {
    private final PrintStream standardError = System.err;

    @AfterEach
    void restoreLog() throws Exception {
        var context = (LoggerContext) LoggerFactory.getILoggerFactory();
        context.reset();
        System.setErr(standardError);
        new ContextInitializer(context).autoConfig();
    }

    @Test
    void logsOrRefusesEachRequestWhileStandardErrorIsBlocked() {
        var output = new ByteArrayOutputStream();
        System.setErr(new PrintStream(output, true, UTF_8));
        Logging.startJsonLog("node", Level.INFO);
        var request = Request.decode(new DefaultFullHttpRequest(HttpVersion.HTTP_1_0, HttpMethod.POST, "/v1/tokens"));
        var principal = new Principal("operator", "token", Set.of(), Redaction.NONE, null, false, null);
        var acceptedCount = new AtomicInteger();

        Throwable refusal;
        // A write needs this monitor.
        synchronized (output) {
            for (int index = 0; index < 10_000; index++) {
                LoggerFactory.getLogger(AuditLogTest.class).warn("Warning {}", index);
            }
            refusal = catchThrowable(() -> {
                while (acceptedCount.get() < 10_000) {
                    AuditLog.logRequest(request, principal, "client");
                    acceptedCount.incrementAndGet();
                }
            });
            for (int index = 0; index < acceptedCount.get(); index++) {
                AuditLog.logResponse(request, principal, "client", 200);
            }
        }

        assertThat(acceptedCount).hasPositiveValue();
        assertThat(refusal).hasMessageContaining("standard error is blocked");
        await().atMost(Duration.ofMinutes(1))
                .untilAsserted(() -> assertThat(output.toString(UTF_8)
                                .lines()
                                .filter(line -> line.contains("Administrative"))
                                .count())
                        .isEqualTo(2L * acceptedCount.get()));
    }
}
