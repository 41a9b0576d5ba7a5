//! The accounts for what has no client: captures that refresh themselves, and purges whose node has died.

use std::sync::Arc;

use exact::{Code, Error, Result};
use futures::FutureExt;
use session::{Engine, Entry, Session};
use tokio_util::sync::CancellationToken;

use crate::users::{self, Accounts};

/// No refresh begins once the node is draining.
pub(crate) fn start(engine: &Engine, draining: CancellationToken) {
    engine.take_over_purges(Arc::new(Accounts(engine.cluster().clone())));
    let signing_in = engine.clone();
    let sign_in = Box::new(move |entry| session_of_owner(signing_in.clone(), entry).boxed());
    tokio::spawn(draining.run_until_cancelled_owned(engine.clone().keep_refreshing(sign_in)));
}

async fn session_of_owner(engine: Engine, entry: Arc<Entry>) -> Result<Session> {
    let (cluster, owner) = (engine.cluster().clone(), &entry.owner);
    let dropped = || Error::new(Code::NOT_PERMITTED, format!("its owner \"{owner}\" has been dropped"));
    let accounts: Arc<dyn session::Authority> = Arc::new(Accounts(cluster.clone()));
    let user = accounts.now(owner).await?.ok_or_else(dropped)?;
    let quotas = users::find(&cluster, &user.name).await?.map(|account| account.identity(&user.name).quotas);
    let mut session = engine.session(user.clone());
    session.set_rights(user, quotas.unwrap_or_default());
    session.set_authority(accounts);
    Ok(session)
}
