package io.callswitch.conversion;

import io.callswitch.runtime.Disk;
import io.callswitch.storage.CorruptionException;
import io.callswitch.storage.DirectoryIdentity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings a stopped node's data directory to the current layout, one version at a time.
 *
 * <p>While the step from version {@code n} runs, the identity holds {@code -n}. No release opens such a directory, and the
 * next conversion repeats that step.
 */
public final class DirectoryConverter {
    private static final Logger LOGGER = LoggerFactory.getLogger(DirectoryConverter.class);

    /** Layout 2 only adds fields to the records of release 0.1.0, which must refuse it because it would skip them. */
    private static final Step KEEP_FILES = _ -> {};

    private final List<Step> steps;

    /** The first of {@code steps} converts version 1 to 2, and so on. */
    DirectoryConverter(List<Step> steps) {
        this.steps = steps;
    }

    public static DirectoryConverter createDefault() {
        return new DirectoryConverter(List.of(KEEP_FILES));
    }

    /** Throws an {@link UncheckedIOException}, and changes nothing, if a later release has written the directory. */
    public void convertDirectory(Disk disk) {
        DirectoryIdentity identity;
        try {
            identity = DirectoryIdentity.readFile(disk);
        } catch (CorruptionException _) {
            // The storage formats an empty directory and quarantines a corrupt one.
            return;
        }
        int currentVersion = steps.size() + 1;
        int storedVersion = identity.layoutVersion();
        int requiredVersion = storedVersion < 0 ? 1 - storedVersion : storedVersion;
        if (requiredVersion > currentVersion) {
            String message = "The data directory has layout version %d, but this release reads only up to %d. %s"
                    .formatted(requiredVersion, currentVersion, "Start the release that converted it.");
            throw new UncheckedIOException(message, new IOException(message));
        }
        for (int version = Math.abs(storedVersion); version < currentVersion; version++) {
            new DirectoryIdentity(-version, identity.storageId()).replaceFile(disk);
            steps.get(version - 1).convertFiles(disk);
            new DirectoryIdentity(version + 1, identity.storageId()).replaceFile(disk);
            LOGGER.info("Converted the data directory from layout version {} to {}", version, version + 1);
        }
    }

    /** The conversion from one layout version to the next. */
    interface Step {
        /**
         * Returns once its result is durable. It must accept what a crash of the node or of this step has left, and keep
         * uncommitted entries, votes and the log's position, which peers have witnessed.
         */
        void convertFiles(Disk disk);
    }
}
