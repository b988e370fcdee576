package io.callswitch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.xpath.XPathFactory;
import javax.xml.xpath.XPathNodes;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.w3c.dom.Document;

class ModuleLayersTest {
    private static final Path ROOT_DIRECTORY = Path.of("../..");
    private static final String DEPENDENCY_IDS =
            "/project/dependencies/dependency[groupId='io.callswitch' and not(scope='test')]/artifactId";

    @ParameterizedTest
    @CsvSource({
        "core/, core/.*",
        "server/, (core|server)/.*",
        "sdk/java, sdk/java",
        "sdk/trunk, sdk/.*|core/trunk-client|server/config"
    })
    void dependsOnlyOnAllowedModulesOutsideTests(String layerPrefix, String allowedModulePattern) throws Exception {
        Map<String, String> modulesByArtifactId = new HashMap<>();
        List<String> dependencyIds = new ArrayList<>();
        for (String module : queryPom(".", "/project/modules/module")) {
            modulesByArtifactId.put(queryPom(module, "/project/artifactId").getFirst(), module);
            if (module.startsWith(layerPrefix)) {
                dependencyIds.addAll(queryPom(module, DEPENDENCY_IDS));
            }
        }

        assertThat(dependencyIds)
                .isNotEmpty()
                .allSatisfy(id -> assertThat(modulesByArtifactId.get(id)).matches(allowedModulePattern));
    }

    private static List<String> queryPom(String module, String expression) throws Exception {
        Document pom = DocumentBuilderFactory.newDefaultInstance()
                .newDocumentBuilder()
                .parse(ROOT_DIRECTORY.resolve(module, "pom.xml").toFile());
        List<String> values = new ArrayList<>();
        XPathFactory.newDefaultInstance()
                .newXPath()
                .evaluateExpression(expression, pom, XPathNodes.class)
                .forEach(node -> values.add(node.getTextContent()));
        return values;
    }
}
