package com.sonmar.cli;

import static java.util.Objects.requireNonNull;

import com.sonmar.archive.ArchiveSettings;
import com.sonmar.archive.ObjectStore;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.settings.Setting;
import com.sonmar.common.settings.Settings;
import com.sonmar.log.client.RemoteLogClient;
import com.sonmar.metadata.MetadataSettings;
import com.sonmar.metadata.zookeeper.ZooKeeperMetadataClient;
import com.sonmar.rpc.NettyTransport;
import com.sonmar.tiering.importer.ChangedFilePolicy;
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
    /** With other values than the cluster's, an import would commit objects that the cluster cannot read. */
    private static final List<Setting<?>> LOCATION_SETTINGS =
            List.of(MetadataSettings.SERVERS, ArchiveSettings.ENDPOINTS, ArchiveSettings.BUCKET);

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
            description = "A setting, such as the object store's credentials.")
    Map<String, String> overrides = new HashMap<>();

    @Option(
            names = "--changed-files",
            paramLabel = "POLICY",
            description =
                    "For a file whose path was imported with other content: refuse (the default), replace its earlier rows, or append to them. With replace-original, a changed copy replaces the rows of its original.")
    ChangedFilePolicy changedFilePolicy = ChangedFilePolicy.REFUSE;

    @Option(
            names = "--allow-erased-rows",
            description =
                    "Let a changed file replace its earlier version even if rows of that one were deleted or updated. All of its rows are loaded.")
    boolean allowsErasedRows;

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
            metadata.joinCluster();
            ImportResult result = new Importer(metadata, log, store, output::println)
                    .importFiles(table, paths, changedFilePolicy, allowsErasedRows);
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
            values.put(ArchiveSettings.BUCKET.key(), showParameter(connection, "sonmar.object_store_bucket"));
            values.put(ArchiveSettings.REGION.key(), showParameter(connection, "sonmar.object_store_region"));
        } catch (SQLException e) {
            throw new SonmarException(
                    SqlState.CONNECTION_FAILURE, "could not query the gateway of --url: " + e.getMessage(), e);
        }
        Settings clusterSettings = new Settings(Map.copyOf(values));
        values.putAll(overrides);
        Settings settings = new Settings(values);
        settings.validate(NodeAssembly.listSettings());
        for (Setting<?> setting : LOCATION_SETTINGS) {
            if (!settings.get(setting).equals(clusterSettings.get(setting))) {
                throw SqlState.INVALID_PARAMETER_VALUE.toException(
                        "--set %s=%s differs from the cluster's value %s, so the cluster could not read the imported rows; omit the option",
                        setting.key(), overrides.get(setting.key()), clusterSettings.get(setting));
            }
        }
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
