package io.callswitch.replication;

import static io.callswitch.replication.Scenario.SECOND;

import io.callswitch.replication.ReplicatedLog.MemberStatus;
import io.callswitch.replication.ReplicationCluster.Node;
import io.callswitch.testkit.DelayRange;
import io.callswitch.testkit.LinkConditions;
import io.callswitch.testkit.SimulatedDisk;
import io.callswitch.testkit.SimulatedMachine;
import io.callswitch.testkit.Simulation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * One seeded run of traffic under random faults. Network faults, pauses and crashes are unlimited. One disk is lost per
 * phase, and an old disk starts while its witnesses are reachable.
 */
final class FaultSimulation {
    private static final List<String> NODE_IDS = List.of("a", "b", "c", "d", "e");
    private static final List<Integer> GROUP_IDS = List.of(-1, 0, 1);
    private static final int PHASE_COUNT = 3;
    private static final int FAULTS_PER_PHASE = 30;

    private final Scenario scenario;
    private final Simulation simulation;
    private final ReplicationCluster cluster;
    private final RandomGenerator random;
    private final Map<Integer, Goal> goals = new TreeMap<>();
    private boolean trafficEnabled = true;

    private record Goal(List<String> voterIds, List<String> learnerIds) {}

    FaultSimulation(long seed) {
        scenario = new Scenario(seed, NODE_IDS);
        simulation = scenario.simulation;
        cluster = scenario.cluster;
        random = simulation.getRandom();
    }

    Simulation run() {
        for (int groupId : GROUP_IDS) {
            Goal goal = drawGoal(groupId);
            cluster.createGroup(groupId, goal.voterIds(), goal.learnerIds(), scenario.createPayload());
        }
        cluster.startNodes();
        generateTraffic();
        waitUntil("Start", cluster::areActiveNodesReady);
        for (int phase = 0; phase < PHASE_COUNT; phase++) {
            runPhase();
        }
        trafficEnabled = false;
        waitUntil(
                "Quiescence",
                () -> hasConverged() && cluster.getActiveNodes().stream().allMatch(this::isIdle));
        return simulation;
    }

    private void runPhase() {
        SimulatedMachine faultTarget = cluster.getMachine(drawNodeId());
        SimulatedDisk.Backup backup = faultTarget.getDisk().createBackup();
        scenario.restartNode(faultTarget.getId());
        simulation.runFor(SECOND);
        int diskFaultStep = random.nextInt(FAULTS_PER_PHASE * 4 / 3);
        for (int step = 0; step < FAULTS_PER_PHASE; step++) {
            if (step == diskFaultStep) {
                injectDiskFault(faultTarget, backup);
            }
            injectFault(cluster.getMachine(drawNodeId()));
            simulation.runFor(random.nextLong(random.nextBoolean() ? 10_000 : SECOND));
        }
        healAllExcept(faultTarget.getId());
        for (int groupId : GROUP_IDS) {
            long index = scenario.invariants.getHighestAppliedIndex(groupId);
            waitUntil(
                    "ProgressWithOneFaultyNode",
                    () -> scenario.invariants.getHighestAppliedIndex(groupId) > index + 20);
        }
        healAll();
        waitUntil("Convergence", this::hasConverged);
    }

    private void injectFault(SimulatedMachine machine) {
        String nodeId = machine.getId();
        String otherId =
                NODE_IDS.get((NODE_IDS.indexOf(nodeId) + random.nextInt(1, NODE_IDS.size())) % NODE_IDS.size());
        int groupId = GROUP_IDS.get(random.nextInt(GROUP_IDS.size()));
        switch (random.nextInt(24)) {
            case 0 -> machine.crash();
            case 1 -> machine.losePower();
            case 2 -> machine.pause();
            case 3 -> scenario.network.isolate(nodeId);
            case 4 -> scenario.network.isolate(nodeId, otherId);
            case 5 -> scenario.network.blockLink(nodeId, otherId);
            case 6 -> scenario.network.resetConnection(nodeId, otherId, 200_000);
            case 7 -> machine.getDisk().setStalled(true);
            case 8 -> machine.setWorkerDelay(new DelayRange(1_000, 150_000));
            case 9 -> scenario.network.setWritable(nodeId, otherId, false);
            case 10, 11 ->
                scenario.network.setConditions(LinkConditions.createDefault()
                        .withLoss(random.nextDouble(0.2))
                        .withDuplication(random.nextDouble(0.1))
                        .withReordering(random.nextDouble(0.1), random.nextBoolean() ? 20_000 : 3 * SECOND));
            case 12, 13 -> {
                // A restart forgets the format, so moves run both with and without a pair.
                scenario.activateFormat4();
                drawGoal(groupId);
            }
            case 14 ->
                cluster.findLeader(groupId)
                        .ifPresent(node -> node.replication().getLog(groupId).transferLeadership(otherId));
            case 15 -> {
                NODE_IDS.forEach(id -> cluster.getMachine(id).losePower());
                cluster.startNodes();
            }
            case 16 -> scenario.getReplication(nodeId).setAvoidLeadership(random.nextBoolean());
            case 17, 18 -> scenario.network.heal();
            case 21 -> scenario.getReplication(nodeId).replaceLeader(groupId, otherId);
            case 20 -> setStateMachinesBlocked(nodeId, true);
            case 19 -> healMachine(nodeId);
            default -> NODE_IDS.forEach(this::healMachine);
        }
    }

    private void injectDiskFault(SimulatedMachine machine, SimulatedDisk.Backup backup) {
        if (random.nextBoolean()) {
            scenario.restartWithEmptyDisk(machine.getId());
            return;
        }
        machine.crash();
        machine.getDisk().restoreBackup(backup);
        healAll();
        simulation.runFor(SECOND);
    }

