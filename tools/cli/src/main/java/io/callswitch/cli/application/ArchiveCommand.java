package io.callswitch.cli.application;

import io.callswitch.archive.ArchiveConfig;
import io.callswitch.archive.format.ArchiveIdentity;
import io.callswitch.archive.format.TenantDay;
import io.callswitch.archive.operations.CallSearch;
import io.callswitch.archive.operations.Erasure;
import io.callswitch.archive.operations.Retention;
import io.callswitch.archive.operations.Verifier;
import io.callswitch.archive.store.ObjectStore;
import io.callswitch.archive.writer.Archiver;
import io.callswitch.cli.support.CommandException;
import io.callswitch.cli.support.ConnectionOptions;
import io.callswitch.cli.support.Output;
import io.callswitch.client.model.Journal;
import io.callswitch.client.model.Json;
import io.callswitch.server.ProcessLifecycle;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Runs the archive's writer, and queries and maintains the archive. Only {@code run} needs a cluster. */
@Command(
        name = "archive",
        description = "Keep every event in a directory or S3, and search, verify or delete it there.")
public final class ArchiveCommand {
    private static final List<String> HEADER = List.of("CALL", "TENANT", "TIME", "INTERACTION", "NUMBERS");
    private static final List<String> FIELDS = List.of("call_id", "tenant", "time", "interaction_id", "numbers");

    /** The configuration. */
    static final class ConfigOption {
        @Option(
                names = "--config",
                required = true,
                paramLabel = "FILE",
                description = "archive.yaml. Repeat it for files that override keys.")
        private List<Path> files;

        private @Nullable ArchiveConfig config;

        ArchiveConfig getConfig() {
            config = Objects.requireNonNullElseGet(config, () -> ArchiveConfig.read(files));
            return config;
        }

        /** Fails for a store with no archive, in which a search would find nothing. */
        ObjectStore openStore() {
            ObjectStore store = getConfig().openStore();
            ArchiveIdentity.readId(store);
            return store;
        }
    }

    /** The part of the archive that a search reads. */
    static final class Scope {
        @Option(names = "--tenant", paramLabel = "TENANT", description = "Only this tenant's events.")
        private @Nullable String tenant;

        @Option(
                names = "--from-time",
                paramLabel = "TIME",
                description = "Only events at or after this time, such as 2027-01-08T09:00:00Z.")
        private @Nullable Instant fromTime;

        @Option(names = "--to-time", paramLabel = "TIME", description = "Only events before this time.")
        private @Nullable Instant toTime;

        CallSearch createSearch(ObjectStore store) {
            return new CallSearch(store, tenant, fromTime, toTime);
        }
    }

    /** What {@code find} looks for. */
    static final class Query {
        @Option(names = "--call-id", paramLabel = "ID", description = "This call.")
        private @Nullable String callId;

        @Option(
                names = "--number",
                paramLabel = "NUMBER",
                description = "The calls from or to this number, however it is punctuated.")
        private @Nullable String number;
    }

    @Command(name = "run", description = "Archive events until SIGTERM. Instances with one store share the work.")
    void runArchiver(@Mixin ConfigOption config, @Mixin ConnectionOptions connection) {
        var archiver = new Archiver(config.getConfig(), ConsumerProcess.startProcess("archive", connection));
        ProcessLifecycle.runUntilTerminated(archiver::stop);
    }

    @Command(name = "verify", description = "Check that the archive has every event once, and that the index is whole.")
    void verifyArchive(
            @Mixin ConfigOption config,
            @Option(names = "--from-time", paramLabel = "TIME", description = "Only what was written since this time.")
                    @Nullable
                    Instant fromTime,
            @Option(names = "--reindex", description = "Add the files that the index lacks.") boolean reindexes,
            @Mixin Output output) {
        Verifier.Report report = new Verifier(config.openStore(), fromTime).verifyArchive(reindexes);
        if (!output.isJson()) {
            report.notices().forEach(notice -> output.printLine("notice: " + notice));
            report.problems().forEach(problem -> output.printLine("problem: " + problem));
        }
        output.printResult(
                Json.MAPPER.valueToTree(report),
                "Checked %d events in %d files, and every offset after %d through %d."
                        .formatted(
                                report.eventCount(), report.fileCount(), report.afterOffset(), report.throughOffset()));
        if (!report.problems().isEmpty()) {
            throw new CommandException("the archive has " + report.problems().size() + " problems.");
        }
    }

