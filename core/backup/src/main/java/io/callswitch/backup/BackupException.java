package io.callswitch.backup;

/** A failure of a backup or a restore, whose message tells the operator the cause and the fix. */
public final class BackupException extends RuntimeException {
    BackupException(String message) {
        super(message);
    }
}
