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

            expect(List.of("revenue"), column(about.getTables(null, "autumn", "%", null), "TABLE_NAME"));
            expect(List.of("whatif"), column(about.getCatalogs(), "TABLE_CAT"));
            expect(true, column(about.getTypeInfo(), "TYPE_NAME").contains("numeric"));
            expect(true, column(about.getTablePrivileges(null, "public", "plans"), "PRIVILEGE").contains("SELECT"));
            about.getColumnPrivileges(null, "public", "plans", "%");
            about.getSQLKeywords();
            expect(63, about.getMaxTableNameLength());
            for (ResultSet none : List.of(
                    about.getPrimaryKeys(null, "public", "plans"),
                    about.getImportedKeys(null, "public", "plans"),
                    about.getExportedKeys(null, "public", "plans"),
                    about.getIndexInfo(null, "public", "plans", false, true),
                    about.getBestRowIdentifier(null, "public", "plans", 0, true),
                    about.getFunctions(null, "public", "%"),
                    about.getProcedures(null, "public", "%"),
                    about.getProcedureColumns(null, "public", "%", "%"),
                    about.getUDTs(null, "public", "%", null))) {
                expect(false, none.next());
            }
            ResultSetMetaData columns = db.createStatement().executeQuery("SELECT * FROM autumn.revenue").getMetaData();
            expect("numeric", columns.getColumnTypeName(2));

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
            PreparedStatement dearer = db.prepareStatement("SELECT name FROM plans WHERE rate > ? AND plan_id = ANY(?)");
            dearer.setDouble(1, 0.015);
            dearer.setArray(2, db.createArrayOf("int4", new Integer[] {1, 2}));
            expect(List.of("Plus"), column(dearer.executeQuery(), "name"));
            db.commit();

            System.out.printf("| JDBC | %s | %s |%n", about.getDriverVersion(),
                "reads a scenario through a prepared statement and a portal; `DatabaseMetaData`");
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
