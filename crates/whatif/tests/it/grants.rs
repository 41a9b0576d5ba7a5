//! Grants and changes of owner, held to PostgreSQL.

use bench::{Connection, Service};
use oracle::Oracle;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::WHATIF;
use crate::rights::value;

const ROLES: [&str; 4] = ["ann", "bob", "cy", "staff"];

/// Ours and PostgreSQL, with the same roles.
struct Both {
    connections: [Connection; 2],
    _servers: (Service, Oracle),
}

impl Both {
    fn start() -> Both {
        let (service, oracle) = (Service::start(WHATIF, 1).unwrap(), Oracle::start().unwrap());
        let connections = [service.connect(0).unwrap(), Connection::to_oracle(&oracle).unwrap()];
        let mut both = Both { connections, _servers: (service, oracle) };
        both.execute("CREATE ROLE staff; CREATE ROLE ann IN ROLE staff; CREATE ROLE bob; CREATE ROLE cy");
        both
    }

    fn execute(&mut self, sql: &str) {
        self.connections.iter_mut().for_each(|connection| drop(connection.execute(sql).unwrap()));
    }

    /// Each one's SQLSTATE, if it fails.
    fn run_as(&mut self, role: &str, sql: &str) -> [Option<String>; 2] {
        self.connections.each_mut().map(|connection| {
            connection.execute(&format!("SET ROLE {role}")).unwrap();
            let code = connection.run(sql).unwrap().err().map(|failure| failure.code);
            connection.execute("RESET ROLE").map(|_| code).unwrap()
        })
    }

    fn readers(&mut self) -> [String; 2] {
        let reads = ROLES.map(|role| format!("has_table_privilege('{role}', 't', 'SELECT')::text"));
        self.connections.each_mut().map(|connection| value(connection, &format!("SELECT {}", reads.join(" || "))))
    }
}

#[test]
fn random_histories_of_grants_and_owners_leave_the_readers_that_postgresql_has() {
    let mut both = Both::start();
    for seed in 0..25 {
        let (mut random, mut history, mut owner) = (StdRng::seed_from_u64(seed), vec![], "none");
        both.execute("DROP TABLE IF EXISTS t; CREATE TABLE t (a integer); GRANT SELECT ON t TO ann WITH GRANT OPTION");
        for _ in 0..16 {
            let actor = *["none", "ann", "ann", "bob", "staff"].choose(&mut random).unwrap();
            let role = *ROLES.choose(&mut random).unwrap();
            let privilege = ["SELECT", "ALL"].choose(&mut random).unwrap();
            let (actor, sql) = match random.random_range(0..7) {
                0 => {
                    owner = role;
                    ("none", format!("ALTER TABLE t OWNER TO {role}"))
                }
                // Here an owner cannot lose a privilege. And PostgreSQL refuses to pass an option round in a circle.
                _ if role == owner || role == actor => continue,
                1 | 2 if role != "ann" => (actor, format!("GRANT {privilege} ON t TO {role} WITH GRANT OPTION")),
                1..=3 => (actor, format!("GRANT {privilege} ON t TO {role}")),
                _ => (actor, format!("REVOKE {privilege} ON t FROM {role} CASCADE")),
            };
            history.push((actor, sql.clone(), both.run_as(actor, &sql)));
            let [ours, theirs] = both.readers();
            assert_eq!(ours, theirs, "seed {seed}: {history:#?}");
        }
    }
}

#[test]
fn an_owner_revokes_what_she_passed_on_before_she_was_the_owner() {
    let mut both = Both::start();
    for given in ["ALTER TABLE t OWNER TO ann", "REASSIGN OWNED BY cy TO ann"] {
        both.execute("DROP TABLE IF EXISTS t; CREATE TABLE t (a integer); ALTER TABLE t OWNER TO cy");
        both.execute("GRANT SELECT ON t TO ann WITH GRANT OPTION");
        assert_eq!(both.run_as("ann", "GRANT ALL ON t TO bob"), [None, None]);
        both.execute(&format!("{given}; REVOKE SELECT ON t FROM bob; ALTER TABLE t OWNER TO cy"));
        assert_eq!(both.readers(), ["falsefalsetruefalse"; 2], "{given}");
    }
}

