package io.callswitch.server.gateway;

import io.callswitch.delivery.FeedEvent;
import io.callswitch.runtime.CycleEndTask;
import io.callswitch.runtime.Scheduler;
import io.netty.buffer.ByteBuf;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Keeps the frames of the latest list of events until the end of the cycle, so that its streams share one buffer. */
final class FrameCache {
    private final Map<StreamFormat, ByteBuf> framesByFormat = HashMap.newHashMap(2);
    private final CycleEndTask releaseTask;
    private List<FeedEvent> framedEvents = List.of();

    FrameCache(Scheduler scheduler) {
        releaseTask = new CycleEndTask(scheduler, this::releaseFrames);
    }

    /** Returns a buffer that the caller must release and must not modify. */
    @SuppressWarnings("ReferenceEquality") // Streams with the same events receive the same list.
    ByteBuf getFrames(StreamFormat format, List<FeedEvent> events, Supplier<ByteBuf> framer) {
        if (events != framedEvents) {
            releaseFrames();
            framedEvents = events;
            releaseTask.requestRun();
        }
        return framesByFormat
                .computeIfAbsent(format.getCacheKey(), _ -> framer.get())
                .retainedDuplicate();
    }

    private void releaseFrames() {
        framesByFormat.values().forEach(ByteBuf::release);
        framesByFormat.clear();
        framedEvents = List.of();
    }
}
