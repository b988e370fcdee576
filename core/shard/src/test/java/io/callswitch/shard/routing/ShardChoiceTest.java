package io.callswitch.shard.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.protocol.ClusterView;
import io.callswitch.protocol.proto.ClusterNode;
import io.callswitch.protocol.proto.Role;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The nodes a, b and c are each a site, and d is a drained node of site c. */
class ShardChoiceTest implements ClusterView {
    private boolean online = true;

    @Test
    void prefersTheSiteUnlessItOwnsUnderHalfOfItsShare() {
        assertThat(createChoice("abcabcabcab-", "a")).isEqualTo(new ShardChoice(List.of(0, 3, 6, 9), List.of(11)));
        assertThat(createChoice("abcbcbcbcbcb", "a").creationShards()).hasSize(12);
        assertThat(createChoice("abcabcabcabc", "unknown").creationShards()).hasSize(12);
    }

    @Test
    void avoidsDrainedOwnersAndAdvisesNothingWhileOffline() {
        assertThat(createChoice("ccdcccabcccc", "c").offlineShards()).containsExactly(2);
        online = false;
        assertThat(createChoice("abcabcabcabc", "a")).isEqualTo(new ShardChoice(List.of(), List.of()));
    }

    private ShardChoice createChoice(String ownerIds, String site) {
        return ShardChoice.create(
                this, shard -> ownerIds.charAt(shard) == '-' ? null : ownerIds.substring(shard, shard + 1), site);
    }

    @Override
    public int getShardCount() {
        return 12;
    }

    @Override
    public List<ClusterNode> getNodes() {
        return Stream.of("a", "b", "c", "d")
                .map(id -> ClusterNode.newBuilder()
                        .setId(id)
                        .setSite(id.replace('d', 'c'))
                        .setDrained(id.equals("d"))
                        .addRoles(Role.SWITCH)
                        .build())
                .toList();
    }

    @Override
    public boolean isOnline() {
        return online;
    }

    @Override
    public boolean isDraining() {
        return false;
    }

    @Override
    public void addChangeListener(Runnable listener) {}
}
