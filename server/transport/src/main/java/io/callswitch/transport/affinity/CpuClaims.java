package io.callswitch.transport.affinity;

import java.io.IOException;
import java.util.BitSet;

/** The CPUs that the cooperating processes of a machine have claimed for their event loops. */
interface CpuClaims {
    /** Returns false if any process has claimed {@code cpu}. */
    boolean tryClaim(int cpu) throws IOException;

    void releaseClaim(int cpu) throws IOException;

    /** Returns those of {@code cpus} that any process has claimed. */
    BitSet findClaimedCpus(BitSet cpus) throws IOException;
}
