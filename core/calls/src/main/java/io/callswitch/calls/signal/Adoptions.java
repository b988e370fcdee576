package io.callswitch.calls.signal;

import io.callswitch.calls.CallContext;
import io.callswitch.calls.Transition;
import io.callswitch.calls.TransitionBuilder;
import io.callswitch.calls.WireCall;
import io.callswitch.calls.WireLeg;
import io.callswitch.protocol.InstanceKey;
import io.callswitch.protocol.proto.Adoption;
import io.callswitch.protocol.proto.Signal;
import org.jspecify.annotations.Nullable;

/**
 * Moves a leg between the instances of its trunk, and fences the others.
 *
 * <p><b>An epoch has one instance.</b> An adoption is an entry in the log of the leg's call, and needs an epoch above the leg's. An
 * assignment keeps the epoch 0, but only replaces an instance that has applied no directive of the leg and never will.
 *
 * <p><b>A signal number has one signal.</b> A signal applies, or is confirmed as a repeat, only under the leg's epoch. The adopter
 * numbers its signals after the {@code last_signal_sequence} in a directive of its own epoch, which no predecessor can still raise.
 *
 * <p><b>A leg is dialed once.</b> Directives go only to the leg's instance, and one with an epoch above 0 dials nothing.
 */
public final class Adoptions {
    private Adoptions() {}

    /** Gives {@code leg}, which no instance has applied a directive of, to the instance {@code instanceId}. */
    public static Transition assignLeg(WireCall call, WireLeg leg, long instanceId, CallContext context) {
        var transition = new TransitionBuilder(context);
        transition.editCall(call).changeInstance(leg, changes -> changes.setInstanceId(instanceId));
        return transition.build();
    }

    /** Returns null if {@code signal} is posted, or is from the instance of {@code leg}. */
    static @Nullable SignalResult checkSender(WireCall call, WireLeg leg, Signal signal, CallContext context) {
        long epoch = leg.getEpoch();
        if (!signal.getAdoptsLeg() || !exceedsEpoch(signal, epoch)) {
            return checkSender(leg.getInstanceId(), epoch, signal);
        }
        if (!context.canWriteFormat4() || new InstanceKey("", signal.getInstanceId()).isPlaceholder()) {
            // The sender repeats it.
            return new SignalResult.Duplicate();
        }
        long nowMicros = context.getNowMicros();
        Adoption adoption = Adoption.newBuilder()
                .setEpoch(signal.getEpoch())
                .setTimeMicros(nowMicros)
                .setWatermarkMicros(
                        Math.min(nowMicros, Math.max(context.getWatermarkMicros(leg), signal.getOccurredAtMicros())))
                .build();
        var transition = new TransitionBuilder(context);
        transition.editCall(call).changeInstance(leg, changes -> {
            changes.setInstanceId(signal.getInstanceId());
            changes.setAdoption(adoption);
        });
        return new SignalResult.Adopted(transition.build(), leg.getInstance(), epoch);
    }

    private static boolean exceedsEpoch(Signal adoption, long epoch) {
        return adoption.getEpoch() > epoch;
    }

    /** The same for a signal that cannot adopt its leg, which the instance {@code instanceId} has or had under {@code epoch}. */
    static @Nullable SignalResult checkSender(long instanceId, long epoch, Signal signal) {
        if (signal.getInstanceId() == 0) {
            return null;
        }
        if (signal.getEpoch() > epoch) {
            // The leg hung up before this adoption, or a recovery has lost it.
            return new SignalResult.UnknownLeg();
        }
        boolean current = signal.getEpoch() == epoch
                && (instanceId == signal.getInstanceId() || instanceId == InstanceKey.OLDEST);
        return current ? null : new SignalResult.Fenced(epoch);
    }
}
