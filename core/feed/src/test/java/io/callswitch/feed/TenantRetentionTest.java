package io.callswitch.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.protocol.proto.TenantRecord;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** The size cap holds the retention at 1,000 bytes per second. */
class TenantRetentionTest {
    private static final TenantRecord UNLIMITED = TenantRecord.getDefaultInstance();

    @Test
    void warnsOnceTheLimitsExceedTheCap() {
        assertThat(findWarning(/* isNearCap= */ true, createTenant(400), createTenant(600)))
                .isEmpty();
        assertThat(findWarning(/* isNearCap= */ false, createTenant(401), createTenant(600)))
                .get()
                .asString()
                .contains("add up to 1001");
    }

    @Test
    void warnsOfUnlimitedTenantOnlyNearTheCap() {
        assertThat(findWarning(/* isNearCap= */ false, UNLIMITED, createTenant(600)))
                .isEmpty();
        assertThat(findWarning(/* isNearCap= */ true, UNLIMITED)).isEmpty();
        assertThat(findWarning(/* isNearCap= */ true, UNLIMITED, createTenant(600)))
                .get()
                .asString()
                .contains("such as default", "at most 400");
    }

    private static Optional<String> findWarning(boolean isNearCap, TenantRecord... tenants) {
        return TenantRetention.findWarning(List.of(tenants), 60_000_000, 60_000, isNearCap);
    }

    private static TenantRecord createTenant(long maxEventBytesPerSecond) {
        return TenantRecord.newBuilder()
                .setId("acme")
                .setMaxEventBytesPerSecond(maxEventBytesPerSecond)
                .build();
    }
}
