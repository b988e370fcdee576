package io.callswitch.transport.affinity;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/** A claim of CPU {@code n} is an exclusive lock of byte {@code n} of an empty file, so it ends with its process. */
final class LockFileClaims implements CpuClaims, Closeable {
    private final FileChannel file;
    private final Map<Integer, FileLock> locksByCpu = new HashMap<>();

    LockFileClaims(Path path) throws IOException {
        file = FileChannel.open(path, CREATE, READ, WRITE, NOFOLLOW_LINKS);
    }

    @Override
    public boolean tryClaim(int cpu) throws IOException {
        FileLock lock = locksByCpu.containsKey(cpu) ? null : file.tryLock(cpu, 1, /* shared= */ false);
        if (lock != null) {
            locksByCpu.put(cpu, lock);
        }
        return lock != null;
    }

    @Override
    public void releaseClaim(int cpu) throws IOException {
        FileLock lock = locksByCpu.remove(cpu);
        if (lock != null) {
            lock.release();
        }
    }

    @Override
    public BitSet findClaimedCpus(BitSet cpus) throws IOException {
        var claimedCpus = new BitSet();
        if (!locksByCpu.isEmpty() || hasForeignClaim(0, cpus.length())) {
            for (int cpu = cpus.nextSetBit(0); cpu >= 0; cpu = cpus.nextSetBit(cpu + 1)) {
                claimedCpus.set(cpu, locksByCpu.containsKey(cpu) || hasForeignClaim(cpu, 1));
            }
        }
        return claimedCpus;
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private boolean hasForeignClaim(int firstCpu, int cpuCount) throws IOException {
        try (FileLock probe = file.tryLock(firstCpu, cpuCount, /* shared= */ true)) {
            return probe == null;
        }
    }
}
