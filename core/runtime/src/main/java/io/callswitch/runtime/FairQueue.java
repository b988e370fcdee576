package io.callswitch.runtime;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Predicate;

/** One FIFO queue for each application, served round-robin. The caller bounds its size. */
public final class FairQueue<T> {
    /** Holds no empty queue. The application whose turn is next comes first. */
    private final SequencedMap<String, Deque<T>> queues = new LinkedHashMap<>();

    public boolean isEmpty() {
        return queues.isEmpty();
    }

    public int countElements(String application) {
        Deque<T> queue = queues.get(application);
        return queue == null ? 0 : queue.size();
    }

    public void addFirst(String application, T element) {
        getQueue(application).addFirst(element);
    }

    public void addLast(String application, T element) {
        getQueue(application).addLast(element);
    }

    /** Removes the first element of the application whose turn it is. The queue must not be empty. */
    public T removeNext() {
        Map.Entry<String, Deque<T>> entry = queues.pollFirstEntry();
        T element = entry.getValue().removeFirst();
        if (!entry.getValue().isEmpty()) {
            queues.putLast(entry.getKey(), entry.getValue());
        }
        return element;
    }

    /** Moves {@code application} behind all others. */
    public void finishTurn(String application) {
        Deque<T> queue = queues.get(application);
        if (queue != null) {
            queues.putLast(application, queue);
        }
    }

    public void removeIf(Predicate<T> condition) {
        queues.values().forEach(queue -> queue.removeIf(condition));
        queues.values().removeIf(Deque::isEmpty);
    }

    /** Returns the elements grouped by application, in the order of the turns. */
    public List<T> copyElements() {
        List<T> elements = new ArrayList<>();
        queues.values().forEach(elements::addAll);
        return elements;
    }

    public void clear() {
        queues.clear();
    }

    private Deque<T> getQueue(String application) {
        return queues.computeIfAbsent(application, _ -> new ArrayDeque<>());
    }
}
