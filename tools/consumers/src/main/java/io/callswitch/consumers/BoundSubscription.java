package io.callswitch.consumers;

import static io.callswitch.config.InvalidKeyException.checkKey;

import io.callswitch.client.Subscriptions;
import io.callswitch.client.model.CallswitchException;
import io.callswitch.client.model.Filter;
import io.callswitch.client.model.Subscription;
import io.callswitch.config.ConfigException;
import java.util.List;
import java.util.concurrent.CompletionException;

/**
 * A subscription whose consumers must share one storage, since each would otherwise have only a part of its state. Its name ends with
 * {@code storageId}, 8 hexadecimal digits that the storage holds. {@code storageKind} is for error messages.
 */
public record BoundSubscription(String baseName, String storageId, String storageKind) {
    private static final int MAX_ATTEMPT_COUNT = 5;

    /** Rejects {@code key} unless {@code baseName} is valid. */
    public static void checkName(String baseName, String key) {
        checkKey(
                baseName.matches("[A-Za-z0-9][\\w-]{0,39}"),
                key,
                "the name must have 1 to 40 letters, digits, '_' or '-'");
    }

    public String getName() {
        return baseName + "." + storageId;
    }

    /** Creates or updates the subscription, or throws a {@link ConfigException} if another storage has one with {@code baseName}. */
    public void defineSubscription(
            Subscriptions subscriptions,
            Filter filter,
            Subscription.Start start,
            int partitionCount,
            Subscription.Order order) {
        // The SDK repeats no change whose outcome is unknown, but each of these is idempotent.
        for (int attemptCount = 1; ; attemptCount++) {
            try {
                putDefinition(subscriptions, filter, start, partitionCount, order);
                return;
            } catch (CompletionException exception) {
                if (attemptCount == MAX_ATTEMPT_COUNT
                        || !(exception.getCause() instanceof CallswitchException cause)
                        || cause.getOutcome() != CallswitchException.Outcome.UNKNOWN) {
                    throw exception;
                }
            }
        }
    }

    private void putDefinition(
            Subscriptions subscriptions,
            Filter filter,
            Subscription.Start start,
            int partitionCount,
            Subscription.Order order) {
        if (listOwnNames(subscriptions).isEmpty()) {
            subscriptions
                    .createSubscription(getName(), filter, start, partitionCount, order)
                    .join();
        } else {
            subscriptions.changeFilter(getName(), filter).join();
            subscriptions.changePartitions(getName(), partitionCount, order).join();
        }
        listOwnNames(subscriptions); // Detects an instance with another storage that started at the same time.
    }

    private List<String> listOwnNames(Subscriptions subscriptions) {
        List<String> names = subscriptions.listSubscriptions().join().stream()
                .map(Subscription::getName)
                .filter(name -> name.matches(baseName + "\\.[0-9a-f]{8}"))
                .toList();
        for (String name : names) {
            if (!name.equals(getName())) {
                throw new ConfigException(
                        "%1$s has the subscription %2$s, which belongs to another %3$s. All instances must share one. If that %3$s is lost, delete the subscription."
                                .formatted(baseName, name, storageKind));
            }
        }
        return names;
    }
}
