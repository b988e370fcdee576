package io.callswitch.controller;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.callswitch.controller.proto.ControllerState;
import io.callswitch.protocol.Tenants;
import io.callswitch.protocol.proto.TenantRecord;
import org.junit.jupiter.api.Test;

class TenantRegistryTest {
    @Test
    void refusesTenantsBeforeFormat4() {
        ControllerState state = ControllerState.newBuilder().setActiveFormat(3).build();
        TenantRecord tenant = TenantRecord.newBuilder().setId("acme").build();

        assertThatThrownBy(() -> TenantRegistry.computePut(state, tenant, /* mayRestore= */ false))
                .hasMessageContaining("format 4");
        assertThatThrownBy(() -> TenantRegistry.requireTenant(state, Tenants.ALL))
                .hasMessageContaining("format 4");
        TenantRegistry.requireTenant(state, Tenants.DEFAULT);
    }
}
