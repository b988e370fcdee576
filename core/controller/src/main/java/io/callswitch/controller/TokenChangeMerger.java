package io.callswitch.controller;

import io.callswitch.controller.proto.ControllerChange;
import io.callswitch.controller.proto.ControllerState;
import io.callswitch.protocol.proto.Scope;
import io.callswitch.protocol.proto.TokenRecord;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * On the controller's leader, combines many nodes' changes of tokens into one. With compare-and-set alone, one node wins each version, and
 * the slower ones time out.
 *
 * <p><b>A merged change needs no current base.</b> It only adds tokens, or revokes ones without the admin scope, so it cannot remove the last admin.
 * The limit on tokens and their tenants are checked here again.
 *
 * <p><b>A delayed copy cannot restore a revoked token.</b> A token is added only if it was absent at the change's base version, and no token has
 * disappeared since. The merged change is itself a compare-and-set on the state against which that was checked.
 */
final class TokenChangeMerger {
    /** Each node has one change in progress, so a later one replaces its previous one. */
    private final Map<String, ControllerChange> changesByNodeId = new LinkedHashMap<>();

    private ControllerState state = ControllerState.getDefaultInstance();

    /** No token has disappeared after this version. */
    private long lastRevocationVersion;

    /** Returns whether {@code change}, which was computed from {@code base}, has an effect and may be merged. */
    static boolean isMergeable(ControllerChange change, ControllerState base) {
        return changesOnlyTokens(change)
                && change.getAddedTokensCount() + change.getRevokedTokenIdsCount() > 0
                && base.getTokensList().stream()
                        .filter(token -> token.getScopesList().contains(Scope.ADMIN))
                        .noneMatch(token -> change.getRevokedTokenIdsList().contains(token.getTokenId()));
    }

    private static boolean changesOnlyTokens(ControllerChange change) {
        return change.toBuilder()
                .clearBaseVersion()
                .clearChangeId()
                .clearAddedTokens()
                .clearRevokedTokenIds()
                .build()
                .equals(ControllerChange.getDefaultInstance());
    }

    /** Returns whether {@code state}, with {@code otherAddedCount} more tokens, can take those of {@code change}. */
    static boolean canAddTokens(ControllerState state, int otherAddedCount, ControllerChange change) {
        return state.getTokensCount() + otherAddedCount + change.getAddedTokensCount() <= ClusterAdmin.MAX_TOKEN_COUNT
                && change.getAddedTokensList().stream()
                        .allMatch(token -> TenantRegistry.hasTenant(state, token.getTenant()));
    }

    /** Returns whether {@code state} has the whole effect of the mergeable {@code change}. */
    static boolean isApplied(ControllerChange change, ControllerState state) {
        Set<String> tokenIds = collectTokenIds(state);
        return change.getAddedTokensList().stream().allMatch(token -> tokenIds.contains(token.getTokenId()))
                && change.getRevokedTokenIdsList().stream().noneMatch(tokenIds::contains);
    }

    /** A skipped version may have added and revoked a token. */
    void onStateChanged(ControllerState next) {
        if (next.getVersion() != state.getVersion() + 1
                || !collectTokenIds(next).containsAll(collectTokenIds(state))) {
            lastRevocationVersion = next.getVersion();
        }
        state = next;
    }

    void addChange(String nodeId, ControllerChange change) {
        changesByNodeId.put(nodeId, change);
    }

    /** Returns what the waiting changes still lack, or null. Their nodes resend those that do not take effect. */
    ControllerChange.@Nullable Builder takeMergedChange() {
        if (changesByNodeId.isEmpty()) {
            return null;
        }
        Set<String> tokenIds = collectTokenIds(state);
        List<TokenRecord> addedTokens = new ArrayList<>();
        List<String> revokedIds = new ArrayList<>();
        for (ControllerChange change : changesByNodeId.values()) {
            boolean canAdd = change.getBaseVersion() >= lastRevocationVersion
                    && change.getBaseVersion() <= state.getVersion()
                    && canAddTokens(state, addedTokens.size(), change);
            if (change.getAddedTokensCount() == 0 || canAdd) {
                change.getAddedTokensList().stream()
                        .filter(token -> tokenIds.add(token.getTokenId()))
                        .forEach(addedTokens::add);
                change.getRevokedTokenIdsList().stream()
                        .filter(tokenIds::contains)
                        .forEach(revokedIds::add);
            }
        }
        changesByNodeId.clear();
        return addedTokens.isEmpty() && revokedIds.isEmpty()
                ? null
                : ControllerChange.newBuilder()
                        .setBaseVersion(state.getVersion())
                        .addAllAddedTokens(addedTokens)
                        .addAllRevokedTokenIds(revokedIds);
    }

    private static Set<String> collectTokenIds(ControllerState state) {
        return state.getTokensList().stream()
                .map(TokenRecord::getTokenId)
                .collect(Collectors.toCollection(HashSet::new));
    }
}
