package io.callswitch.client.consumer;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.client.model.CallswitchException;
import io.callswitch.client.transport.Endpoint;
import io.callswitch.client.transport.EndpointGroup;
import io.callswitch.client.transport.Responses;
import java.net.URI;
import java.security.cert.CertificateExpiredException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReconnectPolicyTest {
    private final Endpoint proxy = new Endpoint(URI.create("https://127.0.0.1"));
    private final ReconnectPolicy policy =
            new ReconnectPolicy(EndpointGroup.createUniform(List.of(proxy)), Duration.ofMillis(400));

    @Test
    void startsFiveAttemptsWithinThreeSecondsWithoutResponseAndThenWaitsLonger() {
        CallswitchException failure = Responses.createConnectionError(proxy, false, null);
        policy.recordReady();
        long elapsedMillis = policy.getIdleTimeoutMillis() + policy.getIdleTimeoutMillis() / policy.getIdleCheckCount();
        long timeoutMillis = 0;
        for (int attemptCount = 0; attemptCount < 5; attemptCount++) {
            policy.recordFailure(failure);
            elapsedMillis += timeoutMillis + policy.takeDelayMillis(failure, proxy, timeoutMillis);
            timeoutMillis = policy.getReadyTimeoutMillis();
            policy.recordReadyTimeout();
        }
        policy.recordFailure(failure);
        policy.recordFailure(failure);

        assertThat(elapsedMillis).isLessThan(3_000);
        assertThat(policy.getReadyTimeoutMillis()).isEqualTo(3_000);
    }

    @Test
    void makesNoShortAttemptThroughTheOwnUrlOfAGateway() {
        policy.recordReady();
        policy.setDirect(true);

        policy.recordFailure(Responses.createConnectionError(proxy, false, null));

        assertThat(policy.getIdleTimeoutMillis()).isEqualTo(5_000);
        assertThat(policy.getReadyTimeoutMillis()).isEqualTo(3_000);
    }

    @Test
    void stopsForUntrustedCertificatesOnlyBeforeTheFirstConnection() {
        CallswitchException failure = Responses.createConnectionError(proxy, false, new CertificateExpiredException());

        assertThat(Stream.generate(() -> policy.recordFailure(failure)).limit(8))
                .startsWith(true, true)
                .endsWith(false);
        policy.recordReady();
        assertThat(Stream.generate(() -> policy.recordFailure(failure)).limit(100))
                .containsOnly(true);
    }
}
