package io.callswitch.bench.workload;

import static io.callswitch.config.InvalidKeyException.checkKey;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Validates the faults that act on consumer groups, in their order. */
final class ConsumerFaults {
    private ConsumerFaults() {}

    static void checkFaults(List<Fault> faults, boolean repeatFaults, Map<String, ConsumerGroup> groups) {
        Set<String> connectedNames = new HashSet<>(groups.keySet());
        connectedNames.removeIf(name -> Objects.requireNonNull(groups.get(name)).connectsLate());
        Set<String> stoppedNames = new HashSet<>();
        for (Fault fault : faults) {
            List<String> names = groups.entrySet().stream()
                    .filter(group -> fault.targetsGroup(group.getKey(), group.getValue()))
                    .map(Map.Entry::getKey)
                    .toList();
            checkKey(
                    !fault.type().targetsConsumers() || !names.isEmpty(),
                    "faults",
                    "names the consumer group " + fault.target() + ", but the groups are " + groups.keySet());
            for (String name : names) {
                String action = fault.type().getName() + " of " + name;
                checkKey(!stoppedNames.contains(name), "faults", action + " follows its stop_consumers");
                checkKey(
                        !repeatFaults || fault.type() == Fault.Type.PAUSE_CONSUMERS,
                        "repeat_faults",
                        action + " cannot be repeated");
                if (fault.type() == Fault.Type.CONNECT_CONSUMERS) {
                    checkKey(
                            connectedNames.add(name),
                            "faults",
                            action + " needs an unconnected group with lag_seconds");
                } else {
                    checkKey(connectedNames.contains(name), "faults", action + " precedes its connect_consumers");
                }
                if (fault.type() == Fault.Type.STOP_CONSUMERS) {
                    stoppedNames.add(name);
                }
            }
        }
    }
}
