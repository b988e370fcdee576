package io.callswitch.calls;

import java.util.List;

/** Finds a call's customer, whose number an agent or the target of a transfer sees. */
final class Customers {
    private Customers() {}

    /** Prefers an inbound leg to an outbound one, among those for which {@link #isCustomer} holds, and then the first. */
    static WireLeg selectLeg(List<WireLeg> legs) {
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
        String number = isCustomer(leg) ? leg.getPhoneNumber() : "";
        return number.isEmpty() ? defaultNumber : number;
    }

    static boolean isCustomer(WireLeg leg) {
        return leg.isParty() && !leg.hasAgent();
    }
}
