package com.sonmar.cli;

import com.sonmar.localcluster.ClassArchive;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
        name = "archive-classes",
        description = "Create this installation's class archive, with which nodes and commands start faster.")
final class ArchiveClassesCommand implements Runnable {
    @Spec
    CommandSpec command = CommandSpec.create();

    @Override
    public void run() {
        ClassArchive archive = ClassArchive.findConfigured()
                .orElseThrow(() -> new ParameterException(
                        command.commandLine(), "archive-classes must be run through bin/sonmar"));
        command.commandLine().getOut().println("Created " + archive.createArchive());
    }
}
