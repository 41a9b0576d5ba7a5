//! etcd as a child process, in the node's process group and with its data under the node's folder.

use std::fs::{self, DirBuilder, File};
use std::hash::{BuildHasher, RandomState};
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant, UNIX_EPOCH};

use nix::sys::signal::Signal;
use store::Space;
use tokio_util::sync::CancellationToken;

use super::log;
use crate::disk::folder::sync_folder;
use crate::transport::address::Address;
use crate::transport::credentials::{Tls, write_private};
use crate::transport::grpc::Connections;
use crate::voters::host::{Aside, Start};
use crate::voters::membership::{DiskReport, Membership};
use crate::{Error, Result};

const PROGRAM: &str = "etcd";
const EXIT_CHECK_EVERY: Duration = Duration::from_millis(250);
/// etcd lengthens its database by leaps, but then fills it page by page.
const DATABASE_AHEAD_BYTES: u64 = 8 << 20;
/// What a voter needs beside the files of its log.
const SPARE_BYTES: u64 = 2 << 20;
/// A snapshot is a new file, and etcd exits if that finds no block. So each voter draws a number of its own from these, lest
/// disks that fill at the wrong moment end them all.
const ENTRIES_BETWEEN_SNAPSHOTS: Range<u64> = 10_000..15_000;
const TLS_FILES: [&str; 3] = ["ca.pem", "voter.pem", "voter.key"];
const FLAGS: [&str; 8] = [
    // A voter that was paused or cut off must not unseat the leader when it returns.
    "--pre-vote=true",
    "--heartbeat-interval=100",
    "--election-timeout=1000",
    // The check refuses every change while a voter is away, which is when we make them. `leader` keeps the quorum.
    "--strict-reconfig-check=false",
    // etcd does this only every five minutes, so `upkeep` does it too.
    "--auto-compaction-mode=revision",
    "--auto-compaction-retention=1000",
    "--logger=zap",
    "--log-level=warn",
];

/// Dropping it kills etcd, which is made to survive that.
pub(crate) struct Process {
    keep_running: mpsc::Sender<()>,
    exited: CancellationToken,
    started: Instant,
    /// Set if etcd has ended by itself, rather than been killed or never run.
    has_quit: Arc<AtomicBool>,
}

impl Process {
    pub fn start(folder: &Path, address: &Address, connections: &Connections, start: Start) -> Result<Process> {
        // etcd syncs its files, but not the names of the folders above them.
        let snapshots = data_folder(folder).join("member/snap");
        DirBuilder::new().recursive(true).mode(0o700).create(&snapshots)?;
        if let Start::Join(Membership { etcd_cluster: Some(etcd_cluster), .. }, id) = start {
            log::create(&log_folder(folder), id, *etcd_cluster)?;
        }
        // This etcd would allocate another beside them.
        log::files(&log_folder(folder), "tmp")?.into_iter().try_for_each(fs::remove_file)?;
        snapshots.ancestors().take_while(|it| it.starts_with(folder)).try_for_each(sync_folder)?;

        let mut command = command(folder, address, connections, &start)?;
        let (keep_running, dropped) = mpsc::channel();
        let exited = CancellationToken::new();
        let on_exit = exited.clone().drop_guard();
        let has_quit = Arc::new(AtomicBool::new(false));
        let (on_quit, log_file) = (has_quit.clone(), log_file(folder));
        // The signal for a parent's death is sent when the *thread* ends, so the child gets one of its own.
        std::thread::Builder::new().name("voter".into()).spawn(move || {
            let _on_exit = on_exit;
            let supervised = command.spawn().and_then(|mut child| {
                while child.try_wait()?.is_none() {
                    if dropped.recv_timeout(EXIT_CHECK_EVERY) == Err(RecvTimeoutError::Disconnected) {
                        return child.kill().and_then(|()| child.wait().map(drop));
                    }
                }
                on_quit.store(child.wait()?.signal() != Some(Signal::SIGKILL as i32), Ordering::SeqCst);
                // The next start empties that file.
                if fs::read(log_file).is_ok_and(|said| is_too_old(&String::from_utf8_lossy(&said))) {
                    let version = version();
                    let version = version.split_whitespace().nth(2).unwrap_or_default();
                    tracing::error!(
                        "this node cannot vote: its etcd {version} is older than the version that the catalog has reached, \
                         and writes may stop for want of voters. Install the other nodes' version of etcd here"
                    );
                }
                Ok(())
            });
            supervised.unwrap_or_else(|error| tracing::error!(%error, "{PROGRAM} could not be run"));
        })?;
        Ok(Process { keep_running, exited, started: Instant::now(), has_quit })
    }

