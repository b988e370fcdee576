package io.callswitch.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.callswitch.client.model.Filter;
import io.callswitch.client.transport.Paths;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SubscriptionRequestsTest extends ScriptedCluster {
    private static final String NOT_FOUND = "{'code':'subscription_not_found','outcome':'rejected','detail':'absent'}";

    @Test
    void confirmsADeletionThatAProxyRepeated() throws Exception {
        try (var client = createClient()) {
            var deletion = client.getSubscriptions().deleteSubscription("billing");
            first.takeRequest().respond(200, "{'name':'billing'}");
            first.takeRequest().respond(404, NOT_FOUND);

            assertThat(deletion.join().path("name").asString()).isEqualTo("billing");
        }
    }

    @Test
    void rejectsTheDeletionOfAnAbsentSubscription() throws Exception {
        try (var client = createClient()) {
            var deletion = client.getSubscriptions().deleteSubscription("billing");
            first.takeRequest().respond(404, NOT_FOUND);

            assertThatThrownBy(deletion::join).hasMessageContaining("absent");
        }
    }

    @Test
    void fitsAThousandAgentIdsInTheRequestLine() {
        var agentIds =
                IntStream.range(1000, 2000).mapToObj(index -> "agent-" + index).toArray(String[]::new);

        assertThat(Paths.createQuery("/v1/events", Filter.ALL.withAgentIds(agentIds))
                        .toString())
                .contains(agentIds)
                .hasSizeLessThan(16_000);
    }

    /** The client picks a gateway at random, so both URLs name one node. */
    private CallswitchClient createClient() {
        return configureClient()
                .gatewayUrls(first.getUrl() + "/a", first.getUrl() + "/b")
                .build();
    }
}
