package io.callswitch.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.util.List;

/** A checker with one unfiltered consumer. Every verdict is also reproduced from the written history file. */
abstract class CheckerFixture {
    final ValidHistory history = new ValidHistory();
    final ByteArrayOutputStream file = new ByteArrayOutputStream();
    final Checker checker = new Checker(CheckerSettings.createDefault(), file);
    final ConsumerRecorder reference = checker.addConsumer("reference", EventFilter.ALL, 0);

    /** Delivers the events that the unfiltered consumer has not received yet. */
    final void deliverEvents() {
        history.deliverAfter(reference, (int) reference.getHighestDeliveredOffset());
    }

    final Verdict finishHistory() {
        deliverEvents();
        Verdict verdict = checker.finish();
        Verdict replayed =
                HistoryFile.check(new ByteArrayInputStream(file.toByteArray()), CheckerSettings.createDefault());
        assertThat(replayed)
                .usingRecursiveComparison()
                .ignoringCollectionOrder()
                .isEqualTo(verdict);
        return verdict;
    }

    final void assertViolatedRules(Rule... expectedRules) {
        Verdict verdict = finishHistory();
        List<Rule> rules =
                verdict.examples().stream().map(Violation::rule).distinct().toList();
        assertThat(rules).as(verdict.formatReport()).containsExactlyInAnyOrder(expectedRules);
        assertThat(verdict.isValid()).isEqualTo(expectedRules.length == 0);
    }
}
