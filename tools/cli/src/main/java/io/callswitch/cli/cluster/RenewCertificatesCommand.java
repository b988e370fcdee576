package io.callswitch.cli.cluster;

import io.callswitch.cli.support.ClusterFileOption;
import io.callswitch.cli.support.Output;
import io.callswitch.launcher.CertificateRenewal;
import io.callswitch.launcher.ClusterFile;
import io.callswitch.transport.TlsFiles;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Issues or installs new certificates. */
@Command(
        name = "renew-certificates",
        description = {
            "Replace the certificates and keys in the directories beside cluster.json.",
            "A running node or trunk uses its new files within seconds, with no restart."
        })
public final class RenewCertificatesCommand implements Runnable {
    @Parameters(
            paramLabel = "NAME",
            description = "The nodes and trunks to renew. By default, all.",
            showDefaultValue = Visibility.NEVER)
    private List<String> names = new ArrayList<>();

    @ArgGroup(exclusive = false)
    private @Nullable CertificateOptions certificate;

    @Mixin
    private ClusterFileOption cluster;

    @Mixin
    private Output output;

    @Override
    public void run() {
        Path clusterFile = cluster.getClusterFile();
        TlsFiles providedFiles = certificate == null ? null : certificate.toTlsFiles(ClusterFile.read(clusterFile));
        List<String> directories =
                CertificateRenewal.renewCertificates(clusterFile.resolveSibling(""), names, providedFiles).stream()
                        .map(Path::toString)
                        .toList();
        ObjectNode result = JsonNodeFactory.instance.objectNode();
        directories.forEach(result.putArray("directories")::add);
        output.printResult(result, "Copy these renewed directories to their hosts:");
        if (!output.isJson()) {
            directories.forEach(output::printLine);
        }
    }
}
