//! The catalog on etcd: the nodes' own voters, or the user's.
//!
//! A request to a paused member, or to one whose leader has just died, is never answered, while one to a
//! busy member only takes long. So a transaction is not timed out but sent again, to the next member, and
//! the first answer counts. After an `election` it is also sent to the new leader.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use etcd_client::{Compare, CompareOp, GetOptions, KeyValue, Txn, TxnOp, TxnOpResponse};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout_at};

use super::clients::Clients;
use super::election::LeaderSearch;
use super::host::{EPOCH_KEYS, epoch_key};
use super::shared_look::SharedLook;
use super::voter::Voter;
use crate::catalog::mark::Mark;
use crate::catalog::record::Revision;
use crate::catalog::{Catalog, OPERATIONS_MAX, Outcome, Read, Stored, Transaction, Voting, record};
use crate::context::{RETRY_AFTER, Settings};
use crate::placement::Map;
use crate::retry::{Backoff, Budget};
use crate::transport::credentials::Tls;
use crate::{Error, Result};

/// Keeps our keys apart from others' in an etcd that is shared.
pub(super) const ROOT: &str = "whatif/";
const SEND_AGAIN_AFTER: Duration = Duration::from_millis(400);
const SEND_AGAIN_AFTER_MAX: Duration = Duration::from_secs(4);
/// One more than may be lost. After so many copies, the pauses grow.
const PROMPT_COPIES: usize = 3;
/// A leader that has lost its quorum says for up to two election timeouts that it leads, which so many searches outlast.
const SEARCHES_FOR_LEADER_MAX: usize = 5;
/// etcd's `--max-txn-ops`.
const OPERATIONS_MAX_BY_DEFAULT: usize = 128;
/// A transaction within another may have as many operations as the outer one leaves of that limit. So changes go in
/// batches when there are too many, and the outer one keeps to the other half.
const OPERATIONS_NESTED_MAX: usize = OPERATIONS_MAX_BY_DEFAULT / 2;
const BATCHES_MAX: usize = 48;
pub(super) const RESPONSE_BYTES_MAX: usize = 256 << 20;
const QUOTA_IS_FULL: &str = "database space exceeded";
const TURNS_BETWEEN_WARNINGS: usize = 64;

/// Whose etcd it is.
pub(crate) enum Endpoints {
    Voters(Arc<Voter>),
    Given(Vec<String>),
}

pub(crate) struct Etcd {
    endpoints: Endpoints,
    /// Those of an operator's etcd. The voters' are shared with their supervision.
    clients: Clients,
    /// Picks the member that answered last.
    favourite: AtomicUsize,
    /// How long the last answer took. A copy is not due before a few times that.
    took: Mutex<Duration>,
    budget: Budget,
    search: LeaderSearch,
    margin: SharedLook,
    strength: SharedLook,
    /// The Raft term of the last answer. It is 0 before the first.
    term: AtomicU64,
    /// The last one since an answer.
    failure: Mutex<Option<Error>>,
}

impl Etcd {
    pub fn new(endpoints: Endpoints, tls: Option<Tls>, settings: &Settings) -> Etcd {
        // The incarnation is random, and so spreads the nodes over the members.
        Etcd::starting_at(settings.incarnation as u16 as usize, endpoints, tls)
    }

    fn starting_at(favourite: usize, endpoints: Endpoints, tls: Option<Tls>) -> Etcd {
        let (took, budget, search, margin, strength, term, failure) = Default::default();
        let (clients, favourite) = (Clients::new(tls), AtomicUsize::new(favourite));
        Etcd { endpoints, clients, favourite, took, budget, search, margin, strength, term, failure }
    }

    fn clients(&self) -> &Clients {
        if let Endpoints::Voters(voter) = &self.endpoints { &voter.host.clients } else { &self.clients }
    }

    fn urls(&self) -> Vec<String> {
        match &self.endpoints {
            Endpoints::Voters(voter) => voter.catalog_urls(),
            Endpoints::Given(urls) => urls.clone(),
        }
    }

