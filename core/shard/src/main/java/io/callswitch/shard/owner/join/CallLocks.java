package io.callswitch.shard.owner.join;

import io.callswitch.calls.WireCall;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.shard.owner.OwnerCounters.Name;
import io.callswitch.shard.owner.SwitchContext;
import io.callswitch.shard.owner.task.Task;
import io.callswitch.shard.owner.task.TaskQueue;
import io.callswitch.shard.state.Lock;
import io.callswitch.shard.state.TransactionId;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The proposed locks of a shard's calls, each with a bounded queue of the tasks that wait for it. */
public final class CallLocks {
    private final SwitchContext node;
    private final TaskQueue tasks;
    private final Long2ObjectMap<LockedCall> locksByCall = new Long2ObjectOpenHashMap<>();
    private final Map<TransactionId, LockedCall> locksByTransaction = new LinkedHashMap<>();

    public CallLocks(SwitchContext node, TaskQueue tasks, Collection<Lock> appliedLocks) {
        this.node = node;
        this.tasks = tasks;
        appliedLocks.forEach(this::addLock);
    }

    public @Nullable Lock findLock(WireCall call) {
        LockedCall locked = findLockedCall(call);
        return locked == null ? null : locked.lock();
    }

    public @Nullable Lock findLock(TransactionId transaction) {
        LockedCall locked = locksByTransaction.get(transaction);
        return locked == null ? null : locked.lock();
    }

    /** Passes each lock that this owner has known for {@code minAgeMicros} to {@code consumer}. */
    void forEachLock(long minAgeMicros, Consumer<Lock> consumer) {
        for (LockedCall locked : locksByTransaction.values()) {
            if (node.getMonotonicMicros() - locked.lockedAtMicros() >= minAgeMicros) {
                consumer.accept(locked.lock());
            }
        }
    }

    /** Returns false if {@code call} is unlocked. Otherwise {@code task} is queued or refused. */
    public boolean waitIfLocked(WireCall call, Task task) {
        LockedCall locked = findLockedCall(call);
        if (locked == null) {
            return false;
        }
        if (locked.waiters().size() >= node.settings().limits().queuedTaskCount()) {
            node.incrementCounter(Name.QUEUE_OVERFLOWS);
            task.onRefused(new Problem(
                    ErrorCode.OVERLOADED,
                    "Call " + call.getCallId() + " has " + locked.waiters().size() + " waiting requests."));
        } else {
            node.incrementCounter(Name.LOCK_WAITS);
            locked.waiters()
                    .add(new Waiter(
                            task, node.getMonotonicMicros() + node.settings().lockTimeoutMicros()));
        }
        return true;
    }

    void addLock(Lock lock) {
        var locked = new LockedCall(lock, node.getMonotonicMicros(), new ArrayDeque<>(1));
        locksByCall.put(lock.callNumber(), locked);
        locksByTransaction.put(lock.transaction(), locked);
    }

    public void removeLock(Lock lock) {
        locksByTransaction.remove(lock.transaction());
        resumeWaiters(locksByCall.remove(lock.callNumber()));
    }

    /** Refuses all tasks of a call whose first task has waited too long, because a later one may be a resend of it. The locks stay. */
    public void checkTimeouts(long nowMicros) {
        for (LockedCall locked : locksByTransaction.values()) {
            boolean timedOut =
                    !locked.waiters().isEmpty() && locked.waiters().getFirst().deadlineMicros() <= nowMicros;
            while (timedOut && !locked.waiters().isEmpty()) {
                node.incrementCounter(Name.LOCK_TIMEOUTS);
                String detail = "The call is locked by a join that shard "
                        + locked.lock().transaction().shard() + " has not decided.";
                locked.waiters().remove().task().onRefused(new Problem(ErrorCode.CALL_OFFLINE, detail));
            }
        }
    }

    /** Returns every waiter to the task queue, which redirects them once the node stops serving. */
    public void resumeAllWaiters() {
        locksByTransaction.values().forEach(this::resumeWaiters);
    }

    private void resumeWaiters(LockedCall locked) {
        if (!locked.waiters().isEmpty()) {
            tasks.resumeTasksFirst(locked.waiters().stream().map(Waiter::task).toList());
            locked.waiters().clear();
        }
    }

    private @Nullable LockedCall findLockedCall(WireCall call) {
        return locksByCall.isEmpty() ? null : locksByCall.get(call.getNumber());
    }

    private record LockedCall(Lock lock, long lockedAtMicros, ArrayDeque<Waiter> waiters) {}

    private record Waiter(Task task, long deadlineMicros) {}
}
