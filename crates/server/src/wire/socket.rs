//! Messages in and out of one connection, in bounded memory.

use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, BytesMut};
use exact::{Code, Error};
use futures::FutureExt;
use pgwire::messages::copy::CopyData;
use pgwire::messages::response::{ErrorResponse, NoticeResponse};
use pgwire::messages::startup::PasswordMessageFamily;
use pgwire::messages::{DecodeContext, Message, PgWireFrontendMessage as Request, ProtocolVersion};
use scheduler::Canceller;
use session::Notices;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;

use super::extended::RESULT_TYPE_CHANGED;
use super::{Result, Stop, violation};
use crate::Server;
use crate::access::Stream;
use crate::backend;
use crate::limits::{FRAMING_BYTES_MAX, NOTICES_QUEUED_MAX, SIGN_IN_MESSAGE_BYTES_MAX, STATEMENT_BYTES_MAX};
use crate::quota::Reservation;

/// A message's type and length.
const HEADER_BYTES: usize = 5;
const READ_BYTES: usize = 8 << 10;
/// The most that is read ahead of the running statement, and the largest piece in which `COPY` data is passed on.
const READ_AHEAD_BYTES_MAX: usize = 256 << 10;
pub const OUTPUT_BYTES_MAX: usize = 64 << 10;
/// A client that does not take that much in this time has stalled.
const STALL: Duration = Duration::from_millis(200);

/// The client's next message.
pub enum Received {
    Request(Request),
    /// A message that was skipped, and the reason. The next can be read as usual.
    Refused {
        is_simple_query: bool,
        error: Error,
    },
}

/// A connection's bytes. A statement can be stopped at any `await` here, or while a message is written, and the
/// connection goes on. So `output` only ever holds whole messages.
pub struct Socket {
    pub output: Vec<u8>,
    /// Once this is cancelled, the client is no longer waited for.
    pub terminated: CancellationToken,
    /// Stops the statement that came in the last message.
    pub canceller: Canceller,
    /// The start of `output` that has been sent already.
    sent_bytes: usize,
    stream: Box<dyn Stream>,
    input: BytesMut,
    /// What is still to come of a `CopyData` message, which may be of any size.
    copy_bytes_left: usize,
    /// Held for a large message until it has been answered.
    reservation: Reservation,
    scratch: BytesMut,
    notices: mpsc::Receiver<String>,
}

impl Socket {
    /// Also gives the means to send the client notices.
    pub fn new(stream: Box<dyn Stream>) -> (Socket, Notices) {
        let (sender, notices) = mpsc::channel(NOTICES_QUEUED_MAX);
        let notify = move |notice| {
            if sender.try_send(notice).is_err() {
                tracing::debug!("dropped a notice that the client was not reading");
            }
        };
        let socket = Socket {
            output: vec![],
            terminated: CancellationToken::new(),
            canceller: Canceller::default(),
            sent_bytes: 0,
            stream,
            input: BytesMut::new(),
            copy_bytes_left: 0,
            reservation: Reservation::default(),
            scratch: BytesMut::new(),
            notices,
        };
        (socket, Arc::new(notify))
    }

    /// Waits until a message has begun to arrive. Can be abandoned without loss.
    pub async fn readable(&mut self) -> Result<()> {
        self.fill(1).await
    }

    /// Gives back the room of the last message.
    pub fn forget_message(&mut self) {
        self.reservation = Reservation::default();
    }

    /// Whether the next message has arrived, and takes a prepared statement a step further without any wait for the client.
    pub fn has_next_step(&self) -> bool {
        let Some((&[tag, length @ ..], _)) = self.input.split_first_chunk::<HEADER_BYTES>() else { return false };
        b"BDE".contains(&tag) && self.input.len() > u32::from_be_bytes(length) as usize && !self.is_full()
    }

    /// Waits for the next message. `COPY` data comes in pieces of bounded size.
    pub async fn receive(&mut self, server: &Server) -> Result<Received> {
        self.forget_message();
        if self.copy_bytes_left == 0 {
            let (tag, body_bytes) = self.header().await?;
            if tag != b'd' {
                return self.receive_whole(server, tag, body_bytes).await;
            }
            self.input.advance(HEADER_BYTES);
            self.copy_bytes_left = body_bytes;
        }
        let bytes = self.copy_bytes_left.min(READ_AHEAD_BYTES_MAX);
        self.fill(bytes).await?;
        self.copy_bytes_left -= bytes;
        Ok(Received::Request(Request::CopyData(CopyData::new(self.input.split_to(bytes).freeze()))))
    }

    async fn receive_whole(&mut self, server: &Server, tag: u8, body_bytes: usize) -> Result<Received> {
        let refused = |error| Ok(Received::Refused { is_simple_query: tag == b'Q', error });
        match self.await_body(server, body_bytes).await {
            Err(Stop::Failed(error)) => {
                self.skip(HEADER_BYTES + body_bytes).await?;
                return refused(error);
            }
            other => other?,
        }
        let frame = self.frame(body_bytes).await?;
        // The decoder would replace bad bytes in silence.
        let texts = match tag {
            b'Q' => 1,
            b'P' => 2,
            _ => 0,
        };
        if frame[HEADER_BYTES..].split(|&byte| byte == 0).take(texts).any(|text| str::from_utf8(text).is_err()) {
            return refused(not_utf8());
        }
        decode(frame).map(Received::Request)
    }

