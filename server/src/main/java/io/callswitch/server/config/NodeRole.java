package io.callswitch.server.config;

import io.callswitch.protocol.proto.Role;

/** The roles that a configuration can name. */
public enum NodeRole {
    SWITCH,
    SEQUENCER,
    GATEWAY;

    public Role toRole() {
        return Role.valueOf(name());
    }
}
