package io.callswitch.webhooks;

import io.callswitch.config.ConfigException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One destination's rows in SQLite or PostgreSQL. Its thread commits all waiting operations in one transaction, which first locks the destination's
 * row, so the operations of all instances are serial. A transaction is repeated until it commits, so each operation must be idempotent.
 */
final class Database implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Database.class);
    private static final long RECONNECT_DELAY_MILLIS = 1_000;
    private static final List<String> SCHEMA = List.of(
            "CREATE TABLE IF NOT EXISTS webhook_destinations (name TEXT PRIMARY KEY, database_id TEXT NOT NULL)",
            "CREATE TABLE IF NOT EXISTS webhook_handled (name TEXT NOT NULL, cursor_offset BIGINT NOT NULL, last_offset BIGINT NOT NULL, offsets TEXT NOT NULL)",
            """
            CREATE TABLE IF NOT EXISTS webhook_events (name TEXT NOT NULL, event_offset BIGINT NOT NULL, event TEXT NOT NULL, due_ms BIGINT NOT NULL,
              attempt_count INTEGER NOT NULL, failure_count INTEGER NOT NULL, attempted_ms BIGINT NOT NULL, error TEXT NOT NULL, PRIMARY KEY (name, event_offset))""",
            "CREATE INDEX IF NOT EXISTS webhook_events_due ON webhook_events (name, due_ms, event_offset)",
            "CREATE TABLE IF NOT EXISTS webhook_calls (name TEXT NOT NULL, call_id TEXT NOT NULL, event_offset BIGINT NOT NULL, PRIMARY KEY (name, call_id, event_offset))");

    private final WebhooksConfig.Storage config;
    private final String destinationName;
    private final String databaseId;

    /** Each caller waits for its operation, so the callers' number bounds this queue. */
    private final BlockingQueue<Pending<?>> queue = new LinkedBlockingQueue<>();

    private final Thread thread = Thread.ofPlatform().name("database").daemon().unstarted(this::runTransactions);
    private @Nullable Connection connection;
    private Operation<?> beforeCommit = () -> true;

    /** Work on the database's thread. */
    interface Operation<T> {
        T run() throws SQLException;
    }

    /** Converts the current row of a result. */
    interface RowReader<T> {
        T readRow(ResultSet row) throws SQLException;
    }

    /** Creates the tables if necessary, or throws a {@link ConfigException}. */
    Database(WebhooksConfig.Storage config, String destinationName) {
        this.config = config;
        this.destinationName = destinationName;
        String id;
        try {
            try {
                id = createTables();
            } catch (SQLException _) {
                // In PostgreSQL, the second of two instances that create a table at once fails.
                disconnect();
                id = createTables();
            }
        } catch (SQLException exception) {
            throw new ConfigException("Cannot open the database " + config + ": " + exception.getMessage(), exception);
        }
        databaseId = id;
        thread.start();
    }

    /** Returns a random text that differs for the same destination in another database. */
    String getDatabaseId() {
        return databaseId;
    }

    /** Sets the last operation of every transaction. Call it before the first {@link #runOperation}. */
    void setBeforeCommit(Operation<?> operation) {
        beforeCommit = operation;
    }

    /** Returns the result of {@code operation} once it is committed. */
    <T> T runOperation(Operation<T> operation) {
        var pending = new Pending<>(operation, new CompletableFuture<>());
        queue.add(pending);
        return pending.result().join();
    }

    /** For operations. {@code :name} in {@code sql} stands for the destination's name. Returns the number of changed rows. */
    int executeUpdate(String sql, Object... parameters) throws SQLException {
        try (PreparedStatement statement = prepareStatement(sql, parameters)) {
            return statement.executeUpdate();
        }
    }

    /** Like {@link #executeUpdate}, for a query. */
    <T> List<T> queryRows(String sql, RowReader<T> reader, Object... parameters) throws SQLException {
        try (PreparedStatement statement = prepareStatement(sql, parameters);
                ResultSet result = statement.executeQuery()) {
            List<T> rows = new ArrayList<>();
            while (result.next()) {
                rows.add(reader.readRow(result));
            }
            return rows;
        }
    }

    /** No operation may be running. */
    @Override
    public void close() {
        thread.interrupt();
    }

    private PreparedStatement prepareStatement(String sql, Object... parameters) throws SQLException {
        // WebhooksConfig allows no quote in a name.
        PreparedStatement statement =
                getConnection().prepareStatement(sql.replace(":name", "'" + destinationName + "'"));
        for (int index = 0; index < parameters.length; index++) {
            statement.setObject(index + 1, parameters[index]);
        }
        return statement;
    }

    private String createTables() throws SQLException {
        // A role that may not create tables can use existing ones.
        try (ResultSet tables = getConnection()
                        .getMetaData()
                        .getTables(null, getConnection().getSchema(), "webhook_calls", null);
                var statement = getConnection().createStatement()) {
            List<String> definitions = tables.next() ? List.of() : SCHEMA;
            for (String definition : definitions) {
                statement.executeUpdate(definition);
            }
        }
        getConnection().commit();
        executeUpdate(
                "INSERT INTO webhook_destinations VALUES (:name, ?) ON CONFLICT DO NOTHING",
                HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextInt()));
        String id = queryRows(
                        "SELECT database_id FROM webhook_destinations WHERE name = :name", row -> row.getString(1))
                .getFirst();
        getConnection().commit();
        return id;
    }

    private Connection getConnection() throws SQLException {
        if (connection == null) {
            var properties = new Properties();
            if (config.url() == null) {
                properties.setProperty("journal_mode", "WAL");
                properties.setProperty("busy_timeout", "30000");
            } else {
                properties.setProperty("socketTimeout", "30");
                // A frozen instance must not keep the destination's lock.
                properties.setProperty(
                        "options",
                        "-c idle_in_transaction_session_timeout=5s -c default_transaction_isolation=read\\ committed");
            }
            if (config.secret() != null) {
                properties.setProperty("password", config.secret());
            }
            connection = DriverManager.getConnection(
                    Objects.requireNonNullElse(config.url(), "jdbc:sqlite:" + config.file()), properties);
            connection.setAutoCommit(false);
        }
        return connection;
    }

    private void disconnect() {
        try (Connection _ = connection) {
            connection = null;
        } catch (SQLException exception) {
            LOGGER.debug("Cannot close the database connection", exception);
        }
    }

    private void runTransactions() {
        try {
            while (true) {
                List<Pending<?>> batch = new ArrayList<>(List.of(queue.take()));
                queue.drainTo(batch);
                while (!tryCommit(batch)) {
                    Thread.sleep(RECONNECT_DELAY_MILLIS);
                }
            }
        } catch (InterruptedException _) {
            disconnect();
        }
    }

    private boolean tryCommit(List<Pending<?>> batch) {
        try {
            executeUpdate("UPDATE webhook_destinations SET database_id = database_id WHERE name = :name");
            List<Runnable> completions = new ArrayList<>();
            for (Pending<?> pending : batch) {
                completions.add(pending.run());
            }
            beforeCommit.run();
            getConnection().commit();
            completions.forEach(Runnable::run);
            return true;
        } catch (SQLException exception) {
            LOGGER.warn(
                    "Delivery to {} waits for the database {}: {}", destinationName, config, exception.getMessage());
            disconnect();
            return false;
        }
    }

    private record Pending<T>(Operation<T> operation, CompletableFuture<T> result) {
        Runnable run() throws SQLException {
            T value = operation.run();
            return () -> result.complete(value);
        }
    }
}
