package io.callswitch.archive.writer;

import io.callswitch.archive.format.Commit;
import org.jspecify.annotations.Nullable;

/** What a writer asks the cluster. Each method blocks, and throws if no gateway answers. */
interface Feed {
    /** {@code offset} is where the cluster continues the requested one, unless {@code cause} is a loss. */
    record Translation(long offset, Commit.@Nullable Cause cause) {}

    Translation translateOffset(long offset);

    /** Returns the subscription's active count. */
    int readPartitionCount();
}
