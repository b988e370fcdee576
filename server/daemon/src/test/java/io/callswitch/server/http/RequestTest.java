package io.callswitch.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.util.List;
import org.junit.jupiter.api.Test;

class RequestTest {
    @Test
    void keepsEveryParameterOfALongQuery() {
        String uri = "/v1/events?" + "queues=q&".repeat(1024) + "after_offset=7";

        Request request = Request.decode(new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, uri));

        assertThat(request.query()).containsEntry("after_offset", List.of("7"));
    }
}
