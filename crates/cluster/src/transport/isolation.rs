//! Finding out that this node is cut off, so that its clients go elsewhere and do not each wait out their timeouts.
//!
//! It is cut off if no other node of its group answers, and the catalog does not either. If all those calls fail
//! outright, it is likelier that the others have stopped, and that there is nowhere else to go.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::{Instant, sleep};

use super::latency::{PingTimeout, listen_for};
use super::message::Request;
use super::peers::Peers;
use crate::{Error, Result};

/// A sign of life, or the finding that there is none, holds for so long.
const HOLDS_FOR: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_millis(250);

/// When this node was last found to be cut off. Locked during a look, so that many statements share one.
pub(super) type Isolation = tokio::sync::Mutex<Option<Instant>>;

impl Peers {
    /// Returns once this node is cut off, unless the caller has asked to wait for longer than usual.
    pub async fn cut_off(self: &Arc<Self>) -> Error {
        while self.context.unreachable_timeout() <= self.context.settings.unreachable_timeout {
            sleep(LOOK_EVERY).await;
            if let Err(error) = self.check_in_touch().boxed().await {
                return error;
            }
        }
        std::future::pending().await
    }

    pub async fn check_in_touch(self: &Arc<Self>) -> Result<()> {
        let mut found = self.isolation.lock().await;
        let view = self.catalog.view().without_names();
        let group = view.me.into_iter().flat_map(|me| view.map.group(view.map.members[&me].group, 0));
        let others = Vec::from_iter(group.filter(|&node| Some(node) != view.me).map(|node| view.map.address(node)));
        if others.is_empty() || others.iter().any(|other| self.was_heard_within(other, HOLDS_FOR)) {
            return Ok(());
        }
        if found.is_none_or(|at| at.elapsed() > HOLDS_FOR) {
            let is_known = found.take().is_some_and(|at| at.elapsed() < self.context.settings.unreachable_timeout);
            let time = if is_known { PingTimeout::Short } else { PingTimeout::Ordinary }.duration();
            let pings = FuturesUnordered::from_iter(others.iter().map(|other| self.call(other, Request::Ping)));
            if listen_for(time, pings.any(|reply| std::future::ready(reply.is_ok()))).await.is_some()
                || listen_for(time, self.catalog.refresh()).await.is_some_and(|view| view.is_ok())
            {
                return Ok(());
            }
            *found = Some(Instant::now());
        }
        Err(Error::CutOff("this node is cut off: the catalog is unreachable, and so are its neighbours".into()))
    }
}
