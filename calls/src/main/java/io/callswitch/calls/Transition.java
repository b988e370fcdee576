package io.callswitch.calls;

import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.protocol.proto.Event;
import java.util.List;

/**
 * The effect of one action, which belongs in one log entry.
 *
 * @param events the events in journal order
 * @param calls the state of every affected call after {@code events}, equal to what {@link CallReducer} derives. A join
 *     lists both superseded sources, including one of another shard
 * @param result a command's response, or the default instance for any other action
 */
public record Transition(List<Event> events, List<CallState> calls, CommandResult result) {}
