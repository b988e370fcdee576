package io.callswitch.calls.json;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.callswitch.protocol.ProblemException;
import java.nio.charset.StandardCharsets;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

class RequestObjectTest {
    private static final String MUTATIONS = "{}[]\",:\\ \n0123456789.-+eEutn\0";

    /** Jackson's tree is the reference for which documents are valid, and for their values. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'a':['x','é', 'a string of more than eight bytes'],'b':['\\n',''],'c':['y',1]}",
                "{'id':17,'a':'x','b':{'a':'é😀','\\u0062':null,'c':{}},'c':''}",
                " { 'a' : [ 1 , {'b':'],}'} ] , 'b' : -0.5e3 , 'c' : true , 'id' : 'a\\'\\\\' } ",
                "\uFEFF{'id':999999999999999999,'a':9999999999999999999,'b':0,'c':10}",
                "{'a':1,'b':2,'c':3,'0':0,'1':1,'2':2,'3':3,'4':4,'5':5,'6':6,'7':7,'8':8,'9':9,'e':1,'u':1,'t':1,'n':1}"
            })
    void agreesWithTheTreeParserOnMutatedDocuments(String document) {
        byte[] original = document.replace('\'', '"').getBytes(StandardCharsets.UTF_8);
        var random = new SplittableRandom(1);
        int acceptedCount = 0;
        for (int run = 0; run < 20_000; run++) {
            byte[] body = original.clone();
            for (int count = random.nextInt(1, 3); count > 0; count--) {
                body[random.nextInt(body.length)] = (byte)
                        (random.nextInt(4) == 0
                                ? random.nextInt(256)
                                : MUTATIONS.charAt(random.nextInt(MUTATIONS.length())));
            }
            String expected = describeMembers(() -> RequestJson.parseObject(body)::path);
            assertThat(describeMembers(() -> RequestObject.parseBody(body)::getValue))
                    .as(() -> new String(body, StandardCharsets.UTF_8))
                    .isEqualTo(expected);
            acceptedCount += expected.startsWith("[") ? 1 : 0;
        }
        assertThat(acceptedCount).isBetween(500, 15_000);
    }

    @ParameterizedTest
    @CsvSource({"'{\"a\":', }", "[, ]"})
    void limitsTheNestingDepth(String opening, String closing) {
        assertThat(parseNested(opening, closing, 31).hasValue("a")).isTrue();
        assertThatThrownBy(() -> parseNested(opening, closing, 32)).hasMessageContaining("nesting depth exceeds 32");
    }

    @Test
    void appliesTheLimitsOfABodyInsideAMessage() {
        String nested = "{\"a\":".repeat(32) + "1" + "}".repeat(32);
        String large = "{\"a\":\"" + "x".repeat(65_536 - 8) + "\"}";

        assertThat(parseEnclosedBody(nested).hasValue("a")).isTrue();
        assertThat(parseEnclosedBody(large).hasValue("a")).isTrue();
        assertThatThrownBy(() -> parseEnclosedBody("{\"a\":" + nested + "}")).hasMessageContaining("exceeds 32");
        assertThatThrownBy(() -> parseEnclosedBody(large.replace(":", ": "))).hasMessageContaining("65537 bytes");
    }

    private static RequestObject parseEnclosedBody(String body) {
        return RequestObject.parseMessage(("{\"id\":1,\"command\":" + body + "}").getBytes(StandardCharsets.UTF_8))
                .requireBody("command");
    }

    private static RequestObject parseNested(String opening, String closing, int depth) {
        return RequestObject.parseBody(("{\"a\":" + opening.repeat(depth) + "1" + closing.repeat(depth) + "}")
                .getBytes(StandardCharsets.UTF_8));
    }

    private static String describeMembers(Supplier<Function<String, JsonNode>> parser) {
        Function<String, JsonNode> getValue;
        try {
            getValue = parser.get();
        } catch (ProblemException exception) {
            return exception.getProblem().code().name();
        }
        return Stream.of("id", "a", "b", "c").map(getValue).toList().toString();
    }
}
