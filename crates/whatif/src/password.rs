//! `whatif reset-password`.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

const TAKEN_WITHIN: Duration = Duration::from_secs(60);
const POLL: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub struct ResetFlags {
    /// The folder of any node of the cluster, running or stopped
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// A file with the new password
    #[arg(long, value_name = "FILE")]
    password_file: PathBuf,
}

pub fn reset(flags: &ResetFlags) -> Result<()> {
    let folder = flags.data.display();
    flags
        .data
        .join("store")
        .metadata()
        .with_context(|| format!("{folder} is no node's folder, or is closed to you"))?;
    let request = server::request_reset(&flags.data, &read(&flags.password_file)?)
        .with_context(|| format!("cannot leave the password in {folder}"))?;
    let began = Instant::now();
    while request.try_exists()? {
        if cluster::process_using(&flags.data)?.is_none() {
            println!("The password is reset when this node next serves.");
            return Ok(());
        }
        ensure!(
            began.elapsed() < TAKEN_WITHIN,
            "the node has not reset the password yet; see its log. It goes on trying until you remove {}",
            request.display()
        );
        std::thread::sleep(POLL);
    }
    println!("The administrator whatif has the new password.");
    Ok(())
}

/// A file's password, without the end of its line.
pub fn read(path: &Path) -> Result<String> {
    let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    let password = text.trim_end_matches(['\r', '\n']);
    ensure!(!password.is_empty(), "the password file is empty");
    Ok(password.into())
}