#[test]
fn a_grant_option_is_not_given_back() {
    let mut both = Both::start();
    both.execute("CREATE TABLE t (a integer); GRANT SELECT ON t TO ann WITH GRANT OPTION");
    for (from, to) in [("ann", "bob"), ("bob", "cy"), ("bob", "ann"), ("cy", "ann"), ("none", "cy"), ("cy", "ann")] {
        let [ours, theirs] = both.run_as(from, &format!("GRANT SELECT ON t TO {to} WITH GRANT OPTION"));
        assert_eq!(ours, theirs, "from {from} to {to}");
    }
}

#[test]
fn an_owner_needs_usage_of_the_schema_to_name_what_is_in_it() {
    let mut both = Both::start();
    both.execute("CREATE SCHEMA AUTHORIZATION bob; CREATE SCHEMA hr; CREATE TABLE hr.t (a integer)");
    both.execute("CREATE VIEW hr.v AS SELECT 1; ALTER TABLE hr.t OWNER TO bob; ALTER VIEW hr.v OWNER TO bob");
    for sql in [
        "GRANT SELECT ON hr.t TO PUBLIC",
        "GRANT SELECT ON ALL TABLES IN SCHEMA hr TO PUBLIC",
        "COMMENT ON TABLE hr.t IS 'mine'",
        "ALTER TABLE hr.t OWNER TO bob",
        "ALTER TABLE hr.t SET SCHEMA bob",
        "ALTER TABLE hr.t ADD b integer",
        "DROP VIEW hr.v",
        "DROP TABLE hr.t",
    ] {
        assert_eq!(both.run_as("bob", sql), [Some("42501".to_owned()), Some("42501".to_owned())], "{sql}");
    }
}

