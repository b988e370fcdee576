package io.callswitch.launcher;

/**
 * The links of a connection between two sites. Its listener is a server.
 *
 * @param forward the link from the dialer's site
 * @param backward the link to the dialer's site
 * @param dialerIsServer false for a client or a trunk, which only a cut of the listener's site affects
 */
record SitePath(SiteLink forward, SiteLink backward, boolean dialerIsServer) {
    SiteLink getLink(boolean fromDialer) {
        return fromDialer ? forward : backward;
    }

    boolean isCut(boolean fromDialer) {
        return fromDialer
                ? forward.cutAtReceiver || (dialerIsServer && forward.cutAtSender)
                : backward.cutAtSender || (dialerIsServer && backward.cutAtReceiver);
    }

    void countBytes(boolean fromDialer, int byteCount) {
        if (dialerIsServer) {
            getLink(fromDialer).serverBytes.add(byteCount);
        }
    }
}
