package io.callswitch.archive.index;

import io.callswitch.archive.format.EventFields;
import io.callswitch.archive.format.EventFile;
import io.callswitch.calls.json.ComparableNumber;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashSet;
import java.util.Set;

/** The keys of one event file. A key is a hash whose sign bit and {@link IndexRun#FILE_BITS} lowest bits are 0. */
public final class IndexKeys {
    private static final long CALL_SEED = 1;
    private static final long NUMBER_SEED = 2;

    private final LongSet keys = new LongOpenHashSet();

    /** Spares the parsing of a repeated number. */
    private final Set<String> numbers = new HashSet<>();

    public static IndexKeys collectKeys(EventFile file, byte[] content) {
        var keys = new IndexKeys();
        file.visitLines(content, (bytes, start, end) -> keys.addEvent(EventFields.parseEvent(bytes, start, end)));
        return keys;
    }

    public static long hashCallId(String callId) {
        return toKey(EventFields.hashText(callId, CALL_SEED));
    }

    public static long hashNumber(ComparableNumber number) {
        return toKey(EventFields.hashText(number.getSuffix(), NUMBER_SEED));
    }

    public void addEvent(EventFields event) {
        keys.add(hashCallId(event.callId()));
        for (String callId : event.relatedCallIds()) {
            keys.add(hashCallId(callId));
        }
        for (String number : event.numbers()) {
            if (numbers.add(number)) {
                keys.add(hashNumber(ComparableNumber.parseNumber(number)));
            }
        }
    }

    public boolean containsKey(long key) {
        return keys.contains(key);
    }

    /** Returns what {@link ArchiveIndex#readChecksums} has for a file with exactly these keys. */
    public long computeChecksum() {
        return keys.longStream().sum();
    }

    long[] toSortedArray() {
        return keys.longStream().sorted().toArray();
    }

    private static long toKey(long hash) {
        return hash >>> (IndexRun.FILE_BITS + 1) << IndexRun.FILE_BITS;
    }
}
