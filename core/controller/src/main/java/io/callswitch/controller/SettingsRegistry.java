package io.callswitch.controller;

import io.callswitch.controller.proto.ControllerChange;
import io.callswitch.controller.proto.ControllerState;
import io.callswitch.controller.proto.Member;
import io.callswitch.controller.proto.NodeReport;
import io.callswitch.controller.proto.SettingValue;
import io.callswitch.protocol.ClusterSetting;
import io.callswitch.protocol.ClusterSettings;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The cluster settings that one node knows. The controller's state lacks a setting in a new cluster, and after an
 * upgrade that adds it. The controller's leader then seeds it once, with the greatest value in the members' files.
 */
final class SettingsRegistry {
    private static final Logger LOG = LoggerFactory.getLogger(SettingsRegistry.class);

    private final ClusterSettings localSeeds;
    private final ControllerReplica replica;
    private final ChangeSubmitter submitter;
    private final ReportCollector collector;
    private ClusterSettings settings;
    private boolean seeded;
    private boolean seeding;

    SettingsRegistry(
            ClusterSettings localSeeds,
            ControllerReplica replica,
            ChangeSubmitter submitter,
            ReportCollector collector) {
        this.localSeeds = localSeeds;
        this.replica = replica;
        this.submitter = submitter;
        this.collector = collector;
        settings = localSeeds;
        replica.addListener(this::readState);
    }

    static List<SettingValue> encodeValues(ClusterSettings settings) {
        return settings.explicitValues().entrySet().stream()
                .map(entry -> SettingValue.newBuilder()
                        .setKey(entry.getKey().getKey())
                        .setValue(entry.getValue())
                        .build())
                .toList();
    }

    /** Keeps keys that this release does not know, so that replicas of different releases have equal states. */
    static List<SettingValue> mergeValues(List<SettingValue> values, List<SettingValue> changes) {
        Map<String, SettingValue> valuesByKey = new TreeMap<>();
        Stream.concat(values.stream(), changes.stream()).forEach(value -> valuesByKey.put(value.getKey(), value));
        return List.copyOf(valuesByKey.values());
    }

    /** Returns the replicated values, and this node's seeds for the settings that have none yet. */
    ClusterSettings getSettings() {
        return settings;
    }

    boolean isSeeded() {
        return seeded;
    }

    List<SettingValue> encodeLocalSeeds() {
        return encodeValues(localSeeds);
    }

    /** Runs on the controller's leader. It waits even for a lost member, whose seed may be the greatest. */
    void seedMissingValues(Predicate<String> isReachable) {
        if (seeded || seeding || !streamSeedMembers().map(Topologies::getId).allMatch(isReachable)) {
            return;
        }
        seeding = true;
        collector.collectReports(reports -> {
            seeding = streamSeedMembers().map(Topologies::getId).allMatch(reports::containsKey);
            if (seeding) {
                submitter.submitChange(state -> computeSeeding(state, reports), _ -> seeding = false);
            }
        });
    }

    List<String> getWarnings() {
        return streamSeedMembers()
                .filter(member -> !seeded && member.getLost())
                .map(member -> "The cluster settings wait for the file of node " + Topologies.getId(member)
                        + ", and no event expires meanwhile; start or remove that node")
                .toList();
    }

    private Stream<Member> streamSeedMembers() {
        return replica.getTopology().getMembersList().stream().filter(member -> !member.getRemoving());
    }

    private static ControllerChange.Builder computeSeeding(ControllerState state, Map<String, NodeReport> reports) {
        Map<ClusterSetting, Long> greatestSeeds = new TreeMap<>();
        for (Member member : state.getTopology().getMembersList()) {
            NodeReport report = reports.get(Topologies.getId(member));
            if (report == null) {
                continue;
            }
            ClusterSettings seeds = decodeValues(report.getSettingSeedsList(), ClusterSettings.DEFAULTS);
            for (ClusterSetting setting : ClusterSetting.values()) {
                if (seeds.isExplicit(setting) || Topologies.hasRole(member, setting.getRole())) {
                    greatestSeeds.merge(setting, seeds.getValue(setting), Math::max);
                }
            }
        }
        for (ClusterSetting setting : ClusterSetting.values()) {
            greatestSeeds.putIfAbsent(setting, setting.getDefaultValue());
        }
        return ControllerChange.newBuilder()
                .addAllSettings(mergeValues(encodeValues(new ClusterSettings(greatestSeeds)), state.getSettingsList()));
    }

    private static ClusterSettings decodeValues(List<SettingValue> values, ClusterSettings fallback) {
        ClusterSettings result = fallback;
        List<String> knownKeys = ClusterSetting.listKeys();
        for (SettingValue value : values) {
            if (knownKeys.contains(value.getKey())) {
                result = result.withValue(ClusterSetting.parseKey(value.getKey()), value.getValue());
            }
        }
        return result;
    }

    private void readState() {
        List<SettingValue> values = replica.getState().getSettingsList();
        settings = decodeValues(values, localSeeds);
        boolean wasSeeded = seeded;
        seeded = values.stream().map(SettingValue::getKey).toList().containsAll(ClusterSetting.listKeys());
        if (seeded && !wasSeeded) {
            localSeeds.explicitValues().forEach(this::warnIfIgnored);
        }
    }

    private void warnIfIgnored(ClusterSetting setting, long seed) {
        if (seed != settings.getValue(setting)) {
            LOG.warn(
                    "The cluster's {} is {}, so this node's configured {} has no effect; use callswitch config to change it",
                    setting.getKey(),
                    setting.formatValue(settings.getValue(setting)),
                    setting.formatValue(seed));
        }
    }
}
