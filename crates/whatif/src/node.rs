//! `whatif node`: puts the cluster, the engine and the server together, and takes them apart again.

use std::fs::Permissions;
use std::net::SocketAddr;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use server::{Access, Server, Tls};
use session::Engine;
use tokio::net::TcpListener;
use tokio::sync::watch;

use crate::clustering::{self, ClusterFlags};
use crate::generate::Larkspur;
use crate::process;

const LOG_FILTER: &str = "warn,audit=info,whatif=info,server=info,session=info,capture=info,load=info,dataflow=info,cluster=info,migrate=info,fallback=info";

#[derive(clap::Parser)]
pub struct NodeFlags {
    /// The folder for all the node's state
    #[arg(long, value_name = "DIR")]
    pub data: PathBuf,
    /// Where PostgreSQL's clients connect
    #[arg(long, value_name = "HOST:PORT")]
    pub sql: String,
    /// Where to serve the workbench, the HTTP API, metrics and health checks [default: nowhere]
    // Off, so that a node opens no port unasked. Give it for the workbench, or for monitoring. It is no gain in speed,
    // and none was measured. It has no journal entry.
    #[arg(long, value_name = "HOST:PORT")]
    pub http: Option<String>,
    /// The folder with the cluster's credentials. Listening off loopback needs it
    // Gains TLS, and keeps strangers out. Off, so that a node on loopback needs no set-up; give it on any other
    // address. TLS took 0.05 s of a capture in which a node sent 160 MB. See journal/capture.md and journal/access.md.
    #[arg(long, value_name = "DIR")]
    pub credentials: Option<PathBuf>,
    /// A file with the password of the administrator `whatif`, which holds until ALTER USER sets another
    #[arg(long, value_name = "FILE")]
    pub password_file: Option<PathBuf>,
    /// A local folder that COPY and external tables may read from (repeatable)
    // Off, since it lets clients read the node's files. Give it when the data to load is on the nodes and not on S3. No
    // gain was measured. See journal/bugs/import_folder_tells_of_links_that_leave_it.md.
    #[arg(long = "import-folder", value_name = "DIR")]
    pub import_folders: Vec<PathBuf>,
    /// A local folder that COPY may write to (repeatable)
    // Off, since it lets administrators replace the node's files. Give it when results are wanted on the node and not on
    // S3. No gain was measured. See journal/misreads.md.
    #[arg(long = "export-folder", value_name = "DIR")]
    pub export_folders: Vec<PathBuf>,
    /// A folder under which BACKUP may write and RESTORE may read. May be repeated
    // Off, since it lets administrators write the node's files. Give it when backups are to go to a disk or a network
    // mount, and not to S3. It is no gain in speed. See journal/backups.md.
    #[arg(long = "backup-folder", value_name = "DIR")]
    pub backup_folders: Vec<PathBuf>,
    /// A JSON file with the credentials for Iceberg REST catalogs, by their addresses
    // Off, so that no catalog is sent any. Give it when one asks for them. It is no gain in speed. See
    // journal/iceberg-rest-catalog.md.
    #[arg(long, value_name = "FILE")]
    pub iceberg_credentials: Option<PathBuf>,
    /// A zoneinfo folder, such as /usr/share/zoneinfo. Its rules hold if they are later than those that are built in
    // Off, so that a package update on one machine changes no answer. Give it when clocks are to change before you can
    // upgrade the program. It is no gain in speed. See journal/time-zones.md.
    #[arg(long, value_name = "DIR")]
    pub time_zones: Option<PathBuf>,
    /// The memory that the node should stay under [default: 3/4 of the machine's, and at most 3 GiB a core]
    #[arg(long, value_name = "MIB")]
    pub memory_mib: Option<usize>,
    /// The most clients at a time
    #[arg(long, value_name = "N", default_value_t = server::CONNECTIONS_DEFAULT)]
    pub connections: usize,
    /// How long running statements may go on after SIGTERM
    #[arg(long, value_name = "SECONDS", default_value_t = 30)]
    pub drain_s: u64,
    #[command(flatten)]
    pub cluster: ClusterFlags,
}

pub fn run(flags: &NodeFlags) -> Result<()> {
    process::run(LOG_FILTER, async {
        process::outlast_hangups()?;
        match Node::start(flags, Larkspur::default()).await {
            // With success, so that it is not started again and again.
            Err(refusal) if cluster::has_retired(&flags.data) => {
                tracing::warn!("{refusal}");
                Ok(())
            }
            node => node?.serve_until_stopped().await,
        }
    })
}

pub struct Node {
    pub engine: Engine,
    server: Arc<Server>,
    drain: Duration,
}

