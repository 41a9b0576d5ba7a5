//! The administrator's password, on loopback.

use std::process::Command;

use anyhow::Result;
use bench::Service;

use crate::WHATIF;
use crate::access::sign_in;
use crate::clients::{client, output, prepared_service, python};
use crate::http::Http;
use crate::voters::await_some;

/// Those of some passwords that let the administrator in. No password is the empty one.
fn accepted(service: &Service) -> Vec<&'static str> {
    let is_accepted = |it: &&str| sign_in(service, "whatif", Some(*it).filter(|it| !it.is_empty())).is_ok();
    ["", "first", "second"].into_iter().filter(is_accepted).collect()
}

fn reset(service: &Service, node: usize, password: &str) -> Result<()> {
    let file = service.folder().join("password");
    std::fs::write(&file, format!("{password}\n"))?;
    output(
        Command::new(WHATIF)
            .args(["reset-password", "--data"])
            .arg(service.data(node))
            .arg("--password-file")
            .arg(file),
    );
    Ok(())
}

#[test]
fn loopback_is_trusted_only_until_a_password_is_set() -> Result<()> {
    let mut service = Service::start(WHATIF, 1)?;
    let http = Http::enable(&mut service, "127.0.0.1", &[]);
    let statuses = || {
        // Of `whatif:`, `whatif:first` and `whatif:second`.
        let logins = ["d2hhdGlmOg==", "d2hhdGlmOmZpcnN0", "d2hhdGlmOnNlY29uZA=="];
        let signed = logins.map(|login| http.get_with("/metrics", &format!("Authorization: Basic {login}")).0);
        (http.get("/metrics").0, signed)
    };
    assert_eq!((accepted(&service), statuses()), (vec!["", "first", "second"], (200, [200; 3])));
    let mut earlier = service.connect(0)?;
    earlier.execute("ALTER USER whatif PASSWORD 'first'")?;
    assert_eq!((accepted(&service), statuses()), (vec!["first"], (401, [401, 200, 401])));
    earlier.execute("SELECT 1")?;
    Ok(())
}

#[test]
fn a_password_file_counts_on_loopback() -> Result<()> {
    let mut service = Service::start(WHATIF, 1)?;
    let file = service.folder().join("password");
    std::fs::write(&file, "first")?;
    service.restart_with_flags(0, &["--password-file", &file.to_string_lossy()])?;
    service.wait_until_listening(0)?;
    assert_eq!(accepted(&service), ["first"]);
    Ok(())
}

#[test]
fn a_lost_password_is_reset_through_any_nodes_folder() -> Result<()> {
    let mut service = Service::start(WHATIF, 3)?;
    service.connect(0)?.execute("ALTER USER whatif PASSWORD 'lost'")?;
    reset(&service, 2, "first")?;
    assert_eq!(accepted(&service), ["first"]);

    service.kill(1)?;
    reset(&service, 1, "second")?;
    service.restart(1)?;
    await_some(|| (!service.data(1).join("new-password").try_exists().unwrap()).then_some(()))?;
    assert_eq!(accepted(&service), ["second"]);
    Ok(())
}

#[test]
fn a_node_that_has_missed_the_first_password_lets_nobody_do_anything_without_it() -> Result<()> {
    let service = Service::start(WHATIF, 5)?;
    let mut administrator = service.connect(1)?;
    service.pause(0)?;
    administrator.execute("SET unreachable_timeout = '60s'; ALTER USER whatif PASSWORD 'first'")?;
    (1..5).try_for_each(|node| service.pause(node))?;
    service.resume(0)?;
    // What was sent to it meanwhile may have told it after all.
    let intruder = sign_in(&service, "whatif", None);
    (1..5).try_for_each(|node| service.resume(node))?;
    if let Ok(mut intruder) = intruder {
        let outcome = intruder.run("SET unreachable_timeout = '60s'; CREATE TABLE t (n integer)");
        assert!(!outcome.is_ok_and(|outcome| outcome.is_ok()));
    }
    assert_eq!(administrator.execute("SELECT count(*) FROM whatif.tables")?.scalar(), Some("0"));
    Ok(())
}

#[test]
fn a_tab_whose_password_has_changed_asks_again() {
    let mut service = prepared_service();
    let http = Http::enable(&mut service, "127.0.0.1", &[]);
    output(client(&service, python()).arg("workbench_loopback.py").arg(&http.address));
}
