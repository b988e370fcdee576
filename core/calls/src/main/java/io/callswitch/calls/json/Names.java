package io.callswitch.calls.json;

import static io.callswitch.calls.json.RequestJson.createInvalidRequest;

import java.text.Normalizer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Validates the numbers and labels that a call stores, which reach trunks, screens and bills. Empty means absent. */
public final class Names {
    /** Other format characters, such as the zero-width joiner, are part of the spelling of some languages. */
    private static final Pattern FORBIDDEN_IN_LABEL =
            Pattern.compile("[\\p{Cc}\\p{Zl}\\p{Zp}\\x{61C}\\x{200E}\\x{200F}\\x{202A}-\\x{202E}\\x{2066}-\\x{2069}]");

    private static final Pattern FORBIDDEN_IN_NUMBER = Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}]");
    private static final Pattern BLANK = Pattern.compile("[\\p{Z}\\p{Cf}]+");
    private static final Pattern OUTER_SPACES = Pattern.compile("^\\p{Z}+|\\p{Z}+$");
    private static final Pattern SEPARATORS = Pattern.compile("[\\p{Z}\\p{Pd}()./]");

    /** The "(0)" of "+44 (0)20 7946 0958" is dialed only from within that country. */
    private static final Pattern NATIONAL_PREFIX =
            Pattern.compile("^[\\p{Z}\\p{Cc}\\p{Cf}]*(\\+[0-9]{1,3})[\\p{Z}\\p{Pd}.]*\\(0\\)");

    private static final Pattern PHONE_NUMBER = Pattern.compile("\\+?[0-9*#]*");

    /** Includes the invisible direction marks around a number that is copied from an address book. */
    private static final Pattern IGNORED_IN_SEARCH = Pattern.compile("[\\p{P}\\p{Z}\\p{Sm}\\p{Cc}\\p{Cf}&&[^*#]]");

    private Names() {}

    /** Rejects an agent id, queue, trunk or interaction id that is blank or has a control or direction character. */
    public static String requireLabel(String field, String label) {
        if (!hasOnly(label, 0, '!', '~')) {
            rejectCharacters(field, label, FORBIDDEN_IN_LABEL);
            if (BLANK.matcher(label).matches()) {
                throw createInvalidRequest(field + " must not be blank.");
            }
        }
        return label;
    }

    /** Removes the separators of a phone number, and only the outer spaces of any other address. */
    static String normalizeNumber(String field, String number) {
        if (isInNormalForm(number)) {
            return number;
        }
        rejectCharacters(field, number, FORBIDDEN_IN_NUMBER);
        String address = OUTER_SPACES.matcher(number).replaceAll("");
        String keys = SEPARATORS
                .matcher(NATIONAL_PREFIX.matcher(address).replaceFirst("$1"))
                .replaceAll("");
        if (keys.isEmpty() || keys.equals("+")) {
            throw createInvalidRequest(
                    field + " must be a phone number or an address, but is " + FieldReader.quoteValue(number) + ".");
        }
        return PHONE_NUMBER.matcher(keys).matches() ? keys : address;
    }

    /** Returns the form in which searches compare numbers: only the keys of a phone number, or any other whole address. */
    public static String toComparableNumber(String number) {
        String text = Normalizer.normalize(number, Normalizer.Form.NFKC);
        String keys = IGNORED_IN_SEARCH
                .matcher(NATIONAL_PREFIX.matcher(text).replaceFirst("$1"))
                .replaceAll("");
        return !keys.isEmpty() && PHONE_NUMBER.matcher(keys).matches()
                ? keys
                : OUTER_SPACES.matcher(number).replaceAll("");
    }

    /** Holds for digits after an optional plus sign, and for printable ASCII that starts with a letter, such as an agent id. */
    private static boolean isInNormalForm(String number) {
        if (hasOnly(number, number.length() > 1 && number.charAt(0) == '+' ? 1 : 0, '0', '9')) {
            return true;
        }
        return hasOnly(number, 0, '!', '~') && Character.isLetter(number.charAt(0));
    }

    /** Fast path: a typical value needs no regular expression. */
    private static boolean hasOnly(String text, int startIndex, char lowest, char highest) {
        int index = startIndex;
        while (index < text.length() && text.charAt(index) >= lowest && text.charAt(index) <= highest) {
            index++;
        }
        return index == text.length();
    }

    private static void rejectCharacters(String field, String value, Pattern forbidden) {
        Matcher matcher = forbidden.matcher(value);
        if (matcher.find()) {
            throw createInvalidRequest("%s has the control or format character U+%04X at index %d."
                    .formatted(field, value.codePointAt(matcher.start()), matcher.start()));
        }
    }
}
