package io.callswitch.calls;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.calls.json.CommandSender;
import org.junit.jupiter.api.Test;

class CommandSenderTest {
    private final InMemorySwitch node = new InMemorySwitch();

    @Test
    void namesTheApplicationOnEachResultEventOnly() {
        node.sender = new CommandSender("dialer", "");
        String firstId = node.createCall("{'type':'originate','to':'100'}");
        String secondId = node.createCall("{'type':'originate','to':'101'}");
        node.sender = new CommandSender("router", "");
        String joinedId = node.sendCommand(firstId, "{'type':'bridge','other_call_id':'" + secondId + "'}")
                .path("call_id")
                .asString();
        node.sender = new CommandSender("crm", "");
        node.sendCommand(joinedId, "{'type':'hangup'}");

        assertThat(node.events).allMatch(event -> event.has("application") == event.has("request_id"));
        assertThat(node.events)
                .filteredOn(event -> event.has("application"))
                .extracting(event -> event.path("application").asString())
                .containsExactly("dialer", "dialer", "router", "crm");
    }

    @Test
    void omitsTheApplicationBeforeFormat4() {
        node.writesFormat4 = false;
        node.sender = new CommandSender("dialer", "");
        node.createCall("{'type':'originate','to':'100'}");

        assertThat(node.events).isNotEmpty().noneMatch(event -> event.has("application"));
    }
}
