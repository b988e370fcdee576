package io.callswitch.checker;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeliveryRulesTest extends CheckerFixture {
    private final ConsumerRecorder consumer = checker.addConsumer("crm", EventFilter.ALL, 0);

    @ParameterizedTest
    @ValueSource(ints = {2, 4})
    void requiresTheEventsThatWaitedForTheHandlerAtAResumption(int resumedAfterOffset) {
        history.deliver(consumer, 1, 2);
        consumer.recordResumption(2, 4);
        history.deliverAfter(consumer, resumedAfterOffset);

        assertViolatedRules(resumedAfterOffset == 2 ? new Rule[0] : new Rule[] {Rule.OFFSET_GAP});
    }

    @Test
    void acceptsRedeliveryOfUnacknowledgedEventsAfterReconnect() {
        consumer.recordConnection(1, 0);
        history.deliver(consumer, 1, 2, 3, 4);
        consumer.recordConfirmedAck(2);
        consumer.recordConnection(2, 2);
        history.deliverAfter(consumer, 2);
        assertViolatedRules();
    }

    @Test
    void detectsDrop() {
        history.deliver(consumer, 1, 2);
        history.deliverAfter(consumer, 3);
        assertViolatedRules(Rule.OFFSET_GAP);
    }

    @Test
    void detectsDuplicate() {
        history.deliver(consumer, 1, 2);
        history.deliverAfter(consumer, 1);
        assertViolatedRules(Rule.OFFSET_NOT_ASCENDING);
    }

    @Test
    void detectsSwap() {
        history.deliver(consumer, 1, 3, 2);
        history.deliverAfter(consumer, 3);
        assertViolatedRules(Rule.OFFSET_GAP, Rule.OFFSET_NOT_ASCENDING);
    }

    @Test
    void detectsTruncatedTail() {
        history.deliver(consumer, 1, 2, 3);
        assertViolatedRules(Rule.TRUNCATED_TAIL);
    }

    @Test
    void acceptsDepartureAndSeek() {
        deliverEvents();
        history.deliver(consumer, 1, 2);
        consumer.recordConfirmedAck(2);
        consumer.recordSeek(0);
        consumer.recordConnection(1, 0);
        history.deliver(consumer, 1);
        consumer.recordSeek(9);
        history.deliver(consumer, 10);
        consumer.recordDeparture();
        assertViolatedRules();
    }

    @Test
    void detectsDifferentContent() {
        deliverEvents();
        history.getObject(4, "/data").put("user_data", "changed");
        history.deliverAfter(consumer, 0);
        assertViolatedRules(Rule.CONTENT_MISMATCH);
    }

    @Test
    void detectsResumeThatSkipsEvents() {
        history.deliver(consumer, 1);
        consumer.recordConnection(1, 5);
        history.deliverAfter(consumer, 5);
        assertViolatedRules(Rule.OFFSET_GAP);
    }

    @Test
    void detectsHeartbeatAheadOfEvents() {
        consumer.recordProgress(1);
        history.deliverAfter(consumer, 1);
        assertViolatedRules(Rule.OFFSET_GAP);
    }

    @Test
    void detectsLostCursor() {
        history.deliver(consumer, 1, 2);
        consumer.recordConfirmedAck(2);
        consumer.recordStoredCursor(1);
        consumer.recordConnection(1, 1);
        history.deliverAfter(consumer, 1);
        assertViolatedRules(Rule.CURSOR_REGRESSION, Rule.ACKNOWLEDGED_REDELIVERY);
    }

    @Test
    void detectsReusedConsumerEpoch() {
        consumer.recordConnection(3, 0);
        consumer.recordConnection(3, 0);
        history.deliverAfter(consumer, 0);
        assertViolatedRules(Rule.CONSUMER_EPOCH_REUSED);
    }

    @Test
    void acceptsOmissionOfAcknowledgedCall() {
        acknowledgeCallAndReconnect();
        history.deliver(consumer, 1, 2, 3);
        history.deliverAfter(consumer, 4);
        assertViolatedRules();
    }

    @Test
    void detectsOmissionBeyondAcknowledgedSequence() {
        acknowledgeCallAndReconnect();
        history.deliver(consumer, 1, 2, 3);
        history.deliverAfter(consumer, 5);
        assertViolatedRules(Rule.OFFSET_GAP);
    }

    @Test
    void detectsRedeliveryOfAcknowledgedCall() {
        acknowledgeCallAndReconnect();
        history.deliverAfter(consumer, 0);
        assertViolatedRules(Rule.ACKNOWLEDGED_REDELIVERY);
    }

    @Test
    void detectsMessageWithoutOffset() {
        history.deliverAfter(consumer, 0);
        consumer.recordEvent(ValidHistory.encodeJson("{}"));
        assertViolatedRules(Rule.MALFORMED_MESSAGE);
    }

    private void acknowledgeCallAndReconnect() {
        history.deliver(consumer, 1, 2, 3, 4, 5);
        consumer.recordCallAck("B", 1, true);
        consumer.recordConnection(2, 0);
    }
}
