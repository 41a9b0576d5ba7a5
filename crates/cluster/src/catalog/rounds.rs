//! Notices that a node has to send at the same time share one round along the tree.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, WeakShared};
use parking_lot::Mutex;
use tokio::time::timeout;

use super::notice::{Audience, Confirmation, Notice};
use crate::NodeId;

/// A round that takes longer is waiting for a silent node, and holds up no other.
const ROUND_AWAITED_FOR: Duration = Duration::from_millis(100);

type Confirmed = Arc<BTreeMap<NodeId, Confirmation>>;

#[derive(Default)]
pub(super) struct Rounds {
    /// Held while one is out.
    out: tokio::sync::Mutex<()>,
    next: Mutex<Round>,
}

#[derive(Default)]
struct Round {
    notices: Vec<Notice>,
    nodes: BTreeSet<NodeId>,
    /// It ends when nobody waits for it any more.
    sending: Option<WeakShared<BoxFuture<'static, Confirmed>>>,
}

impl Rounds {
    /// Gives the nodes that have confirmed the notice. They may be more than were asked for.
    pub async fn tell(
        self: &Arc<Self>,
        audience: &Weak<dyn Audience>,
        nodes: Vec<NodeId>,
        notice: &Notice,
    ) -> Confirmed {
        let sending = {
            let mut next = self.next.lock();
            let sending = next.sending.as_ref().and_then(WeakShared::upgrade).unwrap_or_else(|| {
                let sending = self.clone().send_next(audience.clone()).boxed().shared();
                *next = Round { sending: sending.downgrade(), ..Round::default() };
                sending
            });
            next.notices.push(notice.clone());
            next.nodes.extend(nodes);
            sending
        };
        sending.await
    }

    async fn send_next(self: Arc<Self>, audience: Weak<dyn Audience>) -> Confirmed {
        let _out = timeout(ROUND_AWAITED_FOR, self.out.lock()).await;
        let Round { notices, nodes, .. } = std::mem::take(&mut *self.next.lock());
        let Some(audience) = audience.upgrade() else { return Arc::default() };
        Arc::new(audience.tell(nodes, notices).await)
    }
}
