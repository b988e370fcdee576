package io.callswitch.protocol;

import java.math.BigInteger;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The kinds of configured values, and their text form: an integer followed by a unit, such as {@code 24h}. */
public enum Quantity {
    /** Microseconds. */
    DURATION(
            "a duration such as 500ms, 30s, 15m, 24h or 7d",
            new Unit("us", 1),
            new Unit("ms", 1000),
            new Unit("s", 1_000_000),
            new Unit("m", 60_000_000),
            new Unit("h", 3_600_000_000L),
            new Unit("d", 86_400_000_000L)),
    /** Bytes. */
    SIZE(
            "a size such as 512MiB, 64GiB or 2TiB",
            new Unit("B", 1),
            new Unit("KiB", 1L << 10),
            new Unit("MiB", 1L << 20),
            new Unit("GiB", 1L << 30),
            new Unit("TiB", 1L << 40)),
    COUNT("an integer", new Unit("", 1));

    public static final long UNLIMITED = Long.MAX_VALUE;

    private static final String UNLIMITED_TEXT = "unlimited";
    private static final Pattern SYNTAX = Pattern.compile("([0-9]{1,30}) ?([A-Za-z]*)");

    private final String description;

    @SuppressWarnings("ImmutableEnumChecker") // List.of returns an immutable list.
    private final List<Unit> ascendingUnits;

    Quantity(String description, Unit... ascendingUnits) {
        this.description = description;
        this.ascendingUnits = List.of(ascendingUnits);
    }

    /** Parses a value from {@code minValue} to {@code maxValue}, or throws an {@link IllegalArgumentException}. */
    public long parseValue(String text, long minValue, long maxValue) {
        long value = parseValue(text);
        if (value < minValue || value > maxValue) {
            throw new IllegalArgumentException(
                    "must be from %s to %s, but is %s".formatted(formatValue(minValue), formatValue(maxValue), text));
        }
        return value;
    }

    /** Parses {@code text}, or throws an {@link IllegalArgumentException}. An overflow gives {@link #UNLIMITED}. */
    public long parseValue(String text) {
        if (text.equals(UNLIMITED_TEXT)) {
            return UNLIMITED;
        }
        Matcher matcher = SYNTAX.matcher(text);
        for (Unit unit : ascendingUnits) {
            if (matcher.matches() && (unit.symbol.equals(matcher.group(2)) || text.equals("0"))) {
                return new BigInteger(matcher.group(1))
                        .multiply(BigInteger.valueOf(unit.factor))
                        .min(BigInteger.valueOf(UNLIMITED))
                        .longValue();
            }
        }
        throw new IllegalArgumentException("expected " + description);
    }

    /** Formats {@code value} in the largest unit that divides it. */
    public String formatValue(long value) {
        if (value == UNLIMITED) {
            return UNLIMITED_TEXT;
        }
        return ascendingUnits.reversed().stream()
                .filter(unit -> value >= unit.factor && value % unit.factor == 0)
                .map(unit -> value / unit.factor + unit.symbol)
                .findFirst()
                .orElse(String.valueOf(value));
    }

    private record Unit(String symbol, long factor) {}
}
