package io.callswitch.archive.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.time.LocalDate;

/** One UTC day of one tenant: the scope of an index, and the unit of retention. */
public record TenantDay(String tenant, LocalDate date) {
    /** Parses a key or prefix with the components {@code tenant=} and {@code date=}. */
    public static TenantDay parseKey(String key) {
        return new TenantDay(parseTenant(key), LocalDate.parse(getComponent(key, "/date=")));
    }

    public static String parseTenant(String key) {
        return URLDecoder.decode(getComponent(key, "/tenant="), UTF_8);
    }

    /** Returns one component of a key, whatever characters {@code tenant} has. */
    public static String formatTenant(String tenant) {
        return "tenant=" + URLEncoder.encode(tenant, UTF_8);
    }

    public String formatPrefix(String rootPrefix) {
        return rootPrefix + formatTenant(tenant) + "/date=" + date + "/";
    }

    private static String getComponent(String key, String marker) {
        int start = key.indexOf(marker) + marker.length();
        int end = key.indexOf('/', start);
        return key.substring(start, end < 0 ? key.length() : end);
    }
}