    async fn send(&self, turn: usize, transaction: &Transaction) -> Result<Outcome> {
        let txn = translate(transaction, &self.endpoints);
        let urls = self.urls();
        let url = urls.get(turn % urls.len().max(1)).ok_or_else(|| Error::Unreachable("no voter is known".into()))?;
        let failed = |error| Error::Unreachable(format!("{url}: {}", cause_of(&error)));
        let client = self.clients().get(url).await.map_err(failed)?;
        let asked = Instant::now();
        let response =
            client.kv_client().max_decoding_message_size(RESPONSE_BYTES_MAX).txn(txn).await.map_err(failed)?;
        let (mut found, mut count, mut reads) = (BTreeMap::<_, Stored>::new(), 0, transaction.reads.iter());
        for response in response.op_responses() {
            let TxnOpResponse::Get(mut range) = response else { continue };
            if let Some(Read::Changed(..)) = reads.next() {
                count = range.count() as usize;
            }
            for (key, stored) in range.take_kvs().into_iter().map(unrooted) {
                if found.get(&key).is_none_or(|known| known.value.is_empty()) {
                    found.insert(key, stored);
                }
            }
        }
        if found.keys().any(|key| key.starts_with(EPOCH_KEYS)) {
            return Err(Error::Unreachable(format!("{url} is of a recovery that this node has not accepted")));
        }
        self.favourite.store(turn, Relaxed);
        *self.failure.lock() = None;
        *self.took.lock() = asked.elapsed();
        let header = response.header().ok_or_else(|| Error::Unreachable(format!("{url} sent no revision")))?;
        self.term.store(header.raft_term(), Relaxed);
        Ok(Outcome { revision: header.revision() as Revision, found, count })
    }

    /// Sends an overdue transaction once more, if there turns out to have been an election.
    async fn send_to_new_leader(&self, transaction: &Transaction) -> Option<Outcome> {
        let old_term = Some(self.term.load(Relaxed)).filter(|&term| term > 0)?;
        for _ in 0..SEARCHES_FOR_LEADER_MAX {
            let waits_since = Instant::now();
            sleep(self.send_again_after()).await;
            let urls = &self.urls();
            let reign = |member: usize| async move {
                let status = self.clients().get(&urls[member]).await.ok()?.status().await.ok()?;
                (status.header()?.member_id() == status.leader()).then(|| status.raft_term())
            };
            let leader = self.search.leader_since(waits_since, urls.len(), reign).await?;
            if leader.term > old_term || leader.has_taken_over {
                return self.send(leader.member, transaction).await.ok();
            }
        }
        None
    }

    fn send_again_after(&self) -> Duration {
        (*self.took.lock() * 3).clamp(SEND_AGAIN_AFTER, SEND_AGAIN_AFTER_MAX / 2)
    }

    async fn send_in_turn(&self, transaction: &Transaction) -> Outcome {
        let (mut sent, prompt, first) =
            (FuturesUnordered::new(), self.send_again_after(), self.favourite.load(Relaxed));
        // The more are out, the likelier that etcd is just slow, and more would make it slower.
        let mut after_silence = Backoff::random().between(prompt * 2, SEND_AGAIN_AFTER_MAX);
        let mut after_error = Backoff::random().between(SEND_AGAIN_AFTER / 16, SEND_AGAIN_AFTER * 2);
        self.budget.earn(1);
        for turn in first.. {
            let is_copy = !sent.is_empty();
            sent.push(async move {
                if is_copy {
                    self.budget.spend().await;
                }
                self.send(turn, transaction).await
            });
            let (began, wait) =
                (Instant::now(), if sent.len() < PROMPT_COPIES { prompt } else { after_silence.next_pause() });
            match timeout_at(began + wait, sent.next()).await {
                Ok(Some(Ok(outcome))) => return outcome,
                Ok(Some(Err(error))) => {
                    if error.to_string().contains(QUOTA_IS_FULL) && turn.is_multiple_of(TURNS_BETWEEN_WARNINGS) {
                        tracing::warn!(%error, "etcd must be compacted and defragmented, and its alarm disarmed");
                    }
                    tracing::debug!(%error, "the catalog failed to answer");
                    *self.failure.lock() = Some(error);
                    tokio::time::sleep_until(began + after_error.next_pause()).await;
                }
                _ => {}
            }
            if let Endpoints::Voters(voter) = &self.endpoints {
                voter.recheck_membership();
            }
        }
        unreachable!("the turns do not run out")
    }
}

