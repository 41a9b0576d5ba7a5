//! Credentials, and their replacement while the cluster serves.

use std::path::Path;
use std::process::Command;

use anyhow::{Result, ensure};
use bench::Service;

use crate::WHATIF;
use crate::cluster::{await_health, capture, factors, peer_address, start, under_load};

fn issue(authority: &Path, folder: &Path, flags: &[&str]) -> Result<()> {
    ensure!(Command::new(WHATIF).args(["cluster", "issue"]).args([authority, folder]).args(flags).status()?.success());
    Ok(())
}

#[test]
fn the_authority_is_replaced_under_load_and_its_key_is_on_no_node() -> Result<()> {
    const NODES: usize = 5;
    let mut service = start(WHATIF, NODES)?;
    let [old, new, credentials] = ["authority", "new", "credentials"].map(|name| service.data(0).with_file_name(name));
    ensure!(Command::new(WHATIF).args(["cluster", "credentials"]).arg(&new).status()?.success());
    for (issuer, also_trusted) in [(&old, &new), (&new, &old), (&new, &new)] {
        issue(issuer, &credentials, &["--also-trust", &also_trusted.to_string_lossy()])?;
        assert!(!credentials.join("ca.key").exists());
        for node in 0..NODES {
            under_load(&mut service, &[(node + 1) % NODES], |service| {
                service.upgrade(node, WHATIF)?;
                await_health(service, node)
            })?;
        }
    }
    service.connect(0)?.execute(&capture("later", 2))?;
    assert_eq!(factors(&service, 0..NODES, "later")?, [Some(2)]);
    let retire = ["cluster", "retire", &peer_address(&service, 0)?, "--credentials"].map(String::from);
    assert!(!Command::new(WHATIF).args(retire).arg(old).output()?.status.success());
    Ok(())
}

#[test]
fn a_node_does_not_start_with_a_certificate_that_has_expired_or_names_another_host() -> Result<()> {
    let service = Service::start(WHATIF, 2)?;
    let [authority, credentials, data] =
        ["authority", "issued", "node"].map(|name| service.data(0).with_file_name(name));
    for (days, peer, refusal) in [("0", "127.0.0.1:1", "has expired"), ("1", "127.0.0.2:1", "is not for 127.0.0.2")] {
        issue(&authority, &credentials, &["--days", days])?;
        let mut node = Command::new(WHATIF);
        node.args(["node", "--sql", "127.0.0.1:0", "--peer", peer, "--seeds", peer, "--data"]).arg(&data);
        let output = node.arg("--credentials").arg(&credentials).output()?;
        assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains(refusal), "{output:?}");
    }
    Ok(())
}
