package io.callswitch.feed;

import java.util.AbstractList;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.function.IntFunction;

/** A read-only list that computes an element each time it is read, so that it never holds them all. */
public final class ComputedList<T> extends AbstractList<T> implements RandomAccess {
    private final int size;
    private final IntFunction<T> elementFunction;

    public ComputedList(int size, IntFunction<T> elementFunction) {
        this.size = size;
        this.elementFunction = elementFunction;
    }

    @Override
    public T get(int index) {
        return elementFunction.apply(Objects.checkIndex(index, size));
    }

    @Override
    public int size() {
        return size;
    }
}
