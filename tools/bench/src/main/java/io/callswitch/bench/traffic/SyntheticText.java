package io.callswitch.bench.traffic;

import io.callswitch.bench.workload.Workload;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Text that compresses about as well as prose with numbers and ids in it. See journal/decisions/load-generator.md. */
final class SyntheticText {
    private static final String RANDOM_CHARACTERS = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-_";
    // Both are in proportion to the letter frequencies of English.
    private static final String VOWELS = "eeeeeeaaaaooooiiiuy";
    private static final String CONSONANTS = "tttttttttnnnnnnnsssssshhhhhhrrrrrrddddllllcccmmwwffggppbvk";
    private static final int WORD_COUNT = 10_000;
    private static final double PHRASE_FRACTION = 0.25;
    private static final double NUMBER_FRACTION = 0.02;
    private static final double ID_FRACTION = 0.02;
    private static final double PUNCTUATION_FRACTION = 0.1;

    private final String[] words = new String[WORD_COUNT];
    private final int[] successorIndexes = new int[WORD_COUNT];
    private final WeightedChoice wordIndexes = WeightedChoice.createZipf(WORD_COUNT, 1);

    /** The vocabulary has a fixed seed, because all threads and processes of a run share one language. */
    private SyntheticText() {
        var random = new SplittableRandom(0);
        for (int index = 0; index < WORD_COUNT; index++) {
            // Frequent words are short.
            int length = 1 + (int) (0.65 * Math.log(index + 1) + random.nextDouble(3));
            int firstVowelIndex = random.nextInt(2);
            var word = new StringBuilder();
            while (word.length() < length) {
                word.append(drawCharacter(word.length() % 2 == firstVowelIndex ? VOWELS : CONSONANTS, random));
            }
            words[index] = word.toString();
            successorIndexes[index] = wordIndexes.drawIndex(random);
        }
    }

    static String generateText(Workload.Payload.Content content, int length, RandomGenerator random) {
        var text = new StringBuilder(length);
        switch (content) {
            case TEXT -> new SyntheticText().appendWords(text, length, random);
            case RANDOM -> {
                while (text.length() < length) {
                    text.append(drawCharacter(RANDOM_CHARACTERS, random));
                }
            }
        }
        return text.substring(0, length);
    }

    private void appendWords(StringBuilder text, int length, RandomGenerator random) {
        int wordIndex = 0;
        while (text.length() < length) {
            double kind = random.nextDouble();
            if (kind < ID_FRACTION) {
                text.append(Long.toHexString(random.nextLong()));
            } else if (kind < ID_FRACTION + NUMBER_FRACTION) {
                text.append(random.nextInt(100_000_000));
            } else {
                wordIndex = random.nextDouble() < PHRASE_FRACTION
                        ? successorIndexes[wordIndex]
                        : wordIndexes.drawIndex(random);
                text.append(words[wordIndex]);
            }
            if (random.nextDouble() < PUNCTUATION_FRACTION) {
                text.append(drawCharacter(",,,...?:", random));
            }
            text.append(' ');
        }
    }

    private static char drawCharacter(String characters, RandomGenerator random) {
        return characters.charAt(random.nextInt(characters.length()));
    }
}
