package io.callswitch.shard.loop;

import io.callswitch.runtime.Mailbox;
import io.callswitch.runtime.Scheduler;
import java.util.function.Consumer;

/**
 * The two mailboxes between the core thread and one shard loop. Everything that passes between them keeps its order, so a loop sees
 * the commits, messages and changes of the core thread in the order in which they happened, only later.
 */
public final class LoopLink {
    private final Scheduler core;
    private final Scheduler loop;
    private final Mailbox toLoop;
    private final Mailbox toCore;
    private final PendingBytes unappliedBytes = new PendingBytes();

    private final PayloadBuffers payloadBuffers = new PayloadBuffers(this);
    private int unansweredTickCount;

    public LoopLink(Scheduler core, Scheduler loop) {
        this.core = core;
        this.loop = loop;
        this.toLoop = new Mailbox(core, loop);
        this.toCore = new Mailbox(loop, core);
    }

    public Scheduler getCore() {
        return core;
    }

    public Scheduler getLoop() {
        return loop;
    }

    /** Call it on the core thread. */
    public void postToLoop(Runnable task) {
        toLoop.postTask(task);
    }

    /** Call it on the loop. */
    public void postToCore(Runnable task) {
        toCore.postTask(task);
    }

    /** Returns a callback for the core thread that runs {@code callback} on the loop. */
    public <T> Consumer<T> callOnLoop(Consumer<T> callback) {
        return value -> postToLoop(() -> callback.accept(value));
    }

    /** Runs once a tick, on the core thread. */
    public void checkDelay() {
        if (unansweredTickCount++ == 0) {
            postToLoop(() -> postToCore(() -> unansweredTickCount = 0));
        }
    }

    /** Returns for how many whole ticks the loop has not answered. A pause of the whole process counts as one. */
    public int getDelayTicks() {
        return Math.max(0, unansweredTickCount - 1);
    }

    boolean isOpenLoopTask(Runnable task) {
        return toLoop.isOpenTask(task);
    }

    boolean isOpenCoreTask(Runnable task) {
        return toCore.isOpenTask(task);
    }

    PayloadBuffers getPayloadBuffers() {
        return payloadBuffers;
    }

    /** Returns the size of the entries and snapshots that wait for the loop. */
    PendingBytes getUnappliedBytes() {
        return unappliedBytes;
    }
}