    pub fn has_exited(&self) -> bool {
        self.exited.is_cancelled()
    }

    /// How long etcd ran, if it has ended by itself.
    pub fn quit_after(&self) -> Option<Duration> {
        self.has_quit.load(Ordering::SeqCst).then(|| self.started.elapsed())
    }

    pub async fn stop(self) {
        drop(self.keep_running);
        self.exited.cancelled().await;
    }
}

fn random() -> u64 {
    RandomState::new().hash_one(0)
}

fn program() -> Command {
    let mut command = Command::new(PROGRAM);
    command.env_clear().envs(std::env::var_os("PATH").map(|path| ("PATH", path)));
    if cfg!(target_arch = "aarch64") {
        command.env("ETCD_UNSUPPORTED_ARCH", "arm64");
    }
    command
}

/// What `etcd --version` says.
fn version() -> String {
    String::from_utf8_lossy(&program().arg("--version").output().map(|output| output.stdout).unwrap_or_default()).into()
}

/// A catalog takes the version of its oldest voter, and never goes back. An older etcd then exits with one of these.
fn is_too_old(said: &str) -> bool {
    ["invalid downgrade", "incompatible with current running cluster"].iter().any(|words| said.contains(words))
}

/// etcd 3.6 renamed it. `version` is what `etcd --version` says.
fn flag_to_skip_peers_names(version: &str) -> &'static str {
    let numbers = version.split(|it: char| !it.is_ascii_digit()).filter_map(|number| number.parse::<u32>().ok());
    match numbers.ge([3, 6]) {
        true => "--peer-skip-client-san-verification=true",
        false => "--experimental-peer-skip-client-san-verification=true",
    }
}

fn command(folder: &Path, address: &Address, connections: &Connections, start: &Start) -> Result<Command> {
    let entry = |address: &Address| format!("{address}={}", connections.url(address.raft()));
    let (members, state) = match start {
        Start::Found => (vec![entry(address)], "new"),
        Start::Join(membership, _) => {
            (membership.members.iter().map(|it| Ok(entry(&it.address.parse()?))).collect::<Result<_>>()?, "existing")
        }
        // etcd ignores both when it has a log. Without one, this makes it fail rather than found a catalog.
        Start::Resume | Start::Refound(_) => (vec![entry(address)], "existing"),
    };
    let Range { start: fewest, end: most } = ENTRIES_BETWEEN_SNAPSHOTS;
    let snapshot_count = match start {
        // A log that was cut short at damage is behind its database, and a member that replayed it would get another. Once
        // there is a snapshot, new members are sent the database instead.
        Start::Refound(end) => end.saturating_sub(1).clamp(1, fewest),
        _ => fewest + random() % (most - fewest),
    };
    let mut command = program();
    command.args(FLAGS).arg("--data-dir").arg(data_folder(folder)).args([
        format!("--name={address}"),
        format!("--snapshot-count={snapshot_count}"),
        format!("--max-txn-ops={}", crate::catalog::OPERATIONS_MAX),
        format!("--listen-client-urls={}", connections.url(address.catalog().socket())),
        format!("--advertise-client-urls={}", connections.url(address.catalog())),
        format!("--listen-peer-urls={}", connections.url(address.raft().socket())),
        format!("--initial-advertise-peer-urls={}", connections.url(address.raft())),
        format!("--initial-cluster={}", members.join(",")),
        format!("--initial-cluster-state={state}"),
        // Otherwise two catalogs that were founded at one address would take each other's messages.
        format!("--initial-cluster-token={:x}", random()),
    ]);
    command.args(matches!(start, Start::Refound(_)).then_some("--force-new-cluster"));
    if connections.tls.is_some() {
        for side in ["--", "--peer-"] {
            for (flag, file) in ["trusted-ca-file", "cert-file", "key-file"].into_iter().zip(TLS_FILES) {
                command.arg(format!("{side}{flag}")).arg(folder.join(file));
            }
            command.arg(format!("{side}client-cert-auth=true"));
        }
        // The authority is proof enough, and a packet's source need not be the address that a node goes by.
        command.arg(flag_to_skip_peers_names(&version()));
    }
    let log = File::create(log_file(folder))?;
    command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
    #[cfg(target_os = "linux")]
    // SAFETY: prctl is safe to call between fork and exec, and nothing here allocates.
    unsafe {
        command.pre_exec(|| Ok(nix::sys::prctl::set_pdeathsig(Signal::SIGKILL)?));
    }
    Ok(command)
}

