package io.callswitch.replication.recovery;

import io.callswitch.replication.peer.PeerExchange;
import io.callswitch.replication.peer.WitnessCheck;
import io.callswitch.replication.raft.RaftLog;
import io.callswitch.replication.raft.ReplicaHost;
import io.callswitch.runtime.Environment;
import io.callswitch.runtime.Worker;
import io.callswitch.storage.FileBinding;
import io.callswitch.storage.Storage;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Binds the data directory to its files, and keeps the replicas of a copied directory closed. A copy may be older than
 * its original. The witness check finds that only through a peer that is not as old, so a majority of copies could
 * elect leaders that reuse offsets and ids.
 *
 * <p>A copy opens once each of its groups was recovered or has a leader. No unconfirmed copy has voted for that leader,
 * so it holds every committed entry, and its heartbeats have passed through the local witness check.
 *
 * <p>A directory that the witness check has found outdated waits for the same condition, because until then it may hold a
 * group's last replica. It then keeps only what a recovery needs, and continues under a new storage id.
 */
final class CopyCheck {
    private static final Logger LOGGER = LoggerFactory.getLogger(CopyCheck.class);
    private static final long POLL_INTERVAL_MICROS = 100_000;
    private static final long RENEWAL_INTERVAL_MICROS = 60_000_000;

    private final Environment environment;
    private final Storage storage;
    private final RecoveryState state;
    private final ReplicaHost host;
    private final PeerExchange exchange;
    private final Worker worker;

    CopyCheck(Environment environment, Storage storage, RecoveryState state, ReplicaHost host) {
        this.environment = environment;
        this.storage = storage;
        this.state = state;
        this.host = host;
        this.exchange = host.getExchange();
        this.worker = environment.scheduler().createWorker("binding");
    }

    void start() {

        if (state.isUnconfirmedCopy()) {
            LOGGER.warn(
                    "The data directory of {} is a copy. Its replicas stay closed until each of its groups has a"
                            + " leader. If other directories are copies too, run 'callswitch recover'.",
                    environment.nodeId());
        }
        checkDirectory();
    }

    void confirmCopy() {
        LOGGER.info("{} opens the replicas of its copied data directory", environment.nodeId());

        state.confirmCopy();
        host.refreshReplicas();
    }

    private void checkDirectory() {
        List<Integer> groupIds = ReplicaHost.getStoredGroupIds(storage);
        if (state.isUnconfirmedCopy()
                && groupIds.stream().allMatch(groupId -> isLed(groupId) || isSuperseded(groupId))) {
            if (state.isOutdated()) {
                discardOutdatedReplicas(groupIds);
            } else if (exchange.isStarted()) {
                confirmCopy();
            }
        }
        if (exchange.isStarted() && !state.isUnconfirmedCopy()) {
            // The seeds must be durable first, or a restart would open the replicas that they supersede.
            storage.runAfterSync(this::renewBinding);
        } else {
            environment.scheduler().schedule(POLL_INTERVAL_MICROS, this::checkDirectory);
        }
    }

    private void discardOutdatedReplicas(List<Integer> groupIds) {
        WitnessCheck witnessCheck = exchange.getWitnessCheck();
        if (witnessCheck.canQuarantineStorage() && groupIds.stream().allMatch(this::isLed)) {
            witnessCheck.quarantineStorage(state.getRollbackReason());
        } else if (exchange.isStarted()) {
            LOGGER.warn("{}. It continues under a new storage id.", state.getRollbackReason());
            state.replaceOutdatedStorageId();
            for (int groupId : groupIds) {
                witnessCheck.removeGroup(groupId);
                if (!isSuperseded(groupId)) {
                    new RaftLog(groupId, storage.openGroup(groupId)).clear();
                }
            }
            host.refreshReplicas();
            exchange.getDirectory().sendAnnouncement();
        }
    }

    private boolean isLed(int groupId) {
        return exchange.getDirectory().getLeaderId(groupId) != null;
    }

    private boolean isSuperseded(int groupId) {
        return !state.isCurrent(groupId, new RaftLog(groupId, storage.openGroup(groupId)).getTerm());
    }

    /** With a new binding, an earlier one is a copy even if it is restored over the existing files. */
    private void renewBinding() {
        worker.execute(
                () -> FileBinding.renewBinding(environment.disk()),
                () -> environment.scheduler().schedule(RENEWAL_INTERVAL_MICROS, this::renewBinding));
    }
}
