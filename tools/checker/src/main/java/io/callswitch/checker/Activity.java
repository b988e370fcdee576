package io.callswitch.checker;

/** A playback, gather, recording or queue stay. */
record Activity(String kind, String id) {
    static final String PLAYBACK = "playback";
    static final String QUEUE_STAY = "queue stay";

    @Override
    public String toString() {
        return kind + " " + id;
    }
}
