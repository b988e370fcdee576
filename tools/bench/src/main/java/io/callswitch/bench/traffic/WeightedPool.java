package io.callswitch.bench.traffic;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * A set from which items are drawn in proportion to their weights. Items whose weights are within a factor of two share a bucket, so
 * rejection sampling accepts at least half of its samples, each of which is a cache miss.
 */
final class WeightedPool<T extends WeightedPool.Item> {
    /** The last bucket also holds all lighter items. */
    private static final int BUCKET_COUNT = 12;

    private final double maxWeight;
    private final List<List<T>> buckets = new ArrayList<>();
    /** The sum of each item's upper bound, in units of the last bucket's. */
    private long totalBound;

    /** The state that a pool keeps in its item. */
    abstract static class Item {
        private static final int ABSENT = -1;

        private final double weight;
        private int index = ABSENT;

        Item(double weight) {
            this.weight = weight;
        }

        final boolean isInPool() {
            return index != ABSENT;
        }
    }

    /** A weight above {@code maxWeight} counts as that. */
    WeightedPool(double maxWeight) {
        this.maxWeight = maxWeight;
        while (buckets.size() < BUCKET_COUNT) {
            buckets.add(new ArrayList<>());
        }
    }

    boolean isEmpty() {
        return totalBound == 0;
    }

    void addItem(T added) {
        Item item = added;
        int bucketIndex = findBucketIndex(item);
        item.index = buckets.get(bucketIndex).size();
        buckets.get(bucketIndex).add(added);
        totalBound += getBound(bucketIndex);
    }

    void removeItem(Item item) {
        int bucketIndex = findBucketIndex(item);
        List<T> bucket = buckets.get(bucketIndex);
        T last = bucket.removeLast();
        if (item.index < bucket.size()) {
            bucket.set(item.index, last);
            ((Item) last).index = item.index;
        }
        item.index = Item.ABSENT;
        totalBound -= getBound(bucketIndex);
    }

    /** The pool must not be empty. */
    T drawItem(RandomGenerator random) {
        while (true) {
            long position = random.nextLong(totalBound);
            int bucketIndex = 0;
            for (; position >= getBound(bucketIndex) * buckets.get(bucketIndex).size(); bucketIndex++) {
                position -= getBound(bucketIndex) * buckets.get(bucketIndex).size();
            }
            T item = buckets.get(bucketIndex).get((int) (position / getBound(bucketIndex)));
            if (random.nextDouble(Math.scalb(maxWeight, -bucketIndex)) < ((Item) item).weight) {
                return item;
            }
        }
    }

    Stream<T> streamItems() {
        return buckets.stream().flatMap(List::stream);
    }

    private int findBucketIndex(Item item) {
        return Math.clamp(Math.getExponent(maxWeight / item.weight), 0, BUCKET_COUNT - 1);
    }

    private static long getBound(int bucketIndex) {
        return 1L << (BUCKET_COUNT - 1 - bucketIndex);
    }
}
