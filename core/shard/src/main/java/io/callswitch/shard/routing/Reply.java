package io.callswitch.shard.routing;

import io.callswitch.protocol.Problem;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.shard.proto.CallRead;

/** The only reply to one attempt, except that {@link Queued} may precede it. */
public sealed interface Reply {
    Reply SIGNAL_SAVED = new SignalSaved();
    Reply INTERRUPTED = new Interrupted();
    Reply QUEUED = new Queued();
    Reply SERVING = new Serving();

    /** A command has taken effect. */
    record Succeeded(CommandResult result) implements Reply {}

    /** The request was rejected or refused. */
    record Failed(Problem problem) implements Reply {}

    /** Answers a read. */
    record Read(CallRead read) implements Reply {}

    /**
     * The attempt had no effect, because the signal's leg moved to the call {@code callId} of another shard, because the command follows its call or leg there, or because that call stores the command's outcome.
     *
     * @param appliedVersion the version of a posted signal's {@code sequence}, which only the addressed call can derive, or 0
     */
    record Forward(String callId, long appliedVersion) implements Reply {}

    /** The attempt had no effect, because the node does not serve the shard. {@code leaderId} is empty if it knows none. */
    record Redirect(String leaderId) implements Reply {}

    /** Confirms a signal. */
    record SignalSaved() implements Reply {}

    /** A trunk's signal had no effect, because another instance has or had its leg, under {@code epoch}. */
    record Fenced(long epoch) implements Reply {}

    /** The attempt was proposed, and the leadership ended before it was applied. */
    record Interrupted() implements Reply {}

    /** The attempt waits behind a long queue of its sender. */
    record Queued() implements Reply {}

    /** Answers a probe. */
    record Serving() implements Reply {}
}