/// Makes the voter's folder, with this start's certificate. Any node may be asked to vote, so all need etcd.
pub(super) fn prepare(folder: &Path, tls: Option<&Tls>) -> Result<()> {
    let path = std::env::var_os("PATH").unwrap_or_default();
    if !std::env::split_paths(&path).any(|folder| folder.join(PROGRAM).metadata().is_ok_and(|it| it.is_file())) {
        return Err(Error::Invalid(format!("a cluster needs {PROGRAM} on the PATH (Debian's etcd-server), or --etcd")));
    }
    DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    folder.parent().map_or(Ok(()), sync_folder)?;
    let contents = tls.into_iter().flat_map(|tls| [&tls.authority, &tls.certificate, &tls.key]);
    TLS_FILES.into_iter().zip(contents).try_for_each(|(file, content)| write_private(&folder.join(file), content))
}

/// Removes etcd's data. It loses its name first, so that a crash cannot leave half a log.
pub(super) fn discard(folder: &Path) -> Result<()> {
    let (data, discarded) = (data_folder(folder), folder.join("discarded"));
    clear_away(&discarded)?;
    if data.try_exists()? {
        fs::rename(data, &discarded)?;
        sync_folder(folder)?;
        clear_away(&discarded)?;
    }
    Ok(())
}

/// Frees a folder's name. What a damaged file system will not remove gets another, lest it keep the node from voting.
fn clear_away(folder: &Path) -> Result<()> {
    if folder.try_exists()?
        && let Err(error) = fs::remove_dir_all(folder)
    {
        let remains = free_name(&folder.with_file_name("set-aside-damaged"))?;
        fs::rename(folder, &remains)?;
        tracing::warn!(%error, at = %remains.display(), "a former log of the voter cannot be removed");
    }
    Ok(())
}

/// This one, with a number if it is taken.
fn free_name(wanted: &Path) -> Result<PathBuf> {
    let (mut name, mut number) = (wanted.to_owned(), 1);
    while name.try_exists()? {
        (name, number) = (wanted.to_owned(), number + 1);
        name.as_mut_os_string().push(format!("-{number}"));
    }
    Ok(name)
}

/// Keeps etcd's data under another name. Tells where, if there was any.
pub(super) fn set_aside(folder: &Path, why: Aside) -> Result<Option<PathBuf>> {
    if log::files(&log_folder(folder), "wal").is_ok_and(|files| files.is_empty()) {
        return discard(folder).map(|()| None);
    }
    let aside = match why {
        Aside::Unproven => folder.join("set-aside-unproven"),
        Aside::Refuted => free_name(&folder.join("set-aside-refuted"))?,
    };
    if let Err(error) = log::shrink(&log_folder(folder)) {
        tracing::warn!(%error, "a log that is set aside keeps its room");
    }
    if matches!(why, Aside::Unproven) {
        clear_away(&aside)?;
    }
    fs::rename(data_folder(folder), &aside)?;
    sync_folder(folder)?;
    Ok(Some(aside))
}

/// etcd exits when a write to its database or its log finds no block, so the blocks are taken while there are some.
pub(super) fn allocate_ahead(folder: &Path) -> Result<()> {
    store::allocate_ahead(&data_folder(folder).join("member/snap/db"), DATABASE_AHEAD_BYTES)?;
    if Space::of(folder)?.calls_for_room_ahead() {
        log::allocate_ahead(&log_folder(folder))?;
    }
    Ok(())
}

