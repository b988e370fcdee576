package io.callswitch.protocol.wire;

import com.google.protobuf.ByteOutput;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Receives the memory of a {@code ByteString}, and keeps the last range that is part of an array. */
final class ArrayRange extends ByteOutput {
    byte @Nullable [] array;
    int offset;
    int length;

    @Override
    public void writeLazy(byte[] newArray, int newOffset, int newLength) {
        array = newArray;
        offset = newOffset;
        length = newLength;
    }

    @Override
    public void writeLazy(ByteBuffer buffer) {}

    @Override
    public void write(byte value) {}

    @Override
    public void write(byte[] temporaryArray, int temporaryOffset, int temporaryLength) {}

    @Override
    public void write(ByteBuffer buffer) {}
}
