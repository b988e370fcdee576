package io.callswitch.controller;

import com.google.protobuf.ByteString;
import io.callswitch.controller.proto.ControllerChange;
import io.callswitch.controller.proto.ControllerState;
import io.callswitch.controller.proto.Topology;
import io.callswitch.replication.StateMachine;
import io.callswitch.runtime.Messages;
import io.callswitch.storage.Storage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * The newest committed controller state that this node knows. A copy is kept outside the log, so that a node that
 * restarts while the controller has no majority still has its peers and tokens.
 */
final class ControllerReplica {
    static final String STORAGE_KEY = "controller";

    private final Storage storage;
    private final List<Runnable> listeners = new ArrayList<>();
    private ControllerState state = ControllerState.getDefaultInstance();
    private long lastChangeId;
    private boolean removed;

    ControllerReplica(Storage storage) {
        this.storage = storage;
    }

    static ControllerState applyChange(ControllerState state, ControllerChange change) {
        if (change.hasRecoveredState()) {
            return change.getRecoveredState().getVersion() > state.getVersion() ? change.getRecoveredState() : state;
        }
        if (change.getBaseVersion() != state.getVersion()) {
            return state;
        }
        ControllerState.Builder result =
                state.toBuilder().setVersion(state.getVersion() + 1).clearTokens();
        result.clearSettings()
                .addAllSettings(SettingsRegistry.mergeValues(state.getSettingsList(), change.getSettingsList()));
        result.clearTrunks().addAllTrunks(TrunkRegistry.applyChange(state, change));
        result.clearTenants().addAllTenants(TenantRegistry.applyChange(state, change));
        result.setActiveFormat(Math.max(state.getActiveFormat(), change.getActiveFormat()));
        if (change.hasTopology()) {
            result.setTopology(change.getTopology());
        }
        state.getTokensList().stream()
                .filter(token -> !change.getRevokedTokenIdsList().contains(token.getTokenId()))
                .forEach(result::addTokens);
        return result.addAllTokens(change.getAddedTokensList()).build();
    }

    /** Returns the state, which has version 0 until the disk has passed its witness check. */
    ControllerState getState() {
        return state;
    }

    Topology getTopology() {
        return state.getTopology();
    }

    /** Returns the id of the change that produced the state, or 0 if the state came from a snapshot. */
    long getLastChangeId() {
        return lastChangeId;
    }

    /** Returns whether the controller has dropped this node, which then receives no further state. */
    boolean isRemoved() {
        return removed;
    }

    ControllerState readStoredState() {
        return Messages.parseMessage(
                ControllerState.parser(), storage.getValues().getOrDefault(STORAGE_KEY, ByteString.EMPTY));
    }

    void publishStoredState() {
        publishState(readStoredState(), 0);
    }

    /** Adopts a state that another node has applied, if it is newer. */
    void publishPeerState(ControllerState peerState) {
        publishState(peerState, 0);
    }

    void addListener(Runnable listener) {
        listeners.add(listener);
    }

    StateMachine createStateMachine() {
        removed = false;
        publishStoredState();
        return new ControllerStateMachine();
    }

    private void publishState(ControllerState candidate, long changeId) {
        if (candidate.getVersion() > state.getVersion()) {
            state = candidate;
            lastChangeId = changeId;
            storage.putValue(STORAGE_KEY, candidate.toByteString());
            storage.runAfterSync(() -> {});
            listeners.forEach(Runnable::run);
        }
    }

    private final class ControllerStateMachine implements StateMachine {
        private ControllerState appliedState = ControllerState.getDefaultInstance();

        @Override
        public void applyEntry(long index, long term, ByteString payload) {
            ControllerChange change = Messages.parseKnownMessage(ControllerChange.parser(), payload);
            appliedState = applyChange(appliedState, change);
            publishState(appliedState, change.getChangeId());
        }

        @Override
        public Supplier<ByteString> captureSnapshot() {
            return appliedState::toByteString;
        }

        @Override
        public void restoreSnapshot(long index, ByteString content) {
            appliedState = Messages.parseKnownMessage(ControllerState.parser(), content);
            publishState(appliedState, 0);
        }

        @Override
        public void onRemoved() {
            removed = true;
        }

        @Override
        public boolean needsImmediateCommits() {
            return true;
        }
    }
}
