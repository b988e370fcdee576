package io.callswitch.runtime;

/**
 * A version of the program, and the range of formats in which it can take part in a cluster. A format covers everything
 * that passes between processes: messages, log entries, snapshots and copied segments.
 */
public record Release(String version, int minFormat, int maxFormat) {
    public static final String CURRENT_VERSION = "0.4.0";
    public static final Release CURRENT = new Release(CURRENT_VERSION, 3, 4);

    public boolean supportsFormat(int format) {
        return minFormat <= format && format <= maxFormat;
    }

    @Override
    public String toString() {
        return version + (minFormat == maxFormat ? " (format " : " (formats " + minFormat + " to ") + maxFormat + ")";
    }
}
