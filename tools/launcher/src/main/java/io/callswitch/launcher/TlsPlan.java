package io.callswitch.launcher;

import io.callswitch.transport.TlsFiles;

/** How a new cluster encrypts its connections. */
public sealed interface TlsPlan {
    /** Plain TCP, which is allowed only when every host is a loopback address. */
    record Disabled() implements TlsPlan {}

    /** Plain TCP on any address, for a network that the operator trusts. */
    record Insecure() implements TlsPlan {}

    /** A new certificate authority, and one certificate per node. */
    record Generated() implements TlsPlan {}

    /** The operator's PEM files. The certificate must name every host and allow both server and client use. */
    record Provided(TlsFiles files) implements TlsPlan {}
}
