package io.callswitch.calls.join;

import io.callswitch.calls.WireCall;
import io.callswitch.calls.WireLeg;
import io.callswitch.protocol.proto.Command;
import java.util.List;

/** Finds a call's customer, whose number an agent or the target of a transfer sees. */
public final class Customers {
    private Customers() {}

    /** Prefers an inbound leg to an outbound one, among those for which {@link #isCustomer} holds, and then the first. */
    public static WireLeg selectLeg(List<WireLeg> legs) {
        WireLeg selected = legs.getFirst();
        for (WireLeg leg : legs) {
            if (isCustomer(leg) && (!isCustomer(selected) || (leg.isInbound() && !selected.isInbound()))) {
                selected = leg;
            }
        }
        return selected;
    }

    /** Returns the number of the customer among {@code legs}, or {@code defaultNumber} if there is none. */
    static String selectNumber(List<WireLeg> legs, String defaultNumber) {
        WireLeg leg = selectLeg(legs);
        return isCustomer(leg) ? leg.getPhoneNumber() : defaultNumber;
    }

    /** Returns whether the {@code from} of {@code call} is the number of a customer who has left it. */
    public static boolean isFromDepartedCustomer(WireCall call) {
        return call.isFromCustomer()
                && call.getLegs().stream().noneMatch(leg -> leg.getPhoneNumber().equals(call.getFrom()));
    }

    /** Returns the {@code from} of {@code call}, or the number that its customer had called if that customer has left. */
    public static String selectDefaultFrom(WireCall call) {
        return isFromDepartedCustomer(call) ? call.getTo() : call.getFrom();
    }

    /** Returns the {@code caller} of {@code call} after the {@code dial} command {@code command}. */
    public static String selectCallerAfterDial(WireCall call, Command command) {
        String caller = call.getCaller();
        if (!command.getAgentId().isEmpty()) {
            return selectNumber(call.getLegs(), caller);
        }
        boolean hasAgent = call.getLegs().stream().anyMatch(WireLeg::hasAgent);
        boolean dialsFirstCustomer = hasAgent && call.getLegs().stream().noneMatch(Customers::isCustomer);
        return hasCallerDeparted(call) || dialsFirstCustomer ? selectNumber(call.getLegs(), command.getTo()) : caller;
    }

    /** Returns whether the {@code caller} of {@code call} is an inbound or outbound customer who has left it. */
    public static boolean hasCallerDeparted(WireCall call) {
        String caller = call.getCaller();
        return (call.isFromCustomer() || !caller.equals(call.getFrom()))
                && call.getLegs().stream().noneMatch(leg -> leg.getPhoneNumber().equals(caller));
    }

    public static boolean isCustomer(WireLeg leg) {
        return leg.isParty() && !leg.hasAgent();
    }
}
