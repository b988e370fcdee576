package io.callswitch.replication.raft;

import io.callswitch.replication.ReplicatedLog;
import io.callswitch.replication.ReplicationSettings;
import io.callswitch.replication.StateMachine;
import io.callswitch.replication.message.Append;
import io.callswitch.replication.message.AppendReply;
import io.callswitch.replication.message.EncodedMessage;
import io.callswitch.replication.message.MessageView;
import io.callswitch.replication.peer.Liveness;
import io.callswitch.replication.peer.Peer;
import io.callswitch.replication.peer.PeerExchange;
import io.callswitch.replication.peer.RecoveryGossip;
import io.callswitch.replication.peer.WitnessCheck;
import io.callswitch.replication.proto.GroupMessage;
import io.callswitch.replication.proto.GroupVoters;
import io.callswitch.replication.proto.RemovalReply;
import io.callswitch.runtime.CycleEndTask;
import io.callswitch.runtime.Environment;
import io.callswitch.storage.Storage;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Opens and drops the replicas of one node, and routes messages to them. */
public final class ReplicaHost implements PeerExchange.Listener {
    private final PeerExchange exchange;
    private final NodeContext node;
    private final CycleEndTask membersTask;
    private final ReplicaGate gate;
    private final Int2ObjectMap<Replica> replicasById = new Int2ObjectOpenHashMap<>();
    private final List<GroupVoters> committedVotersAtStart = new ArrayList<>();
    private List<Replica> replicas = List.of();
    private StateMachine.@Nullable Factory factory;
    private boolean refreshPending;

    public ReplicaHost(
            Environment environment,
            Storage storage,
            ReplicationSettings settings,
            Policies policies,
            ReplicaGate gate,
            RecoveryGossip gossip) {
        this.exchange = new PeerExchange(environment, storage, settings.timing(), gossip, this);
        this.node = new NodeContext(environment, storage, settings, exchange, policies);
        this.gate = gate;
        this.membersTask = new CycleEndTask(environment.scheduler(), this::publishMembers);
    }

    public void start(StateMachine.Factory stateMachineFactory) {
        factory = stateMachineFactory;
        List<GroupVoters> voters = new ArrayList<>();
        List<Liveness.Group> members = new ArrayList<>();
        for (int groupId : getStoredGroupIds(node.storage)) {
            RaftLog log = loadLog(groupId);
            if (gate.isCurrent(groupId, log.getTerm())) {
                voters.add(log.describeVotersAt(log.getMembersIndex()));
                committedVotersAtStart.add(log.describeVotersAt(log.getCommitIndex()));
                members.add(new Liveness.Group(log.getMembers().getAll(), /* hasTimeCriticalLearners= */ false));
            }
        }
        exchange.getLiveness().setGroupMembers(members);
        exchange.start(voters, () -> {
            node.storage.setCompactionListener(this::requestSnapshot);
            refreshReplicas();
            membersTask.requestRun();
        });
        node.scheduler.scheduleRepeating(node.settings.timing().tickMicros(), this::onTick);
    }

    /** Returns the groups of which {@code storage} holds entries or a snapshot. */
    public static List<Integer> getStoredGroupIds(Storage storage) {
        return storage.getGroupIds().stream()
                .filter(groupId -> storage.openGroup(groupId).getLastIndex() > 0)
                .toList();
    }

    public PeerExchange getExchange() {
        return exchange;
    }

    public @Nullable ReplicatedLog getLog(int groupId) {
        return replicasById.get(groupId);
    }

    /** Returns the replicas by ascending group id. A later change does not affect the returned list. */
    public List<? extends ReplicatedLog> getLogs() {
        return replicas;
    }

    /** Campaigns with no pre-vote, if the local replica is a voter that follows {@code leaderId}. */
    public void replaceLeader(int groupId, String leaderId) {
        Replica replica = replicasById.get(groupId);
        if (replica != null
                && node.peers.getOrAddPeer(leaderId).leadsGroup(groupId, replica.getTerm())
                && replica.isCaughtUp()
                && replica.canCampaign()) {
            replica.becomeLeaderless().startVote(/* byTransfer= */ false);
        }
    }

    @Override
    public void onGroupMessage(Peer sender, MessageView message) {
        int groupId = message.getGroupId();
        Replica replica = replicasById.get(groupId);
        if (!gate.canOpenReplicas()
                || !gate.isCurrent(groupId, message.getTerm())
                || (replica == null ? !exchange.getWitnessCheck().isVerified(groupId) : replica.isClosed())) {
            return;
        }
        if (replica != null) {
            replica.handleMessage(sender, message);
            if (replica.isClosed()) {
                dropReplica(replica);
            }
        } else if (message instanceof EncodedMessage encoded
                && encoded.parseMessage().hasRemoval()) {
            node.outbox.sendMessage(
                    sender,
                    GroupMessage.newBuilder()
                            .setGroupId(groupId)
                            .setTerm(message.getTerm())
                            .setRemovalReply(RemovalReply.getDefaultInstance())
                            .build());
        } else if (opensReplica(message)) {
            Replica opened = openForLeader(groupId, message.getTerm());
            if (opened != null) {
                opened.handleMessage(sender, message);
            }
        }
    }

