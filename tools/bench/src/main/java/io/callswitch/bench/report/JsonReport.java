package io.callswitch.bench.report;

import io.callswitch.client.model.Json;

/** Formats the result of any benchmark for its {@code --json} file. */
public final class JsonReport {
    private JsonReport() {}

    public static String formatResult(Record result) {
        return Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(result) + "\n";
    }
}
