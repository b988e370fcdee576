package io.callswitch.calls;

import static io.callswitch.calls.json.ComparableNumber.parseNumber;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ComparableNumberTest {
    @ParameterizedTest
    @CsvSource(textBlock = """
            617-555-0123,        +16175550123,                        true
            555 0123,            +16175550123,                        true
            020 7946 0958,       +442079460958,                       true
            0044 20 7946 0958,   +442079460958,                       true
            011 44 20 7946 0958, +442079460958,                       true
            +44 (0)20 7946 0958, 02079460958,                         true
            +1 212 555 0152,     12125550152,                         true
            (212) 555-0152,      sip:+12125550152@carrier;user=phone, true
            12125550152,         tel:+1-212-555-0152,                 true
            2-0-1,               201,                                 true
            sip:ann@carrier,     sip:ann@carrier,                     true
            +1 212 555 0152,     +4412125550152,                      false
            0012125550152,       +4412125550152,                      false
            618-555-0123,        +16175550123,                        false
            550123,              +16175550123,                        false
            007,                 7,                                   false
            *675550123,          5550123,                             false
            sip:100@one,         sip:100@other,                       false
            """)
    void matchesInBothDirectionsAndSharesItsSuffix(String first, String second, boolean expected) {
        assertThat(parseNumber(first).matchesNumber(parseNumber(second))).isEqualTo(expected);
        assertThat(parseNumber(second).matchesNumber(parseNumber(first))).isEqualTo(expected);
        if (expected) {
            assertThat(parseNumber(first).getSuffix())
                    .isEqualTo(parseNumber(second).getSuffix());
        }
    }
}