    private static boolean opensReplica(MessageView message) {
        return switch (message) {
            case Append append -> !append.isRelayed();
            case AppendReply _ -> false;
            case EncodedMessage encoded -> encoded.parseMessage().hasSnapshotChunk();
        };
    }

    /** Opens a replica for a leader of {@code term}, unless this node was removed in a later term. */
    private @Nullable Replica openForLeader(int groupId, long term) {
        RaftLog log = loadLog(groupId);
        if (!gate.isCurrent(groupId, log.getTerm())) {
            log.clear();
            log = loadLog(groupId);
        }
        return term >= log.getRemovalPosition().term() ? openReplica(groupId, log) : null;
    }

    @Override
    public List<GroupVoters> getCommittedVoters() {
        if (!exchange.isStarted()) {
            return committedVotersAtStart;
        }
        return replicas.stream()
                .filter(replica -> !replica.isClosed())
                .map(replica ->
                        replica.getLog().describeVotersAt(replica.getLog().getCommitIndex()))
                .toList();
    }

    @Override
    public void onPeersChanged() {
        replicas.forEach(Replica::onPeersChanged);
    }

    @Override
    public void onGroupVerified() {
        refreshReplicas();
    }

    @Override
    public boolean hasGroups() {
        return exchange.isStarted() ? !replicas.isEmpty() : !committedVotersAtStart.isEmpty();
    }

    /** Closes the replicas of earlier generations, and opens the stored replicas that the gate admits. */
    public void refreshReplicas() {
        refreshPending = false;
        if (!exchange.isStarted() || !gate.canOpenReplicas()) {
            return;
        }
        replicas.forEach(this::closeIfSuperseded);
        WitnessCheck witnessCheck = exchange.getWitnessCheck();
        getStoredGroupIds(node.storage).stream()
                .filter(groupId -> !witnessCheck.isVerified(groupId)
                        && !gate.isCurrent(groupId, loadLog(groupId).getTerm()))
                .forEach(witnessCheck::removeGroup);
        gate.seedLogs(groupId -> !replicasById.containsKey(groupId));
        for (int groupId : getStoredGroupIds(node.storage)) {
            if (!replicasById.containsKey(groupId) && witnessCheck.isVerified(groupId)) {
                RaftLog log = loadLog(groupId);
                if (gate.isCurrent(groupId, log.getTerm())) {
                    openReplica(groupId, log);
                }
            }
        }
    }

    private void closeIfSuperseded(Replica replica) {
        if (gate.isCurrent(replica.getGroupId(), replica.getTerm())) {
            return;
        }
        replica.close();
        if (replica.getLog().isSavingSnapshot()) {
            refreshPending = true;
        } else {
            dropReplica(replica);
        }
    }

    private void dropReplica(Replica replica) {
        replicasById.remove(replica.getGroupId());
        updateReplicas();
        replica.getStateMachine().onRemoved();
    }

    private void onTick() {
        exchange.onTick();
        if (refreshPending) {
            refreshReplicas();
        }
        if (node.health.isDiskStalled()) {
            // The leaders of idle groups step down too.
            replicas.forEach(Replica::requestTicks);
        }
        node.replicaScheduler.onTick();
    }

    private void requestSnapshot(int groupId) {
        Replica replica = replicasById.get(groupId);
        if (replica != null) {
            replica.requestSnapshot();
        }
    }

    private RaftLog loadLog(int groupId) {
        return new RaftLog(groupId, node.storage.openGroup(groupId));
    }

    private Replica openReplica(int groupId, RaftLog log) {
        var replica = new Replica(node, groupId, log, membersTask::requestRun);
        replicasById.put(groupId, replica);
        updateReplicas();
        replica.start(Objects.requireNonNull(factory));
        return replica;
    }

    private void updateReplicas() {
        node.replicaCount = replicasById.size();
        replicas = replicasById.values().stream()
                .sorted(Comparator.comparingInt(Replica::getGroupId))
                .toList();
        membersTask.requestRun();
    }

    private void publishMembers() {
        exchange.getLiveness()
                .setGroupMembers(replicas.stream()
                        .map(replica -> new Liveness.Group(
                                replica.getLog().getMembers().getAll(),
                                replica.getStateMachine().hasTimeCriticalLearners()))
                        .toList());
    }
}
