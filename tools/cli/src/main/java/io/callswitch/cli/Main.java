package io.callswitch.cli;

import io.callswitch.cli.application.ArchiveCommand;
import io.callswitch.cli.application.CallCommand;
import io.callswitch.cli.application.CallsCommand;
import io.callswitch.cli.application.JournalCommand;
import io.callswitch.cli.application.SubscriptionCommand;
import io.callswitch.cli.application.TailCommand;
import io.callswitch.cli.application.WebhooksCommand;
import io.callswitch.cli.cluster.AddNodeCommand;
import io.callswitch.cli.cluster.AddTrunkCommand;
import io.callswitch.cli.cluster.AotCacheCommand;
import io.callswitch.cli.cluster.BackupCommand;
import io.callswitch.cli.cluster.BootstrapCommand;
import io.callswitch.cli.cluster.ConfigCommand;
import io.callswitch.cli.cluster.DrainCommand;
import io.callswitch.cli.cluster.InitCommand;
import io.callswitch.cli.cluster.NodeCommand;
import io.callswitch.cli.cluster.PhonesCommand;
import io.callswitch.cli.cluster.RecoverCommand;
import io.callswitch.cli.cluster.RemoveNodeCommand;
import io.callswitch.cli.cluster.RemoveTrunkCommand;
import io.callswitch.cli.cluster.RenewCertificatesCommand;
import io.callswitch.cli.cluster.RestoreCommand;
import io.callswitch.cli.cluster.SetHostsCommand;
import io.callswitch.cli.cluster.SetSitesCommand;
import io.callswitch.cli.cluster.SipCommand;
import io.callswitch.cli.cluster.StatusCommand;
import io.callswitch.cli.cluster.TenantsCommand;
import io.callswitch.cli.cluster.TokenCommand;
import io.callswitch.cli.cluster.TrunksCommand;
import io.callswitch.cli.cluster.UndrainCommand;
import io.callswitch.cli.cluster.UpCommand;
import io.callswitch.cli.support.CommandException;
import io.callswitch.cli.support.ErrorPrinter;
import io.callswitch.cli.support.Output;
import io.callswitch.cli.testing.BenchCommand;
import io.callswitch.cli.testing.CheckCommand;
import io.callswitch.cli.testing.DemoCommand;
import io.callswitch.cli.testing.MergeResultsCommand;
import io.callswitch.cli.testing.SimulateCommand;
import io.callswitch.runtime.Release;
import io.callswitch.transport.HostPort;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.List;
import picocli.AutoComplete;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The entry point of {@code ./callswitch}. */
@Command(
        name = "callswitch",
        description = "A clustered phone switch that delivers every call event in order, exactly once.",
        version = "callswitch " + Release.CURRENT_VERSION,
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        usageHelpAutoWidth = true,
        scope = CommandLine.ScopeType.INHERIT)
public final class Main {
    private static final List<Class<?>> SUBCOMMANDS = List.of(
            DemoCommand.class,
            UpCommand.class,
            InitCommand.class,
            BootstrapCommand.class,
            NodeCommand.class,
            AotCacheCommand.class,
            PhonesCommand.class,
            SipCommand.class,
            StatusCommand.class,
            ConfigCommand.class,
            DrainCommand.class,
            UndrainCommand.class,
            SetSitesCommand.class,
            AddNodeCommand.class,
            RemoveNodeCommand.class,
            SetHostsCommand.class,
            AddTrunkCommand.class,
            TrunksCommand.class,
            RemoveTrunkCommand.class,
            RenewCertificatesCommand.class,
            RecoverCommand.class,
            BackupCommand.class,
            RestoreCommand.class,
            SubscriptionCommand.class,
            TenantsCommand.class,
            TokenCommand.class,
            CallCommand.class,
            CallsCommand.class,
            TailCommand.class,
            JournalCommand.class,
            WebhooksCommand.class,
            ArchiveCommand.class,
            BenchCommand.class,
            MergeResultsCommand.class,
            CheckCommand.class,
            SimulateCommand.class,
            AutoComplete.GenerateCompletion.class,
            CommandLine.HelpCommand.class);

    private Main() {}

    public static void main(String[] arguments) {
        HostPort.shortenLookupCache();
        System.exit(createCommandLine(selectSubcommands(arguments)).execute(arguments));
    }

    public static CommandLine createCommandLine() {
        return createCommandLine(SUBCOMMANDS);
    }

    /** Building every subcommand's model takes longer than most commands run. Those of picocli itself describe the others, and need them all. */
    private static List<Class<?>> selectSubcommands(String[] arguments) {
        List<Class<?>> named = SUBCOMMANDS.stream()
                .filter(type -> arguments.length > 0
                        && type.getName().startsWith(Main.class.getPackageName())
                        && type.getAnnotation(Command.class).name().equals(arguments[0]))
                .toList();
        return named.isEmpty() ? SUBCOMMANDS : named;
    }

    private static CommandLine createCommandLine(List<Class<?>> subcommands) {
        var commandLine = new CommandLine(new Main());
        subcommands.forEach(commandLine::addSubcommand);
        return commandLine
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .registerConverter(Instant.class, Main::parseTime)
                .setOut(new PrintWriter(System.out, /* autoFlush= */ true, StandardCharsets.UTF_8))
                .setExecutionStrategy(Main::executeCommand)
                .setExecutionExceptionHandler(new ErrorPrinter());
    }

    private static int executeCommand(CommandLine.ParseResult parseResult) {
        CommandLine commandLine = parseResult.commandSpec().commandLine();
        try {
            parseResult.originalArgs().forEach(Main::requireDecoded);
            int status = new CommandLine.RunLast().execute(parseResult);
            Output.requireWritten(commandLine);
            return status;
        } catch (CommandException exception) {
            throw new CommandLine.ExecutionException(commandLine, "The command failed", exception);
        }
    }

    /** The JVM replaces each byte that it cannot decode with U+FFFD. */
    private static void requireDecoded(String argument) {
        if (argument.contains("\uFFFD")) {
            throw new CommandException(
                    "the argument '%s' is not valid in the locale's encoding, %s. Set LC_ALL to match it."
                            .formatted(argument, System.getProperty("native.encoding")));
        }
    }

    private static Instant parseTime(String text) {
        try {
            return Instant.parse(text);
        } catch (DateTimeParseException _) {
            throw new CommandLine.TypeConversionException(
                    "'" + text + "' is not an RFC 3339 time, such as 2027-01-08T09:00:00Z");
        }
    }
}
