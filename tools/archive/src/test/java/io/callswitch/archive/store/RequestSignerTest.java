package io.callswitch.archive.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneOffset;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.identity.spi.AwsCredentialsIdentity;

class RequestSignerTest {
    private static final Instant TIME = Instant.parse("2027-01-08T09:00:00.5Z");

    @ParameterizedTest
    @CsvSource({
        "PUT, https://calls.store.test/, tenant=a%2Fb *~+é.zst, content",
        "GET, http://127.0.0.1:8333/calls/?list-type=2&prefix=, log/partition=03/ *~+é, ''"
    })
    void signsAsTheAwsSdkDoes(String method, String urlPrefix, String text, String body) {
        var url = URI.create(urlPrefix + RequestSigner.encodeText(text));
        SdkHttpRequest expected = AwsV4HttpSigner.create()
                .sign(request -> request.identity(AwsCredentialsIdentity.create("key", "secret"))
                        .request(SdkHttpRequest.builder()
                                .method(SdkHttpMethod.fromValue(method))
                                .uri(url)
                                .build())
                        .payload(ContentStreamProvider.fromUtf8String(body))
                        .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
                        .putProperty(AwsV4HttpSigner.REGION_NAME, "eu-central-1")
                        .putProperty(AwsV4HttpSigner.DOUBLE_URL_ENCODE, false)
                        .putProperty(AwsV4HttpSigner.NORMALIZE_PATH, false)
                        .putProperty(AwsV4HttpSigner.SIGNING_CLOCK, Clock.fixed(TIME, ZoneOffset.UTC)))
                .request();

        assertThat(new RequestSigner("key", "secret", "eu-central-1")
                        .signRequest(method, url, body.getBytes(UTF_8), TIME))
                .hasSize(3)
                .allSatisfy((name, value) ->
                        assertThat(expected.firstMatchingHeader(name)).contains(value));
    }
}
