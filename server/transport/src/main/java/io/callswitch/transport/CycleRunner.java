package io.callswitch.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;

/**
 * Runs the cycles of an {@link EventLoopScheduler}, on its thread. A cycle first handles the peers' messages, timers and
 * submitted tasks, and flushes their output. Only then does it take new work from clients, if a round is due. A sync
 * comes last, when every socket has been flushed.
 */
final class CycleRunner {
    private static final String PACING_HANDLER_NAME = "pacing";

    private final EventLoopScheduler scheduler;
    private final CycleLoop eventLoop;
    private final RoundPacer pacer;
    private final RoundBarrier barrier;
    private final RoundGaps gaps;
    private final Runnable cycleListener;
    private final Queue<Runnable> cycleEndTasks = new ArrayDeque<>();
    private final Queue<Runnable> roundEndTasks = new ArrayDeque<>();
    private final Queue<Runnable> roundSyncTasks = new ArrayDeque<>();
    private final Queue<Runnable> flushTasks = new ArrayDeque<>();
    private final Queue<Runnable> afterFlushTasks = new ArrayDeque<>();
    private volatile long cycleCount;
    private Release pendingRelease = Release.NONE;
    private long releaseDeadlineMicros;
    private boolean hasLateInput;

    /** The output that waits for the child loops. */
    private enum Release {
        NONE,
        ROUND,
        LATE
    }

    CycleRunner(
            EventLoopScheduler scheduler,
            RoundPacer pacer,
            RoundBarrier barrier,
            RoundGaps gaps,
            Runnable cycleListener) {
        this.scheduler = scheduler;
        this.pacer = pacer;
        this.barrier = barrier;
        this.gaps = gaps;
        this.cycleListener = cycleListener;
        Runnable iteration = this::runIteration;
        this.eventLoop = new CycleLoop(scheduler.getName(), () -> scheduler.runGuarded(iteration));
    }

    CycleLoop getLoop() {
        return eventLoop;
    }

    /** Any thread may call this. */
    long getCycleCount() {
        return cycleCount;
    }

    void runAtCycleEnd(Runnable task) {
        cycleEndTasks.add(task);
    }

    void runAtRoundEnd(Runnable task) {
        roundEndTasks.add(task);
        pacer.requestRound();
    }

    void runAtRoundSync(Runnable task) {
        roundSyncTasks.add(task);
    }

    void runAtFlush(Runnable task) {
        flushTasks.add(task);
    }

    void runAfterFlush(Runnable task) {
        afterFlushTasks.add(task);
    }

    /** Makes a pending release also wait for the tasks that the child loops get in this cycle. */
    void markLateInput() {
        hasLateInput = true;
    }

    void paceReads(Channel channel) {
        if (channel.pipeline().get(PACING_HANDLER_NAME) != null) {
            return;
        }
        Sockets.limitReadsPerRound(channel);
        channel.closeFuture().addListener(_ -> eventLoop.getPoller().onClosed(channel));
        channel.pipeline().addFirst(PACING_HANDLER_NAME, new ChannelInboundHandlerAdapter() {
            @Override
            public void channelReadComplete(ChannelHandlerContext context) {
                context.fireChannelReadComplete();
                pacer.requestRound();
                if (pacer.isPaced()) {
                    eventLoop.getPoller().moveToPacedSet(channel);
                }
            }
        });
    }

    private void runIteration() {
        runCycle();
        InlineWorker worker = scheduler.getInlineWorker();
        if (worker != null && worker.canStartTask()) {
            worker.startTask();
            gaps.onSyncEnded();
            finishCycle();
        }
        cycleListener.run();
    }

    void runCycle() {
        eventLoop.pollSockets(getWaitDeadlineMicros());
        eventLoop.runTasks();
        scheduler.runAll(cycleEndTasks);
        if (hasLateInput && pendingRelease != Release.NONE) {
            Objects.requireNonNull(scheduler.getChildLoops()).markInput();
        }
        hasLateInput = false;
        if (pendingRelease == Release.NONE) {
            if (pacer.tryStartRound()) {
                readClients();
                startRelease(Release.ROUND);
            } else if (barrier.needsLateRelease()) {
                startRelease(Release.LATE);
            }
        }
        if (pendingRelease != Release.NONE && canRelease()) {
            releaseOutput();
        }
        if (pendingRelease == Release.NONE && barrier.tryPass()) {
            finishCycle();
            scheduler.runAll(roundSyncTasks);
        }
        finishCycle();
        long previousCycleCount = cycleCount;
        cycleCount = previousCycleCount + 1;
    }

    private long getWaitDeadlineMicros() {
        InlineWorker worker = scheduler.getInlineWorker();
        if (worker != null && worker.canStartTask()) {
            return scheduler.getMonotonicMicros();
        }
        if (pendingRelease != Release.NONE) {
            return canRelease() ? scheduler.getMonotonicMicros() : releaseDeadlineMicros;
        }
        if (!roundSyncTasks.isEmpty() && barrier.isOpen()) {
            return scheduler.getMonotonicMicros();
        }
        return Math.min(pacer.getDeadlineMicros(), barrier.getDeadlineMicros());
    }

    private void readClients() {
        if (pacer.isPaced()) {
            finishCycle();
            barrier.setPhase(RoundBarrier.Phase.READING);
            ChildLoops loops = scheduler.getChildLoops();
            if (loops == null || loops.tryStartRead()) {
                eventLoop.getPoller().pollPacedSet();
            } else {
                pacer.requestRound();
            }
            eventLoop.runTasks();
            scheduler.runAll(cycleEndTasks);
        }
    }

    /** A loop that takes longer than half of the interval delays only its own output, to the next round. */
    private void startRelease(Release release) {
        pendingRelease = release;
        releaseDeadlineMicros = scheduler.getMonotonicMicros() + scheduler.getRoundIntervalMicros() / 2;
        ChildLoops loops = scheduler.getChildLoops();
        if (loops != null) {
            loops.markInput();
        }
    }

    private boolean canRelease() {
        ChildLoops loops = scheduler.getChildLoops();
        return loops == null || loops.hasFinishedInput() || scheduler.getMonotonicMicros() >= releaseDeadlineMicros;
    }

    private void releaseOutput() {
        boolean late = pendingRelease == Release.LATE;
        pendingRelease = Release.NONE;
        if (!late) {
            pacer.closeRound();
            if (!pacer.isPaced()) {
                eventLoop.getPoller().clearPacedSet();
            }
        }
        barrier.setPhase(RoundBarrier.Phase.RELEASING);
        for (int remaining = roundEndTasks.size(); remaining > 0; remaining--) {
            scheduler.runGuarded(roundEndTasks.remove());
        }
        scheduler.runAll(cycleEndTasks);
        barrier.sendMarkers(late);
    }

    private void finishCycle() {
        // A flush can close a socket or make it writable, and the listeners can request more work.
        while (!cycleEndTasks.isEmpty() || !flushTasks.isEmpty() || !afterFlushTasks.isEmpty()) {
            scheduler.runAll(cycleEndTasks);
            scheduler.runAll(flushTasks);
            for (int remaining = afterFlushTasks.size(); remaining > 0; remaining--) {
                scheduler.runGuarded(afterFlushTasks.remove());
            }
        }
    }
}
