package io.callswitch.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.callswitch.calls.json.EnumNames;
import io.callswitch.protocol.proto.Command;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadsTest {
    @TempDir
    Path directory;

    @Test
    void mergesKeysOverExtendedFilesAndBuiltInWorkloads() throws IOException {
        Files.writeString(
                directory.resolve("base.yaml"),
                "{extends: shift-change, agents: 9, consumers: {by_queue: {count: 7}}}");
        Workload workload = loadText("{extends: base.yaml, payload: {mean_bytes: 900}}");

        assertThat(workload.agents()).isEqualTo(9);
        assertThat(workload.payload()).isEqualTo(new Workload.Payload(900, 1, 8192, Workload.Payload.Content.TEXT));
        assertThat(workload.consumers().get("by_queue"))
                .extracting(ConsumerGroup::count, ConsumerGroup::filter)
                .containsExactly(7, ConsumerGroup.FilterKind.QUEUE);
        assertThat(workload.phases()).extracting(Phase::eventsPerSecond).containsExactly(25_000.0);
    }

    @Test
    void everyCommandWorkloadCoversTheProtocol() {
        Workload workload = Workloads.loadWorkload("every-command");
        List<Step> steps = Stream.concat(
                        workload.phases().getFirst().flowsPerSecond().keySet().stream()
                                .map(name -> workload.flows().get(name).getAllSteps()),
                        workload.activities().values().stream().map(Activity::steps))
                .flatMap(List::stream)
                .toList();

        // The workload also runs on release 0.3.0, which lacks these three.
        assertThat(steps)
                .extracting(Step::command)
                .containsAll(listApiNames(Command.Type.values()).stream()
                        .filter(name ->
                                !List.of("set_fallback", "park", "update_leg").contains(name))
                        .toList());
        assertThat(steps).extracting(Step::signal).containsAll(EnumNames.SIGNAL_TYPES.getNames());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {extends: steady, live_call: 1} | live_call: unknown key
            {extends: steady, agents: 0} | agents: must be from 1
            {extends: steady, payload: {mean_bytes: large}} | payload.mean_bytes: expected an integer
            {extends: steady, phases: [{seconds: 1, flows_per_second: {typo: 1}}]} | names the flow typo
            {extends: steady, flows: {a: {setup: [{command: hangup}]}}} | flows.a.setup: step 1 (hangup) uses $call
            {extends: steady, flows: {a: {setup: [{signal: flash}]}}} | signal: must be one of
            {extends: steady, consumers: {unfiltered: {count: 0}}} | needs an unfiltered consumer
            {extends: steady, faults: [{type: flood, target: switch-1}]} | type: expected one of
            {extends: steady, faults: [{type: pause_consumers, target: crm}]} | names the consumer group crm
            {extends: steady, activities: {a: {steps: [{command: dequeue}]}}} | activities.a.weight: is required
            {extends: steady, faults: [{type: slow_link, target: switch-1}]} | mbit_per_second: is required
            {extends: steady, faults: [{type: kill, target: switch-1, delay_ms: 5}]} | delay_ms: does not apply
            {extends: steady, faults: [{type: cut, sides: [[switch-1]]}]} | sides: must be at least two
            {extends: steady, faults: [{type: surge, target: typo, factor: 3}]} | names the flow typo
            {extends: steady, limits: [{figure: p99_ms}]} | needs either min or max
            {extends: steady, limits: [{figure: p99_ms, group: crm, max: 1}]} | names the consumer group crm
            {extends: steady, limits: [{figure: catch_up_rate, min: 1}]} | group: is required
            {extends: steady, consumers: {a: {handler: {min_ms: 5, max_ms: 1}}}} | min_ms: must be from 0 to max_ms
            {extends: steady, faults: [{type: connect_consumers, target: by_type}]} | group with lag_seconds
            {extends: steady, consumers: {unfiltered: {lag_seconds: 1}}} | needs an unfiltered consumer
            {extends: backlog, faults: [{type: stop_consumers, target: next_shift}]} | precedes its connect_consumers
            {extends: backlog, faults: [{type: external, target: outage}]} | is required for the type external
            {extends: backlog, repeat_faults: true} | cannot be repeated
            {extends: steady, sites: [{name: a, traffic_share: 1}]} | sites: needs at least two sites
            {extends: steady, sites: [{name: a, traffic_share: 1}, {name: a}]} | each with its own name
            {extends: steady, sites: [{name: a, traffic_share: 50}, {name: b}]} | traffic_share: must be from 0 to 1
            {extends: steady, sites: [{name: a, traffic_share: 0.5}, {name: b}]} | must add up to 1, but add up to 0.5
            {extends: steady, sites: [{name: each_site}, {name: c}]} | name: must be
            {extends: three-sites, site_links: [{sites: [east, north]}]} | site_links: A link joins [east, north]
            {extends: three-sites, site_links: [{sites: [east]}]} | sites: must be two different sites
            {extends: three-sites, site_links: [{sites: [east, west]}, {sites: [west, east]}]} | Two links join
            {extends: three-sites, site_links: [{sites: [east, west], round_trip_ms: -1}]} | round_trip_ms: must be
            {extends: three-sites, faults: [{type: kill_site, target: north}]} | names the site north
            {extends: steady, faults: [{type: kill_site, target: each_site}]} | but the sites are []
            {extends: three-sites, faults: [{type: kill, target: each_site}]} | needs a type that ends in _site
            {extends: three-sites, faults: [{type: flap_site, target: east}]} | interval_seconds: is required
            {extends: three-sites, faults: [{type: slow_site, target: east}]} | mbit_per_second: is required
            {extends: three-sites, faults: [{type: cut_site, target: east, other_site: east}]} | other_site: must be
            {extends: three-sites, faults: [{type: kill_site, target: east, direction: inbound}]} | direction: does not apply
            {extends: three-sites, flows: {busy: {other_site_fraction: 1}}} | needs a step of the teardown
            {extends: outsourcer, companies: 7} | companies: must be 0 or a divisor
            {extends: outsourcer, companies: 40, flows: {a: {setup: [{command: originate}]}}} | to stay in the queue $queue
            {extends: steady, consumers: {a: {filter: company}}} | needs the key companies
            {extends: steady, phases: [{seconds: 1, flows_per_second: {}, activities_per_second: {typo: 1}}]} | names the activity typo
            {extends: custom.yaml} | extends itself
            {agents: 5} | phases: is required
            """)
    void namesFileAndKeyOfAnError(String text, String expectedMessage) {
        assertThatThrownBy(() -> loadText(text))
                .hasMessageContaining("custom.yaml")
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void listsBuiltInNamesForUnknownWorkload() {
        assertThatThrownBy(() -> Workloads.loadWorkload("stedy"))
                .hasMessageContaining("stedy")
                .hasMessageContaining("shift-change");
    }

    private Workload loadText(String text) throws IOException {
        return Workloads.loadWorkload(
                Files.writeString(directory.resolve("custom.yaml"), text).toString());
    }

    private static List<String> listApiNames(Enum<?>[] constants) {
        return Arrays.stream(constants)
                .map(constant -> constant.name().toLowerCase(Locale.ROOT))
                .filter(name -> !name.matches("unrecognized|.*unspecified"))
                .toList();
    }
}
