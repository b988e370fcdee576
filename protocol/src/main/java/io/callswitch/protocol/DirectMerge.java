package io.callswitch.protocol;

import java.util.List;
import java.util.stream.IntStream;

/**
 * A prototype in which every gateway merges the shards' events itself, with no commit in the feed's log. It is off by
 * default, because each gateway then has its own offsets and none survives a fault. It exists to price that commit; see
 * journal/direct-merge.md.
 */
public final class DirectMerge {
    public static final List<String> GATEWAY_IDS = IntStream.rangeClosed(
                    1, Integer.getInteger("callswitch.direct_merge_gateways", 0))
            .mapToObj(number -> "gateway-" + number)
            .toList();

    private DirectMerge() {}

    public static boolean isEnabled() {
        return !GATEWAY_IDS.isEmpty();
    }
}
