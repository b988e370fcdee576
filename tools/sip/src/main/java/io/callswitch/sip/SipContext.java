package io.callswitch.sip;

import io.callswitch.client.CallswitchClient;
import io.callswitch.transport.HostPort;
import io.callswitch.trunk.Trunk;
import java.util.function.Consumer;

/**
 * What the legs of one adapter share.
 *
 * @param onClosed gets each phone once, when its dialog has ended
 */
record SipContext(
        SipConfig config, Trunk trunk, CallswitchClient api, SipEndpoint endpoint, Consumer<SipPhone> onClosed) {
    HostPort getContactAddress() {
        return config.getContactAddress();
    }
}
