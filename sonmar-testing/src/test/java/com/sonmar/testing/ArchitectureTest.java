package com.sonmar.testing;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.memory.MemoryTree;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.lang.management.MemoryUsage;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArchitectureTest {
    /** The modules' packages from the bottom up. A module may use only the layers below its own. */
    private static final List<Set<String>> LAYERS = List.of(
            Set.of("common", "producer"),
            Set.of("rpc", "functions"),
            Set.of("metadata", "execution", "pgwire"),
            Set.of("node", "log", "archive", "sql"),
            Set.of("keyed", "logoffload"),
            Set.of("union"),
            Set.of("incremental"),
            Set.of("dispatch"),
            Set.of("coordinator", "worker"),
            Set.of("ingest"),
            Set.of("kafka"),
            Set.of("gateway", "tiering", "logserver", "objectstore", "localcluster"),
            Set.of("benchmark"),
            Set.of("cli"));

    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .withImportOption(location -> !location.contains("testsupport") && !location.contains("nodefixture"))
            .importPackages("com.sonmar");

    @Test
    void modulesDependOnlyOnLowerLayers() {
        assertThat(CLASSES.stream().flatMap(source -> source.getDirectDependenciesFromSelf().stream()))
                .filteredOn(dependency ->
                        dependency.getTargetClass().getPackageName().startsWith("com.sonmar."))
                .isNotEmpty()
                .allMatch(dependency -> {
                    String source = getModule(dependency.getOriginClass());
                    String target = getModule(dependency.getTargetClass());
                    return source.equals(target) || getLayer(target) < getLayer(source);
                });
    }

    @ParameterizedTest
    @CsvSource({"org.apache.zookeeper, metadata", "org.apache.curator, metadata"})
    void libraryIsUsedByOneModule(String libraryPackage, String module) {
        noClasses()
                .that()
                .resideOutsideOfPackage("com.sonmar." + module + "..")
                .should()
                .dependOnClassesThat()
                .resideInAPackage(libraryPackage + "..")
                .check(CLASSES);
    }

    /** Every limit derives from the one budget, so that no module sizes itself as if it had the heap alone. */
    @Test
    void onlyTheMemoryTreeReadsTheSizeOfTheHeap() {
        noClasses()
                .that()
                .doNotBelongToAnyOf(MemoryTree.class)
                .should()
                .callMethod(Runtime.class, "maxMemory")
                .orShould()
                .callMethod(MemoryUsage.class, "getMax")
                .check(CLASSES);
        noClasses()
                .that()
                .doNotHaveSimpleName("NodeReport")
                .should()
                .callMethod(MemoryTree.class, "getHeapBytes")
                .check(CLASSES);
    }

    private static String getModule(JavaClass type) {
        return type.getPackageName().split("\\.")[2];
    }

    private static int getLayer(String module) {
        return IntStream.range(0, LAYERS.size())
                .filter(layer -> LAYERS.get(layer).contains(module))
                .findFirst()
                .orElseThrow(() -> new AssertionError("module " + module + " is in no layer"));
    }
}
