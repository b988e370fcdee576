package io.callswitch.calls;

import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.wire.Wire;
import java.util.zip.CRC32C;

/** The properties of a command that routing and de-duplication need. */
public final class Commands {
    private Commands() {}

    /** Returns whether {@code command} is for {@link CallEngine#createCall}. */
    public static boolean isCreation(Command command) {
        return command.getType() == Command.Type.ORIGINATE || command.getType() == Command.Type.INCOMING;
    }

    /** Returns whether {@code command} is for {@link CallEngine#joinCalls}. */
    public static boolean isJoin(Command command) {
        return !command.getOtherCallId().isEmpty();
    }

    /**
     * Returns a checksum of everything but the request id, which detects {@code request_id_conflict}. Key order and
     * white space of the JSON body do not affect it.
     */
    public static int computeFingerprint(Command command) {
        if (command.hasOriginalFingerprint()) {
            return command.getOriginalFingerprint();
        }
        byte[] bytes = command.toByteArray();
        // The request id is the first field.
        int start = command.getRequestId().isEmpty() ? 0 : Wire.skipField(bytes, 0);
        var checksum = new CRC32C();
        checksum.update(bytes, start, bytes.length - start);
        return (int) checksum.getValue();
    }
}
