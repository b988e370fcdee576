package io.callswitch.runtime;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;

/** One protocol on the connection between two processes. */
public record Channel<M extends MessageLite>(Id id, Parser<M> parser) {
    /** Every protocol, with its number on the wire. */
    public enum Id {
        REPLICATION(1),
        REQUESTS(2),
        JOINS(3),
        PUBLICATION(4),
        FEED(5),
        CONTROLLER(6),
        TRUNK(7),
        PUBLICATION_PROGRESS(8),
        ADMISSION(13),
        STREAM_BALANCE(14),
        ROUTING(15);

        private final int number;

        Id(int number) {
            this.number = number;
        }

        /** Returns whether the {@code bytes} fields of a message are valid only during its send call and its receiver's call. */
        public boolean isTransient() {
            return this == REPLICATION || this == PUBLICATION;
        }

        public int getNumber() {
            return number;
        }
    }
}
