package io.callswitch.checker;

/** The guarantees that a history can contradict. */
public enum Promise {
    DURABILITY("Nothing confirmed or delivered is lost or altered"),
    EXACTLY_ONCE_DELIVERY("Each call's events arrive exactly once, with no gap"),
    ATOMIC_JOINS("A join or split names its sources' last events"),
    IDEMPOTENT_COMMANDS("A retried command takes effect at most once, with one outcome"),
    SINGLE_OWNER("A call has one owner per epoch, and epochs only rise"),
    CAUSAL_ORDER("Sources precede their join or split, which precedes its targets"),
    NO_SILENT_LOSS("Each consumer gets all that its filter matches, and nothing else"),
    EXACTLY_ONCE_SIGNALS("Each signal applies once, and each leg has one hangup"),
    CALL_LIFECYCLE("Each playback, gather, recording, queue stay and call closes once"),
    PHONE_AGREEMENT("Events and bills agree with what the phones did and heard"),
    TENANT_ISOLATION("No call, command or event crosses from one tenant to another");

    private final String description;

    Promise(String description) {
        this.description = description;
    }

    public String getDescription() {
        return description;
    }
}
