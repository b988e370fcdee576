package io.callswitch.trunk;

/** Supplies the phones of a {@link Trunk}. Every method runs on the trunk's thread and must not block. */
public interface Adapter {
    /** Returns the phone of a new outbound leg. It then gets {@code directive} too, and starts dialing. */
    Phone createPhone(Leg leg, Directive directive);

    /**
     * Returns a phone that continues from {@code state}, a result of {@link Phone#exportState}. It then gets the leg's directive, and must
     * not dial. If a handoff fails, the exporting instance gets the phone back in this way.
     */
    default Phone adoptPhone(Leg leg, byte[] state) {
        throw new UnsupportedOperationException("an adapter whose phones export their state must implement adoptPhone");
    }
}
