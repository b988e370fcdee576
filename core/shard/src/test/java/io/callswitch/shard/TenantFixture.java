package io.callswitch.shard;

import static io.callswitch.shard.TestCluster.SECOND;

import io.callswitch.protocol.Tenants;
import io.callswitch.protocol.proto.TenantRecord;
import java.util.Map;
import java.util.TreeMap;

/** A cluster with the tenants {@code acme}, {@code other} and the default one. */
abstract class TenantFixture {
    static final String ACME = "acme/dialer";
    static final String OTHER = "other/crm";

    final TestCluster cluster = RequestFlow.createWarmCluster(AdmissionTest.TARGET_DELAY_MICROS);

    void setLimits(TenantRecord.Builder limits) {
        Map<String, TenantRecord> tenants = new TreeMap<>(Map.of(
                Tenants.DEFAULT,
                TenantRecord.getDefaultInstance(),
                "other",
                TenantRecord.newBuilder().setId("other").build(),
                "acme",
                limits.setId("acme").build()));
        TestCluster.NODE_IDS.forEach(id -> cluster.getNode(id).setTenants(tenants));
        cluster.runFor(SECOND / 2);
    }

    RequestFlow createCalls(String application, int rate) {
        return new RequestFlow(cluster, application, "", rate, cluster::createOriginate);
    }
}