    /// Makes room for a message, and waits for all of it. One that is slow to come is refused if others need the room.
    async fn await_body(&mut self, server: &Server, body_bytes: usize) -> Result<()> {
        let framing_bytes = body_bytes.saturating_sub(STATEMENT_BYTES_MAX).min(FRAMING_BYTES_MAX);
        let reservation = server.messages.reserve(None, body_bytes - framing_bytes).await?;
        tokio::select! {
            biased;
            filled = self.fill(HEADER_BYTES + body_bytes) => filled?,
            error = reservation.wanted_back() => return Err(error.into()),
        }
        self.reservation = reservation.giving_way(&self.canceller);
        Ok(())
    }

    /// Sends what is waiting, and takes the client's next step in signing in.
    pub async fn ask_for_password(&mut self) -> Result<PasswordMessageFamily> {
        self.flush().await?;
        match self.header().await? {
            (b'p', body_bytes @ ..=SIGN_IN_MESSAGE_BYTES_MAX) => {
                Ok(PasswordMessageFamily::Raw(self.frame(body_bytes).await?.split_off(HEADER_BYTES)))
            }
            _ => Err(Stop::Fatal(violation("expected a SASL response"))),
        }
    }

    async fn header(&mut self) -> Result<(u8, usize)> {
        self.fill(HEADER_BYTES).await?;
        let length = (&self.input[1..]).get_i32();
        match usize::try_from(length).ok().and_then(|length| length.checked_sub(4)) {
            Some(body_bytes) => Ok((self.input[0], body_bytes)),
            None => Err(Stop::Fatal(violation(format!("invalid message length {length}")))),
        }
    }

    async fn frame(&mut self, body_bytes: usize) -> Result<BytesMut> {
        self.fill(HEADER_BYTES + body_bytes).await?;
        let frame = self.input.split_to(HEADER_BYTES + body_bytes);
        if body_bytes > READ_AHEAD_BYTES_MAX {
            // Or the connection would keep the large buffer for good.
            self.input = BytesMut::from(&self.input[..]);
        }
        Ok(frame)
    }

    async fn skip(&mut self, mut bytes: usize) -> Result<()> {
        // The buffer may have been made large for this message.
        let arrived_bytes = bytes.min(self.input.len());
        self.input = BytesMut::from(&self.input[arrived_bytes..]);
        bytes -= arrived_bytes;
        while bytes > 0 {
            let piece = bytes.min(READ_AHEAD_BYTES_MAX);
            self.fill(piece).await?;
            self.input.advance(piece);
            bytes -= piece;
        }
        Ok(())
    }

    async fn fill(&mut self, bytes: usize) -> Result<()> {
        while self.input.len() < bytes {
            self.input.reserve((bytes - self.input.len()).max(READ_BYTES));
            if unless_terminated(&self.terminated, self.stream.read_buf(&mut self.input)).await? == 0 {
                return Err(Stop::Gone);
            }
        }
        Ok(())
    }

    /// The tags and bodies of the next messages, as far as they have arrived.
    pub fn upcoming(&self) -> impl Iterator<Item = (u8, &[u8])> {
        let mut rest = &self.input[..];
        std::iter::from_fn(move || {
            let ([tag, length @ ..], _) = rest.split_first_chunk::<HEADER_BYTES>()?;
            let (message, later) = rest.split_at_checked(1 + u32::from_be_bytes(*length) as usize)?;
            rest = later;
            Some((*tag, message.get(HEADER_BYTES..)?))
        })
    }

    /// Waits for some of a statement's work. Meanwhile passes its notices on, and gives up if the client leaves.
    ///
    /// The work may hold what others need, so it never stands still for a client that does not read.
    pub async fn attend<T>(&mut self, work: impl Future<Output = T>) -> Result<T> {
        let mut work = std::pin::pin!(work);
        loop {
            tokio::select! {
                biased;
                outcome = &mut work => {
                    while let Ok(notice) = self.notices.try_recv() {
                        self.send_notice(notice);
                    }
                    return Ok(outcome);
                }
                Some(notice) = self.notices.recv(), if !self.is_full() => {
                    self.send_notice(notice);
                    // A session that is terminated stops its work by itself, unless that is committing.
                    if let Some(Err(Stop::Gone)) = self.flush().now_or_never() {
                        return Err(Stop::Gone);
                    }
                }
                read = self.stream.read_buf(&mut self.input), if self.input.len() < READ_AHEAD_BYTES_MAX => {
                    if read? == 0 {
                        return Err(Stop::Gone);
                    }
                }
            }
        }
    }

    /// Adds a message to the output, as do the next two.
    pub fn send(&mut self, message: impl Message) {
        self.scratch.clear();
        message.encode(&mut self.scratch).expect("callers keep their messages within the protocol's limits");
        self.output.extend_from_slice(&self.scratch);
    }

