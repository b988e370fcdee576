package io.callswitch.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ExpiredKeysTest {
    private final Random random = new Random(1);

    @Test
    void containsEveryKeyUntilItIsFull() {
        var keys = new ExpiredKeys(ByteString.EMPTY);
        var addedKeys = new LongArrayList();
        for (int count : new int[] {1, 2, 1000, ExpiredKeys.MAX_KEY_COUNT - 1004}) {
            LongArrayList batch = LongArrayList.toList(random.longs(count));
            keys = keys.withKeys(batch);
            addedKeys.addAll(batch);
            assertThat(addedKeys.longStream().allMatch(keys::containsKey)).isTrue();
            assertThat(random.longs(1000).anyMatch(keys::containsKey)).isFalse();
            assertThat(keys.isFull()).isFalse();
        }

        keys = keys.withKeys(LongArrayList.toList(random.longs(1000)));

        assertThat(keys.isFull()).isTrue();
        assertThat(keys.encoded().size()).isEqualTo(ExpiredKeys.MAX_KEY_COUNT * Long.BYTES);
    }
}
