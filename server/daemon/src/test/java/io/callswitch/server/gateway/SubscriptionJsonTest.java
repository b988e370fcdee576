package io.callswitch.server.gateway;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

class SubscriptionJsonTest {
    @ParameterizedTest
    @ValueSource(strings = {"f5-1", "c5-1-2", "not a call id"})
    void refusesAnAcknowledgmentOfAnotherKindOfId(String id) {
        var body = JsonMapper.shared().readTree("{\"consumer_epoch\":1,\"calls\":{\"" + id + "\":2}}");

        assertThatThrownBy(() -> SubscriptionJson.parseAcknowledgment(body)).hasMessageContainingAll(id, "call_id");
    }
}
