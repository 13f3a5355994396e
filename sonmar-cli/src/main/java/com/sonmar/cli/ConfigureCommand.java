package com.sonmar.cli;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.settings.Settings;
import com.sonmar.localcluster.ClusterCredentials;
import com.sonmar.localcluster.Deployment;
import com.sonmar.localcluster.NodeLayout;
import com.sonmar.metadata.Role;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "configure",
        description = "Turn a list of hosts, zones and roles into the files that `sonmar node` runs with.")
final class ConfigureCommand implements Runnable {
    @Parameters(
            paramLabel = "HOST_LIST",
            description = "A text file with a line for each host: HOST ZONE ROLE[*COUNT]...")
    Path hostListFile = Path.of("");

    @Option(
            names = "--output-dir",
            required = true,
            paramLabel = "DIR",
            description = "Gets a directory for each host. Files of the same name are replaced.")
    Path outputDirectory = Path.of("");

    @Option(
            names = "--data-dir",
            paramLabel = "DIR",
            description = "The parent of the nodes' data directories on each host (default: ${DEFAULT-VALUE}).")
    Path dataDirectory = Path.of("/var/lib/sonmar");

    @Option(
            names = "--base-port",
            paramLabel = "P",
            description = "The first port on each host, and a gateway's SQL port (default: ${DEFAULT-VALUE}).")
    int basePort = 5433;

    @Option(
            names = "--install-dir",
            paramLabel = "DIR",
            description = "For the systemd units: Sonmar's directory on each host (default: ${DEFAULT-VALUE}).")
    Path installDirectory = Path.of("/opt/sonmar");

    @Option(
            names = "--config-dir",
            paramLabel = "DIR",
            description = "For the systemd units: where each host has its own files (default: ${DEFAULT-VALUE}).")
    Path configDirectory = Path.of("/etc/sonmar");

    @Option(
            names = "--user",
            paramLabel = "NAME",
            description = "For the systemd units: the user that runs the nodes (default: ${DEFAULT-VALUE}).")
    String user = "sonmar";

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting for every node; see `sonmar settings`.")
    Map<String, String> settings = new LinkedHashMap<>();

    @Spec
    CommandSpec command = CommandSpec.create();

    @Override
    public void run() {
        new Settings(settings).validate(NodeAssembly.listSettings());
        SystemdUnits units = new SystemdUnits(installDirectory, configDirectory, user);
        Deployment deployment;
        try {
            deployment = new Deployment(Files.readAllLines(hostListFile), basePort, settings);
            deployment.writeFiles(outputDirectory, dataDirectory);
            for (NodeLayout node : deployment.getNodes()) {
                units.writeUnit(node, outputDirectory.resolve(node.host()));
            }
        } catch (GeneralSecurityException e) {
            throw SqlState.CONFIG_FILE_ERROR.toException("cannot issue certificates in %s: %s", outputDirectory, e);
        } catch (IOException e) {
            throw SqlState.IO_ERROR.toException(
                    "cannot read %s as UTF-8 or write to %s: %s", hostListFile, outputDirectory, e);
        }
        deployment
                .listWarnings()
                .forEach(warning -> command.commandLine().getErr().println("sonmar: warning: " + warning));
        PrintWriter output = command.commandLine().getOut();
        for (NodeLayout node : deployment.getNodes()) {
            output.printf(
                    "%-32s %-12s https://%s/health%n",
                    node.name(), node.zone(), node.formatAddress(node.getHttpPort()));
        }
        output.printf(
                "Clients need %s. The password of the user sonmar is in %s.%n",
                outputDirectory.resolve(ClusterCredentials.CA_FILE),
                outputDirectory.resolve(ClusterCredentials.ADMIN_PASSWORD_FILE));
        output.println("Gateways (HOST:SQL_PORT:HTTP_PORT): "
                + deployment.getNodes(Role.GATEWAY).stream()
                        .map(node -> node.formatAddress(node.firstPort()) + ":" + node.getHttpPort())
                        .collect(Collectors.joining(",")));
    }
}
