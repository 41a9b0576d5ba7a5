"""After set_config('TimeZone', …), as Django sends it, a driver goes on showing instants in the former zone, and so on another day.

Promise: 141 and 88. The session's zone decides how a timestamptz is shown, and the protocol is PostgreSQL's.
What happens: no ParameterStatus is sent. psycopg gives 31 March 23:30 where with PostgreSQL it gives 1 April 01:30, while `::date` in the same row says 1 April.
Cause: crates/server/src/wire/connection.rs sets `is_report_due` only for `Outcome::Done`: not for a statement with rows, nor for an error.
"""

import lab

QUERY = "SELECT at, at::date FROM (SELECT timestamptz '2026-03-31 23:30+00' AS at) t"

with lab.postgres() as oracle, lab.Cluster(flags=["--memory-mib", "1024"]) as cluster:
    sql = cluster.connect()

    def agrees(statement):
        def shown(connection):
            lab.must(connection, "SET TIME ZONE 'UTC'"), lab.must(connection, statement)
            return [str(value) for value in lab.must(connection, QUERY)[0]], connection.info.parameter_status(
                "TimeZone"
            )

        got, right = shown(sql), shown(oracle)
        print(f"{statement}\n  we give {got}\n  right   {right}")
        return got == right

    assert agrees("SET TIME ZONE 'Europe/Paris'"), "the control fails"
    shows = not agrees("SELECT set_config('TimeZone', 'Europe/Paris', false)")
lab.verdict(shows, "the driver is not told of the session's zone")
