package io.callswitch.delivery.fanout;

import io.callswitch.delivery.filter.EventMatcher;
import io.callswitch.delivery.page.PageEncoder;
import io.callswitch.delivery.partition.Partition;
import io.callswitch.delivery.stream.StreamReader;

/**
 * Everything that decides which bytes a stream gets for a range of offsets. The streams of a group with equal keys share one
 * match and one framing, so whatever else comes to select or change events must be a part of this key.
 *
 * @param filter the {@code Filter}, or the stream's own matcher if that follows lineage and therefore has state
 */
record RenderingKey(Object filter, Partition partition, PageEncoder encoder) {
    static RenderingKey of(StreamReader reader) {
        EventMatcher matcher = reader.getMatcher();
        return new RenderingKey(
                matcher.followsLineage() ? matcher : matcher.getFilter(), reader.getPartition(), reader.getEncoder());
    }
}
