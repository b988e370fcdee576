package io.callswitch.checker;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FallbackRulesTest extends TimelineFixture {
    /** The fallback is set at second 1, with a timeout of 5 s. Each step is an event at the second after its letter. */
    @ParameterizedTest
    @CsvSource({
        "s6 f6,true",
        "s5,false",
        "s6 s20,false",
        "f6,false",
        "c4 s6,false",
        "c4 s9,true",
        "s6 c7 f8,false",
        "a2 s6,false"
    })
    void requiresTimeoutAndSilentApplication(String steps, boolean valid) {
        addEvent("leg.answered {'leg_id':'f','data':{}}");
        addCommand("set_fallback", "fallback.set", "1", "'fallback':{'after_ms':5000}");
        for (String step : steps.split(" ", -1)) {
            String second = step.substring(1);
            switch (step.charAt(0)) {
                case 's' -> addEvent("fallback.started {'time':@" + second + ",'data':{}}");
                case 'f' -> addEvent("fallback.skipped {'time':@" + second + ",'data':{'by_fallback':true}}");
                case 'c' -> addCommand("set_attributes", "call.attributes_changed", second, "");
                default -> {
                    addEvent("leg.created {'leg_id':'g','data':{}}");
                    addEvent("leg.answered {'leg_id':'g','data':{}}");
                }
            }
        }
        assertVerdict(valid, Rule.FALLBACK_MISMATCH);
    }

    private void addCommand(String type, String eventType, String second, String data) {
        checker.recordCommand(type, type);
        addEvent(eventType + " {'request_id':'" + type + "','time':@" + second + ",'data':{" + data + "}}");
    }
}
