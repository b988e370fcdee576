package io.callswitch.runtime;

/**
 * Everything that a node's deterministic core can do to the outside world. The server implements it with threads,
 * sockets and files, and the simulation with a seeded event queue.
 */
public record Environment(String nodeId, Scheduler scheduler, Network network, Disk disk, Metrics metrics) {}
