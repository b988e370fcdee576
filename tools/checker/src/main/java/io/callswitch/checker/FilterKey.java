package io.callswitch.checker;

/** One value of one field of a filter. */
record FilterKey(Field field, String value) {
    /** The fields, most selective first. */
    enum Field {
        CALL_ID,
        INTERACTION_ID,
        AGENT_ID,
        QUEUE,
        TYPE,
        TENANT
    }
}
