package io.callswitch.simulation.client;

import io.callswitch.calls.json.EnumNames;
import io.callswitch.checker.Checker;
import io.callswitch.phones.PhoneSimulator;
import io.callswitch.protocol.Trunks;
import io.callswitch.protocol.proto.Directive;
import io.callswitch.protocol.proto.Role;
import io.callswitch.protocol.proto.Signal;
import io.callswitch.protocol.proto.TrunkMessage;
import io.callswitch.simulation.cluster.SimulatedCluster;
import io.callswitch.simulation.cluster.SimulatedNode;
import io.callswitch.testkit.SimulatedMachine;
import io.callswitch.trunkclient.PhoneRecord;
import io.callswitch.trunkclient.TrunkClient;
import io.callswitch.trunkclient.TrunkLeg;
import io.callswitch.trunkclient.TrunkSettings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The production phone simulator on a machine of its own, with its signals and phone records passed to the checker. */
public final class SimulatedPhones {
    private static final TrunkSettings SETTINGS = TrunkSettings.createDefault().withProbeIntervalMicros(10_000_000);
    private static final long MAX_CLUSTER_TIME_ERROR_MICROS = 300_000;

    private final SimulatedCluster cluster;
    private final Checker checker;
    private final SimulatedMachine machine;
    private final boolean restartable;
    private final Map<String, Long> recordedSequencesByLegId = new HashMap<>();

    /** A later process reuses the unconfirmed signal numbers of these legs, so their signals cannot be attributed. */
    private final Set<String> interruptedLegIds = new HashSet<>();

    private final Set<String> directedLegIds = new HashSet<>();
    private final Set<String> unusedLegIds = new HashSet<>();

    /** A cut can keep these from ever being sent, but a corrected bill counts them. */
    private final Map<String, List<Signal>> scriptedSignalsByLegId = new HashMap<>();

    private TrunkClient trunk;

    /** Set once so many clocks were wrong that their median was, after which no bill's time is compared with a phone's clock. */
    private boolean clusterTimeWrong;

    /** If the phones are {@code restartable}, a signal is recorded once it is confirmed, and otherwise when it is sent. */
    public SimulatedPhones(SimulatedCluster cluster, boolean restartable) {
        this.cluster = cluster;
        this.checker = cluster.getChecker();
        this.machine = cluster.getSimulation().addMachine(Trunks.toPeerId(Trunks.SIMULATOR));
        this.restartable = restartable;
        if (cluster.hasSites()) {
            moveToSite(cluster.drawSite());
        }
        cluster.getSimulation().getNetwork().addInterceptor(envelope -> {
            if (envelope.message() instanceof TrunkMessage message && message.hasDirectiveContext()) {
                long errorMicros = message.getDirectiveContext().getTimeMicros() - machine.getWallMicros();
                clusterTimeWrong |= Math.abs(errorMicros) > MAX_CLUSTER_TIME_ERROR_MICROS;
            }
            return true;
        });
        if (!restartable) {
            cluster.getSimulation().getNetwork().addInterceptor(envelope -> {
                if (envelope.message() instanceof TrunkMessage message) {
                    message.getSignalsList().forEach(this::recordNewSignal);
                }
                return true;
            });
        }
        trunk = startProcess();
    }

    public TrunkClient getTrunk() {
        return trunk;
    }

    public void sendSignal(TrunkLeg phone, Signal.Builder signal) {
        scriptedSignalsByLegId
                .computeIfAbsent(phone.getLegId(), _ -> new ArrayList<>())
                .add(trunk.sendSignal(phone, signal));
    }

    public String getSite() {
        return cluster.getSites().getSite(machine.getId());
    }

    /** Gives the trunk's machine the delays and cuts of {@code site}. */
    public void moveToSite(String site) {
        cluster.addTrace("the trunk is in site " + site);
        cluster.getSites().assignMachines(site, machine.getId());
    }

    public boolean isRestartable() {
        return restartable;
    }

    /** Replaces the process, which loses every phone. */
    public void restartProcess() {
        interruptedLegIds.addAll(directedLegIds);
        checker.recordTrunkRestart();
        machine.crash();
        trunk = startProcess();
    }

    static void recordSignal(Checker checker, Signal signal, long appliedVersion) {
        checker.recordSignal(
                signal.getLegId(),
                signal.getSignalSequence(),
                EnumNames.SIGNAL_TYPES.getName(signal.getType()),
                signal.getOccurredAtMicros(),
                signal.getDigit(),
                appliedVersion);
    }

    private TrunkClient startProcess() {
        List<String> switchNodeIds =
                cluster.getNodes(Role.SWITCH).stream().map(SimulatedNode::getId).toList();
        return machine.start(environment -> new PhoneSimulator(
                        environment.scheduler(),
                        environment.network(),
                        switchNodeIds,
                        SETTINGS.withSite(getSite()),
                        new Recorder()))
                .getTrunk();
    }

    private void recordNewSignal(Signal signal) {
        if (signal.getSignalSequence() > recordedSequencesByLegId.getOrDefault(signal.getLegId(), 0L)) {
            recordedSequencesByLegId.put(signal.getLegId(), signal.getSignalSequence());
            recordSignal(checker, signal, signal.getAppliedVersion());
        }
    }

    private final class Recorder implements TrunkClient.Listener {
        @Override
        public void onDirective(TrunkLeg leg, @Nullable Directive previous) {
            directedLegIds.add(leg.getLegId());
            if (previous == null && leg.isReleased()) {
                unusedLegIds.add(leg.getLegId());
            }
        }

        @Override
        public void onSignalConfirmed(Signal signal) {
            if (!interruptedLegIds.contains(signal.getLegId())) {
                recordNewSignal(signal);
                checker.recordSignalConfirmation(signal.getLegId(), signal.getSignalSequence());
            }
        }

        @Override
        public void onLegFinished(PhoneRecord phone) {
            if (!interruptedLegIds.contains(phone.legId())) {
                scriptedSignalsByLegId
                        .getOrDefault(phone.legId(), List.of())
                        .forEach(SimulatedPhones.this::recordNewSignal);
                checker.recordPhone(new io.callswitch.checker.PhoneRecord(
                        phone.legId(),
                        phone.answeredAtMicros(),
                        phone.hungUpAtMicros(),
                        clusterTimeWrong ? 0 : phone.releasedAtMicros(),
                        phone.playbackIds(),
                        unusedLegIds.remove(phone.legId())));
            }
        }
    }
}
