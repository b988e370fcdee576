package io.callswitch.simulation.cluster;

import static io.callswitch.simulation.cluster.SimulationSettings.SECOND_MICROS;

import io.callswitch.assembly.Genesis;
import io.callswitch.assembly.Node;
import io.callswitch.checker.Checker;
import io.callswitch.checker.CheckerSettings;
import io.callswitch.checker.Verdict;
import io.callswitch.feed.Feed;
import io.callswitch.protocol.Tenants;
import io.callswitch.protocol.proto.ClusterNode;
import io.callswitch.protocol.proto.Role;
import io.callswitch.protocol.proto.TenantRecord;
import io.callswitch.replication.ReplicatedLog;
import io.callswitch.runtime.Scheduler;
import io.callswitch.testkit.SimulatedProcess;
import io.callswitch.testkit.SimulatedSites;
import io.callswitch.testkit.Simulation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** A new cluster of production nodes in a {@link Simulation}, with the checker that judges it. */
public final class SimulatedCluster {
    private static final long POLL_INTERVAL_MICROS = 5_000;
    private static final long PROGRESS_TIMEOUT_MICROS = 60 * SECOND_MICROS;
    private static final int CHECKER_WINDOW = 1 << 16;

    private final Simulation simulation;
    private final int shardCount;
    private final SimulationSettings settings;
    private final Checker checker =
            new Checker(new CheckerSettings(CHECKER_WINDOW, CHECKER_WINDOW, CHECKER_WINDOW, CHECKER_WINDOW));
    private final FeedHistory history = new FeedHistory(checker);
    private final List<SimulatedNode> nodes = new ArrayList<>();
    private final Map<Role, Integer> nodeCountsByFirstRole = new EnumMap<>(Role.class);
    private final List<String> trace = new ArrayList<>();
    private final List<String> tenants = new ArrayList<>(List.of(Tenants.DEFAULT));

    /** Writes the genesis records and starts every node. */
    public SimulatedCluster(Simulation simulation, ClusterLayout layout, SimulationSettings settings) {
        this.simulation = simulation;
        this.shardCount = layout.shardCount();
        this.settings = settings;
        layout.roundTrips()
                .forEach(roundTrip ->
                        getSites().setRoundTrip(roundTrip.firstSite(), roundTrip.secondSite(), roundTrip.micros()));
        layout.members().forEach(member -> addNode(member.roles(), member.site()));
        var genesis =
                new Genesis(nodes.stream().map(SimulatedNode::getMember).toList(), shardCount, List.of(), getRandom());
        nodes.forEach(node -> genesis.writeNode(
                node.getId(), node.getMachine().getDisk(), settings.node().storage()));
        nodes.forEach(SimulatedNode::startIfStopped);
        addTrace("start " + nodes + " with " + shardCount + " shards");
        layout.roundTrips().forEach(roundTrip -> addTrace(roundTrip.toString()));
        getSites().getNames().forEach(site -> addTrace("site " + site + " has " + getNodes(site)));
    }

    public Simulation getSimulation() {
        return simulation;
    }

    public RandomGenerator getRandom() {
        return simulation.getRandom();
    }

    public <T> T pickRandom(List<T> values) {
        return values.get(getRandom().nextInt(values.size()));
    }

    public SimulationSettings getSettings() {
        return settings;
    }

    public int getShardCount() {
        return shardCount;
    }

    public Checker getChecker() {
        return checker;
    }

    public FeedHistory getHistory() {
        return history;
    }

    public List<SimulatedNode> getNodes() {
        return Collections.unmodifiableList(nodes);
    }

    public List<SimulatedNode> getNodes(Role role) {
        return nodes.stream().filter(node -> node.hasRole(role)).toList();
    }

    public List<SimulatedNode> getNodes(String site) {
        return nodes.stream().filter(node -> node.getSite().equals(site)).toList();
    }

    public SimulatedSites getSites() {
        return simulation.getNetwork().getSites();
    }

    public boolean hasSites() {
        return getSites().getNames().size() > 1;
    }

    public List<String> getOtherSites(String site) {
        return getSites().getNames().stream().filter(name -> !name.equals(site)).toList();
    }

    /** Returns every tenant, starting with the default one. */
    public List<String> getTenants() {
        return Collections.unmodifiableList(tenants);
    }

    public boolean hasTenants() {
        return tenants.size() > 1;
    }

    /** Creates {@code tenant}, and runs until every node knows it. */
    public void addTenant(TenantRecord tenant) {
        runUntilReady();
        addTrace("add tenant " + tenant.getId());
        nodes.getFirst()
                .execute(node -> node.getController().getAdmin().putTenant(tenant, /* mayRestore= */ false, _ -> {}));
        runUntil(
                () -> nodes.stream()
                        .map(SimulatedNode::findNode)
                        .allMatch(node -> node != null
                                && node.getController().getTenants().containsKey(tenant.getId())),
                () -> "every node knows tenant " + tenant.getId());
        tenants.add(tenant.getId());
    }

