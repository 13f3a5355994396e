package com.sonmar.cli;

import static java.util.Objects.requireNonNull;

import com.sonmar.archive.ArchiveSettings;
import com.sonmar.archive.ObjectStore;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.settings.Settings;
import com.sonmar.log.client.RemoteLogClient;
import com.sonmar.metadata.MetadataSettings;
import com.sonmar.metadata.zookeeper.ZooKeeperMetadataClient;
import com.sonmar.rpc.NettyTransport;
import com.sonmar.tiering.importer.ImportResult;
import com.sonmar.tiering.importer.Importer;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "import",
        description =
                "Load Parquet files straight into a table's archive. Columns are matched by name, and a file whose content has been imported before is skipped.")
final class ImportCommand implements Runnable {
    @Option(
            names = "--url",
            required = true,
            paramLabel = "JDBC_URL",
            description = "A gateway, as jdbc:postgresql://HOST:PORT/sonmar.")
    String url = "";

    @Option(names = "--table", required = true, paramLabel = "TABLE", description = "The name of an existing table.")
    String table = "";

    @Option(
            names = "--set",
            paramLabel = "KEY=VALUE",
            description = "A setting, such as the object store's bucket or credentials.")
    Map<String, String> overrides = new HashMap<>();

    @Parameters(
            arity = "1..*",
            paramLabel = "PATH",
            description = "Parquet files, or directories that are searched for them.")
    List<Path> paths = new ArrayList<>();

    @Spec
    @Nullable
    CommandSpec spec;

    @Override
    public void run() {
        PrintWriter output = requireNonNull(spec).commandLine().getOut();
        Settings settings = readClusterSettings();
        output.println("Connecting to the metadata nodes " + settings.get(MetadataSettings.SERVERS));
        try (NettyTransport transport = new NettyTransport(settings);
                ZooKeeperMetadataClient metadata = ZooKeeperMetadataClient.connectTool("import", settings, transport);
                RemoteLogClient log = RemoteLogClient.start(transport, metadata, settings);
                ObjectStore store = new ObjectStore(settings)) {
            ImportResult result = new Importer(metadata, log, store, output::println).importFiles(table, paths);
            output.println(String.format(
                    Locale.ROOT,
                    "Imported %,d rows from %,d files into %s; skipped %,d files that were imported before.",
                    result.rowCount(),
                    result.fileCount(),
                    table,
                    result.skippedFileCount()));
        }
    }

    private Settings readClusterSettings() {
        Properties defaults = new Properties();
        defaults.setProperty("user", "sonmar");
        Map<String, String> values = new HashMap<>();
        try (Connection connection = DriverManager.getConnection(url, defaults)) {
            values.put(MetadataSettings.SERVERS.key(), showParameter(connection, "sonmar.metadata_address"));
            values.put(ArchiveSettings.ENDPOINTS.key(), showParameter(connection, "sonmar.object_store_endpoints"));
        } catch (SQLException e) {
            throw new SonmarException(
                    SqlState.CONNECTION_FAILURE, "could not query the gateway of --url: " + e.getMessage(), e);
        }
        values.putAll(overrides);
        Settings settings = new Settings(values);
        settings.validate(NodeAssembly.listSettings());
        return settings;
    }

    private static String showParameter(Connection connection, String name) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery("SHOW " + name)) {
            result.next();
            return result.getString(1);
        }
    }
}
