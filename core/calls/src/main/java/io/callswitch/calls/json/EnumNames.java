package io.callswitch.calls.json;

import io.callswitch.calls.HangupCause;
import io.callswitch.protocol.proto.Bill;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.ConferenceRole;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.Leg;
import io.callswitch.protocol.proto.Signal;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The public names of one enum's constants. */
public final class EnumNames<E extends Enum<E>> {
    public static final EnumNames<EventType> EVENT_TYPES =
            new EnumNames<>(EventType.class, EnumSet.allOf(EventType.class), name -> name.replaceFirst("_", "."));
    public static final EnumNames<Command.Type> COMMAND_TYPES = new EnumNames<>(Command.Type.class);

    /** The types that can be posted. Only a connected trunk sends the others. */
    public static final EnumNames<Signal.Type> SIGNAL_TYPES = new EnumNames<>(
            Signal.Type.class, EnumSet.range(Signal.Type.RINGING, Signal.Type.HANGUP), UnaryOperator.identity());

    static final EnumNames<Event.Reason> REASONS = new EnumNames<>(Event.Reason.class);
    static final EnumNames<ConferenceRole> ROLES = new EnumNames<>(ConferenceRole.class);
    static final EnumNames<Leg.State> LEG_STATES = new EnumNames<>(Leg.State.class);
    static final EnumNames<CallState.Status> CALL_STATUSES = new EnumNames<>(CallState.Status.class);
    static final EnumNames<Bill.Initiator> INITIATORS = new EnumNames<>(Bill.Initiator.class);
    static final EnumNames<HangupCause> CAUSES = new EnumNames<>(HangupCause.class);

    private final Map<E, String> names;
    private final Map<String, E> constants = new LinkedHashMap<>();

    private EnumNames(Class<E> type) {
        this(type, EnumSet.allOf(type), UnaryOperator.identity());
    }

    private EnumNames(Class<E> type, Set<E> publicConstants, UnaryOperator<String> formatter) {
        names = new EnumMap<>(type);
        for (E constant : publicConstants) {
            if (!constant.name().matches("UNRECOGNIZED|.*(TYPE|REASON|INITIATOR)_UNSPECIFIED")) {
                String name = formatter.apply(constant.name().toLowerCase(Locale.ROOT));
                names.put(constant, name);
                constants.put(name, constant);
            }
        }
    }

    /** Returns the public name, or {@code unknown} for a constant that a newer version wrote. */
    public String getName(@Nullable E constant) {
        return names.getOrDefault(constant, "unknown");
    }

    public @Nullable E findConstant(String name) {
        return constants.get(name);
    }

    /** Returns every name, in declaration order. */
    public List<String> getNames() {
        return List.copyOf(constants.keySet());
    }
}
