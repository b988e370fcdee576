package io.callswitch.cli;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchRule;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Instant;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArchitectureTest {
    private static final String FORBIDDEN_TYPES = String.join(
            "|",
            "java\\.lang\\.(Thread|Process).*",
            "java\\.net\\..*",
            "java\\.nio\\.(file|channels)\\..*",
            "java\\.io\\.(File|RandomAccessFile).*",
            "java\\.time\\.(Clock|InstantSource)",
            "java\\.security\\.SecureRandom",
            "java\\.util\\.Timer",
            "java\\.util\\.concurrent\\..*(Executor|Future|ThreadLocalRandom|ForkJoin|LockSupport).*",
            "io\\.netty\\..*");
    private static final String FORBIDDEN_METHODS = String.join(
            "|",
            "java\\.lang\\.System\\.(nanoTime|currentTimeMillis|identityHashCode|getenv).*",
            "java\\.lang\\.Math\\.random.*",
            "java\\.time\\..*\\.now\\(.*",
            "java\\.util\\.UUID\\.randomUUID.*",
            "java\\.util\\.\\w*Random\\.<init>\\(\\)",
            ".*\\.parallel(Stream)?\\(\\)");
    private static final ArchRule DETERMINISM = noClasses()
            .should()
            .dependOnClassesThat()
            .haveNameMatching(FORBIDDEN_TYPES)
            .orShould()
            .accessTargetWhere(describe(
                    "it reads a clock or global randomness",
                    access -> access.getTarget().getFullName().matches(FORBIDDEN_METHODS)));

    @ParameterizedTest
    @ValueSource(
            strings = {
                "protocol",
                "runtime",
                "storage",
                "network",
                "replication",
                "calls",
                "controller",
                "shard",
                "feed",
                "delivery",
                "history",
                "backup",
                "assembly",
                "trunkclient",
                "phones"
            })
    void keepsThreadsSocketsFilesAndClocksOutOfCore(String module) {
        DETERMINISM.check(new ClassFileImporter()
                .withImportOption(new ImportOption.DoNotIncludeTests())
                .importPackages("io.callswitch." + module));
    }

    @ParameterizedTest
    @ValueSource(classes = {ThreadUser.class, SocketUser.class, FileUser.class, ClockUser.class, RandomUser.class})
    void detectsViolation(Class<?> violatingClass) {
        assertThat(DETERMINISM
                        .evaluate(new ClassFileImporter().importClasses(violatingClass))
                        .hasViolation())
                .isTrue();
    }

    record ThreadUser(Thread thread) {}

    record SocketUser(Socket socket) {}

    record FileUser(Path path) {}

    static class ClockUser {
        final Instant time = Instant.now();
    }

    static class RandomUser {
        final UUID id = UUID.randomUUID();
    }
}
