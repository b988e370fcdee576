package io.callswitch.testkit;

/** An exception that escaped a task and stopped its process. */
public record ProcessFailure(String machineId, long timeMicros, Throwable cause) {}
