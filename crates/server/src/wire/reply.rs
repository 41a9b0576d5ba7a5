//! A statement's reply, written to the connection or, before a commit, to memory.

use exact::{Dates, Error};
use futures::StreamExt;
use futures::future::BoxFuture;
use language::Field;
use pg_catalog::PgType;
use pgwire::messages::Message;
use pgwire::messages::copy::{CopyDone, CopyOutResponse};
use pgwire::messages::data::NoData;
use pgwire::messages::extendedquery::PortalSuspended;
use pgwire::messages::response::CommandComplete;
use session::{BINARY_HEADER, BINARY_TRAILER, CopyOut, Outcome, Recipient, after_commit};

use super::rows::{Cursor, Formats, write_description, write_message};
use super::socket::{OUTPUT_BYTES_MAX, Socket};
use super::{Result, Stop};
use crate::audit::Entry;

/// Where whole messages are written.
pub trait Outlet: Send {
    fn output(&mut self) -> &mut Vec<u8>;

    fn send(&mut self, message: impl Message);

    /// Empties the output if that is full.
    fn make_room(&mut self) -> impl Future<Output = Result<()>> + Send;

    /// Waits for some of the statement's work.
    fn attend<T>(&mut self, work: impl Future<Output = T> + Send) -> impl Future<Output = Result<T>> + Send
    where
        T: Send;
}

impl Outlet for Socket {
    fn output(&mut self) -> &mut Vec<u8> {
        &mut self.output
    }

    fn send(&mut self, message: impl Message) {
        Socket::send(self, message);
    }

    async fn make_room(&mut self) -> Result<()> {
        if self.is_full() { self.flush().await } else { Ok(()) }
    }

    fn attend<T: Send>(&mut self, work: impl Future<Output = T> + Send) -> impl Future<Output = Result<T>> + Send {
        Socket::attend(self, work)
    }
}

/// What a client is told of a statement's columns before its outcome.
#[derive(Clone, Copy, PartialEq)]
pub enum Preface {
    Nothing,
    Columns,
    ColumnsOrNoData,
}

/// How a client has asked for a statement's outcome.
#[derive(Clone, Copy)]
pub struct Wanted<'a> {
    pub formats: &'a Formats,
    pub preface: Preface,
    /// The most rows that it takes at once.
    pub limit: u64,
    /// Fails if the client would misread these columns.
    pub check_columns: &'a (dyn Fn(&[Field]) -> exact::Result<()> + Sync),
}

impl<'a> Wanted<'a> {
    /// All rows, whatever columns they have.
    pub fn all(formats: &'a Formats, preface: Preface) -> Wanted<'a> {
        Wanted { formats, preface, limit: u64::MAX, check_columns: &|_| Ok(()) }
    }

    /// Writes what comes before an outcome. `types` are as [`write_description`] takes them.
    pub fn introduce(&self, outcome: &Outcome, types: &[PgType], outlet: &mut impl Outlet) -> exact::Result<()> {
        if let Outcome::Rows(rows) = outcome {
            (self.check_columns)(&rows.fields)?;
            if self.preface != Preface::Nothing {
                write_description(&rows.fields, types, self.formats, outlet.output())?;
            }
        } else if self.preface == Preface::ColumnsOrNoData {
            outlet.send(NoData::new());
        }
        Ok(())
    }
}

/// Makes the replies of statements that commit.
pub struct Encoder<'a> {
    pub wanted: Wanted<'a>,
    pub dates: Dates,
}

impl Recipient for Encoder<'_> {
    type Reply = Reply;

    fn prepare(&self, outcome: Outcome) -> BoxFuture<'_, exact::Result<Reply>> {
        Box::pin(async move {
            self.encode(outcome).await.map_err(|stop| match stop {
                Stop::Failed(error) | Stop::Fatal(error) => error,
                Stop::Gone => Error::internal("a reply in memory has no client to lose"),
            })
        })
    }
}