impl Node {
    pub async fn start(flags: &NodeFlags, larkspur: Larkspur) -> Result<Node> {
        let sql = resolve(Some(&flags.sql)).await?;
        let http = resolve(flags.http.as_ref()).await?;
        let access = access(flags, &[&sql[..], &http].concat())?;
        flags.time_zones.as_deref().map(exact::load_zones).transpose()?;
        keep_private(&flags.data);
        clustering::announce(flags);
        let config = clustering::config(flags);
        let advice = config.advice.subscribe();
        let options = engine_options(flags, larkspur);
        let cluster = tokio::select! {
            cluster = migrate::open(config, options.for_migration()) => cluster?,
            Err(error) = advise_clients(advice, &sql, &access) => return Err(error),
        };
        server::Log::keep_backlog_in(flags.data.join("unread.log"));
        scheduler::limit_memory(options.memory_bytes);
        let engine = Engine::open(cluster, options)?;
        let options = server::Options { access, connections_max: flags.connections };
        tokio::spawn(server::take_resets(engine.cluster().clone(), flags.data.clone()));
        let server = Server::new(engine.clone(), options);
        // Last, because a port that accepts is taken for a node that serves.
        if flags.http.is_some() {
            server.serve_http(listen(&http).await?);
        }
        server.serve_sql(listen(&sql).await?);
        tracing::info!(sql = flags.sql, http = flags.http, "serving");
        Ok(Node { engine, server, drain: Duration::from_secs(flags.drain_s) })
    }

    pub async fn serve_until_stopped(self) -> Result<()> {
        let cluster = self.engine.cluster();
        let is_retired = tokio::select! {
            stopped = process::stop_signal() => stopped.map(|()| false)?,
            () = cluster.retired() => true,
            error = cluster.failed() => {
                cluster.close().await;
                return Err(error.into());
            }
        };
        tracing::info!(is_retired, "draining");
        // Until a signal comes, nothing hurries a node that retires, so its loads and captures get the time that they need.
        if is_retired {
            tokio::select! {
                stopped = process::stop_signal() => stopped?,
                _ = self.server.drain(Duration::MAX) => {}
                () = cluster.writes_ended() => {}
            }
        }
        let drained = async {
            let is_clean = self.server.drain(self.drain).await;
            if is_retired {
                cluster.empty_store().await;
            }
            is_clean
        };
        tokio::select! {
            is_clean = drained => tracing::info!(is_clean, "drained"),
            again = process::stop_signal() => again?,
        }
        cluster.leave().await;
        cluster.close().await;
        if is_retired {
            tokio::select! {
                () = cluster.struck_off() => tracing::info!("retired"),
                stopped = process::stop_signal() => stopped?,
            }
        }
        Ok(())
    }
}

/// While the cluster waits to be founded, its clients are told how.
async fn advise_clients(
    mut advice: watch::Receiver<Option<String>>,
    sql: &[SocketAddr],
    access: &Access,
) -> Result<()> {
    while let Ok(Some(words)) = advice.wait_for(Option::is_some).await.map(|words| words.clone()) {
        let listener = listen(sql).await?;
        tokio::select! {
            () = server::turn_away(listener, access, &words) => {}
            _ = advice.wait_for(Option::is_none) => {}
        }
    }
    Ok(())
}

/// The data folder has rows and verifiers, so it is its owner's alone, and so is all that the node and its voter make.
fn keep_private(folder: &Path) {
    // SAFETY: the call takes no pointers.
    unsafe { nix::libc::umask(0o077) };
    let Ok(metadata) = folder.metadata() else { return };
    let mode = metadata.permissions().mode();
    if mode & 0o077 != 0
        && let Err(error) = std::fs::set_permissions(folder, Permissions::from_mode(mode & !0o077))
    {
        tracing::warn!(%error, "other users of this machine can still read the data folder");
    }
}

fn engine_options(flags: &NodeFlags, larkspur: Larkspur) -> session::Options {
    let defaults = session::Options::new(flags.data.join("scratch"));
    session::Options {
        import_folders: flags.import_folders.clone(),
        export_folders: flags.export_folders.clone(),
        backup_folders: flags.backup_folders.clone(),
        iceberg_credentials: flags.iceberg_credentials.clone(),
        memory_bytes: flags.memory_mib.map_or(defaults.memory_bytes, |mib| mib << 20),
        generators: vec![Arc::new(larkspur)],
        ..defaults
    }
}

fn access(flags: &NodeFlags, listeners: &[SocketAddr]) -> Result<Access> {
    let read = |path: &Path| std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()));
    let tls = match &flags.credentials {
        Some(folder) => {
            Some(Tls::new(read(&folder.join("node.pem"))?.into(), read(&folder.join("node.key"))?.as_bytes())?)
        }
        None => None,
    };
    let password = flags.password_file.as_deref().map(crate::password::read).transpose()?;
    Access::new(listeners, tls, password.as_deref()).context(
        "clients off loopback need TLS: make credentials with `whatif cluster credentials`, and pass --credentials",
    )
}

async fn resolve(address: Option<&String>) -> Result<Vec<SocketAddr>> {
    let Some(address) = address else { return Ok(vec![]) };
    Ok(tokio::net::lookup_host(address).await.with_context(|| format!("{address} is no HOST:PORT"))?.collect())
}

async fn listen(addresses: &[SocketAddr]) -> Result<TcpListener> {
    cluster::listen(addresses).await.with_context(|| format!("cannot listen on {addresses:?}"))
}
