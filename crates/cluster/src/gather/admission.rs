//! Whether a node runs the shards that it is asked to.

use std::sync::Arc;

use futures::future::OptionFuture;
use tokio::sync::{Mutex, MutexGuard};

use crate::replication::repair::Repair;
use crate::transport::message::Role;
use crate::{Class, Shard, Turn};

pub(super) struct Admission {
    repair: Arc<Repair>,
    /// One is held while a hedged request runs. Light work has its own, so that it waits for no scan.
    hedged_turns: [Mutex<()>; 2],
}

impl Admission {
    pub fn new(repair: Arc<Repair>) -> Admission {
        Admission { repair, hedged_turns: Default::default() }
    }

    /// What is to be held while the request runs, or else the shards for which it is declined.
    pub async fn accept(
        &self,
        role: Role,
        shards: &[Shard],
        turn: Option<&Turn>,
    ) -> Result<Option<MutexGuard<'_, ()>>, Vec<Shard>> {
        let lacking =
            if matches!(role, Role::IfReady | Role::Hedged) { self.repair.lacking_among(shards) } else { Vec::new() };
        if !lacking.is_empty() {
            return Err(lacking);
        }
        let hedged_turn = &self.hedged_turns[usize::from(turn.is_some_and(|turn| turn.class == Class::Light))];
        Ok(OptionFuture::from((role == Role::Hedged).then(|| hedged_turn.lock())).await)
    }
}
