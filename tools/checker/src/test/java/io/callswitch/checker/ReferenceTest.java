package io.callswitch.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.entry;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A checker that reads only division 1, the calls A to E, through their queue. Call F, of division 2, is at offset 2. */
class ReferenceTest {
    private static final Divisions DIVISIONS = new Divisions(1, id -> id.equals("iF") ? 2 : 1);
    private static final EventFilter QUEUE =
            new EventFilter(List.of(), List.of(), List.of("sales"), List.of(), List.of());
    private static final EventFilter AGENT =
            new EventFilter(List.of(), List.of("ann"), List.of(), List.of(), List.of());

    private final ValidHistory history = new ValidHistory();
    private final ByteArrayOutputStream file = new ByteArrayOutputStream();
    private final Checker checker = new Checker(CheckerSettings.createDefault(), file, Runnable::run, DIVISIONS);
    private final ConsumerRecorder reference = checker.addReference("reference", QUEUE, 0);

    ReferenceTest() {
        history.events.forEach(event -> event.put("queue", "sales"));
        history.events.add(1, history.events.removeLast().put("queue", "support"));
    }

    @Test
    void acceptsAValidDivisionAndHasTheWholeFeedsDigestOfIt() {
        history.deliver(checker.addConsumer("desktop", AGENT, 0), 5, 6, 7);
        deliverReferenceExcept();

        assertViolatedRules();
        assertThat(checker.getDigests()).containsExactly(entry(1, readWholeFeed()));
        assertThat(readWholeFeed().eventCount()).isEqualTo(17);
    }

    @Test
    void detectsAJoinBeforeItsSourcesLastEvent() {
        history.getObject(7, "/data/sources/0").put("last_sequence", 4);
        deliverReferenceExcept();

        assertViolatedRules(Rule.JOIN_BEFORE_SOURCE);
    }

    @Test
    void detectsAnOmissionFromTheReference() {
        deliverReferenceExcept(10);

        assertViolatedRules(Rule.SEQUENCE_MISMATCH);
    }

    @Test
    void detectsAnOmissionAndAnotherDivisionsEventInAFilteredStream() {
        history.deliver(checker.addConsumer("desktop", AGENT, 0), 2, 5, 7);
        deliverReferenceExcept();

        assertViolatedRules(Rule.MATCH_OMITTED, Rule.NON_MATCH_DELIVERED, Rule.CONTENT_MISMATCH);
    }

    @Test
    void hasAnotherDigestIfTheReferenceOmitsAWholeCall() {
        history.addEvent("G 1 call.created {'leg_id':'g','queue':'sales','data':{'reason':'incoming'}}");
        deliverReferenceExcept(19);

        assertViolatedRules();
        assertThat(checker.getDigests().get(1)).isNotEqualTo(readWholeFeed());
    }

    @Test
    void hasAnotherDigestIfTheWholeFeedHasOtherContent() {
        deliverReferenceExcept();
        history.getObject(9, "/data").put("user_data", "altered");

        assertThat(checker.getDigests().get(1)).isNotEqualTo(readWholeFeed());
    }

    @Test
    void followsAFilterFromBeforeItsSubscriptionStarts() {
        ConsumerRecorder desktop = checker.addConsumer("desktop", AGENT, 0);
        deliverReferenceExcept();
        desktop.recordSeek(5);
        history.deliver(desktop, 7);

        assertThat(checker.finish().examples())
                .map(Violation::detail)
                .singleElement()
                .asString()
                .contains("without offset 6");
    }

    @Test
    void refusesAnUnfilteredConsumer() {
        assertThatThrownBy(() -> checker.addConsumer("archive", EventFilter.ALL, 0))
                .hasMessageContaining("archive");
    }

    private void deliverReferenceExcept(Integer... omittedOffsets) {
        history.deliver(
                reference,
                IntStream.rangeClosed(1, history.events.size())
                        .filter(offset ->
                                offset != 2 && !List.of(omittedOffsets).contains(offset))
                        .toArray());
    }

    private EventDigest readWholeFeed() {
        var other = new Checker(
                CheckerSettings.createDefault(),
                null,
                Runnable::run,
                new Divisions(2, DIVISIONS.numberOfInteraction()));
        history.deliverAfter(other.addConsumer("archive", EventFilter.ALL, 0), 0);
        return other.getDigests().get(1);
    }

    private void assertViolatedRules(Rule... expectedRules) {
        Verdict verdict = checker.finish();
        assertThat(verdict.examples().stream().map(Violation::rule).distinct())
                .containsExactlyInAnyOrder(expectedRules);
        assertThat(verdict.getUnverifiedCount()).isZero();
        assertThat(HistoryFile.check(new ByteArrayInputStream(file.toByteArray()), CheckerSettings.createDefault()))
                .usingRecursiveComparison()
                .ignoringCollectionOrder()
                .isEqualTo(verdict);
    }
}
