package io.callswitch.delivery.stream;

import io.callswitch.delivery.partition.PartitionGate;

/**
 * The states of an {@link EventStream}.
 *
 * <pre>
 * OPENING     -> STANDBY      another consumer holds its partition
 * OPENING     -> CATCHING_UP  the offset is valid
 * STANDBY     -> CATCHING_UP  it has taken the partition
 * CATCHING_UP -> AT_BARRIER   its next event may depend on another partition
 * AT_BARRIER  -> CATCHING_UP  its {@link PartitionGate} has a higher limit
 * CATCHING_UP -> LIVE         it has joined the live group
 * CATCHING_UP -> BLOCKED      the sink is full, or too many offsets above the cursor are acknowledged
 * BLOCKED     -> CATCHING_UP  that has changed
 * LIVE        -> CATCHING_UP  its sink or a limit has refused an event
 * any         -> CLOSED
 * </pre>
 */
enum StreamState {
    OPENING,
    STANDBY,
    CATCHING_UP,
    AT_BARRIER,
    BLOCKED,
    LIVE,
    CLOSED
}
