package io.callswitch.bench;

import io.callswitch.bench.Injection.Outcome;
import io.callswitch.bench.cluster.TargetCluster;
import io.callswitch.bench.measurement.RunClock;
import io.callswitch.bench.workload.Fault;
import io.callswitch.client.Administration;
import io.callswitch.launcher.LocalCluster;
import io.callswitch.launcher.SiteNetwork;
import java.time.Duration;
import java.util.List;

/** Injects and repairs the faults of a whole site, on the calling thread. */
record SiteFaults(TargetCluster cluster, double scale, RunClock clock) {
    /** Returns the name of the fault's target in the result, such as {@code west -> east,central}. */
    String describeTarget(Fault fault, String site) {
        if (!fault.type().affectsSiteLinks()) {
            return site;
        }
        return "%s %s-%s %s"
                .formatted(
                        site,
                        fault.direction().isInbound() ? "<" : "",
                        fault.direction().isOutbound() ? ">" : "",
                        String.join(",", listOtherSites(fault, site)));
    }

    Outcome applyFault(Fault fault, String site) {
        long startMicros = clock.getMicros();
        Runnable repair = startFault(fault, site);
        clock.sleepFor(fault.type() == Fault.Type.FLAP_SITE ? 0 : fault.seconds());
        long repairMicros = clock.getMicros();
        repair.run();
        if (cluster.isLocal()) {
            cluster.getSites().getNodeIds(site).forEach(cluster.getLocalCluster()::waitUntilReady);
        }
        return new Outcome(repairMicros - startMicros, clock.getMicros() - repairMicros);
    }

    /** Returns the repair. */
    private Runnable startFault(Fault fault, String site) {
        List<String> nodeIds = cluster.getSites().getNodeIds(site);
        return switch (fault.type()) {
            case KILL_SITE -> {
                LocalCluster local = cluster.getLocalCluster();
                // Every process gets its signal before the first one is awaited.
                nodeIds.forEach(nodeId -> local.getProcess(nodeId).destroyForcibly());
                nodeIds.forEach(local::killNode);
                yield () -> nodeIds.forEach(local::restartNode);
            }
            case DRAIN_SITE -> {
                Administration administration = cluster.getClient().getAdministration();
                administration.drainSite(site).join();
                yield () -> administration.undrainSite(site).join();
            }
            case CUT_SITE -> {
                setCut(fault, site, true);
                yield () -> setCut(fault, site, false);
            }
            case FLAP_SITE -> {
                flapLinks(fault, site);
                yield () -> setCut(fault, site, false);
            }
            case SLOW_SITE -> {
                setSlowdown(fault, site, fault.getMbitPerSecond(scale), fault.toDelay());
                yield () -> setSlowdown(fault, site, Double.POSITIVE_INFINITY, Duration.ZERO);
            }
            default -> throw new IllegalArgumentException("The type " + fault.type() + " is not a fault of a site");
        };
    }

    /** Returns after the fault's {@code seconds}. */
    private void flapLinks(Fault fault, String site) {
        long startMicros = clock.getMicros();
        for (int index = 0; index * fault.intervalSeconds() < fault.seconds(); index++) {
            setCut(fault, site, index % 2 == 0);
            clock.sleepUntil(
                    startMicros + RunClock.toMicros(Math.min(fault.seconds(), (index + 1) * fault.intervalSeconds())));
        }
    }

    private void setCut(Fault fault, String site, boolean cut) {
        cluster.getLocalCluster()
                .getSiteNetwork()
                .setCut(
                        site,
                        listOtherSites(fault, site),
                        cut && fault.direction().isOutbound(),
                        cut && fault.direction().isInbound());
    }

    private void setSlowdown(Fault fault, String site, double mbitPerSecond, Duration extraDelay) {
        SiteNetwork network = cluster.getLocalCluster().getSiteNetwork();
        for (String otherSite : listOtherSites(fault, site)) {
            if (fault.direction().isOutbound()) {
                network.setSlowdown(site, otherSite, mbitPerSecond, extraDelay);
            }
            if (fault.direction().isInbound()) {
                network.setSlowdown(otherSite, site, mbitPerSecond, extraDelay);
            }
        }
    }

    private List<String> listOtherSites(Fault fault, String site) {
        return fault.otherSite().isEmpty()
                ? cluster.getSites().getNames().stream()
                        .filter(name -> !name.equals(site))
                        .toList()
                : List.of(fault.otherSite());
    }
}
