package io.callswitch.shard.loop;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Carries copies of a follower's committed payloads to its loop, in arrays that are reused. It belongs to the core thread.
 *
 * <p><b>Safety.</b> The task that reads a copy is posted before the next call of {@link #copyPayload}, and so before the task that
 * returns the copy's array. A {@link LoopLink} runs its tasks in that order.
 */
final class PayloadBuffers {
    static final int BUFFER_BYTES = 32 << 10;
    private static final int MAX_FREE_BUFFER_COUNT = 16;

    private final LoopLink link;
    private final Deque<byte[]> freeBuffers = new ArrayDeque<>();
    private byte[] buffer = new byte[BUFFER_BYTES];
    private int usedBytes;

    PayloadBuffers(LoopLink link) {
        this.link = link;
    }

    /** The result is valid until the loop has run the latest task, or else the next one, that the caller posts to it. */
    ByteString copyPayload(ByteString payload) {
        int size = payload.size();
        if (size > BUFFER_BYTES) {
            return UnsafeByteOperations.unsafeWrap(payload.toByteArray());
        }
        if (size > BUFFER_BYTES - usedBytes) {
            replaceBuffer();
        }
        payload.copyTo(buffer, usedBytes);
        usedBytes += size;
        return UnsafeByteOperations.unsafeWrap(buffer, usedBytes - size, size);
    }

    private void replaceBuffer() {
        byte[] fullBuffer = buffer;
        link.postToLoop(() -> link.postToCore(() -> {
            if (freeBuffers.size() < MAX_FREE_BUFFER_COUNT) {
                freeBuffers.push(fullBuffer);
            }
        }));
        buffer = freeBuffers.isEmpty() ? new byte[BUFFER_BYTES] : freeBuffers.pop();
        usedBytes = 0;
    }
}
