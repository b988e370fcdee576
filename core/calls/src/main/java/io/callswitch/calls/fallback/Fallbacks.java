package io.callswitch.calls.fallback;

import static io.callswitch.calls.encoding.EventDraft.createEvent;

import io.callswitch.calls.CallContext;
import io.callswitch.calls.CallEditor;
import io.callswitch.calls.CallEngine;
import io.callswitch.calls.Transition;
import io.callswitch.calls.TransitionBuilder;
import io.callswitch.calls.WireCall;
import io.callswitch.calls.encoding.EventDraft;
import io.callswitch.calls.encoding.EventPayload;
import io.callswitch.calls.join.Customers;
import io.callswitch.calls.json.EnumNames;
import io.callswitch.protocol.ProblemException;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.Fallback;
import io.callswitch.protocol.wire.WireMessage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sets and runs a call's fallback.
 *
 * <p>Its start and each of its commands is one action with one event, from which {@link FallbackReducer} removes that step. So the log
 * entry that runs a step also consumes it, and any later owner continues with the next. No successor inherits a fallback that has started.
 */
public final class Fallbacks {
    private Fallbacks() {}

    public static void setFallback(CallEditor editor, Command command) {
        editor.emitResult(command, createEvent(EventType.FALLBACK_SET).setFallback(command.getFallback()));
    }

    /** Returns the fallback that a successor of {@code source} can take. */
    public static @Nullable Fallback findInheritable(WireCall source) {
        return source.hasFallback() && !source.isFallbackRunning() ? source.getFallback() : null;
    }

    public static long computeDeadlineMicros(long afterMillis, long timeMicros) {
        return timeMicros + afterMillis * 1000;
    }

    public static List<Command> listCommands(Fallback fallback) {
        return fallback.getCommandsList().stream()
                .map(encoded -> WireMessage.wrapContent(encoded, Command.IS_FALLBACK_FIELD_NUMBER)
                        .parseMessage(Command.parser()))
                .toList();
    }

    /** Starts the fallback of {@code call}, or runs its next command. A command that the call rejects is skipped. */
    public static Transition runNextStep(WireCall call, CallContext context) {
        if (!call.isFallbackRunning()) {
            return emitEvent(call, createEvent(EventType.FALLBACK_STARTED), context);
        }
        Command command = listCommands(call.getFallback()).getFirst();
        if (requiresLeg(command.getType())) {
            command = command.toBuilder()
                    .setLegId(Customers.selectLeg(call.getLegs()).getLegId())
                    .build();
        }
        try {
            return CallEngine.executeCommand(call, command, context);
        } catch (ProblemException exception) {
            String detail = EnumNames.COMMAND_TYPES.getName(command.getType()) + ": "
                    + exception.getProblem().detail();
            return emitEvent(
                    call,
                    createEvent(EventType.FALLBACK_SKIPPED).setCommand(command).setPayload(EventPayload.ofText(detail)),
                    context);
        }
    }

    private static boolean requiresLeg(Command.Type type) {
        return type == Command.Type.ANSWER || type == Command.Type.UNHOLD || type == Command.Type.BLIND_TRANSFER;
    }

    private static Transition emitEvent(WireCall call, EventDraft event, CallContext context) {
        var transition = new TransitionBuilder(context);
        transition.editCall(call).emitEvent(event);
        return transition.build();
    }
}
