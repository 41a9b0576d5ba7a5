import java.math.BigDecimal;
import java.sql.*;
import java.util.*;

/** PostgreSQL's JDBC driver, used as BI tools use it. */
public class WithJdbc {
    public static void main(String[] arguments) throws SQLException {
        String url = "jdbc:postgresql://" + System.getenv("PGHOST") + ":" + System.getenv("PGPORT") + "/whatif";
        try (Connection db = DriverManager.getConnection(url, "whatif", "")) {
            expect(true, db.isValid(0));
            expect("public", db.getSchema());
            expect(Connection.TRANSACTION_READ_COMMITTED, db.getTransactionIsolation());

            DatabaseMetaData about = db.getMetaData();
            ResultSet tables = about.getTables(null, "public", "%", new String[] {"TABLE"});
            expect(List.of("calls", "plans", "revenue"), column(tables, "TABLE_NAME"));
            expect(List.of("int4", "varchar", "numeric"), column(about.getColumns(null, "public", "plans", "%"), "TYPE_NAME"));
            expect(true, column(about.getSchemas(), "TABLE_SCHEM").contains("public"));
            expect(false, about.getImportedKeys(null, "public", "calls").next());
            db.createStatement().execute("CREATE TABLE zones (land text, zone int, PRIMARY KEY (zone, land));"
                + "CREATE TABLE masts (zone int, land text, FOREIGN KEY (zone, land) REFERENCES zones)");
            expect(List.of("zone", "land"), column(about.getPrimaryKeys(null, "public", "zones"), "COLUMN_NAME"));
            expect(List.of("zone", "land"), column(about.getIndexInfo(null, "public", "zones", true, true), "COLUMN_NAME"));
            expect(List.of("zone", "land"), column(about.getImportedKeys(null, "public", "masts"), "PKCOLUMN_NAME"));
            expect(List.of("zones_pkey", "zones_pkey"), column(about.getExportedKeys(null, "public", "zones"), "PK_NAME"));
            db.createStatement().execute("DROP TABLE masts, zones");
            expect(true, column(about.getTypeInfo(), "TYPE_NAME").contains("numeric"));

            // A fetch size makes it use a portal, and from the fifth run on it prepares and asks for binary.
            db.setAutoCommit(false);
            PreparedStatement scenario =
                db.prepareStatement("WHAT IF (UPDATE plans SET rate = rate * ? WHERE name = ?) SELECT * FROM revenue");
            scenario.setFetchSize(1);
            scenario.setBigDecimal(1, new BigDecimal("0.9"));
            scenario.setString(2, "Basic");
            for (int run = 0; run < 8; run++) {
                expect(List.of("1.350000", "0.200000"), column(scenario.executeQuery(), "revenue"));
            }
            db.commit();

            // The driver keeps what it has prepared, and prepares it again when it is told that the columns have changed.
            db.setAutoCommit(true);
            for (int run = 0; run < 16; run++) {
                if (run == 8) db.createStatement().execute("ALTER TABLE plans ADD note text");
                try (PreparedStatement all = db.prepareStatement("SELECT * FROM plans")) {
                    expect(run < 8 ? 3 : 4, all.executeQuery().getMetaData().getColumnCount());
                }
            }

            PreparedStatement nested = db.prepareStatement("SELECT ? || 3, ?::jsonb - 'b', '{\"a\": 1}'::jsonb ?? 'a'");
            nested.setArray(1, db.createArrayOf("int4", new Integer[] {1, null}));
            nested.setString(2, "{\"b\": 1, \"a\": 1.50}");
            for (int run = 0; run < 8; run++) {
                ResultSet row = nested.executeQuery();
                row.next();
                expect(Arrays.asList(1, null, 3), Arrays.asList((Object[]) row.getArray(1).getArray()));
                expect("{\"a\": 1.50} true", row.getObject(2) + " " + row.getBoolean(3));
            }

            db.createStatement().execute("CREATE FUNCTION halved(x numeric) RETURNS numeric RETURN round(x / 2, 2)");
            PreparedStatement rounds = db.prepareStatement("WITH RECURSIVE d (n, owed) AS (SELECT 0, halved(?)"
                + " UNION ALL SELECT n + 1, halved(owed) FROM d WHERE n < ?) SELECT owed FROM d");
            rounds.setBigDecimal(1, new BigDecimal("9"));
            rounds.setInt(2, 1);
            for (int run = 0; run < 8; run++) expect(List.of("4.50", "2.25"), column(rounds.executeQuery(), "owed"));

            // A string is a varchar, whose spaces do not count beside a character. For the keys it appends RETURNING.
            db.createStatement().execute("CREATE TABLE counts (code char(3) PRIMARY KEY, n int)");
            PreparedStatement count = db.prepareStatement(
                "INSERT INTO counts VALUES (?, 1) ON CONFLICT (code) DO UPDATE SET n = counts.n + 1 WHERE counts.code = ?",
                Statement.RETURN_GENERATED_KEYS);
            count.setString(1, "EU");
            count.setString(2, "EU ");
            for (int run = 1; run <= 8; run++) {
                expect(1, count.executeUpdate());
                expect(List.of("" + run), column(count.getGeneratedKeys(), "n"));
            }
            expect(List.of("3", "10"), column(about.getColumns(null, "public", "counts", "%"), "COLUMN_SIZE"));

            // It looks this type up in pg_type.
            ResultSet interval = db.createStatement().executeQuery("SELECT interval '1 day'");
            interval.next();
            expect(new org.postgresql.util.PGInterval("1 day"), interval.getObject(1));
        }
    }

    static List<String> column(ResultSet rows, String name) throws SQLException {
        List<String> values = new ArrayList<>();
        while (rows.next()) values.add(rows.getString(name));
        return values;
    }

    static void expect(Object expected, Object found) {
        if (!expected.equals(found)) throw new AssertionError("expected " + expected + ", found " + found);
    }
}