    private void healAll() {
        healAllExcept("");
    }

    private void healAllExcept(String faultyNodeId) {
        scenario.network.setConditions(LinkConditions.createDefault());
        List<String> nodeIds =
                NODE_IDS.stream().filter(nodeId -> !nodeId.equals(faultyNodeId)).toList();
        for (String nodeId : nodeIds) {
            for (String otherId : nodeIds) {
                scenario.network.unblockLink(nodeId, otherId);
                scenario.network.setWritable(nodeId, otherId, true);
            }
            healMachine(nodeId);
        }
    }

    private void healMachine(String nodeId) {
        SimulatedMachine machine = cluster.getMachine(nodeId);
        machine.getDisk().setStalled(false);
        machine.setWorkerDelay(new DelayRange(50, 1_000));
        machine.resume();
        setStateMachinesBlocked(nodeId, false);
        cluster.startNode(nodeId);
    }

    private void setStateMachinesBlocked(String nodeId, boolean blocked) {
        for (ReplicatedLog log : scenario.getReplication(nodeId).getLogs()) {
            HashingStateMachine stateMachine = scenario.getStateMachine(nodeId, log.getGroupId());
            stateMachine.acceptingEntries = !blocked || random.nextBoolean();
            stateMachine.compactionAllowed = !blocked || random.nextBoolean();
            stateMachine.readyForPromotion = !blocked || random.nextBoolean();
        }
    }

    private String drawNodeId() {
        return NODE_IDS.get(random.nextInt(NODE_IDS.size()));
    }

    /** Every node is a member of the negative group, as of the controller. */
    private Goal drawGoal(int groupId) {
        List<String> nodeIds = new ArrayList<>(NODE_IDS);
        Collections.shuffle(nodeIds, random);
        int voterCount = random.nextInt(4) == 0 ? 5 : 3;
        int memberCount = groupId < 0 ? 5 : Math.max(voterCount, random.nextInt(3, 5));
        var goal = new Goal(nodeIds.subList(0, voterCount), nodeIds.subList(voterCount, memberCount));
        goals.put(groupId, goal);
        return goal;
    }

    private void generateTraffic() {
        for (Node node : cluster.getActiveNodes()) {
            for (ReplicatedLog log : node.replication().getLogs()) {
                HashingStateMachine stateMachine = scenario.getStateMachine(node.getId(), log.getGroupId());
                Goal goal = goals.get(log.getGroupId());
                log.setDesiredMembers(goal.voterIds(), goal.learnerIds());
                while (log.canPropose() && random.nextBoolean()) {
                    stateMachine.proposePayload(scenario.createPayload());
                }
                if (random.nextInt(4) == 0) {
                    stateMachine.startRead();
                }
            }
        }
        if (trafficEnabled) {
            // The long gaps let groups go idle between faults.
            simulation.schedule(random.nextLong(random.nextInt(200) == 0 ? 2 * SECOND : 20_000), this::generateTraffic);
        }
    }

    private boolean hasConverged() {
        return cluster.areActiveNodesReady() && GROUP_IDS.stream().allMatch(this::hasReachedGoal);
    }

    private boolean hasReachedGoal(int groupId) {
        Goal goal = goals.get(groupId);
        for (String nodeId : NODE_IDS) {
            ReplicatedLog log = scenario.getReplication(nodeId).getLog(groupId);
            boolean desired =
                    goal.voterIds().contains(nodeId) || goal.learnerIds().contains(nodeId);
            if (desired ? log == null || !matchesGoal(log.getMembers(), goal) : log != null) {
                return false;
            }
        }
        return true;
    }

    private boolean matchesGoal(List<MemberStatus> members, Goal goal) {
        return members.size() == goal.voterIds().size() + goal.learnerIds().size()
                && members.stream()
                        .allMatch(member -> member.storageId() == scenario.getStorageId(member.nodeId())
                                && (member.voter() ? goal.voterIds() : goal.learnerIds()).contains(member.nodeId()));
    }

    private boolean isIdle(Node node) {
        return cluster.getMachine(node.getId()).getProcess().getMetrics().getValue("replication_active_groups") == 0
                && node.replication().getLogs().stream()
                        .allMatch(log -> scenario.getStateMachine(node.getId(), log.getGroupId()).lastIndex
                                == scenario.invariants.getHighestAppliedIndex(log.getGroupId()));
    }

    private void waitUntil(String property, BooleanSupplier condition) {
        long deadlineMicros = simulation.getNowMicros() + 30 * SECOND;
        while (!condition.getAsBoolean()) {
            if (simulation.getNowMicros() > deadlineMicros) {
                throw new AssertionError("seed %d: %s timed out at %d us%n%s"
                        .formatted(simulation.getSeed(), property, deadlineMicros, describeState()));
            }
            simulation.runFor(50_000);
        }
    }

    private String describeState() {
        var text = new StringBuilder(goals.toString());
        for (Node node : cluster.getActiveNodes()) {
            for (ReplicatedLog log : node.replication().getLogs()) {
                List<String> members = log.getMembers().stream()
                        .map(member -> member.nodeId()
                                + (member.voter() ? "" : ":learner")
                                + (member.storageId() == scenario.getStorageId(member.nodeId()) ? "" : ":replaced"))
                        .toList();
                text.append("%n%s group %d: term %d, leader %s, applied %d, last %d, caughtUp %b, %s"
                        .formatted(
                                node.getId(),
                                log.getGroupId(),
                                log.getTerm(),
                                node.replication().getLeaderId(log.getGroupId()),
                                log.getAppliedIndex(),
                                node.storage().openGroup(log.getGroupId()).getLastIndex(),
                                log.isCaughtUp(),
                                members));
            }
        }
        return text.toString();
    }
}