#[test]
fn roles_and_privileges_are_listed_as_in_postgresql() {
    let mut both = Both::start();
    both.execute("GRANT staff TO bob WITH ADMIN OPTION; CREATE TABLE t (a integer, b integer)");
    both.execute(r#"CREATE ROLE "Ann"; CREATE ROLE "a@b.c""#);
    both.execute("GRANT SELECT ON t TO staff; GRANT INSERT, DELETE ON t TO PUBLIC; GRANT UPDATE ON t TO cy");
    for role in ROLES {
        both.execute(&format!("SET ROLE {role}"));
        for query in [
            "pg_has_role('staff', 'MEMBER WITH ADMIN OPTION'), pg_has_role('staff', 'usage with grant option, member')",
            "has_table_privilege('Ann', 't', 'SELECT'), pg_has_role('Ann', 'staff', 'MEMBER'), pg_has_role('a@b.c', 'USAGE')",
            "has_table_privilege(oid, 't', 'SELECT'), pg_has_role(oid::regrole, oid, 'USAGE') FROM pg_roles WHERE rolname = 'Ann'",
            "has_table_privilege('public', 't', 'SELECT'), has_table_privilege('public', 't', 'INSERT')",
            "has_schema_privilege('public', 'public', 'USAGE'), has_table_privilege('public', 'pg_class', 'SELECT')",
            "has_database_privilege('public', current_database(), 'CONNECT'), has_database_privilege('public', current_database(), 'CREATE')",
            "role_name, 0 FROM information_schema.enabled_roles",
            "* FROM information_schema.applicable_roles",
            "* FROM information_schema.administrable_role_authorizations",
            "grantee, privilege_type FROM information_schema.table_privileges WHERE table_name = 't'",
            "grantee, privilege_type FROM information_schema.role_table_grants WHERE table_name = 't'",
            "privilege_type, column_name FROM information_schema.column_privileges WHERE table_name = 't'",
            "privilege_type, column_name FROM information_schema.role_column_grants WHERE table_name = 't'",
            "groname, array_length(grolist, 1) FROM pg_group WHERE groname = 'staff'",
        ] {
            let rows = |connection: &mut Connection| connection.execute(&format!("SELECT {query}")).unwrap().rows;
            let [ours, theirs] = both.connections.each_mut().map(rows).map(std::collections::BTreeSet::from_iter);
            assert_eq!(ours, theirs, "{query}, for {role}");
        }
        both.execute("RESET ROLE");
    }
}

#[test]
fn a_privilege_function_tells_a_name_from_an_id_by_its_type() {
    let mut both = Both::start();
    both.execute(r#"CREATE TABLE t (a integer); CREATE ROLE "10"; CREATE SCHEMA "2200""#);
    for asked in [
        "has_table_privilege('t', 'SELECT')",
        "has_table_privilege('10', 't', 'SELECT')",
        "has_table_privilege(10, 't', 'SELECT')",
        "pg_has_role('10', 10, 'MEMBER')",
        "has_schema_privilege('ann', '2200', 'USAGE')",
        "has_schema_privilege('ann', 2200, 'USAGE')",
    ] {
        let [ours, theirs] = both.connections.each_mut().map(|it| value(it, &format!("SELECT {asked}")));
        assert_eq!(ours, theirs, "{asked}");
    }
    for name in ["ANN", "\"ann\"", "11", "public"] {
        let [ours, theirs] = both.run_as("none", &format!("SELECT pg_has_role('{name}', 'MEMBER')"));
        assert_eq!(ours, theirs, "{name}");
    }
}

#[test]
fn several_roles_are_dropped_together_or_not_at_all() {
    let mut both = Both::start();
    let left =
        "SELECT string_agg(rolname, ' ' ORDER BY rolname) FROM pg_roles WHERE rolname IN ('ann', 'bob', 'cy', 'staff')";
    for (role, sql) in [
        ("none", "DROP ROLE ann, nobody"),
        ("cy", "DROP ROLE ann, bob"),
        ("none", "DROP ROLE IF EXISTS nobody, no_one"),
        ("none", "DROP ROLE ann, staff"),
        ("none", "DROP USER IF EXISTS nobody, bob, bob"),
    ] {
        let [ours, theirs] = both.run_as(role, sql);
        let [our_roles, their_roles] = both.connections.each_mut().map(|it| value(it, left));
        assert_eq!((ours, our_roles), (theirs, their_roles), "{sql}");
    }
}

#[test]
fn a_grant_passes_on_what_its_sender_may() {
    let mut both = Both::start();
    both.execute("CREATE TABLE t (a integer); CREATE TABLE seen (a integer); CREATE TABLE unseen (a integer)");
    both.execute("GRANT SELECT ON t TO ann WITH GRANT OPTION; GRANT SELECT, INSERT ON t, seen TO ann");
    for sql in ["GRANT SELECT ON t, unseen TO cy", "GRANT SELECT, INSERT ON seen, t TO bob"] {
        let ([ours, theirs], [our_readers, their_readers]) = (both.run_as("ann", sql), both.readers());
        assert_eq!((ours, our_readers), (theirs, their_readers), "{sql}");
    }
    for sql in ["TABLE seen", "INSERT INTO t VALUES (1)"] {
        assert!(both.run_as("bob", sql).iter().all(Option::is_some), "{sql}");
    }
}

#[test]
fn a_change_of_memberships_is_whole_or_absent() {
    let mut service = Service::start(WHATIF, 1).unwrap();
    let roles = "CREATE ROLE staff; CREATE ROLE ann IN ROLE staff; CREATE ROLE bob IN ROLE staff";
    service.connect(0).unwrap().execute(roles).unwrap();
    service.kill(0).unwrap();
    // The node dies as soon as its first swap is made.
    service.restart_with(0, &[("FAILPOINTS", "commit::swapped=return")]).unwrap();
    assert!(service.connect(0).unwrap().run("REVOKE staff FROM ann, bob").is_err());
    service.kill(0).unwrap();
    service.restart(0).unwrap();
    assert_eq!(value(&mut service.connect(0).unwrap(), "SELECT count(*) FROM pg_auth_members"), "0");
}

#[test]
fn two_grants_at_once_make_no_cycle() {
    let service = Service::start(WHATIF, 1).unwrap();
    let mut two = [(); 2].map(|()| service.connect(0).unwrap());
    for n in 0..10 {
        two[0].execute(&format!("CREATE ROLE a{n}; CREATE ROLE b{n}; CREATE ROLE c{n} IN ROLE a{n}")).unwrap();
        let grants = [format!("GRANT c{n} TO b{n}"), format!("GRANT b{n} TO a{n}")];
        let mut codes = std::thread::scope(|scope| {
            let sent = Vec::from_iter(two.iter_mut().zip(&grants).map(|(one, sql)| scope.spawn(|| one.run(sql))));
            Vec::from_iter(sent.into_iter().map(|it| it.join().unwrap().unwrap().err().map(|failure| failure.code)))
        });
        codes.sort();
        assert_eq!(codes, [None, Some("0LP01".to_owned())]);
    }
}
