package io.callswitch.comparison.nats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

class OrderedSenderTest {
    private final List<String> attempts = new CopyOnWriteArrayList<>();
    private final CompletableFuture<Boolean> firstReply = new CompletableFuture<>();

    @Test
    void holdsBackOnlyTheSameKeyUntilRetrySucceeds() {
        try (var sender = new OrderedSender(10)) {
            sender.sendInOrder(1, () -> recordAttempt("first"));
            sender.sendInOrder(1, () -> recordAttempt("second"));
            sender.sendInOrder(2, () -> recordAttempt("other key"));
            firstReply.completeExceptionally(new TimeoutException());

            await().untilAsserted(() -> assertThat(attempts).containsExactly("first", "other key", "first", "second"));
        }
    }

    private CompletableFuture<Boolean> recordAttempt(String event) {
        attempts.add(event);
        return attempts.size() == 1 ? firstReply : CompletableFuture.completedFuture(true);
    }
}
