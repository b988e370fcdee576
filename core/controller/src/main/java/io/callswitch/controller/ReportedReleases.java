package io.callswitch.controller;

import io.callswitch.controller.proto.NodeReport;
import io.callswitch.controller.proto.PeerRelease;
import io.callswitch.controller.proto.Topology;
import io.callswitch.protocol.Trunks;
import io.callswitch.runtime.PeerFormats;
import io.callswitch.runtime.Release;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The release of every node and trunk that some node's report names. */
record ReportedReleases(SortedMap<String, Release> releasesByPeerId) {
    static List<PeerRelease> encodeReleases(String localNodeId, PeerFormats formats) {
        SortedMap<String, Release> releases = new TreeMap<>(formats.getConnectedPeers());
        releases.keySet().removeIf(peerId -> !Trunks.isTrunk(peerId));
        releases.putAll(formats.listRefusedPeers());
        releases.put(localNodeId, formats.getLocalRelease());
        return releases.entrySet().stream()
                .map(entry -> PeerRelease.newBuilder()
                        .setPeerId(entry.getKey())
                        .setVersion(entry.getValue().version())
                        .setMinFormat(entry.getValue().minFormat())
                        .setMaxFormat(entry.getValue().maxFormat())
                        .build())
                .toList();
    }

    /** A node's own report wins, because its peers remember a refusal for a short time after its upgrade. */
    static ReportedReleases decodeReports(Map<String, NodeReport> reports) {
        SortedMap<String, Release> releases = new TreeMap<>();
        reports.forEach((nodeId, report) -> {
            for (PeerRelease peer : report.getReleasesList()) {
                if (peer.getPeerId().equals(nodeId) || !reports.containsKey(peer.getPeerId())) {
                    releases.put(
                            peer.getPeerId(), new Release(peer.getVersion(), peer.getMinFormat(), peer.getMaxFormat()));
                }
            }
        });
        return new ReportedReleases(releases);
    }

    @Nullable
    Release findRelease(String peerId) {
        return releasesByPeerId.get(peerId);
    }

    /** Returns the members and trunks that are not known to support {@code format}. */
    List<String> listPeersWithout(int format, Topology topology) {
        return Stream.concat(
                        topology.getMembersList().stream().map(Topologies::getId),
                        releasesByPeerId.keySet().stream().filter(Trunks::isTrunk))
                .filter(peerId -> !isKnownToSupport(peerId, format))
                .toList();
    }

    List<String> listWarnings(int activeFormat, Topology topology) {
        List<String> warnings = new ArrayList<>();
        releasesByPeerId.forEach((peerId, release) -> {
            if (!release.supportsFormat(activeFormat)) {
                warnings.add("%s cannot take part: it runs release %s, but the cluster's active format is %d."
                        .formatted(peerId, release, activeFormat));
            }
        });
        int nextFormat = activeFormat + 1;
        List<String> awaitedIds = listPeersWithout(nextFormat, topology);
        if (!awaitedIds.isEmpty()
                && releasesByPeerId.values().stream().anyMatch(release -> release.supportsFormat(nextFormat))) {
            warnings.add("The upgrade to format %d waits for %s.".formatted(nextFormat, String.join(", ", awaitedIds)));
        }
        return warnings;
    }

    private boolean isKnownToSupport(String peerId, int format) {
        Release release = findRelease(peerId);
        return release != null && release.supportsFormat(format);
    }
}
