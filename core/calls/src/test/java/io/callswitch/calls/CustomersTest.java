package io.callswitch.calls;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CustomersTest extends CallFixture {
    private static final String NUMBER = "+15550177";

    private final String agent =
            answerLeg(createLeg("'originate','from':'800','to':'2041','agent_id':'a1','keep_alone':true"));
    private final String customer = answerLeg(dialLeg(agent, "'to':'" + NUMBER + "'"));

    @Test
    void presentsCalledNumberAfterAnonymousCustomerHasLeft() {
        String inboundAgent = createLeg("'incoming','from':'2043','to':'9000','agent_id':'a3','keep_alone':true");
        String anonymous = createLeg("'incoming','to':'800'");
        joinCalls(inboundAgent, "'bridge'", anonymous);
        sendSignal(anonymous, "'hangup'");

        assertThat(node.directives
                        .get(dialLeg(inboundAgent, "'to':'+15550178'"))
                        .getFrom())
                .as("presented number")
                .isEqualTo("800");
    }

    @Test
    void keepsAddressesOfOutboundCallAfterMonitorDialsIn() {
        String monitor = createLeg("'incoming','from':'2099','to':'9000','agent_id':'supervisor'");
        joinCalls(agent, "'conference','role':'monitor'", monitor);

        assertThat(readCall(agent).get("from").asString()).isEqualTo("800");
        assertThat(node.directives.get(dialLeg(agent, "'to':'+15550178'")).getFrom())
                .isEqualTo("800");
    }

    @Test
    void prefersInboundPartyToInboundMonitorInJoin() {
        String monitor = createLeg("'incoming','from':'2099','to':'9000','agent_id':'supervisor'");
        joinCalls(agent, "'conference','role':'monitor'", monitor);
        joinCalls(agent, "'conference'", createCaller());

        assertThat(readCall(agent).get("from").asString()).isEqualTo("+15550100");
    }

    @Test
    void dropsDepartedOutboundCustomerInBlindTransferOfAgent() {
        sendSignal(customer, "'hangup'");
        sendLegCommand(agent, "'blind_transfer','to':'+15550178'");

        assertThat(readCall(agent).get("caller").asString()).isEqualTo("+15550178");
    }

    @Test
    void dropsConnectedOutboundCustomerInBlindTransferOfAgent() {
        sendLegCommand(agent, "'blind_transfer','to':'+15550178'");

        assertThat(readCall(agent).get("caller").asString()).isEqualTo("+15550178");
        assertThat(readCall(agent).toString()).doesNotContain(NUMBER);
    }

    @Test
    void dropsConnectedInboundCustomerInBlindTransferOfAgent() {
        String dialedAgent = answerLeg(dialAgent(createCaller(), "a2"));
        String target = sendLegCommand(dialedAgent, "'blind_transfer','to':'+15550178'")
                .get("leg_id")
                .asString();

        assertThat(node.directives.get(target).getFrom()).isEqualTo("800");
        assertThat(readCall(target).get("caller").asString()).isEqualTo("+15550178");
        assertThat(readCall(target).get("from").asString()).isEqualTo("800");
    }

    @Test
    void presentsCompanyNumberToAgentAfterOutboundCustomerHasLeft() {
        sendSignal(customer, "'hangup'");

        assertThat(node.directives.get(dialAgent(agent, "a2")).getFrom()).isEqualTo("800");
    }

    @Test
    void namesCustomerWhomAgentDialsAsCaller() {
        assertThat(node.directives.get(customer).getFrom()).isEqualTo("800");
        assertThat(readCall(customer).get("caller").asString()).isEqualTo(NUMBER);
    }

    @Test
    void presentsCustomerToTargetOfBlindTransfer() {
        assertPresentsCustomer(sendLegCommand(customer, "'blind_transfer','to':'2042'")
                .get("leg_id")
                .asString());
    }

    @Test
    void presentsCustomerAfterTransferToQueue() {
        sendLegCommand(customer, "'blind_transfer','queue':'sales'");

        assertPresentsCustomer(dialLeg(customer, "'to':'2042'"));
    }

    @Test
    void presentsCustomerToDialedAgentButNotToNextCustomer() {
        assertPresentsCustomer(dialAgent(agent, "a2"));
        sendSignal(customer, "'hangup'");

        assertThat(node.directives.get(dialLeg(agent, "'to':'+15550178'")).getFrom())
                .isEqualTo("800");
    }

    @Test
    void namesCustomerAfterAttendedTransferFromInboundConsultation() {
        String consulting = createLeg("'incoming','from':'2041','to':'2042'");
        dialLeg(consulting, "'to':'2042'");
        joinCalls(customer, "'attended_transfer','drop_leg_ids':['" + agent + "','" + consulting + "']", consulting);

        assertThat(node.findValues("call.joined", "/data/caller")).containsExactly(NUMBER);
    }

    @Test
    void namesCustomerAfterBridgeToAgent() {
        joinCalls(createAgent("a2"), "'bridge'", createLeg("'originate','from':'800','to':'" + NUMBER + "'"));

        assertThat(node.findValues("call.joined", "/data/caller")).containsExactly(NUMBER);
    }

    @Test
    void showsNoNumberForAnonymousCustomer() {
        String inboundAgent =
                answerLeg(createLeg("'incoming','from':'2043','to':'800','agent_id':'a3','keep_alone':true"));
        String first = createCaller();
        joinCalls(inboundAgent, "'bridge'", first);
        sendSignal(first, "'hangup'");
        joinCalls(inboundAgent, "'bridge'", createLeg("'incoming','to':'800'"));

        assertThat(node.directives.get(dialAgent(inboundAgent, "a4")).getFrom()).isEmpty();
        assertThat(readCall(inboundAgent).has("caller")).isFalse();
    }

    @Test
    void presentsCompanyNumberAfterInboundCustomerHasLeft() {
        serveInboundCustomer();

        assertThat(node.directives.get(dialLeg(agent, "'to':'+15550178'")).getFrom())
                .isEqualTo("800");
        assertThat(readCall(agent).toString()).doesNotContain("+15550100");
    }

    @Test
    void dropsPreviousCustomerInBridgeToOutboundCustomer() {
        serveInboundCustomer();
        joinCalls(agent, "'bridge'", createLeg("'originate','from':'800','to':'+15550178'"));

        assertThat(readCall(agent).toString()).doesNotContain("+15550100");
    }

    @Test
    void presentsCompanyNumberAfterThirdPartyHasOutlivedCustomer() {
        sendSignal(customer, "'hangup'");
        String inbound = createCaller();
        joinCalls(agent, "'bridge'", inbound);
        String thirdParty = answerLeg(dialLeg(agent, "'to':'+15550109'"));
        sendSignal(inbound, "'hangup'");
        sendSignal(dialLeg(agent, "'to':'+15550178'"), "'hangup'");
        sendSignal(thirdParty, "'hangup'");

        assertThat(node.directives.get(dialLeg(agent, "'to':'+15550179'")).getFrom())
                .isEqualTo("800");
        assertThat(readCall(agent).toString()).doesNotContain("+15550100");
    }

    @Test
    void dropsPreviousCustomerInBlindTransferOfAgent() {
        serveInboundCustomer();
        sendLegCommand(agent, "'blind_transfer','to':'+15550178'");

        assertThat(readCall(agent).get("caller").asString()).isEqualTo("+15550178");
        assertThat(readCall(agent).toString()).doesNotContain("+15550100");
    }

    @Test
    void presentsCompanyNumberToAgentAfterInboundCustomerHasLeft() {
        serveInboundCustomer();

        assertThat(node.directives.get(dialAgent(agent, "a2")).getFrom()).isEqualTo("800");
    }

    @Test
    void presentsCompanyNumberAfterMonitorHasJoined() {
        serveInboundCustomer();
        String monitor = answerLeg(createLeg("'incoming','from':'2099','to':'801','agent_id':'supervisor'"));
        joinCalls(agent, "'conference','role':'monitor'", monitor);

        assertThat(node.directives.get(dialLeg(agent, "'to':'+15550178'")).getFrom())
                .isEqualTo("800");
    }

    @Test
    void reportsAddressesThatDialReplaces() {
        serveInboundCustomer();
        dialLeg(agent, "'to':'+15550178'");

        assertThat(node.findValues("leg.created", "/data/call/to").getLast())
                .isEqualTo(readCall(agent).get("to").asString());
    }

    private void serveInboundCustomer() {
        sendSignal(customer, "'hangup'");
        String inbound = createCaller();
        joinCalls(agent, "'bridge'", inbound);
        sendSignal(inbound, "'hangup'");
    }

    private void assertPresentsCustomer(String target) {
        assertThat(node.directives.get(target).getFrom()).isEqualTo(NUMBER);
        assertThat(readCall(target).get("caller").asString()).isEqualTo(NUMBER);
        assertThat(node.directives.get(customer).getFrom()).isEqualTo("800");
    }
}
