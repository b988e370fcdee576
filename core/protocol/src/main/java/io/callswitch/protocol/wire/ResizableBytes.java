package io.callswitch.protocol.wire;

import java.util.Arrays;
import java.util.zip.CRC32C;

/** An encoded message that is changed in place. */
public class ResizableBytes {
    private static final int SPARE_BYTES = 64;

    private static final int MAX_SPARE_BYTES = 320;

    byte[] bytes;
    int size;

    /** Takes ownership of {@code bytes}, whose first {@code size} elements are the content. */
    public ResizableBytes(byte[] bytes, int size) {
        this.bytes = bytes;
        this.size = size;
    }

    /** Returns whether a long-lived array must shrink, because memory budgets count only {@code sizeBytes}. */
    public static boolean isOversized(int capacityBytes, int sizeBytes) {
        return capacityBytes - sizeBytes > MAX_SPARE_BYTES + sizeBytes / 4;
    }

    public final int getSizeBytes() {
        return size;
    }

    public final int getCapacityBytes() {
        return bytes.length;
    }

    /** See {@link Wire#loadCacheLines}. */
    public final int loadCacheLines() {
        return Wire.loadCacheLines(bytes, size);
    }

    public final void reserveBytes(int addedBytes) {
        if (size + addedBytes > bytes.length) {
            growArray(addedBytes);
        }
    }

    private void growArray(int addedBytes) {
        bytes = Arrays.copyOf(bytes, size + addedBytes + Math.max(SPARE_BYTES, getGrowthBytes()));
    }

    /** Returns the spare capacity after a reallocation, which is small because a stored message is long-lived. */
    int getGrowthBytes() {
        return size / 8;
    }

    /** Returns a view of the content from {@code start}, which is valid until that range changes. */
    public final WireMessage wrapMessage(int start, int lastField) {
        return new WireMessage(bytes, start, size, lastField);
    }

    public final byte[] toByteArray() {
        return Arrays.copyOf(bytes, size);
    }

    /** Returns the CRC-32C of the content. */
    public final int computeChecksum() {
        var checksum = new CRC32C();
        checksum.update(bytes, 0, size);
        return (int) checksum.getValue();
    }

    /** Returns a reader of the content, which is valid until the content changes. */
    public final WireReader createReader() {
        return new WireReader(bytes, 0, size);
    }

    /** Replaces the whole content with a copy of the remaining bytes of {@code source}. */
    public final void copyContent(WireReader source, int spareBytes) {
        size = source.getRemainingBytes();
        bytes = new byte[size + spareBytes];
        System.arraycopy(source.bytes, source.position, bytes, 0, size);
    }

    /** Applies the remaining bytes of {@code patch}, which a {@link WireEditor} recorded for equal content. */
    public final void applyPatch(WireReader patch) {
        int position = patch.position;
        while (position < patch.limit) {
            position = applyEdit(patch.bytes, position);
        }
        if (isOversized(bytes.length, size)) {
            bytes = Arrays.copyOf(bytes, size + SPARE_BYTES);
        }
    }

    /** Applies the edit at {@code editOffset} of {@code patch}, and returns the offset of the next one. */
    final int applyEdit(byte[] patch, int editOffset) {
        int offset = Wire.readLength(patch, editOffset, size);
        int position = Wire.skipVarint(patch, editOffset);
        int deletedCount = Wire.readLength(patch, position, size - offset);
        position = Wire.skipVarint(patch, position);
        int insertedCount = Wire.readLength(patch, position, patch.length - Wire.skipVarint(patch, position));
        position = Wire.skipVarint(patch, position);
        resizeRange(offset, deletedCount, insertedCount);
        System.arraycopy(patch, position, bytes, offset, insertedCount);
        return position + insertedCount;
    }

    /** Changes the length of the range at {@code offset} by moving what follows it. */
    final void resizeRange(int offset, int oldLength, int newLength) {
        if (newLength != oldLength) {
            reserveBytes(newLength - oldLength);
            System.arraycopy(bytes, offset + oldLength, bytes, offset + newLength, size - offset - oldLength);
            size += newLength - oldLength;
        }
    }
}
