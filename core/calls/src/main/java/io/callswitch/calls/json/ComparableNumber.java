package io.callswitch.calls.json;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A number or address as every search compares it.
 *
 * @param text the keys of a phone number, or any other whole address
 * @param significantDigits the digits without leading zeros, or empty unless there are at least {@link #SUFFIX_LENGTH}
 * @param international whether the number states its country code
 */
public record ComparableNumber(String text, String significantDigits, boolean international) {
    /** The length of a local number. Two numbers that match share this many last characters. */
    public static final int SUFFIX_LENGTH = 7;

    private static final Pattern NUMBER_URI =
            Pattern.compile("(?i)\\s*(?:sips?|tel):(\\+?(?:[().-]*[0-9]){7,40})(?:[@;].*)?\\s*");
    private static final Pattern LONG_NUMBER = Pattern.compile("0*+([0-9]{7,})");
    private static final Pattern INTERNATIONAL = Pattern.compile("[^0-9]*[+＋].*", Pattern.DOTALL);

    public static ComparableNumber parseNumber(String number) {
        Matcher uri = NUMBER_URI.matcher(number);
        String userPart = uri.matches() ? uri.group(1) : number;
        String text = Names.toComparableNumber(userPart);
        Matcher digits = LONG_NUMBER.matcher(text);
        return digits.matches()
                ? new ComparableNumber(
                        text,
                        digits.group(1),
                        text.startsWith("00") || INTERNATIONAL.matcher(userPart).matches())
                : new ComparableNumber(text, "", /* international= */ false);
    }

    /** Returns what all matching numbers have in common: the last digits of a phone number, or any other whole text. */
    public String getSuffix() {
        boolean digitsOnly = text.chars().allMatch(character -> character >= '0' && character <= '9');
        return digitsOnly ? text.substring(Math.max(0, text.length() - SUFFIX_LENGTH)) : text;
    }

    /** Returns whether both are one number, of which either may lack its country code or area code. */
    public boolean matchesNumber(ComparableNumber other) {
        if (significantDigits.isEmpty() || other.significantDigits.isEmpty()) {
            return text.equals(other.text);
        }
        return significantDigits.equals(other.significantDigits) || isShortFormOf(other) || other.isShortFormOf(this);
    }

    private boolean isShortFormOf(ComparableNumber longer) {
        // North America dials 011 before a country code.
        return international ? longer.text.equals("011" + significantDigits) : longer.text.endsWith(significantDigits);
    }
}
