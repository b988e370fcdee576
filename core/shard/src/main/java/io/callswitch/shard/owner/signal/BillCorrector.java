package io.callswitch.shard.owner.signal;

import io.callswitch.calls.Transition;
import io.callswitch.calls.correction.BillCorrections;
import io.callswitch.protocol.InstanceKey;
import io.callswitch.protocol.proto.Estimate;
import io.callswitch.protocol.proto.Leg;
import io.callswitch.protocol.proto.LegRecord;
import io.callswitch.protocol.proto.ProgressReport;
import io.callswitch.protocol.proto.ProgressRequest;
import io.callswitch.shard.owner.OwnerCounters.Name;
import io.callswitch.shard.owner.SwitchContext;
import io.callswitch.shard.owner.proposal.Proposer;
import io.callswitch.shard.owner.task.TaskQueue;
import io.callswitch.shard.state.EstimateTable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Asks the trunks for the records that a shard's estimates lack, and publishes the corrected bills. It asks only in response to a
 * periodic report, so an absent trunk costs nothing.
 *
 * <p><b>A leg is corrected at most once.</b> Only the entry with its hangup adds its estimate. The entry with the correction removes
 * it, and {@code Inquiry.finished} covers the time for which that entry is in flight. A new owner has applied every committed entry.
 *
 * <p><b>A correction has every missing signal.</b> A record is created after its request, which follows the commit of the hangup.
 * It has the leg's billed signals whether or not they were confirmed, and says if it has dropped any.
 */
public final class BillCorrector {
    /** With five reports a second, a shard corrects up to 160 actions a second for each instance. */
    private static final int MAX_REQUESTS_PER_REPORT = 32;

    private static final long REQUEST_INTERVAL_MICROS = 1_000_000;

    private final SwitchContext node;
    private final Proposer proposer;
    private final TaskQueue tasks;
    private final EstimateTable estimates;
    private final Map<String, Inquiry> inquiriesByKey = new HashMap<>();

    public BillCorrector(SwitchContext node, Proposer proposer, TaskQueue tasks) {
        this.node = node;
        this.proposer = proposer;
        this.tasks = tasks;
        this.estimates = proposer.getAppliedState().getEstimates();
    }

    /** Runs for each periodic report of {@code sender}. */
    public void requestRecords(InstanceKey sender) {
        inquiriesByKey.keySet().removeIf(key -> !estimates.containsKey(key));
        requestRecords(sender, sender);
        if (node.trunks().resolveInstance(sender.withId(InstanceKey.OLDEST)).equals(sender)) {
            requestRecords(sender, sender.withId(InstanceKey.OLDEST));
        }
    }

    private void requestRecords(InstanceKey sender, InstanceKey holder) {
        long nowMicros = node.getMonotonicMicros();
        int requestCount = 0;
        for (String key : estimates.getKeys(holder)) {
            Inquiry inquiry = inquiriesByKey.computeIfAbsent(key, _ -> new Inquiry());
            if (inquiry.finished || nowMicros < inquiry.nextRequestMicros.getOrDefault(sender, Long.MIN_VALUE)) {
                continue;
            }
            inquiry.nextRequestMicros.put(sender, nowMicros + REQUEST_INTERVAL_MICROS);
            var request = ProgressRequest.newBuilder()
                    .setRecordsRequested(true)
                    .setShard(proposer.getAppliedState().getShard())
                    .setCallId(key);
            listLegs(Objects.requireNonNull(estimates.findEstimate(key)), sender)
                    .forEach(leg -> request.addLegIds(leg.getLegId()));
            node.trunks().requestProgress(sender, request);
            if (++requestCount == MAX_REQUESTS_PER_REPORT) {
                return;
            }
        }
    }

    /** Handles the reply to a request of {@link #requestRecords}. If nothing can be proposed, the next request repeats it. */
    public void handleRecords(InstanceKey sender, ProgressReport report) {
        String key = report.getRequest().getCallId();
        Inquiry inquiry = inquiriesByKey.get(key);
        Estimate estimate = estimates.findEstimate(key);
        if (inquiry == null || inquiry.finished || estimate == null || !tasks.prepareProposal()) {
            return;
        }
        for (Leg leg : listLegs(estimate, sender)) {
            LegRecord legRecord = findRecord(leg, report);
            if (legRecord == null) {
                finishInquiry(key, inquiry);
                return;
            }
            // No later record of a leg that never had a phone would be more complete.
            if (!report.containsRecordsByLeg(leg.getLegId())
                    || BillCorrections.isComplete(estimate, leg.getLegId(), legRecord)) {
                inquiry.recordsByLegId.put(leg.getLegId(), legRecord);
            }
        }
        if (inquiry.recordsByLegId.size() == estimate.getUnconfirmedLegIdsCount()) {
            finishInquiry(key, inquiry);
            Transition corrections = BillCorrections.correctBills(estimate, inquiry.recordsByLegId, proposer);
            proposer.proposeEvents(corrections);
            corrections.changes().forEach(_ -> node.incrementCounter(Name.CORRECTED_BILLS));
        }
    }

    /** Returns null if the trunk has lost a signal that the estimate lacks, as by a restart. */
    private @Nullable LegRecord findRecord(Leg leg, ProgressReport report) {
        if (report.containsRecordsByLeg(leg.getLegId())) {
            LegRecord legRecord = report.getRecordsByLegOrThrow(leg.getLegId());
            return legRecord.getOmittedSignalSequence() <= leg.getLastSignalSequence() ? legRecord : null;
        }
        boolean neverHadPhone = leg.getLastSignalSequence() == 0
                && !leg.hasAdoption()
                && (leg.getInstanceId() == InstanceKey.UNASSIGNED
                        || leg.getInstanceId() == report.getInstanceId()
                        || proposer.getNowMicros() - report.getUptimeMicros() < leg.getCreatedAtMicros());
        return neverHadPhone ? LegRecord.getDefaultInstance() : null;
    }

    /** Lets the next entry remove the estimate. */
    private void finishInquiry(String key, Inquiry inquiry) {
        inquiry.finished = true;
        proposer.getCleanup().addFinishedEstimateKeys(key);
    }

    private List<Leg> listLegs(Estimate estimate, InstanceKey sender) {
        return BillCorrections.listUnconfirmedLegs(estimate).stream()
                .filter(leg -> node.trunks()
                        .resolveInstance(EstimateTable.getRecordHolder(leg))
                        .equals(sender))
                .toList();
    }

    /** What this owner has asked and received for one estimate. */
    private static final class Inquiry {
        final Map<InstanceKey, Long> nextRequestMicros = new HashMap<>();
        final Map<String, LegRecord> recordsByLegId = new HashMap<>();
        boolean finished;
    }
}
