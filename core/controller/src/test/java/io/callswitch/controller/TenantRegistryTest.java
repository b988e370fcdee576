package io.callswitch.controller;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.callswitch.controller.proto.ControllerState;
import io.callswitch.controller.proto.TrunkRecord;
import io.callswitch.protocol.Tenants;
import io.callswitch.protocol.proto.TenantRecord;
import java.util.List;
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

    @Test
    void neverTakesATrunkFromATenantOtherThanTheDefault() {
        ControllerState state = ControllerState.newBuilder()
                .setActiveFormat(4)
                .addTenants(TenantRecord.newBuilder().setId("globex"))
                .addTrunks(TrunkRecord.newBuilder().setName("original"))
                .addTrunks(TrunkRecord.newBuilder().setName("owned").setTenant("acme"))
                .addTrunks(TrunkRecord.newBuilder()
                        .setName("removed")
                        .setTenant("acme")
                        .setRemoved(true))
                .addTrunks(TrunkRecord.newBuilder().setName("shared").setTenant(Tenants.ALL))
                .build();

        for (String name : List.of("owned", "removed", "shared")) {
            assertThatThrownBy(() -> TrunkRegistry.computeAssignment(state, name, "globex", List.of()))
                    .hasMessageContaining("cannot lose it");
            TrunkRegistry.computeAssignment(state, name, Tenants.ALL, List.of());
        }
        TrunkRegistry.computeAssignment(state, "original", "globex", List.of());
    }
}
