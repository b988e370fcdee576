package io.callswitch.shard.owner.budget;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.callswitch.calls.Transition;
import io.callswitch.protocol.proto.CommandResult;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InFlightBudgetTest {
    /** The end of a call with 250 legs and 1,024 playbacks has 1,275 events, and retains almost no state. */
    @ParameterizedTest
    @CsvSource({"50,true", "1275,false"})
    void admitsNoEntryBehindEndOfLargeCall(int eventCount, boolean expectedCapacity) {
        var budget = new InFlightBudget();
        budget.reserveBytes(InFlightBudget.estimateBytes(new Transition(
                ByteString.EMPTY,
                eventCount,
                List.of(),
                List.of(),
                List.of(),
                /* estimate= */ null,
                CommandResult.getDefaultInstance())));

        assertThat(budget.hasCapacity()).isEqualTo(expectedCapacity);
    }
}
