//! Whether a scenario breaks a foreign key tells which keys its parent has.

use session::{Role, User};

use crate::node::{Client, Node};

#[tokio::test]
async fn a_capture_tells_a_parents_keys_only_while_its_owner_may_read_them() {
    let node = Node::start().await;
    let (mut admin, mut ann) =
        (node.client(), Client { session: node.engine.session(User::new("ann", Role::Analyst)) });
    let tables = "CREATE TABLE patients (id int PRIMARY KEY); INSERT INTO patients VALUES (7);
        CREATE TABLE beds (patient int REFERENCES patients); INSERT INTO beds VALUES (NULL); GRANT SELECT ON beds, patients TO PUBLIC";
    admin.run(tables).await;
    ann.run("CREATE CAPTURE c AS SELECT count(patient) + (SELECT count(*) FROM patients) FROM beds ALLOW (UPDATE beds SET patient)").await;
    let probe = |key: u32| format!("WHAT IF (UPDATE beds SET patient = {key}) TABLE c");
    assert_eq!([ann.run(&probe(7)).await, ann.code(&probe(8)).await], ["2", "23503"]);
    admin.run("REVOKE SELECT ON patients FROM PUBLIC").await;
    assert_eq!([ann.code(&probe(7)).await, ann.code(&probe(8)).await], ["42501", "42501"]);
}
