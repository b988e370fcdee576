package io.callswitch.bench.workload;

import static io.callswitch.config.InvalidKeyException.checkKey;
import static io.callswitch.config.InvalidKeyException.checkPresent;

import java.util.List;

/** Steps that can run at any time during a conversation. {@code weight} is their relative frequency. */
public record Activity(Double weight, List<Step> steps) {
    public Activity {
        checkPresent(weight, "weight");
        checkKey(weight >= 0, "weight", "must not be negative");
        checkPresent(steps, "steps");
        checkKey(!steps.isEmpty(), "steps", "needs at least one step");
    }
}