#[async_trait]
impl Catalog for Etcd {
    async fn transact(&self, transaction: &Transaction) -> Result<Outcome> {
        tokio::select! {
            biased;
            outcome = self.send_in_turn(transaction) => Ok(outcome),
            Some(outcome) = self.send_to_new_leader(transaction) => Ok(outcome),
        }
    }

    fn ask_another_voter(&self) {
        self.favourite.fetch_add(1, Relaxed);
    }

    fn conditions_max(&self) -> usize {
        match &self.endpoints {
            Endpoints::Voters(_) => OPERATIONS_MAX,
            Endpoints::Given(_) => OPERATIONS_NESTED_MAX,
        }
    }

    fn operations_max(&self) -> usize {
        match &self.endpoints {
            Endpoints::Voters(_) => OPERATIONS_MAX,
            Endpoints::Given(_) => BATCHES_MAX * OPERATIONS_NESTED_MAX,
        }
    }

    fn voting(&self) -> Option<Voting> {
        match &self.endpoints {
            Endpoints::Voters(voter) => Some(voter.known.lock().voting()),
            Endpoints::Given(_) => None,
        }
    }

    fn guides(&self) -> Vec<String> {
        let Endpoints::Voters(voter) = &self.endpoints else { return Vec::new() };
        let known = voter.known.lock();
        known.guides().into_iter().filter(|voter| known.may_use(voter)).collect()
    }

    fn epoch(&self) -> u64 {
        if let Endpoints::Voters(voter) = &self.endpoints { voter.epoch() } else { 0 }
    }

    fn doubt(&self) {
        if let Endpoints::Voters(voter) = &self.endpoints {
            voter.doubt();
        }
    }

    fn obstacle(&self) -> Option<String> {
        match &self.endpoints {
            Endpoints::Voters(voter) => voter.known.lock().obstacle(),
            Endpoints::Given(_) => self.failure.lock().as_ref().map(|it| format!("the catalog is unreachable: {it}")),
        }
    }

    fn succession(&self) -> u64 {
        if let Endpoints::Voters(voter) = &self.endpoints { voter.known.lock().succession() } else { 0 }
    }

    fn hang_up(&self) {
        self.clients().hang_up_idle();
    }

    async fn at_strength(&self) {
        if let Endpoints::Voters(voter) = &self.endpoints {
            self.strength.until_it_succeeds(|| voter.is_at_strength(), || voter.recheck_membership()).await;
        }
    }

    async fn with_margin(&self) {
        if let Endpoints::Voters(voter) = &self.endpoints {
            self.margin.until_it_succeeds(|| voter.has_margin(), || voter.recheck_membership()).await;
        }
    }

    async fn has_caught_up(&self, voter: &str) -> bool {
        matches!(&self.endpoints, Endpoints::Voters(own) if own.has_caught_up(voter).await)
    }

    fn secured(&self) -> Option<Mark> {
        if let Endpoints::Voters(voter) = &self.endpoints { voter.known.lock().memory.secured } else { None }
    }

    fn witness(&self, mark: Option<Mark>) {
        if let Endpoints::Voters(voter) = &self.endpoints {
            voter.note(|known| known.witness(mark));
        }
    }

    async fn relieved(&self) {
        while let Endpoints::Voters(voter) = &self.endpoints
            && voter.note(|known| known.voting().has_a_seat)
        {
            voter.recheck_membership();
            tokio::time::sleep(RETRY_AFTER).await;
        }
    }

    async fn hand_over(&self) {
        if let Endpoints::Voters(voter) = &self.endpoints
            && let Err(error) = voter.hand_over().await
        {
            tracing::debug!(%error, "the catalog's lead was not handed over");
        }
    }

    fn follow(&self, map: &Arc<Map>) {
        if let Endpoints::Voters(voter) = &self.endpoints {
            voter.follow(map);
        }
    }
}

fn cause_of(error: &etcd_client::Error) -> String {
    let etcd_client::Error::GRpcStatus(status) = error else { return error.to_string() };
    let causes = std::iter::successors(std::error::Error::source(status), |cause| cause.source());
    causes.last().map_or_else(|| status.message().into(), ToString::to_string)
}