/// What would keep any etcd from running here, whatever its log. None may be running.
pub(super) fn hindrance(address: &Address) -> Option<String> {
    let ports = [address.catalog(), address.raft()].map(|port| port.socket());
    let taken = ports.iter().find_map(|port| Some(format!("{port}: {}", std::net::TcpListener::bind(port).err()?)));
    taken.or_else(|| match program().arg("--version").output() {
        Ok(output) => (!output.status.success()).then(|| format!("{PROGRAM} ends with {}", output.status)),
        Err(error) => Some(format!("{PROGRAM}: {error}")),
    })
}

/// Whether a want of room may be why etcd has exited. The ballast may have been given up since.
pub(super) fn is_short_of_room(folder: &Path) -> bool {
    Space::of(folder).is_ok_and(|space| space.usable_bytes() == 0)
}

pub(super) fn look(folder: &Path) -> DiskReport {
    let free_bytes = Space::of(folder).map_or(u64::MAX / 2, |space| space.free_bytes);
    let held_bytes = |file: PathBuf| fs::metadata(file).map_or(0, |file| file.blocks() * 512);
    // Room that cannot be seen is not counted on.
    let files = |extension| log::files(&log_folder(folder), extension).unwrap_or_default();
    let next_bytes: u64 = files("tmp").into_iter().map(held_bytes).sum();
    let log_bytes = files("wal").pop().map_or(0, held_bytes);
    let files = ["member/wal", "member/snap"].map(|part| fs::read_dir(data_folder(folder).join(part)));
    let changed = files.into_iter().flatten().flatten().filter_map(|file| file.ok()?.metadata().ok()?.modified().ok());
    DiskReport {
        cannot_resume: free_bytes + next_bytes < log::FILE_BYTES + SPARE_BYTES,
        // A log that is set aside gives back only what it has not used.
        cannot_join: free_bytes + next_bytes + log_bytes / 2 < 2 * log::FILE_BYTES + SPARE_BYTES,
        progress: changed.max().and_then(|at| at.duration_since(UNIX_EPOCH).ok()).map_or(0, |at| at.as_nanos() as u64),
    }
}

fn data_folder(folder: &Path) -> PathBuf {
    folder.join("etcd")
}

/// Where etcd keeps Raft's log.
pub(super) fn log_folder(folder: &Path) -> PathBuf {
    data_folder(folder).join("member/wal")
}

/// Where etcd's messages go.
pub(super) fn log_file(folder: &Path) -> PathBuf {
    folder.join("etcd.log")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_flag_has_the_name_that_the_installed_etcd_knows() {
        let flag = |version| flag_to_skip_peers_names(&format!("etcd Version: {version}\nGo Version: go1.19.8"));
        let are_experimental = ["3.4.23", "3.5.9", "3.6.0", "3.10.1"].map(|it| flag(it).contains("experimental"));
        assert_eq!(are_experimental, [true, true, false, false]);
    }

    #[test]
    fn a_refuted_log_does_not_take_the_place_of_another() {
        let folder = tempfile::tempdir().unwrap();
        let asides = [1, 2].map(|member| {
            log::create(&log_folder(folder.path()), member, 7).unwrap();
            set_aside(folder.path(), Aside::Refuted).unwrap().unwrap()
        });
        assert_eq!(asides.map(|aside| log::read_end(&aside.join("member/wal")).unwrap().unwrap().0), [1, 2]);
    }

    #[test]
    fn a_log_that_cannot_be_listed_is_not_discarded_as_none() {
        let folder = tempfile::tempdir().unwrap();
        let (log, moved) = (log_folder(folder.path()), data_folder(folder.path()).join("moved"));
        log::create(&log, 1, 7).unwrap();
        fs::rename(&log, &moved).unwrap();
        std::os::unix::fs::symlink(&log, &log).unwrap();
        let aside = set_aside(folder.path(), Aside::Unproven).unwrap().unwrap();
        assert_eq!(log::read_end(&aside.join("moved")).unwrap().unwrap().0, 1);
        log::create(&log, 2, 7).unwrap();
    }

    #[test]
    fn a_former_log_that_cannot_be_removed_is_in_nobodys_way() {
        let folder = tempfile::tempdir().unwrap();
        for name in ["set-aside-unproven", "discarded"] {
            fs::write(folder.path().join(name), "no folder").unwrap();
        }
        log::create(&log_folder(folder.path()), 1, 7).unwrap();
        set_aside(folder.path(), Aside::Unproven).unwrap();
        discard(folder.path()).unwrap();
    }
}