    pub fn send_notice(&mut self, notice: String) {
        self.send(NoticeResponse::new(fields("NOTICE", &Error::new(Code::new(b"00000"), notice))));
    }

    pub fn send_error(&mut self, error: &Error) {
        self.send(ErrorResponse::new(fields("ERROR", error)));
    }

    /// Sends the output. Can be abandoned without loss.
    pub async fn flush(&mut self) -> Result<()> {
        while self.sent_bytes < self.output.len() {
            match unless_terminated(&self.terminated, self.stream.write(&self.output[self.sent_bytes..])).await? {
                0 => return Err(Stop::Gone),
                bytes => self.sent_bytes += bytes,
            }
        }
        self.sent_bytes = 0;
        self.output.clear();
        self.output.shrink_to(2 * OUTPUT_BYTES_MAX);
        unless_terminated(&self.terminated, self.stream.flush()).await
    }

    /// The same, but it gives up a client that takes long over a long output.
    pub async fn flush_unless_stalled(&mut self) -> Result<()> {
        if self.output.len() <= 2 * OUTPUT_BYTES_MAX {
            self.output.shrink_to(2 * OUTPUT_BYTES_MAX);
            return self.flush().await;
        }
        loop {
            let before = self.sent_bytes;
            match tokio::time::timeout(STALL, self.flush()).await {
                Ok(flushed) => return flushed,
                Err(_) if self.sent_bytes < before + OUTPUT_BYTES_MAX => return Err(Stop::Gone),
                Err(_) => {}
            }
        }
    }

    /// Whether the output should be sent before more is added.
    pub fn is_full(&self) -> bool {
        self.output.len() >= OUTPUT_BYTES_MAX
    }

    /// Tells the client why, if there is a reason to tell.
    pub async fn close(mut self, reason: Stop) {
        if let Stop::Failed(error) | Stop::Fatal(error) = reason {
            self.send(ErrorResponse::new(fields("FATAL", &error)));
            if self.flush().await.is_err() {
                tracing::debug!(%error, "the client left before it was told why it must");
            }
        }
    }
}

/// Reads or writes, but does not wait for that once the session has been terminated.
async fn unless_terminated<T>(
    terminated: &CancellationToken,
    io: impl Future<Output = std::io::Result<T>>,
) -> Result<T> {
    tokio::select! {
        biased;
        done = scheduler::await_client(io) => Ok(done?),
        () = terminated.cancelled() => Err(Stop::Fatal(backend::terminated())),
    }
}

fn decode(mut frame: BytesMut) -> Result<Request> {
    let mut context = DecodeContext::new(ProtocolVersion::PROTOCOL3_0);
    context.awaiting_frontend_ssl = false;
    context.awaiting_frontend_startup = false;
    let request = Request::decode(&mut frame, &context).map_err(|error| Stop::Fatal(violation(error)))?;
    Ok(request.expect("the frame is whole"))
}

/// The error for text in another encoding.
pub fn not_utf8() -> Error {
    Error::new(Code::new(b"22021"), "invalid byte sequence for encoding \"UTF8\"")
}

fn fields(severity: &str, error: &Error) -> Vec<(u8, String)> {
    /// Messages quote their input, which may be huge or hold the protocol's terminator.
    fn sendable(text: &str) -> String {
        const FIELD_BYTES_MAX: usize = 12_000;
        text[..text.floor_char_boundary(FIELD_BYTES_MAX)].replace('\0', "\\0")
    }
    let mut fields = vec![
        (b'S', severity.to_owned()),
        (b'V', severity.to_owned()),
        (b'C', error.code.as_str().to_owned()),
        (b'M', sendable(&error.message)),
    ];
    if let Some(exact::Violation { table, constraint, detail }) = error.violation.as_deref() {
        let (schema, table) = table.rsplit_once('.').unwrap_or(("public", table));
        fields.extend(detail.as_deref().map(|detail| (b'D', sendable(detail))));
        fields.extend([(b's', sendable(schema)), (b't', sendable(table)), (b'n', sendable(constraint))]);
    }
    fields.extend(error.hint.as_deref().map(|hint| (b'H', sendable(hint))));
    fields.extend(error.position.map(|position| (b'P', position.to_string())));
    // Drivers prepare a statement again only if the error names the routine in which PostgreSQL raises it.
    fields.extend((error.message == RESULT_TYPE_CHANGED).then(|| (b'R', "RevalidateCachedQuery".to_owned())));
    fields
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn work_goes_on_in_bounded_memory_while_its_notices_are_not_read() {
        let (_client, stream) = tokio::io::duplex(1);
        let (mut socket, notify) = Socket::new(Box::new(stream));
        let work = async {
            for _ in 0..OUTPUT_BYTES_MAX {
                notify("nobody reads this".into());
                tokio::task::yield_now().await;
            }
        };
        assert!(matches!(tokio::time::timeout(Duration::from_secs(60), socket.attend(work)).await, Ok(Ok(()))));
        assert!(socket.output.len() < 2 * OUTPUT_BYTES_MAX + 100 * NOTICES_QUEUED_MAX);
    }
}