pub(super) fn unrooted(pair: KeyValue) -> (String, Stored) {
    let [created, stamp, version] = [pair.create_revision(), pair.mod_revision(), pair.version()].map(|it| it as u64);
    let (key, value) = pair.into_key_value();
    let key = String::from_utf8_lossy(key.strip_prefix(ROOT.as_bytes()).unwrap_or(&key)).into_owned();
    (key, Stored { value: value.into(), created, stamp, version })
}

fn rooted(key: &str) -> String {
    format!("{ROOT}{key}")
}

fn conditions(transaction: &Transaction) -> Vec<Compare> {
    let expect =
        |(key, stamp): &(String, Revision)| Compare::mod_revision(rooted(key), CompareOp::Equal, *stamp as i64);
    let required = transaction.required.iter().map(|key| Compare::mod_revision(rooted(key), CompareOp::Greater, 0));
    transaction.expected.iter().map(expect).chain(required).collect()
}

pub(super) fn changes(transaction: &Transaction) -> Vec<TxnOp> {
    let own = transaction.changes.iter().map(|(key, value)| match value {
        Some(value) => TxnOp::put(rooted(key), value.to_vec(), None),
        None => TxnOp::delete(rooted(key), None),
    });
    let parts =
        transaction.parts.iter().map(|part| TxnOp::txn(Txn::new().when(conditions(part)).and_then(changes(part))));
    own.chain(parts).collect()
}

