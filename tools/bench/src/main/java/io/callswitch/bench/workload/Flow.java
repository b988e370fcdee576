package io.callswitch.bench.workload;

import static io.callswitch.config.InvalidKeyException.checkKey;
import static io.callswitch.config.InvalidKeyException.checkPresent;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The script of one customer's session: {@code setup}, then a conversation with activities, then {@code teardown}. With
 * no teardown there is no conversation.
 *
 * @param crossNode whether the flow's rate counts only the sessions whose two calls have different owners
 * @param otherSiteFraction the fraction of the sessions whose {@code otherSite} steps run in another site
 * @param tenant unless null, the tenant of all its calls
 */
public record Flow(
        List<Step> setup,
        List<Step> teardown,
        boolean crossNode,
        double otherSiteFraction,
        @Nullable String tenant) {
    private static final List<String> BUILT_IN_VARIABLES =
            List.of("agent_id", "other_agent_id", "queue", "other_queue", "number", "digit", "payload");

    public Flow {
        checkPresent(setup, "setup");
        checkKey(!setup.isEmpty(), "setup", "needs at least one step");
        teardown = Objects.requireNonNullElse(teardown, List.of());
        checkKey(0 <= otherSiteFraction && otherSiteFraction <= 1, "other_site_fraction", "must be from 0 to 1");
        checkKey(
                setup.stream().noneMatch(Step::otherSite),
                "setup",
                "other_site applies only to the steps of a teardown");
        checkKey(
                otherSiteFraction == 0 || teardown.stream().anyMatch(Step::otherSite),
                "other_site_fraction",
                "needs a step of the teardown with other_site: true");
    }

    public boolean hasConversation() {
        return !teardown.isEmpty();
    }

    public List<Step> getAllSteps() {
        return Stream.concat(setup.stream(), teardown.stream()).toList();
    }

    void checkVariables(String key, Map<String, Activity> activities) {
        Set<String> defined = new TreeSet<>(BUILT_IN_VARIABLES);
        Step.checkVariables(key + ".setup", setup, defined);
        activities.forEach((name, activity) -> {
            if (hasConversation()) {
                Step.checkVariables("activities." + name + " in " + key, activity.steps(), new TreeSet<>(defined));
            }
        });
        Step.checkVariables(key + ".teardown", teardown, defined);
    }
}
