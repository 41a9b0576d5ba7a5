//! What a purge says of the disks that it cannot reach.

use anyhow::Result;

use crate::WHATIF;
use crate::asking::order_with;
use crate::cluster::{await_answer, await_health, peer_address, start};

#[test]
fn a_purge_says_which_disks_it_has_not_reached_until_each_is_empty_or_vouched_for() -> Result<()> {
    let mut service = start(WHATIF, 6)?;
    let [via, living, dead] = [0, 4, 5].map(|node| peer_address(&service, node).unwrap());
    let mut client = service.connect(0)?;
    client.execute("SET unreachable_timeout = '60s'; DELETE FROM numbers WHERE id = 7")?;
    let mut purge =
        || client.run("PURGE TABLE numbers").unwrap().err().map(|it| format!("{}: {}", it.code, it.message));
    let refusal = |state| Some(format!("WI004: deleted rows may stay on disks, since these nodes {state}: {dead}"));

    order_with(&service, &["retire", &living], &via)?;
    await_answer(&service, 0, "SELECT count(*) FROM whatif.nodes", "5")?;
    await_health(&service, 0)?;
    assert_eq!(purge(), None);

    service.kill(5)?;
    assert_eq!(purge(), refusal("are away"));
    assert!(order_with(&service, &["vouch", &dead], &via).is_err());
    order_with(&service, &["retire", &dead], &via)?;
    await_answer(&service, 0, "SELECT count(*) FROM whatif.nodes", "4")?;
    assert_eq!(purge(), refusal("were retired with their disks unerased"));
    order_with(&service, &["vouch", &dead], &via)?;
    assert_eq!(purge(), None);
    Ok(())
}
