package io.callswitch.checker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

class JsonReaderTest {
    private static final String DOCUMENT = """
            {"offset":120,"text":"a long enough é \\"x\\" \\u00e9","list":[0,-1.5e3,true,false,null,{},[]], "a_name_of_more_than_24_bytes":{"a":"plain text"}}""";

    @Test
    void acceptsTheSameMutationsAsJackson() {
        byte[] valid = DOCUMENT.getBytes(UTF_8);
        for (int index = 0; index < valid.length; index++) {
            assertSameVerdict(Arrays.copyOf(valid, index + 1));
            for (int value = Byte.MIN_VALUE; value <= Byte.MAX_VALUE; value++) {
                byte[] mutated = valid.clone();
                mutated[index] = (byte) value;
                assertSameVerdict(mutated);
            }
        }
    }

    @Test
    void readsEachKindOfValue() {
        var reader = new JsonReader("""
                {"absent":null,"é":["queue-1","queue-10","queue-1","a\\nb",9223372036854775807,-4,17,true],"padding_padding_pad":0}""".getBytes(UTF_8));
        reader.beginObject();
        assertThat(reader.readName()).isEqualTo("é");
        reader.beginArray();
        List<Object> values = new ArrayList<>();
        List<Supplier<Object>> readers = List.of(
                reader::readSymbol,
                reader::readSymbol,
                reader::readSymbol,
                reader::readString,
                reader::readLong,
                reader::readLong,
                reader::readLong,
                reader::readBoolean);
        while (reader.advanceToElement()) {
            values.add(readers.get(values.size()).get());
        }
        assertThat(values).containsExactly("queue-1", "queue-10", "queue-1", "a\nb", Long.MAX_VALUE, -4L, 17L, true);
    }

    private static void assertSameVerdict(byte[] json) {
        Throwable failure = catchThrowable(() -> {
            var reader = new JsonReader(json);
            reader.skipValue();
            reader.requireEnd();
        });
        if (catchThrowable(() -> JsonMapper.shared().readTree(json)) == null) {
            assertThat(failure).as(new String(json, UTF_8)).isNull();
        } else {
            assertThat(failure)
                    .as(new String(json, UTF_8))
                    .isInstanceOfAny(IllegalArgumentException.class, JacksonException.class);
        }
    }
}
