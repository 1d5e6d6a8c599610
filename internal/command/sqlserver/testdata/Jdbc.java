import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.util.Map;

/** Reads the server that the PG variables name, with JDBC. */
public class Jdbc {
    static String first(ResultSet rows, String column) throws SQLException {
        return rows.next() ? rows.getString(column) : "none";
    }

    public static void main(String[] arguments) throws SQLException {
        Map<String, String> env = System.getenv();
        String url = String.format("jdbc:postgresql://%s:%s/%s?sslmode=%s&sslrootcert=%s",
            env.get("PGHOST"), env.get("PGPORT"), env.get("PGDATABASE"), env.get("PGSSLMODE"), env.get("PGSSLROOTCERT"));
        try (Connection connection = DriverManager.getConnection(url, env.get("PGUSER"), env.get("PGPASSWORD"))) {
            DatabaseMetaData catalog = connection.getMetaData();
            catalog.getSchemas();
            catalog.getTypeInfo();
            catalog.getPrimaryKeys(null, "public", "readings");
            catalog.getImportedKeys(null, "public", "readings");
            catalog.getIndexInfo(null, "public", "readings", false, true);
            String table = first(catalog.getTables(null, "public", "readings", null), "TABLE_NAME");
            String column = first(catalog.getColumns(null, "public", "readings", "load"), "COLUMN_NAME");

            // The driver then fetches by a portal, and after five runs prepares the statement on the server.
            connection.setAutoCommit(false);
            PreparedStatement query = connection.prepareStatement(
                "SELECT feeder, sum(load), min(time) FROM readings WHERE meter = ? AND time >= ? GROUP BY 1");
            query.setFetchSize(1);
            query.setString(1, "a");
            query.setTimestamp(2, new Timestamp(1000 * Long.parseLong(env.get("SINCE"))));
            String found = "";
            for (int run = 0; run < 12; run++) {
                ResultSet row = query.executeQuery();
                row.next();
                found = row.getString(1) + " " + row.getInt(2) + " " + row.getTimestamp(3).getTime() / 1000;
            }
            System.out.println(table + " " + column + " " + found);
        }
    }
}
