package io.callswitch.shard.owner.proposal;

import io.callswitch.calls.ChangedCall;
import io.callswitch.calls.WireCall;
import io.callswitch.protocol.CallIds;
import io.callswitch.shard.state.CallRecord;
import io.callswitch.shard.state.CallTable;
import io.callswitch.shard.state.NewOutcome;
import io.callswitch.shard.state.WireEntry;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import org.jspecify.annotations.Nullable;

/**
 * An owner's entries in flight, and its view of the calls after them. An action rarely concerns a call with an entry in flight,
 * so one word rules that out, and the entries are indexed only when it does not.
 */
public final class ProposalQueue {
    private final CallTable appliedCalls;

    /** Each call after the last of its indexed entries. */
    private final Long2ObjectOpenHashMap<WireCall> calls = new Long2ObjectOpenHashMap<>(1);

    private final Long2LongOpenHashMap callNumbersByConference = new Long2LongOpenHashMap(1);

    /** The sum of the scope and the key of each indexed outcome. A collision only makes a command wait for a commit. */
    private final LongOpenHashSet outcomeHashes = new LongOpenHashSet(1);

    /** Has {@link #toBit} of each changed call and each outcome's key, since the queue was last empty. */
    private long filterBits;

    private @Nullable Proposal first;
    private @Nullable Proposal lastCommitted;
    private @Nullable Proposal lastIndexed;
    private @Nullable Proposal last;

    ProposalQueue(CallTable appliedCalls) {
        this.appliedCalls = appliedCalls;
    }

    /** The result is valid until the next entry is applied. */
    @Nullable
    WireCall findCall(long number) {
        if ((filterBits & toBit(number)) != 0) {
            updateIndexes();
            WireCall proposed = calls.get(number);
            if (proposed != null) {
                return proposed;
            }
        }
        CallRecord applied = appliedCalls.findCall(number);
        return applied == null ? null : applied.wrapState();
    }

    /** The same as {@link CallTable#resolveCallNumber}, after the entries in flight. */
    long resolveCallNumber(String targetId) {
        if (!CallIds.isConferenceId(targetId)) {
            return CallIds.parseCallNumber(targetId);
        }
        updateIndexes();
        long proposedNumber = callNumbersByConference.get(CallIds.parseCallNumber(targetId));
        return proposedNumber != 0 ? proposedNumber : appliedCalls.resolveCallNumber(targetId);
    }

    /** Returns whether an outcome with {@code key} may be in flight. {@code scope} is as in {@link NewOutcome#getScope}. */
    boolean mayHaveOutcome(long scope, long key) {
        if ((filterBits & toBit(key)) == 0) {
            return false;
        }
        updateIndexes();
        return outcomeHashes.contains(scope + key);
    }

    boolean hasOutcomeInAnyScope(long key) {
        for (Proposal proposal = first; proposal != null; proposal = proposal.next) {
            NewOutcome outcome = proposal.entry.getOutcome();
            if (outcome != null && outcome.key() == key) {
                return true;
            }
        }
        return false;
    }

    void addProposal(Proposal proposal) {
        if (last == null) {
            first = proposal;
        } else {
            last.next = proposal;
        }
        last = proposal;
        WireEntry entry = proposal.entry;
        for (int index = 0; index < entry.getChangeCount(); index++) {
            filterBits |= toBit(entry.getChange(index).number());
        }
        if (entry.getOutcome() != null) {
            filterBits |= toBit(entry.getOutcome().key());
        }
    }

    /** Marks the oldest uncommitted entry as committed and returns it, or returns null if there is none. */
    public @Nullable Proposal commitProposal() {
        Proposal proposal = lastCommitted == null ? first : lastCommitted.next;
        if (proposal == null) {
            return null;
        }
        lastCommitted = proposal;
        return proposal;
    }

    /** Removes the oldest entry if it is committed. The caller applies it. */
    public @Nullable Proposal pollCommitted() {
        return lastCommitted == null ? null : pollFirst();
    }

    /** Calls {@code callback} once every entry proposed so far is applied, or once the epoch ends. */
    void runAfterProposed(Proposal.Callback callback) {
        runAfter(last, callback);
    }

    /** Calls {@code callback} once every entry committed so far is applied. */
    void runAfterCommitted(Proposal.Callback callback) {
        runAfter(lastCommitted, callback);
    }

    public void abandonProposals() {
        for (Proposal proposal = pollFirst(); proposal != null; proposal = pollFirst()) {
            proposal.runCallbacks(false);
        }
    }

    private static void runAfter(@Nullable Proposal proposal, Proposal.Callback callback) {
        if (proposal == null) {
            callback.onFinished(true);
        } else {
            proposal.addCallback(callback);
        }
    }

    private @Nullable Proposal pollFirst() {
        Proposal proposal = first;
        if (proposal == null) {
            return null;
        }
        if (lastIndexed != null) {
            removeFromIndexes(proposal);
            lastIndexed = proposal.equals(lastIndexed) ? null : lastIndexed;
        }
        lastCommitted = proposal.equals(lastCommitted) ? null : lastCommitted;
        first = proposal.next;
        if (first == null) {
            last = null;
            filterBits = 0;
        }
        // A removed entry that the collector has promoted would otherwise keep all later ones alive.
        proposal.next = null;
        return proposal;
    }

    private void updateIndexes() {
        for (Proposal proposal = lastIndexed == null ? first : lastIndexed.next;
                proposal != null;
                proposal = proposal.next) {
            lastIndexed = proposal;
            for (ChangedCall change : proposal.changes) {
                WireCall call = change.call();
                calls.put(call.getNumber(), call);
                if (change.created() && call.isConference()) {
                    callNumbersByConference.put(CallIds.parseCallNumber(call.getConferenceId()), call.getNumber());
                }
            }
            NewOutcome outcome = proposal.entry.getOutcome();
            if (outcome != null) {
                outcomeHashes.add(outcome.getScope() + outcome.key());
            }
        }
    }

    private void removeFromIndexes(Proposal proposal) {
        for (ChangedCall change : proposal.changes) {
            WireCall call = change.call();
            // A later entry in flight has another instance.
            calls.remove(call.getNumber(), call);
            if (change.created() && call.isConference()) {
                callNumbersByConference.remove(CallIds.parseCallNumber(call.getConferenceId()), call.getNumber());
            }
        }
        NewOutcome outcome = proposal.entry.getOutcome();
        if (outcome != null) {
            outcomeHashes.remove(outcome.getScope() + outcome.key());
        }
    }

    private static long toBit(long value) {
        return 1L << (value & (Long.SIZE - 1));
    }
}
