package io.callswitch.protocol;

/** The ids of the replicated groups. A shard's group id is its number, from 0. */
public final class Groups {
    public static final int FEED = -1;
    public static final int CONTROLLER = -2;

    private Groups() {}

    public static boolean isShard(int groupId) {
        return groupId >= 0;
    }
}
