package io.callswitch.checker;

import java.util.function.ToIntFunction;

/**
 * Divides the rules about calls among several checkers, by interaction id. Calls that are joined must be in one division.
 *
 * @param ownNumber this checker's division, from 1
 * @param numberOfInteraction returns the division of an interaction id, or {@link #NONE}, which every checker judges
 */
public record Divisions(int ownNumber, ToIntFunction<String> numberOfInteraction) {
    public static final int NONE = 0;
}