    @Command(name = "find", description = "List a call, or the calls of a number, newest first.")
    void findCalls(
            @Mixin ConfigOption config,
            @ArgGroup(multiplicity = "1") Query query,
            @Mixin Scope scope,
            @Option(
                            names = "--limit",
                            paramLabel = "N",
                            defaultValue = "100",
                            description = "Print at most this many calls.")
                    int limit,
            @Mixin Output output) {
        if (limit < 1) {
            throw new CommandException("--limit must be at least 1.");
        }
        ObjectStore store = config.openStore();
        CallSearch search = scope.createSearch(store);
        List<CallSearch.Match> matches = query.number == null
                ? search.findCall(Objects.requireNonNull(query.callId))
                : search.findCalls(query.number, limit);
        ArrayNode rows = Json.MAPPER.createArrayNode();
        for (CallSearch.Match match : matches) {
            ObjectNode row = rows.addObject()
                    .put("call_id", match.fields().callId())
                    .put("tenant", match.fields().tenant())
                    .put("time", match.fields().time())
                    .put("interaction_id", match.event().getInteractionId());
            match.fields().numbers().stream().distinct().forEach(row.putArray("numbers")::add);
        }
        if (output.isJson()) {
            rows.forEach(row -> output.printLine(row.toString()));
        } else {
            output.printTable(HEADER, FIELDS, rows);
        }
        if (query.number != null && matches.size() == limit) {
            output.printProgress("More calls may match. Raise --limit, or narrow the search.");
        } else {
            printRetention(store, scope, output);
        }
    }

    @Command(name = "journal", description = JournalOptions.DESCRIPTION)
    void printJournal(
            @Mixin ConfigOption config, @Mixin JournalOptions options, @Mixin Scope scope, @Mixin Output output) {
        ObjectStore store = config.openStore();
        CallSearch search = scope.createSearch(store);
        Journal journal = search.readJournal(options.getCallId());
        if (journal.isEmpty()) {
            printRetention(store, scope, output);
            throw new CommandException("the archive has no event of the call " + options.getCallId() + ".");
        }
        options.printLineage(journal, search::readJournal, output);
    }

    @Command(name = "expire", description = "Delete the days that are older than their tenant's retention.")
    void applyRetention(
            @Mixin ConfigOption config,
            @Option(names = "--dry-run", description = "Only list the days.") boolean dryRun,
            @Mixin Output output) {
        var retention = new Retention(config.openStore());
        if (!dryRun) {
            retention.publishCommits();
        }
        List<TenantDay> days = retention.listExpiredDays(config.getConfig()::findRetention, Instant.now());
        for (TenantDay day : days) {
            if (!dryRun) {
                retention.deleteDay(day);
            }
            output.printResult(
                    Json.MAPPER.valueToTree(day),
                    "%s %s of the tenant %s.".formatted(dryRun ? "Would delete" : "Deleted", day.date(), day.tenant()));
        }
        if (days.isEmpty()) {
            output.printProgress("No day is older than its tenant's retention.");
        }
    }

    @Command(name = "erase", description = "Erase a number and the content of its calls. This cannot be undone.")
    void eraseNumber(
            @Mixin ConfigOption config,
            @Option(names = "--number", required = true, paramLabel = "NUMBER", description = "The person's number.")
                    String number,
            @Option(names = "--tenant", paramLabel = "TENANT", description = "Only in this tenant's events.") @Nullable
                    String tenant,
            @Option(names = "--dry-run", description = "Only count the calls.") boolean dryRun,
            @Mixin Output output) {
        var erasure = new Erasure(config.openStore(), number, tenant);
        Erasure.Result result = dryRun ? erasure.findCalls() : erasure.eraseNumber();
        output.printResult(
                Json.MAPPER.valueToTree(result),
                result.callIds().isEmpty()
                        ? "No archived call has this number."
                        : "%s %s and the content of %d calls."
                                .formatted(
                                        dryRun ? "Would erase" : "Erased",
                                        String.join(", ", result.numbers()),
                                        result.callIds().size()));
    }

    private static void printRetention(ObjectStore store, Scope scope, Output output) {
        new Retention(store).readRetainedDates().forEach((tenant, date) -> {
            if (scope.tenant == null || scope.tenant.equals(tenant)) {
                output.printProgress(
                        "Retention has deleted the events of the tenant %s before %s.".formatted(tenant, date));
            }
        });
    }
}
