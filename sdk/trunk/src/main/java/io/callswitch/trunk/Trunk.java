package io.callswitch.trunk;

import com.google.protobuf.ByteString;
import io.callswitch.client.CallswitchClient;
import io.callswitch.client.model.Command;
import io.callswitch.protocol.Trunks;
import io.callswitch.transport.EventLoopScheduler;
import io.callswitch.transport.FileReloader;
import io.callswitch.trunk.internal.TrunkConfig;
import io.callswitch.trunkclient.TrunkClient;
import io.callswitch.trunkclient.TrunkLeg;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One instance of a trunk: a thread, and a connection to every switch node. It reconnects and resends by itself, so an
 * adapter sees no failover. All legs and phones belong to that thread, to which {@link #execute} passes work.
 */
public final class Trunk implements Executor, AutoCloseable {
    private final CompletableFuture<@Nullable Void> completion = new CompletableFuture<>();
    private final Map<String, Leg> legsById = new HashMap<>();
    private final IncomingCalls incomingCalls = new IncomingCalls(this);
    private final FileReloader reloader = new FileReloader();
    private final TrunkConfig config;
    private final EventLoopScheduler scheduler;
    private @Nullable TrunkClient client;

    /** The time of the input that the running task handles, or 0. */
    private long inputMicros;

    private Trunk(TrunkConfig config) {
        this.config = config;
        scheduler = EventLoopScheduler.start(Trunks.toPeerId(config.trunk()), completion::completeExceptionally);
    }

    /**
     * Returns a trunk that is not connected yet.
     *
     * @param configFiles the {@code trunk.yaml} of {@code callswitch add-trunk}, and then any files that override its keys
     */
    public static Trunk create(List<Path> configFiles) {
        return new Trunk(TrunkConfig.read(configFiles));
    }

    /** Starts to connect, and to pass new outbound legs to {@code adapter}. Any thread may call it, once. */
    public void start(Adapter adapter) {
        var network = config.createNetwork(scheduler, reloader);
        scheduler.runAndWait(() -> client = new TrunkClient(
                scheduler, network, config.switchNodes().keySet(), config.createSettings(), new Dispatcher(adapter)));
    }

    public String getName() {
        return config.trunk();
    }

    /**
     * Creates the call of a phone that has dialed in. It must run on the trunk's thread. If the creation fails, {@code phone}
     * gets a release with the cause 34 (overloaded), 95 (an invalid command) or 41.
     *
     * @param api a client whose token has the scope {@code trunk}
     * @param incoming a result of {@link Command#incoming}
     */
    public Leg createInboundLeg(CallswitchClient api, Command incoming, Phone phone) {
        checkThread();
        if (!incoming.getType().equals("incoming")) {
            throw new IllegalArgumentException(
                    "the command must have the type incoming, but has " + incoming.getType());
        }
        var leg = new Leg(this);
        leg.setPhone(phone);
        var creation = api.createCall(
                incoming.withTrunk(getName()).withTrunkInstance(getClient().getInstanceId()));
        incomingCalls.startCreation(leg);
        var _ = creation.whenCompleteAsync((result, error) -> incomingCalls.finishCreation(leg, result, error), this);
        return leg;
    }

    /**
     * Takes over a leg whose phone this process has, as a standby, after a restart or after its own handoff, and fences the leg's
     * previous instance. It must run on the trunk's thread. {@code phone} gets the leg's directive, or a release if the leg has ended.
     *
     * @param callId any call that the leg has been in
     */
    public Leg adoptLeg(String callId, String legId, Phone phone) {
        TrunkLeg existing = getClient().getLeg(legId);
        if (existing != null && existing.canSignal()) {
            throw new IllegalStateException("this instance already has the leg " + legId);
        }
        var leg = new Leg(this);
        leg.setPhone(phone);
        TrunkLeg link = getClient().adoptLeg(callId, legId);
        if (link == null) {
            execute(() -> leg.releaseLocally(Leg.CAUSE_TEMPORARY_FAILURE));
        } else {
            attachLeg(leg, link);
        }
        return leg;
    }

    /**
     * Takes no further outbound leg, and hands each phone that {@link Phone#exportState exports its state} to another instance. After
     * {@code timeout}, it hangs up the remaining legs. The adapter must stop creating inbound legs. Any thread may call it.
     *
     * @return a future that completes once the trunk can be closed
     */
    public CompletableFuture<@Nullable Void> drain(Duration timeout) {
        return new Drain(this).start(timeout);
    }

    /** Runs {@code task} on the trunk's thread. An exception that escapes it fails {@link #getCompletion}. */
    @Override
    public void execute(Runnable task) {
        scheduler.execute(task);
    }

    /** Like {@link #execute(Runnable)} for input that arrived at {@code inputTime}. Its signals get that time, so a backlog changes no bill. */
    public void execute(Instant inputTime, Runnable task) {
        scheduler.execute(() -> {
            inputMicros = ChronoUnit.MICROS.between(Instant.EPOCH, inputTime);
            try {
                task.run();
            } finally {
                inputMicros = 0;
            }
        });
    }

    /** Like {@link #execute}, after {@code delay}. It must run on the trunk's thread, and so must its result, which cancels the task. */
    public Runnable schedule(Duration delay, Runnable task) {
        checkThread();
        return scheduler.schedule(TimeUnit.MICROSECONDS.convert(delay), task)::cancel;
    }

    /** Completes when the trunk is closed. It fails after an internal error, and the process should then exit. */
    public CompletableFuture<@Nullable Void> getCompletion() {
        return completion;
    }

    /** Disconnects at once. It blocks, so it must not run on the trunk's thread. */
    @Override
    public void close() {
        scheduler.close();
        reloader.close();
        completion.complete(null);
    }

    TrunkClient getClient() {
        checkThread();
        return Objects.requireNonNull(client, "the trunk is not started");
    }

    long getWallMicros() {
        return scheduler.getWallMicros();
    }

    long getSignalMicros() {
        return inputMicros == 0 ? getWallMicros() : inputMicros;
    }

    void attachLeg(Leg leg, TrunkLeg link) {
        if (!link.isReleased()) {
            legsById.put(link.getLegId(), leg);
        }
        leg.attachLink(link);
        leg.deliverDirective();
    }

    void detachLeg(TrunkLeg link) {
        Leg leg = legsById.remove(link.getLegId());
        if (leg != null) {
            leg.markLost();
        }
    }

    List<Leg> listLegs() {
        return List.copyOf(legsById.values());
    }

    boolean hasPendingCreations() {
        return incomingCalls.getPendingCount() > 0;
    }

    private void checkThread() {
        if (!scheduler.getEventLoop().inEventLoop()) {
            throw new IllegalStateException("this method must run on the trunk's thread, not on "
                    + Thread.currentThread().getName() + "; use Trunk.execute");
        }
    }

    private final class Dispatcher implements TrunkClient.Listener {
        private final Adapter adapter;

        Dispatcher(Adapter adapter) {
            this.adapter = adapter;
        }

        @Override
        public void onDirective(TrunkLeg link, io.callswitch.protocol.proto.@Nullable Directive previous) {
            Leg leg = link.isReleased() ? legsById.remove(link.getLegId()) : legsById.get(link.getLegId());
            var directive = Objects.requireNonNull(link.getDirective());
            if (leg != null) {
                leg.deliverDirective();
            } else if (previous == null && directive.getInbound()) {
                incomingCalls.addUnclaimedLeg(link);
            } else if (previous == null && !link.isReleased()) {
                addLeg(link, newLeg -> adapter.createPhone(newLeg, Directive.convertMessage(directive)))
                        .deliverDirective();
            }
        }

        @Override
        public void onLegAdopted(TrunkLeg link, ByteString adapterState) {
            Leg leg = legsById.get(link.getLegId());
            if (leg == null) {
                leg = addLeg(link, newLeg -> adapter.adoptPhone(newLeg, adapterState.toByteArray()));
            }
            leg.completeAdoption();
        }

        @Override
        public void onLegLost(TrunkLeg link) {
            detachLeg(link);
        }

        private Leg addLeg(TrunkLeg link, Function<Leg, Phone> createPhone) {
            var leg = new Leg(Trunk.this);
            legsById.put(link.getLegId(), leg);
            leg.attachLink(link);
            leg.runGuarded(() -> leg.setPhone(createPhone.apply(leg)));
            return leg;
        }
    }
}
