package io.callswitch.server.commands;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.callswitch.protocol.ProblemException;
import java.util.List;
import org.junit.jupiter.api.Test;

class IdempotencyKeyTest {
    @Test
    void readsTheSameIdFromEveryForm() {
        assertThat(List.of("k1", "\"k1\"", "\"k1\";attempt=2"))
                .map(IdempotencyKey::parseHeader)
                .containsOnly("k1");
        assertThat(IdempotencyKey.parseHeader("\"a\\\"b\\\\ $1\"")).isEqualTo("a\"b\\ $1");
    }

    @Test
    void rejectsAMalformedString() {
        for (String value :
                List.of("\"", "\"k1", "\"k1\\\"", "\"k\\1\"", "\"k1\", \"k2\"", "\"é\"", "\"" + "a\\\\".repeat(5000))) {
            assertThatThrownBy(() -> IdempotencyKey.parseHeader(value)).isInstanceOf(ProblemException.class);
        }
    }
}
