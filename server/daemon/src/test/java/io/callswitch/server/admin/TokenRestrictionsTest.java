package io.callswitch.server.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.callswitch.protocol.proto.TokenRecord;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

class TokenRestrictionsTest {
    private static final TokenRecord TOKEN =
            TokenRecord.newBuilder().setApplication("crm").build();

    /** A node of release 0.3.0 stops at a log entry with an unknown field. */
    @Test
    void addsNoFieldBeforeFormat4() {
        assertThat(restrictBeforeFormat4("{\"redact\":[],\"expires_at\":null}")).isEqualTo(TOKEN);
        for (String body : List.of("{\"redact\":[\"numbers\"]}", "{\"expires_at\":\"2027-01-08T09:00:00+01:00\"}")) {
            assertThatThrownBy(() -> restrictBeforeFormat4(body)).hasMessageContaining("release 0.4.0");
        }
    }

    private static TokenRecord restrictBeforeFormat4(String body) {
        var fields = new RequestFields(JsonMapper.shared().readTree(body), List.of("redact", "expires_at"));
        return new TokenRestrictions(() -> Instant.EPOCH, /* canWriteFormat4= */ () -> false)
                .restrictToken(TOKEN, fields);
    }
}
