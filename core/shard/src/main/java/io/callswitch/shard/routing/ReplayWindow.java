package io.callswitch.shard.routing;

/** Accepts each batch number of one sender at most once. A number that is 64 or more behind counts as lost. */
final class ReplayWindow {
    private long highestNumber;
    private long acceptedBits;

    boolean acceptNumber(long number) {
        if (number > highestNumber) {
            long distance = number - highestNumber;
            acceptedBits = distance < Long.SIZE ? acceptedBits << distance : 0;
            highestNumber = number;
        }
        long age = highestNumber - number;
        if (age >= Long.SIZE || (acceptedBits & (1L << age)) != 0) {
            return false;
        }
        acceptedBits |= 1L << age;
        return true;
    }
}
