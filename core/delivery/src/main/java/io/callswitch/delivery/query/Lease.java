package io.callswitch.delivery.query;

/**
 * A query's result, which counts against its application's memory budget until it is released.
 *
 * @param release must run exactly once, on any thread
 */
public record Lease<T>(T value, Runnable release) {}
