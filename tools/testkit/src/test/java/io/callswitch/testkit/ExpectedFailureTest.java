package io.callswitch.testkit;

import static io.callswitch.testing.ExpectedFailureExtension.requireFailure;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.callswitch.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

class ExpectedFailureTest {
    @Test
    @ExpectedFailure(bug = "example", message = "wrong offset")
    void acceptsTheExpectedCause() {
        throw new IllegalStateException("outer", new AssertionError("a wrong offset"));
    }

    @Test
    void failsOnceTheTestPasses() {
        assertThatThrownBy(() -> requireFailure("example", "wrong offset", () -> {}))
                .hasMessageContaining("The test of example passed");
    }

    @Test
    void rethrowsAnotherFailure() {
        var failure = new IllegalStateException("the set-up failed");
        assertThatThrownBy(() -> requireFailure("example", "wrong offset", () -> {
                    throw failure;
                }))
                .isSameAs(failure);
    }
}
