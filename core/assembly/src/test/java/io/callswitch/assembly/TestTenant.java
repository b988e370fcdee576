package io.callswitch.assembly;

import static io.callswitch.assembly.TestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.controller.Controller;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.Tenants;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.protocol.proto.TenantRecord;

/** Gives a {@link TestCluster} a tenant with a limit and a trunk, and a deleted tenant. */
final class TestTenant {
    static final String ID = "acme";

    private static final String APPLICATION = Tenants.qualifyApplication(ID, "test");
    private static final TenantRecord RECORD =
            TenantRecord.newBuilder().setId(ID).setMaxCalls(100).build();
    private static final TenantRecord DELETED =
            TenantRecord.newBuilder().setId("former").build();

    private final TestCluster cluster;
    private final TestTraffic traffic;

    TestTenant(TestCluster cluster, TestTraffic traffic) {
        this.cluster = cluster;
        this.traffic = traffic;
        TestCluster.getValue(putTenant(RECORD));
        TestCluster.getValue(putTenant(DELETED));
        cluster.<Long>waitForValue(callback -> getController().getAdmin().removeTenant(DELETED.getId(), callback));
        cluster.<Long>waitForValue(callback -> getController().getAdmin().assignTrunk("carrier", ID, callback));
        cluster.simulation.runFor(SECOND);
    }

    CommandResult createCall() {
        Command command = traffic.createOriginate().build();
        return cluster.waitForValue(
                callback -> cluster.getEntryNode().getCallRequests().createCall(APPLICATION, command, callback));
    }

    void hangUp(CommandResult call) {
        Command command = traffic.createCommand(Command.Type.HANGUP).build();
        cluster.<CommandResult>waitForValue(callback ->
                cluster.getEntryNode().getCallRequests().sendCommand(APPLICATION, call.getCallId(), command, callback));
    }

    void verifyConfiguration() {
        assertThat(getController().getTenants()).containsEntry(ID, RECORD).doesNotContainKey(DELETED.getId());
        assertThat(getController().getTenantsByTrunk()).containsEntry("carrier", ID);
        assertThat(TestCluster.getErrorCode(putTenant(DELETED))).isEqualTo(ErrorCode.INVALID_STATE);
    }

    private Result<Long> putTenant(TenantRecord tenant) {
        return cluster.waitForCallback(
                callback -> getController().getAdmin().putTenant(tenant, /* mayRestore= */ false, callback));
    }

    private Controller getController() {
        return cluster.getEntryNode().getController();
    }
}
