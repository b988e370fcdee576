package io.callswitch.transport;

import io.netty.channel.Channel;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoOps;
import io.netty.channel.IoRegistration;
import io.netty.util.concurrent.ThreadAwareExecutor;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Two sets of sockets. Input in the immediate set wakes the thread. Input in the paced set waits in the kernel until
 * the next round polls it, so a socket that stays there costs no system call but its reads.
 */
final class SocketPoller implements IoHandler {
    private static final IoHandlerContext NON_BLOCKING = new IoHandlerContext() {
        @Override
        public boolean canBlock() {
            return false;
        }

        @Override
        public long delayNanos(long currentTimeNanos) {
            return 0;
        }

        @Override
        public long deadlineNanos() {
            return -1;
        }
    };

    private final IoHandler immediateSet;
    private final IoHandler pacedSet;
    private final IdentityHashMap<Object, Registration> registrationsByHandle = new IdentityHashMap<>();
    private final Set<Registration> pacedRegistrations = new HashSet<>();

    SocketPoller(ThreadAwareExecutor executor) {
        immediateSet = Sockets.createIoHandlerFactory().newHandler(executor);
        pacedSet = Sockets.createIoHandlerFactory().newHandler(executor);
    }

    void moveToPacedSet(Channel channel) {
        Registration registration = registrationsByHandle.get(channel.unsafe());
        if (registration != null && channel.isOpen() && pacedRegistrations.add(registration)) {
            registration.moveTo(pacedSet);
        }
    }

    void clearPacedSet() {
        if (!pacedRegistrations.isEmpty()) {
            pacedRegistrations.forEach(registration -> registration.moveTo(immediateSet));
            pacedRegistrations.clear();
        }
    }

    /** Keeps {@link #clearPacedSet} away from a closed socket, whose descriptor may be reused before it is deregistered. */
    void onClosed(Channel channel) {
        pacedRegistrations.remove(registrationsByHandle.get(channel.unsafe()));
    }

    void pollPacedSet() {
        if (!pacedRegistrations.isEmpty()) {
            pacedSet.run(NON_BLOCKING);
        }
    }

    @Override
    public int run(IoHandlerContext context) {
        return immediateSet.run(context);
    }

    @Override
    public IoRegistration register(IoHandle handle) throws Exception {
        var registration = new Registration(handle, immediateSet.register(handle));
        registrationsByHandle.put(handle, registration);
        return registration;
    }

    @Override
    public void wakeup() {
        immediateSet.wakeup();
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> handleType) {
        return immediateSet.isCompatible(handleType);
    }

    @Override
    public void prepareToDestroy() {
        immediateSet.prepareToDestroy();
        pacedSet.prepareToDestroy();
    }

    @Override
    public void destroy() {
        immediateSet.destroy();
        pacedSet.destroy();
    }

    /** A socket's registration, which stays valid when the socket moves between the sets. */
    private final class Registration implements IoRegistration {
        private final IoHandle handle;
        private IoRegistration current;
        private @Nullable IoOps enabledEvents;

        Registration(IoHandle handle, IoRegistration current) {
            this.handle = handle;
            this.current = current;
        }

        void moveTo(IoHandler set) {
            current.cancel();
            try {
                current = set.register(handle);
            } catch (Exception exception) {
                throw new IllegalStateException("Cannot move the open socket " + handle + " to another set", exception);
            }
            current.submit(Objects.requireNonNull(enabledEvents));
        }

        @Override
        @SuppressWarnings("TypeParameterUnusedInFormals") // Netty declares it so.
        public <T> T attachment() {
            return current.attachment();
        }

        @Override
        public long submit(IoOps events) {
            enabledEvents = events;
            return current.submit(events);
        }

        @Override
        public boolean isValid() {
            return current.isValid();
        }

        @Override
        public boolean cancel() {
            registrationsByHandle.remove(handle, this);
            pacedRegistrations.remove(this);
            return current.cancel();
        }
    }
}
