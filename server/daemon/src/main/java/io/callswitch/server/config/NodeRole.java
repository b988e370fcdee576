package io.callswitch.server.config;

import io.callswitch.protocol.proto.Role;
import java.util.List;
import java.util.Locale;

/** The roles that a configuration can name. */
public enum NodeRole {
    SWITCH,
    SEQUENCER,
    GATEWAY;

    public static List<Role> toRoles(List<NodeRole> roles) {
        return roles.stream().map(role -> Role.valueOf(role.name())).toList();
    }

    /** Returns the name in configuration files and the API. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