    /** Returns a random site, or the empty string in a cluster without sites. */
    public String drawSite() {
        return hasSites() ? pickRandom(getSites().getNames()) : "";
    }

    /** Adds a stopped node with an empty disk. The controller learns of it only from an operator. */
    public SimulatedNode addNode(List<Role> roles, String site) {
        Role firstRole = roles.getFirst();
        String id = firstRole.name().toLowerCase(Locale.ROOT) + "-"
                + nodeCountsByFirstRole.merge(firstRole, 1, Integer::sum);
        ClusterNode member = ClusterNode.newBuilder()
                .setId(id)
                .addAllRoles(roles)
                .setPeerAddress(id + ":1")
                .setSite(site)
                .build();
        if (!site.isEmpty()) {
            getSites().assignMachines(site, id);
        }
        var node = new SimulatedNode(member, simulation.addMachine(id), process -> createNode(process, roles));
        nodes.add(node);
        return node;
    }

    /** Stops a node for good, after the controller has removed it. */
    public void discardNode(SimulatedNode node) {
        nodes.remove(node);
        node.getMachine().crash();
    }

    public boolean isReady() {
        return nodes.stream().allMatch(SimulatedNode::isReady);
    }

    public void runUntilReady() {
        runUntil(this::isReady, () -> "every node is ready");
    }

    /** Runs until no site holds half of the voters of a group, in the view of any replica. */
    public void runUntilSpreadOverSites() {
        runUntil(
                () -> nodes.stream()
                        .map(SimulatedNode::findNode)
                        .allMatch(node -> node != null
                                && node.getReplication().getLogs().stream().allMatch(this::isSpreadOverSites)),
                () -> "every group has a majority without any one site");
    }

    /** Runs until {@code condition} holds, and fails with {@code description} after a simulated minute. */
    public void runUntil(BooleanSupplier condition, Supplier<String> description) {
        long deadlineMicros = simulation.getNowMicros() + PROGRESS_TIMEOUT_MICROS;
        while (!condition.getAsBoolean()) {
            if (simulation.getNowMicros() >= deadlineMicros) {
                throw new AssertionError("Timed out waiting until " + description.get());
            }
            simulation.runFor(POLL_INTERVAL_MICROS);
        }
    }

    /** Runs until every confirmed action has its events, and every consumer has received them. */
    public void runUntilDelivered() {
        runUntil(
                checker::hasAllConfirmedEvents,
                () -> "the feed has every confirmed event, and corrections for " + checker.listUncorrectedLegIds());
        long endOffset = history.getEndOffset();
        runUntil(() -> checker.hasDeliveredThrough(endOffset), () -> "every consumer has reached offset " + endOffset);
    }

    /** Completes the delivery, ends the checker's history, and fails on any violation. */
    public Verdict verifyPromises() {
        runUntilDelivered();
        runUntil(
                () -> checker.hasDeliveredThrough(history.getEndOffset()),
                () -> "every consumer has reached the end of the feed");
        Verdict verdict = checker.finish();
        if (!verdict.isValid()) {
            throw new AssertionError(verdict.examples().getFirst());
        }
        return verdict;
    }

    /** Records a step of the run, with the simulated time. */
    public void addTrace(String step) {
        trace.add(String.format(Locale.ROOT, "%10.6f %s", (double) simulation.getNowMicros() / SECOND_MICROS, step));
    }

    /** Returns the recorded steps, followed by the current state of every node. */
    public List<String> describeRun() {
        var lines = new ArrayList<>(trace);
        nodes.forEach(node -> lines.add(node.describeState()));
        return lines;
    }

    private boolean isSpreadOverSites(ReplicatedLog log) {
        List<String> voterSites = log.getMembers().stream()
                .filter(member -> member.voter())
                .map(member -> getSites().getSite(member.nodeId()))
                .toList();
        return voterSites.stream().allMatch(site -> 2 * Collections.frequency(voterSites, site) < voterSites.size());
    }

    private Node createNode(SimulatedProcess process, List<Role> roles) {
        List<Scheduler> deliverySchedulers = roles.contains(Role.GATEWAY)
                ? List.of(process.createScheduler(), process.createScheduler())
                : List.of();
        var node = new Node(
                process.getEnvironment(), "simulation", roles, settings.cluster(), settings.node(), deliverySchedulers);
        Feed feed = node.getFeed();
        if (feed != null) {
            feed.addListener(history);
        }
        return node;
    }
}
