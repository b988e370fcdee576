package io.callswitch.server;

import io.callswitch.server.auth.Secrets;
import io.callswitch.server.config.NodeConfig;
import io.callswitch.server.monitoring.Logging;
import io.callswitch.transport.disk.FileOperations;
import java.io.IOException;
import java.net.JarURLConnection;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.jar.JarEntry;

/** The process whose classes and method profiles the JVM stores in a node's ahead-of-time cache. It needs a class path of jars. */
public final class AotTraining {
    private static final String PACKAGE_PATH = "io/callswitch/";
    private static final String CLASS_SUFFIX = ".class";

    private AotTraining() {}

    public static void main(String[] arguments) throws IOException, ClassNotFoundException {
        Path directory = Files.createTempDirectory("callswitch-training-");
        boolean succeeded;
        try {
            Path configFile = Files.writeString(
                    directory.resolve("node.yaml"), """
        node_id: training
        roles: [switch, sequencer, gateway]
        data_dir: data
        http: {listen: '127.0.0.1:0'}
        peer: {listen: '127.0.0.1:0'}
        cluster: {id: training, secret: '%s', trunk_secret: '%s', shard_count: 4}
        """.formatted(Secrets.generateSecret(), Secrets.generateSecret()));
            NodeConfig config = Preloader.runWhilePreloading(() -> NodeConfig.read(List.of(configFile)));
            Logging.startJsonLog(config.nodeId(), config.logLevel());
            HeapSizer.start(/* expectsBacklog= */ false);
            succeeded = WarmUp.tryWarmUp(config, directory);
        } finally {
            FileOperations.deleteRecursively(directory);
        }
        loadAllClasses();
        Logging.stopLog();
        System.exit(succeeded ? 0 : 1);
    }

    /** The warm-up has no peer, trunk or failure, and a failover would wait for each of their classes. */
    private static void loadAllClasses() throws IOException, ClassNotFoundException {
        ClassLoader loader = AotTraining.class.getClassLoader();
        for (URL url : Collections.list(loader.getResources(PACKAGE_PATH))) {
            for (JarEntry entry : Collections.list(
                    ((JarURLConnection) url.openConnection()).getJarFile().entries())) {
                String name = entry.getName();
                if (name.startsWith(PACKAGE_PATH) && name.endsWith(CLASS_SUFFIX)) {
                    String className = name.substring(0, name.length() - CLASS_SUFFIX.length());
                    Class.forName(className.replace('/', '.'), /* initialize= */ false, loader);
                }
            }
        }
    }
}
