package io.callswitch.delivery.page;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.calls.WireEvent;
import io.callswitch.feed.EventBatch;
import io.callswitch.protocol.proto.Event;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class RenderedEventCacheTest {
    @Test
    void sharesNoMemoryWithThePageOfACachedEvent() {
        Event event = Event.newBuilder().setCallId("c0-1").setSequence(3).build();
        var batch = new EventBatch(7, List.of(event.toByteString(), event.toByteString()));
        var cache = new RenderedEventCache();
        cache.renderEvent(new CompactPage(batch, cache), 1);

        Arrays.fill(batch.wrapEvent(1, WireEvent.LAST_FIELD).getArray(), (byte) 0);

        assertThat(Objects.requireNonNull(cache.findEvent(8)).getEvent()).isEqualTo(event);
    }
}
