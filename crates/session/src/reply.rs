//! The reply to a statement that commits.
//!
//! An error tells the client that nothing was written, and drivers send the statement again. So all that can fail comes before
//! the commit, down to the last byte of the reply: the protocol's [`Recipient`] checks the columns and encodes the rows first.
//! The protocol is then handed [`Executed::Committed`], which has no rows left to compute or to convert.
//!
//! Where that order cannot be had, as for the number of a backup or for sending a long reply, the error goes through [`after_commit`].

use exact::{Code, Error, Result};
use futures::FutureExt;
use futures::future::BoxFuture;
use language::{Argument, Command, Statement};
use load::Loader;
use statement::{Call, Notices, Rows};

use crate::Session;
use crate::access::Writes;
use crate::outcome::Outcome;

/// A client's protocol.
pub trait Recipient: Sync {
    type Reply: Send;

    /// Makes the whole reply, and sends none of it. After a conflict the statement runs again, and this reply is dropped.
    fn prepare(&self, outcome: Outcome) -> BoxFuture<'_, Result<Self::Reply>>;
}

/// How far a statement has got.
pub enum Executed<Reply> {
    /// It has committed no rows, so an error in what is left to do is the statement's own.
    Open(Outcome),
    Committed(Reply),
}

/// The error to give for a failure that comes after the statement's commit.
pub fn after_commit(failure: Error) -> Error {
    Error::new(Code::OUTCOME_UNKNOWN, format!("the statement has committed, but its reply failed: {}", failure.message))
        .with_hint("Do not send it again. Read what it has written.")
}

/// Before a statement that commits while it runs: fails if the client cannot take its columns.
pub(crate) async fn rehearse(command: &Command, recipient: &impl Recipient) -> Result<()> {
    if let Command::Backup { .. } = command {
        recipient.prepare(Outcome::Rows(Rows::of_values(load::backup::made_fields(), &[]))).await?;
    }
    Ok(())
}

/// Ends a statement that has run. One that is a transaction of its own is committed.
pub(crate) async fn conclude<R: Recipient>(
    call: &Call,
    loader: &Loader,
    command: &Command,
    outcome: Outcome,
    recipient: &R,
) -> Result<Executed<R::Reply>> {
    let writes = Writes::of(command);
    // A copy that awaits its data commits when that ends, and its reply is a count.
    if writes == Writes::Nothing || !call.is_autocommit || matches!(outcome, Outcome::CopyIn(_)) {
        return Ok(Executed::Open(outcome));
    }
    let reply = recipient.prepare(outcome).await;
    if call.transaction.has_changes() {
        let reply = reply?;
        return load::commit(call, loader).boxed().await.map(|()| Executed::Committed(reply));
    }
    if writes == Writes::Alone {
        return reply.and_then(at_failpoint).map(Executed::Committed).map_err(after_commit);
    }
    reply.map(Executed::Committed)
}

fn at_failpoint<T>(reply: T) -> Result<T> {
    fail::fail_point!("reply::after_commit", |_| Err(Error::new(Code::OUT_OF_MEMORY, "a failpoint was reached")));
    Ok(reply)
}

/// A caller inside the program, who reads values as they are.
struct Caller;

impl Recipient for Caller {
    type Reply = Outcome;

    fn prepare(&self, outcome: Outcome) -> BoxFuture<'_, Result<Outcome>> {
        Box::pin(async { Ok(outcome) })
    }
}

impl Session {
    /// As [`Session::execute_for`], without a protocol.
    pub async fn execute(
        &mut self,
        statement: &Statement,
        arguments: &[Argument],
        notices: &Notices,
    ) -> Result<Outcome> {
        let (Executed::Open(outcome) | Executed::Committed(outcome)) =
            self.execute_for(&Caller, statement, arguments, notices).await?;
        Ok(outcome)
    }
}
