//! A new password for the administrator, from whoever can write to a node's folder.
//!
//! The request is a file there with the password's verifier. The node puts that into the catalog, and then removes the file.

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use cluster::Cluster;
use exact::{Error, Result};

use crate::users::{self, ADMINISTRATOR};
use crate::verifier::Verifier;

const FILE: &str = "new-password";
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Leaves a request in a node's folder. The file that this gives is gone once the password holds.
pub fn request_reset(folder: &Path, password: &str) -> io::Result<PathBuf> {
    let verifier = Verifier::from_statement(password).map_err(|error| io::Error::other(error.message))?;
    let path = folder.join(FILE);
    let unfinished = path.with_extension("unfinished");
    let mut file = File::create(&unfinished)?;
    // The folder keeps others out, and the node must be able to read what root has written.
    file.set_permissions(Permissions::from_mode(0o644))?;
    file.write_all(&format::encode(&verifier))?;
    file.sync_all()?;
    fs::rename(unfinished, &path)?;
    File::open(folder)?.sync_all().map(|()| path)
}

/// Carries out the requests that turn up in this node's folder, for ever.
pub async fn take_resets(cluster: Cluster, folder: PathBuf) {
    let path = folder.join(FILE);
    loop {
        if let Ok(request) = tokio::fs::read(&path).await
            && let Err(error) = take(&cluster, &folder, &request).await
        {
            tracing::warn!(%error, file = %path.display(), "the administrator's password could not be reset yet");
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

async fn take(cluster: &Cluster, folder: &Path, request: &[u8]) -> Result<()> {
    let path = folder.join(FILE);
    users::reset_administrator(cluster, format::decode(request).map_err(Error::internal)?).await?;
    tracing::info!(target: "audit", user = ADMINISTRATOR, "the password was reset through the node's folder");
    let removing = async {
        // A later request may have taken its place.
        if tokio::fs::read(&path).await? == request {
            tokio::fs::remove_file(&path).await?;
        }
        tokio::fs::File::open(folder).await?.sync_all().await
    };
    removing.await.map_err(Error::internal)
}
