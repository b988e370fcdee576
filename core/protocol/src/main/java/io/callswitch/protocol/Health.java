package io.callswitch.protocol;

/** How a node's delay compares with that of the nodes which could do its work. Constants are in order from best to worst. */
public enum Health {
    HEALTHY,

    /** The hold time after a degradation. The node may be fast only because it is idle, so no work returns to it yet. */
    RECOVERING,

    /** Persistently much slower than its alternatives, so its work moves to them. */
    DEGRADED
}
