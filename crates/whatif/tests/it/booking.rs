//! What an operator sees of the gate. Its rules are tested in the cluster's simulation.

use anyhow::Result;

use crate::factorised::Star;

#[test]
fn the_gate_shows_each_users_load_to_that_user_and_to_administrators() -> Result<()> {
    let mut star = Star::on(3)?;
    star.client.execute("CREATE TABLE g DISTRIBUTED BY (id) AS SELECT id, x FROM f")?;
    star.client.execute("CREATE ROLE ada; CREATE ROLE bob; GRANT SELECT ON g TO ada, bob")?;
    for (node, user) in [(1, "ada"), (2, "bob")] {
        star.service.connect(node)?.execute(&format!("SET ROLE {user}; SELECT sum(x) FROM g"))?;
    }
    let listed = "SELECT string_agg(user_name, ' ' ORDER BY user_name) FROM whatif.gate
        WHERE user_name <> 'whatif' AND price_ms > 0 AND refusals_a_second = 0 AND gate IN (SELECT address FROM whatif.nodes)";
    assert_eq!(star.client.execute(listed)?.scalar(), Some("ada bob"));
    star.client.execute("SET ROLE bob")?;
    assert_eq!(star.client.execute("SELECT string_agg(user_name, ' ') FROM whatif.gate")?.scalar(), Some("bob"));
    Ok(())
}
