package io.callswitch.shard.loop;

import io.callswitch.protocol.ClusterSettings;
import io.callswitch.protocol.ClusterView;
import io.callswitch.protocol.Sites;
import io.callswitch.protocol.proto.ClusterNode;
import io.callswitch.protocol.proto.TenantRecord;
import io.callswitch.replication.LeaderView;
import io.callswitch.replication.Replication;
import io.callswitch.runtime.PeerFormats;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** A loop's copy of what the core thread knows of the cluster. It changes only between the loop's tasks, never during an action. */
public final class ClusterMirror implements ClusterView, LeaderView {
    private final LoopLink link;
    private final Replication replication;
    private final ClusterView source;
    private final PeerFormats sourceFormats;
    private final PeerFormats formats;
    private final Int2ObjectMap<@Nullable String> leaderIds = new Int2ObjectOpenHashMap<>();
    private final List<Runnable> changeListeners = new ArrayList<>();
    private final List<IntConsumer> leaderListeners = new ArrayList<>();
    private View view;
    /** Belongs to the core thread. */
    private View postedView;

    /** Call it on the core thread, before {@link Replication#start}. */
    public ClusterMirror(LoopLink link, Replication replication, ClusterView source, PeerFormats sourceFormats) {
        this.link = link;
        this.replication = replication;
        this.source = source;
        this.sourceFormats = sourceFormats;
        this.formats = new PeerFormats(link.getLoop(), sourceFormats.getLocalRelease(), _ -> {});
        this.postedView = readSource();
        this.view = postedView;
        formats.raiseActiveFormat(view.activeFormat());
        source.addChangeListener(this::postChanges);
        replication.addLeaderListener(groupId -> {
            String leaderId = replication.getLeaderId(groupId);
            link.postToLoop(() -> {
                leaderIds.put(groupId, leaderId);
                leaderListeners.forEach(listener -> listener.accept(groupId));
            });
        });
    }

    /** Call it on the core thread, at each tick, since some values change with no notification. */
    public void postChanges() {
        View current = readSource();
        if (!current.equals(postedView)) {
            postedView = current;
            link.postToLoop(() -> {
                view = current;
                formats.raiseActiveFormat(current.activeFormat());
                changeListeners.forEach(Runnable::run);
            });
        }
    }

    /** Returns the active format. The result knows no peer. */
    public PeerFormats getFormats() {
        return formats;
    }

    @Override
    public int getShardCount() {
        return view.shardCount();
    }

    @Override
    public ClusterSettings getSettings() {
        return view.settings();
    }

    @Override
    public boolean hasCurrentSettings() {
        return view.hasCurrentSettings();
    }

    @Override
    public List<ClusterNode> getNodes() {
        return view.nodes();
    }

    @Override
    public boolean isOnline() {
        return view.online();
    }

    @Override
    public boolean isDraining() {
        return view.draining();
    }

    @Override
    public boolean isHandingOff() {
        return view.handingOff();
    }

    /** The source allows any thread to call this. */
    @Override
    public Sites getSites() {
        return source.getSites();
    }

    /** The source allows any thread to call this. */
    @Override
    public Set<String> getTrunkNames() {
        return source.getTrunkNames();
    }

    /** The source allows any thread to call this. */
    @Override
    public Map<String, String> getTenantsByTrunk() {
        return source.getTenantsByTrunk();
    }

    /** The source allows any thread to call this. */
    @Override
    public Map<String, TenantRecord> getTenants() {
        return source.getTenants();
    }

    /** The source allows any thread to call this. */
    @Override
    public boolean hasTenants() {
        return source.hasTenants();
    }

    @Override
    public void addChangeListener(Runnable listener) {
        changeListeners.add(listener);
    }

    @Override
    public @Nullable String getLeaderId(int groupId) {
        return leaderIds.get(groupId);
    }

    @Override
    public void addLeaderListener(IntConsumer listener) {
        leaderListeners.add(listener);
    }

    @Override
    public long getClusterTimeMicros() {
        return replication.getClusterTimeMicros();
    }

    private View readSource() {
        return new View(
                source.getShardCount(),
                source.getSettings(),
                source.hasCurrentSettings(),
                source.getNodes(),
                source.isOnline(),
                source.isDraining(),
                source.isHandingOff(),
                sourceFormats.getActiveFormat());
    }

    private record View(
            int shardCount,
            ClusterSettings settings,
            boolean hasCurrentSettings,
            List<ClusterNode> nodes,
            boolean online,
            boolean draining,
            boolean handingOff,
            int activeFormat) {}
}
