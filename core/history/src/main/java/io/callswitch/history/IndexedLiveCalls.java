package io.callswitch.history;

import io.callswitch.calls.LiveCall;
import io.callswitch.feed.codec.CallKeys;
import io.callswitch.protocol.proto.CallState;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The calls that are live at the end of the index. A snapshot supplies the state of the <em>truncated</em> ones, whose creation is not retained. */
final class IndexedLiveCalls {
    /** The state of a call that a snapshot did not have. */
    static final byte[] NO_STATE = {};

    private static final int VALUES_PER_CALL = 4;
    private static final int MAX_CLOSED_KEYS = 1 << 20;

    private final Long2ObjectOpenHashMap<Call> callsByKey = new Long2ObjectOpenHashMap<>();

    /** The calls, live or not, that had a position before their first indexed event. A page's cursor may rely on that one, so they keep it. */
    private final Long2ObjectOpenHashMap<Call> keyedCallsByStartOffset = new Long2ObjectOpenHashMap<>();
    /** False while calls from before the first indexed event may be missing. */
    private boolean complete;

    /** The calls that have closed since {@link #prepareSnapshot}, which a snapshot must not add again. */
    private @Nullable LongSet closedKeys;

    private long preparedOffset;

    static final class Call {
        final long key;

        /** Negated if the call's creation was not indexed, and 0 if none of its events was. */
        final long signedStartOffset;

        final long startMicros;
        long lastOffset;

        /** From {@link CallMatcher#encodeState}, or null until a snapshot supplies it. */
        private byte @Nullable [] state;
        /** At most the offset of the first indexed event that {@code state} lacks. */
        private long staleOffset = Long.MAX_VALUE;

        private boolean keyed;

        Call(long key, long signedStartOffset, long startMicros, long lastOffset) {
            this.key = key;
            this.signedStartOffset = signedStartOffset;
            this.startMicros = startMicros;
            this.lastOffset = lastOffset;
            keyed = signedStartOffset == 0;
        }

        void recordEvent(long offset) {
            lastOffset = offset;
            staleOffset = Math.min(staleOffset, offset);
        }

        /** Returns the state, unless an event that it lacks has expired. */
        byte @Nullable [] findState(long floorOffset) {
            return staleOffset > floorOffset ? state : null;
        }

        boolean isKeyed() {
            return keyed;
        }

        CallPosition getPosition() {
            return keyed ? new CallPosition(0, ~key) : new CallPosition(startMicros, Math.abs(signedStartOffset));
        }
    }

    IndexedLiveCalls(boolean complete) {
        this.complete = complete;
    }

    @Nullable
    Call findCall(long key) {
        return callsByKey.get(key);
    }

    void putCall(Call call) {
        callsByKey.put(call.key, call);
    }

    @Nullable
    Call removeCall(long key) {
        if (closedKeys != null && closedKeys.add(key) && closedKeys.size() > MAX_CLOSED_KEYS) {
            closedKeys = null;
        }
        return callsByKey.remove(key);
    }

    /** Gives {@code successor}, which has the first indexed event of the call, the position and the state that {@code call} had without one. */
    void keepPosition(Call call, Call successor) {
        successor.keyed = true;
        successor.state = call.state;
        keyedCallsByStartOffset.put(Math.abs(successor.signedStartOffset), successor);
    }

    boolean isKeyed(long startOffset) {
        return keyedCallsByStartOffset.containsKey(startOffset);
    }

    /** Returns the truncated calls, and the closed ones that keep their position. */
    List<Call> collectTruncatedCalls(long floorOffset) {
        keyedCallsByStartOffset
                .values()
                .removeIf(call -> call.lastOffset <= floorOffset && !callsByKey.containsKey(call.key));
        return floorOffset == 0
                ? List.of()
                : Stream.concat(
                                callsByKey.values().stream().filter(call -> call.signedStartOffset <= floorOffset),
                                keyedCallsByStartOffset.values().stream()
                                        .filter(call -> !callsByKey.containsKey(call.key)))
                        .toList();
    }

    boolean isComplete() {
        return complete;
    }

    /** Must precede the read of a snapshot. {@code indexedOffset} is the end of the index. */
    void prepareSnapshot(long indexedOffset) {
        if (!complete && closedKeys == null) {
            closedKeys = new LongOpenHashSet();
            preparedOffset = indexedOffset;
        }
    }

    /** Takes the missing calls and states from the {@code calls} that are live at {@code offset}, which the index must have reached. */
    void applySnapshot(List<LiveCall> calls, long offset, long floorOffset) {
        Long2ObjectMap<LiveCall> snapshot = new Long2ObjectOpenHashMap<>(calls.size());
        LongSet closed = offset >= preparedOffset ? closedKeys : null;
        for (LiveCall call : calls) {
            long key = CallKeys.toCallKey(call.wrapState().getString(CallState.CALL_ID_FIELD_NUMBER));
            snapshot.put(key, call);
            if (closed != null && !closed.contains(key) && !callsByKey.containsKey(key)) {
                putCall(new Call(key, 0, 0, 0));
            }
        }
        if (closed != null) {
            complete = true;
            closedKeys = null;
        }
        for (Call call : collectTruncatedCalls(floorOffset)) {
            LiveCall live = snapshot.get(call.key);
            if (live == null && call.lastOffset <= Math.min(floorOffset, offset)) {
                callsByKey.remove(call.key);
            } else if (call.findState(floorOffset) == null) {
                call.state = live == null ? NO_STATE : CallMatcher.encodeState(live.decodeState());
                call.staleOffset = call.lastOffset > offset ? offset + 1 : Long.MAX_VALUE;
            }
        }
    }

    void writeCalls(LongList values) {
        values.add(complete ? 1 : 0);
        for (Call call : callsByKey.values()) {
            values.add(call.key);
            values.add(call.signedStartOffset);
            values.add(call.startMicros);
            values.add(call.lastOffset);
        }
    }

    void readCalls(LongList values) {
        complete = values.getLong(0) == 1;
        // Growing the table while it receives keys in hash order would take quadratic time.
        callsByKey.ensureCapacity(values.size() / VALUES_PER_CALL);
        for (var iterator = values.listIterator(1); iterator.hasNext(); ) {
            putCall(new Call(iterator.nextLong(), iterator.nextLong(), iterator.nextLong(), iterator.nextLong()));
        }
    }

    long findMaxStartMicros() {
        return callsByKey.values().stream()
                .mapToLong(call -> call.startMicros)
                .max()
                .orElse(0);
    }
}
