package io.callswitch.shard.owner;

import com.google.protobuf.ByteString;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.wire.WireReader;
import io.callswitch.replication.LeaderView;
import io.callswitch.runtime.CycleEndTask;
import io.callswitch.runtime.Environment;
import io.callswitch.runtime.LatencyHistogram;
import io.callswitch.runtime.Metrics;
import io.callswitch.shard.admission.LoopAdmission;
import io.callswitch.shard.tenant.LoopLeases;
import java.util.Locale;

/** Counts the paths that a loop's shard owners take, and times their commits. */
@SuppressWarnings("EnumOrdinal") // The ordinals only index an array in memory.
public final class OwnerCounters {
    private final long[] counts = new long[Name.values().length];
    private final LatencyHistogram commitLatency;
    private final LoopAdmission admission;
    private final LoopLeases leases;
    private final LeaderView replication;
    private final CycleEndTask recordTask;

    /** The creation time and count of the committed events that {@link #commitLatency} does not have yet. */
    private long unrecordedTimeMicros;

    private int unrecordedEventCount;

    public OwnerCounters(
            Environment environment,
            LeaderView replication,
            LatencyHistogram commitLatency,
            LoopAdmission admission,
            LoopLeases leases) {
        this.leases = leases;
        this.admission = admission;
        this.commitLatency = commitLatency;
        this.replication = replication;
        this.recordTask = new CycleEndTask(environment.scheduler(), this::recordLatency);
        Metrics metrics = environment.metrics();

        for (Name name : Name.values()) {
            metrics.registerCounter(
                    "shard_" + name.name().toLowerCase(Locale.ROOT), name.help, () -> counts[name.ordinal()]);
        }
    }

    /** Records the commit of events that were created at {@code timeMicros}, as all of one round are. */
    void recordCommit(long timeMicros, int eventCount) {
        if (timeMicros != unrecordedTimeMicros) {
            recordLatency();
            unrecordedTimeMicros = timeMicros;
        }
        unrecordedEventCount += eventCount;
        recordTask.requestRun();
    }

    /** Charges the committed {@code eventBlock} of one entry to its tenant, which all of its events share. */
    void countEventBytes(ByteString eventBlock) {
        if (leases.hasTenants()) {
            WireReader events = WireReader.wrapContent(eventBlock);
            WireReader firstEvent = events.readRange(events.readRawVarint());
            firstEvent.readFieldsBefore(Event.TENANT_FIELD_NUMBER);
            leases.countEventBytes(firstEvent.readString(Event.TENANT_FIELD_NUMBER), eventBlock.size());
        }
    }

    private void recordLatency() {
        if (unrecordedEventCount > 0) {
            long latencyMicros = replication.getClusterTimeMicros() - unrecordedTimeMicros;
            commitLatency.recordDuration(latencyMicros, unrecordedEventCount);
            admission.recordCommit(latencyMicros, unrecordedEventCount);
            unrecordedEventCount = 0;
        }
    }

    public void incrementCounter(Name name) {
        counts[name.ordinal()]++;
    }

    public enum Name {
        ENTRIES("Entries that this node proposed."),
        REPEATED_COMMANDS("Commands that were answered with a stored outcome."),
        INHERITED_OUTCOMES("Commands that were answered with an outcome of the call's ancestor."),
        DEFERRED_COMMANDS("Commands that waited for an uncommitted entry or a running join."),
        QUOTA_REFUSALS("Actions that were refused at a backlog quota or an outcome cap."),
        QUEUE_OVERFLOWS("Tasks that found their queue full."),
        REPEATED_SIGNALS("Signals whose number was consumed already."),
        HELD_SIGNALS("Signals that waited for an earlier one."),
        FORWARDED_SIGNALS("Signals that followed their leg to another call."),
        LOCK_WAITS("Tasks that waited for a locked call."),
        LOCK_TIMEOUTS("Tasks that were refused because their call stayed locked."),
        RELEASE_WAITS("Times that a task waited for a trunk to deliver a leg's earlier signals."),
        JOINS_COMMITTED("Joins across shards that this node decided."),
        JOINS_ABORTED("Runs of a join across shards that ended with no decision."),
        JOINS_RESTARTED("Joins that wait-die restarted."),
        PRESUMED_ABORTS("Locks of transactions that were neither running nor decided."),
        JOIN_INQUIRIES("Questions to a coordinator about an old lock."),
        TIMER_EXPIRIES("Entries that a ring, gather or duration timer caused."),
        FALLBACKS("Fallbacks that started, because their call had no command."),
        LOST_LEG_ENTRIES("Entries that ended legs whose trunk timed out or restarted."),
        CORRECTED_BILLS("Estimated bills that were corrected after their trunk returned."),
        CALLS_LOST("Calls that were closed because a recovery lost some of their entries."),
        DIRECTIVE_RESENDS("Directives that were not acknowledged in time."),
        FOLLOWER_VOTES("Votes on joins that a follower sent from the coordinator's site."),
        PUBLICATION_REWINDS("Times that the feed asked for earlier events.");

        private final String help;

        Name(String help) {
            this.help = help;
        }
    }
}