fn translate(transaction: &Transaction, endpoints: &Endpoints) -> Txn {
    let reads = transaction.reads.iter().map(|read| match read {
        Read::Key(key) => TxnOp::get(rooted(key), None),
        Read::Prefix(prefix) => TxnOp::get(rooted(prefix), Some(GetOptions::new().with_prefix())),
        Read::Stamp(key) => TxnOp::get(rooted(key), Some(GetOptions::new().with_keys_only())),
        Read::Stamps(prefix) => TxnOp::get(rooted(prefix), Some(GetOptions::new().with_prefix().with_keys_only())),
        Read::Changed(prefix, since) => {
            TxnOp::get(rooted(prefix), Some(GetOptions::new().with_prefix().with_min_mod_revision(*since as i64 + 1)))
        }
    });
    // With a write in it, a transaction goes through the log, and so cannot read what is stale.
    let always: Vec<_> = [TxnOp::put(rooted(record::TICK), "", None)].into_iter().chain(reads).collect();
    let mut changes = changes(transaction);
    if matches!(endpoints, Endpoints::Given(_)) && changes.len() + always.len() > OPERATIONS_MAX_BY_DEFAULT {
        changes = changes.chunks(OPERATIONS_NESTED_MAX).map(|batch| TxnOp::txn(Txn::new().and_then(batch))).collect();
    }
    let mut conditions = conditions(transaction);
    let mut otherwise = always.clone();
    if let Endpoints::Voters(voter) = endpoints {
        // A voter that the node knows may have been recovered from, and whether to follow it is for `dispute` to say.
        let [first, end] = [voter.epoch().min(transaction.epoch.unwrap_or(u64::MAX)) + 1, u64::MAX].map(epoch_key);
        conditions.push(Compare::version(first.clone(), CompareOp::Equal, 0).with_range(end.clone()));
        otherwise.push(TxnOp::get(first, Some(GetOptions::new().with_range(end))));
    }
    Txn::new().when(conditions).and_then([changes, always].concat()).or_else(otherwise)
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use axum::routing::post;
    use tonic::transport::Server;
    use tonic::transport::server::TcpIncoming;

    use super::*;

    const OLD_TERM: u8 = 7;
    const REVISION: u8 = 42;

    /// A gRPC answer that begins with etcd's header, from member 1. Numbers under 128 take one byte in protobuf.
    fn answer(term: u8, fields: &[u8]) -> ([(&'static str, &'static str); 2], Vec<u8>) {
        let message = [&[1 << 3 | 2, 6, 2 << 3, 1, 3 << 3, REVISION, 4 << 3, term], fields].concat();
        let headers = [("content-type", "application/grpc"), ("grpc-status", "0")];
        (headers, [&[0, 0, 0, 0, message.len() as u8], &message[..]].concat())
    }

    /// The URL of a member that says it leads whenever `reign` gives a term. Only in a new term does it answer transactions.
    async fn member(reign: impl Fn() -> Option<u8> + Clone + Send + Sync + 'static) -> String {
        let term = reign.clone();
        let status = async move || {
            let (leader, term) = reign().map_or((2, OLD_TERM), |term| (1, term));
            answer(term, &[4 << 3, leader, 6 << 3, term])
        };
        let transact = async move || match term() {
            Some(term) if term > OLD_TERM => answer(term, &[]),
            _ => pending().await,
        };
        let router = axum::Router::new()
            .route("/etcdserverpb.Maintenance/Status", post(status))
            .route("/etcdserverpb.KV/Txn", post(transact));
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let incoming = TcpIncoming::from(listener).with_nodelay(Some(true));
        tokio::spawn(Server::builder().serve_with_incoming(tonic::service::Routes::from(router), incoming));
        url
    }

    fn in_old_term(urls: Vec<String>) -> Etcd {
        Etcd { term: AtomicU64::new(OLD_TERM.into()), ..Etcd::starting_at(0, Endpoints::Given(urls), None) }
    }

    /// Runs a transaction on a catalog whose last member would have its turn only after minutes.
    async fn transact_beside(silent: String, last: String) {
        let etcd = in_old_term([vec![silent; 100], vec![last]].concat());
        let outcome = tokio::time::timeout(Duration::from_secs(60), etcd.transact(&Transaction::default())).await;
        assert_eq!(outcome.expect("the new leader was not asked").unwrap().revision, u64::from(REVISION));
        assert_eq!(etcd.term.load(Relaxed), u64::from(OLD_TERM) + 1);
    }

    #[tokio::test]
    async fn the_failure_of_an_operators_etcd_is_told() {
        // Its port is taken, but nothing listens.
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let etcd = in_old_term(vec![format!("http://{}", socket.local_addr().unwrap())]);
        for _ in (0..300).take_while(|_| etcd.obstacle().is_none()) {
            assert!(tokio::time::timeout(RETRY_AFTER, etcd.transact(&Transaction::default())).await.is_err());
        }
        assert!(etcd.obstacle().is_some_and(|it| it.contains("refused")), "{:?}", etcd.obstacle());
    }

    #[tokio::test]
    async fn an_overdue_transaction_goes_to_the_new_leader_out_of_turn() {
        transact_beside(member(|| None).await, member(|| Some(OLD_TERM + 1)).await).await;
    }

    /// When it is first asked, it has yet to find that it has no quorum.
    #[tokio::test]
    async fn a_leader_that_still_believes_in_its_old_term_does_not_end_the_search() {
        let looks = Arc::new(AtomicUsize::new(0));
        let reign = move || Some(OLD_TERM + u8::from(looks.fetch_add(1, Relaxed) > 0));
        transact_beside(member(|| None).await, member(reign).await).await;
    }

    /// It is seen to follow, then to lead in the old term, and is then sent the transaction without another search.
    #[tokio::test]
    async fn a_leader_that_has_applied_nothing_of_its_term_is_not_taken_for_the_old_one() {
        let calls = Arc::new(AtomicUsize::new(0));
        let counted = calls.clone();
        let leader = member(move || match counted.fetch_add(1, Relaxed) {
            0 => None,
            1 => Some(OLD_TERM),
            _ => Some(OLD_TERM + 1),
        });
        assert!(in_old_term(vec![leader.await]).send_to_new_leader(&Transaction::default()).await.is_some());
        assert_eq!(calls.load(Relaxed), 3);
    }

    #[tokio::test]
    async fn a_catalog_that_is_only_slow_gets_a_few_looks_and_no_second_transaction() {
        let looks = Arc::new(AtomicUsize::new(0));
        let counted = looks.clone();
        let leader = member(move || {
            counted.fetch_add(1, Relaxed);
            Some(OLD_TERM)
        });
        let (etcd, transaction) = (in_old_term(vec![leader.await]), Transaction::default());
        let outcome = tokio::time::timeout(Duration::from_secs(60), etcd.send_to_new_leader(&transaction)).await;
        assert!(outcome.expect("the transaction was sent").is_none());
        assert_eq!(looks.load(Relaxed), SEARCHES_FOR_LEADER_MAX);
    }
}
