package io.callswitch.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.backup.proto.BackupState;
import io.callswitch.backup.proto.EventChunk;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.Leg;
import io.callswitch.protocol.wire.WireWriter;
import io.callswitch.runtime.Messages;
import io.callswitch.testkit.Simulation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestoredClusterTest {
    /** The retained event is the call's last one, or that of another call after the call's own have expired. */
    @ParameterizedTest
    @ValueSource(strings = {"c0-1", "c0-2"})
    void billsCallWhoseCheckpointHasNoTime(String retainedCallId) {
        var disk = new Simulation(1).addMachine("backup").getDisk();
        var directory = new BackupDirectory(disk);
        var block = new WireWriter(0);
        block.appendDelimited(Event.newBuilder()
                .setCallId(retainedCallId)
                .setSequence(3)
                .setTimeMicros(13_000_000)
                .build()
                .toByteString());
        directory.writeFile(
                new BackupDirectory.EventFile(1, 1).getName(),
                EventChunk.newBuilder()
                        .setFirstOffset(1)
                        .setEventCount(1)
                        .setEvents(block.toByteString())
                        .build());
        var leg = Leg.newBuilder()
                .setLegId("c0-1-1")
                .setTrunk("manual")
                .setState(Leg.State.ANSWERED)
                .setCreatedAtMicros(1_000_000)
                .setAnsweredAtMicros(1_000_000);
        var state = BackupState.newBuilder().setTimeMicros(60_000_000).setLiveCallsOffset(1);
        state.getOriginBuilder().setFormatVersion(BackupDirectory.FORMAT_VERSION);
        state.getFeedBuilder().setEndOffset(1);
        state.addLiveCallsBuilder()
                .setCallId("c0-1")
                .setType(EventType.CALL_RESYNCHRONIZED)
                .setCall(CallState.newBuilder().setCallId("c0-1").setSequence(3).addLegs(leg));
        directory.writeFile(BackupDirectory.STATE_NAME, state.build());

        assertThat(new RestoredCluster(disk, 90_000_000).getClosingEvents().getEvents())
                .map(encoded -> Messages.parseMessage(Event.parser(), encoded))
                .filteredOn(Event::hasBill)
                .extracting(event -> event.getBill().getEndedAtMicros())
                .containsExactly(13_000_000L);
    }
}
