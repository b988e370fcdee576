package io.callswitch.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.wire.WireReader;
import io.callswitch.runtime.Messages;
import io.callswitch.shard.ShardSettings;
import io.callswitch.shard.proto.CallChange;
import io.callswitch.shard.proto.ShardSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CallTableTest {
    private CallTable table = new CallTable();
    private final List<Long> expiredNumbers = new ArrayList<>();

    @Test
    void expiresClosedCallsInOrderAcrossSnapshots() {
        for (int number = 1; number <= 1000; number++) {
            addClosedCall(number, number % 100 == 0 ? 1000 : number % 7);
        }

        assertThat(expireCalls(333)).isEqualTo(334);
        reloadTable();
        assertThat(table.findCall(333)).isNull();
        assertThat(table.getCall(334).getOutcomes().findOutcome(4)).isNotNull();
        assertThat(table.getCall(400).getOutcomes().findOutcome(999)).isNotNull();

        assertThat(expireCalls(1000)).isEqualTo(Long.MAX_VALUE);
        assertThat(expiredNumbers)
                .isEqualTo(LongStream.rangeClosed(1, 1000).boxed().toList());
        assertThat(table.getOutcomeBytes()).isZero();
        assertThat(table.getMemoryUsage().getBytesByApplication()).isEmpty();
    }

    @Test
    void addsOutcomeToClosedCallWithoutChangingCapturedSnapshot() {
        addClosedCall(1, 1);
        addOutcome(1, 1);
        ByteString expected = encodeSnapshot(table.captureSnapshot());
        var captured = table.captureSnapshot();

        addOutcome(1, 2);
        addClosedCall(2, 1);

        assertThat(encodeSnapshot(captured)).isEqualTo(expected);
        reloadTable();
        assertThat(List.of(0, 1, 2))
                .allMatch(key -> table.getCall(1).getOutcomes().findOutcome(key) != null);
    }

    @Test
    void retainsAdoptedCallFromItsSecondClosing() {
        addClosedCall(1, 1);
        table.adoptCall(1);
        setState(table.getCall(1));
        reloadTable();
        assertThat(table.isActive(1)).isTrue();

        table.closeCall(table.getCall(1), 50);
        reloadTable();
        assertThat(expireCalls(49)).isEqualTo(50);
        assertThat(table.getCall(1).getOutcomes().findOutcome(0)).isNotNull();

        assertThat(expireCalls(50)).isEqualTo(Long.MAX_VALUE);
        assertThat(expiredNumbers).containsExactly(1L);
        assertThat(table.getMemoryUsage().getBytesByApplication()).isEmpty();
        assertThat(table.getOutcomeBytes()).isZero();
    }

    /** Adds a call that closed at the clock value {@code number}, with outcome keys from 0. */
    private void addClosedCall(long number, int outcomeCount) {
        var call = new CallRecord(number, CallOrigin.NONE);
        setState(call);
        table.addCall(call);
        LongStream.range(0, outcomeCount).forEach(key -> addOutcome(number, key));
        table.closeCall(call, number);
    }

    private void addOutcome(long number, long key) {
        table.addOutcome(
                new NewOutcome(
                        NewOutcome.Kind.SUCCESS,
                        key,
                        0,
                        number,
                        0,
                        0,
                        ByteString.EMPTY,
                        4,
                        /* keepsExpiredKeys= */ false,
                        AddressOutcomes.NO_KEY),
                new ShardClock(ShardSettings.createDefault().retention()));
    }

    private long expireCalls(long cutoffMicros) {
        return table.expireCalls(
                cutoffMicros, micros -> micros, call -> expiredNumbers.add(CallIds.parseCallNumber(call.getCallId())));
    }

    private void reloadTable() {
        ByteString snapshot = encodeSnapshot(table.captureSnapshot());
        long outcomeBytes = table.getOutcomeBytes();
        table = new CallTable();
        table.restoreSnapshot(Messages.parseMessage(ShardSnapshot.parser(), snapshot));
        assertThat(encodeSnapshot(table.captureSnapshot())).isEqualTo(snapshot);
        assertThat(table.getOutcomeBytes()).isEqualTo(outcomeBytes);
    }

    private static ByteString encodeSnapshot(Consumer<ShardSnapshot.Builder> captured) {
        var snapshot = ShardSnapshot.newBuilder();
        captured.accept(snapshot);
        return snapshot.build().toByteString();
    }

    private static void setState(CallRecord call) {
        CallChange change = CallChange.newBuilder()
                .setState(CallState.newBuilder().setCallId(CallIds.formatCallId(0, call.getNumber())))
                .build();
        call.applyChange(WireChange.readChange(WireReader.wrapContent(change.toByteString())), 0);
    }
}
