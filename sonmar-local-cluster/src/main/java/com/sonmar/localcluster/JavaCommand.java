package com.sonmar.localcluster;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Builds the command line of a child JVM on this JVM's JDK. */
final class JavaCommand {
    private JavaCommand() {}

    static ProcessBuilder createBuilder(List<Path> classPath, List<String> arguments) {
        ProcessBuilder builder = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString());
        builder.command().addAll(arguments);
        // ProcessHandle reads only the first 4 KiB of a command line, so the class path stays out of it.
        builder.environment().put("CLASSPATH", Joiner.on(File.pathSeparator).join(classPath));
        return builder.redirectErrorStream(true);
    }

    /** Returns this JVM's class path with the directories last, because a class archive covers only a prefix of jars. */
    static List<Path> getClassPath() {
        return splitPaths(System.getProperty("java.class.path"))
                .map(Path::toAbsolutePath)
                .sorted(Comparator.comparing(path -> !Files.isRegularFile(path)))
                .toList();
    }

    static Stream<Path> splitPaths(String paths) {
        return Splitter.on(File.pathSeparator)
                .omitEmptyStrings()
                .splitToStream(paths)
                .map(Path::of);
    }
}