impl Encoder<'_> {
    async fn encode(&self, outcome: Outcome) -> Result<Reply> {
        let mut reply = Reply::default();
        self.wanted.introduce(&outcome, &[], &mut reply)?;
        let (tag, rows) = match outcome {
            Outcome::Rows(rows) => {
                let mut cursor = Cursor::new(rows, vec![]);
                (cursor.send(&mut reply, Some(self.wanted.formats), self.dates, self.wanted.limit).await?, cursor.sent)
            }
            Outcome::CopyOut(copy) => copy_out(copy, &mut reply).await.map(|rows| (Some(copied(rows)), rows))?,
            Outcome::Done(tag) => (Some(tag), 0),
            Outcome::CopyIn(_) => unreachable!("a copy commits once it has its data"),
        };
        match tag {
            Some(tag) => reply.send(CommandComplete::new(tag)),
            // Nobody can fetch the other rows, since the portal ends with the transaction.
            None => reply.send(PortalSuspended::new()),
        }
        Ok(Reply { rows, ..reply })
    }
}

/// All the messages of a statement that commits.
#[derive(Default)]
pub struct Reply {
    /// Each fills the connection's output.
    full: Vec<Vec<u8>>,
    last: Vec<u8>,
    rows: u64,
}

impl Outlet for Reply {
    fn output(&mut self) -> &mut Vec<u8> {
        &mut self.last
    }

    fn send(&mut self, message: impl Message) {
        let mut encoded = bytes::BytesMut::new();
        message.encode(&mut encoded).expect("callers keep their messages within the protocol's limits");
        self.last.extend_from_slice(&encoded);
    }

    async fn make_room(&mut self) -> Result<()> {
        if self.last.len() >= OUTPUT_BYTES_MAX {
            governor::checkpoint();
            self.last.shrink_to_fit();
            self.full.push(std::mem::take(&mut self.last));
        }
        Ok(())
    }

    async fn attend<T: Send>(&mut self, work: impl Future<Output = T> + Send) -> Result<T> {
        Ok(work.await)
    }
}

impl Reply {
    /// To be called within the entry's cover, once the statement has committed. Gives the count of rows.
    ///
    /// A short reply cannot fail. A long one waits for its client, so it has to give way to a cancel, a timeout or a node that
    /// needs the memory, and the error then says that the statement has committed.
    pub async fn deliver(self, socket: &mut Socket, entry: &Entry) -> Result<u64> {
        if !self.full.is_empty() {
            entry.account.reword_stops(after_commit);
            entry.account.abandon_commit();
        }
        for messages in self.full {
            socket.output.extend(messages);
            socket.flush().await.map_err(|stop| match stop {
                Stop::Failed(error) | Stop::Fatal(error) => Stop::Fatal(after_commit(error)),
                Stop::Gone => Stop::Gone,
            })?;
        }
        socket.output.extend(self.last);
        Ok(self.rows)
    }
}

/// The command tag of a `COPY`.
pub fn copied(rows: u64) -> String {
    format!("COPY {rows}")
}

/// Writes all of a `COPY … TO STDOUT` but its command tag. Gives the count of rows.
pub async fn copy_out(mut copy: CopyOut, outlet: &mut impl Outlet) -> Result<u64> {
    let formats = vec![copy.is_binary.into(); copy.columns];
    outlet.send(CopyOutResponse::new(copy.is_binary.into(), copy.columns as i16, formats));
    if let Some(header) = &copy.header {
        write_message(b'd', outlet.output(), |out| out.extend_from_slice(header));
    }
    outlet.make_room().await?;
    // Clients count on its being one message with the first row, as it is in PostgreSQL.
    let mut prefix = if copy.is_binary { BINARY_HEADER } else { &[] };
    let mut write = |data: &[u8], output: &mut Vec<u8>| {
        write_message(b'd', output, |out| [std::mem::take(&mut prefix), data].iter().for_each(|it| out.extend(*it)))
    };
    let mut rows = 0;
    while let Some(line) = outlet.attend(copy.lines.next()).await?.transpose()? {
        write(&line, outlet.output());
        rows += 1;
        outlet.make_room().await?;
    }
    if copy.is_binary {
        write(BINARY_TRAILER, outlet.output());
    }
    outlet.send(CopyDone::new());
    Ok(rows)
}
