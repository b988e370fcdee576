package io.callswitch.shard;

import static io.callswitch.shard.TestCluster.GATEWAY;
import static io.callswitch.shard.TestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.ClusterSetting;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.shard.state.Conference;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Request ids while all clocks are wrong, or their lifetime changes. */
class ClockStepTest {
    private static final long DAY = 86_400 * SECOND;

    private final TestCluster cluster = new TestCluster(
            1, ShardSettings.createDefault().withRetention(new ShardSettings.Retention(20 * SECOND, 96 * SECOND)));
    private final List<Command.Builder> creations = new ArrayList<>();
    private final List<CommandResult> calls = new ArrayList<>();

    @AfterEach
    void verifyConvergence() {
        cluster.verifyConvergence();
    }

    @ParameterizedTest
    @ValueSource(longs = {30 * DAY, -30 * DAY})
    void keepsAndAcceptsIdsWhenOwnerRestartsWhileAllClocksAreWrong(long skewMicros) {
        runCalls(0);
        jumpClocks(skewMicros);
        cluster.getMachine("switch-0").crash();
        cluster.startNode("switch-0");
        cluster.runFor(10 * SECOND);
        runCalls(-skewMicros);
        assertRetriesFindTheirCalls();
        jumpClocks(-skewMicros);
        cluster.runFor(10 * SECOND);

        runCalls(0);
        assertRetriesFindTheirCalls();
        cluster.runFor(30 * SECOND);
        assertThat(cluster.getOwnerState(0).getCalls().getOutcomeBytes()).isZero();
        runCalls(0);
        assertRetriesFindTheirCalls();
    }

    @Test
    void neverRerunsForgottenIdAfterClocksWereWrongForLong() {
        var originate = cluster.createOriginate().setRequestId(cluster.createUuidV7(0));
        cluster.createCall(GATEWAY, originate).awaitValue();
        jumpClocks(30 * DAY);
        cluster.runFor(45 * SECOND);
        jumpClocks(-30 * DAY);
        cluster.runFor(12 * SECOND);

        assertThat(cluster.createCall(GATEWAY, originate).awaitError()).isEqualTo(ErrorCode.REQUEST_EXPIRED);
        runCalls(0);
    }

    @Test
    void neverRerunsForgottenIdAfterLifetimeGrows() {
        var forgotten = cluster.createOriginate().setRequestId(cluster.createUuidV7(0));
        cluster.createCall(GATEWAY, forgotten).awaitValue();
        setCreationLifetime(12 * SECOND);
        cluster.runFor(20 * SECOND);
        runCalls(0);
        setCreationLifetime(DAY);
        cluster.runFor(20 * SECOND);

        assertThat(cluster.createCall(GATEWAY, forgotten).awaitError()).isEqualTo(ErrorCode.REQUEST_EXPIRED);
        assertRetriesFindTheirCalls();
    }

    @Test
    void rejectsIdThatIsMoreThanOneLifetimeAhead() {
        var originate = cluster.createOriginate().setRequestId(cluster.createUuidV7(100 * SECOND));

        assertThat(cluster.createCall(GATEWAY, originate).awaitError()).isEqualTo(ErrorCode.INVALID_REQUEST);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 3000 * SECOND, -30 * DAY})
    void expiresOnlyOldOutcomesOfLiveConference(long skewMicros) {
        String conferenceId = cluster.sendCommand(
                        cluster.createCallIn(0).getCallId(),
                        cluster.createJoin(Command.Type.CONFERENCE, cluster.createCallIn(0)))
                .awaitValue()
                .getConferenceId();
        Conference conference =
                cluster.getOwnerState(0).getCalls().findConference(CallIds.parseCallNumber(conferenceId));
        var updates = new ArrayList<Command.Builder>();
        var results = new ArrayList<CommandResult>();
        for (int second = 0; second < 100; second++) {
            jumpClocks(second == 10 ? skewMicros : second == 15 ? -skewMicros : 0);
            var batch = Stream.generate(() -> cluster.createUpdate().setRequestId(cluster.createUuidV7(0)))
                    .limit(150)
                    .toList();
            var responses = batch.stream()
                    .map(update -> cluster.sendCommand(conferenceId, update))
                    .toList();
            cluster.runFor(SECOND);
            updates.add(batch.getFirst());
            results.add(responses.getFirst().awaitValue());
            int recentIndex = Math.max(0, second - 18);
            assertThat(cluster.sendCommand(conferenceId, updates.get(recentIndex))
                            .awaitValue())
                    .isEqualTo(results.get(recentIndex));
            cluster.sendCommand(conferenceId, cluster.createJoin(Command.Type.CONFERENCE, cluster.createCallIn(0)))
                    .awaitValue();
        }

        // 25 s of outcomes, at 50 bytes each.
        assertThat(conference.getOutcomes().getSizeBytes()).isLessThan(25 * 150 * 50);
        assertThat(updates.subList(0, 70))
                .extracting(update -> cluster.sendCommand(conferenceId, update).awaitError())
                .containsOnly(ErrorCode.REQUEST_EXPIRED);
    }

    /** Creates and ends calls in every shard. Half of the ids are UUIDv7s, {@code offsetMicros} ahead of the cluster. */
    private void runCalls(long offsetMicros) {
        for (int index = 0; index < 40; index++) {
            var originate = cluster.createOriginate();
            creations.add(index % 2 == 0 ? originate.setRequestId(cluster.createUuidV7(offsetMicros)) : originate);
            calls.add(cluster.createCall(GATEWAY, originate).awaitValue());
            cluster.sendCommand(calls.getLast().getCallId(), cluster.createCommand(Command.Type.HANGUP))
                    .awaitValue();
        }
    }

    private void assertRetriesFindTheirCalls() {
        assertThat(creations)
                .extracting(originate -> cluster.createCall(GATEWAY, originate).awaitValue())
                .isEqualTo(calls);
    }

    private void jumpClocks(long micros) {
        TestCluster.NODE_IDS.forEach(id -> cluster.getMachine(id).jumpWallClock(micros));
    }

    private void setCreationLifetime(long micros) {
        TestCluster.NODE_IDS.forEach(id -> cluster.getNode(id).setSetting(ClusterSetting.CREATION_ID_LIFETIME, micros));
    }
}
