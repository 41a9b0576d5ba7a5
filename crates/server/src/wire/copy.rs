//! `COPY` from and to the client.

use exact::{Code, Error};
use futures::StreamExt;
use language::{CopyOptions, Format};
use pgwire::messages::PgWireFrontendMessage as Request;
use pgwire::messages::copy::{CopyDone, CopyInResponse, CopyOutResponse};
use session::{BINARY_SIGNATURE, CopyIn, Dialect, Rows};

use super::connection::Connection;
use super::rows::{Formats, write_message, write_values};
use super::socket::Received;
use super::{Result, Stop, violation};
use crate::pg_catalog::PgType;

impl Connection {
    /// Gives the count of rows.
    pub(super) async fn copy_in(&mut self, mut copy: CopyIn) -> Result<u64> {
        let format = i16::from(copy.is_binary);
        self.socket.send(CopyInResponse::new(format as i8, copy.columns as i16, vec![format; copy.columns]));
        self.socket.flush().await?;
        loop {
            match self.socket.receive(&self.server).await? {
                Received::Request(Request::CopyData(data)) => self.socket.attend(copy.write(data.data)).await??,
                Received::Request(Request::CopyDone(_)) => return Ok(self.socket.attend(copy.finish()).await??),
                Received::Request(Request::CopyFail(fail)) => {
                    return Err(Error::new(Code::CANCELED, format!("COPY from stdin failed: {}", fail.message)).into());
                }
                // Clients of the extended protocol send these before they know that the statement is a load.
                Received::Request(Request::Flush(_) | Request::Sync(_)) => {}
                _ => return Err(Stop::Fatal(violation("unexpected message during COPY from stdin"))),
            }
        }
    }

    /// Sends a message for each row. Gives their count.
    pub(super) async fn copy_out(&mut self, mut rows: Rows, types: &[PgType], options: &CopyOptions) -> Result<u64> {
        let columns = rows.fields.len();
        let format = i16::from(options.format == Format::Binary);
        self.socket.send(CopyOutResponse::new(format as i8, columns as i16, vec![format; columns]));
        let formats = Formats::new(vec![format])?;
        let dialect = Dialect::new(options);
        // Clients count on its being one message with the first row, as it is in PostgreSQL.
        let mut header = if dialect.is_none() { [BINARY_SIGNATURE, &[0; 8]].concat() } else { vec![] };
        if let Some(dialect) = dialect.as_ref().filter(|dialect| dialect.header) {
            write_message(b'd', &mut self.socket.output, |out| dialect.write_header(&rows.fields, out));
        }
        let mut count = 0;
        while let Some(batch) = self.socket.attend(rows.batches.next()).await?.transpose()? {
            for row in 0..batch.rows {
                governor::checkpoint();
                write_message(b'd', &mut self.socket.output, |out| {
                    out.append(&mut header);
                    match &dialect {
                        Some(dialect) => dialect.write_rows(&batch, row..row + 1, out),
                        None => write_values(&batch.columns, row, &formats, types, out),
                    }
                });
                if self.socket.is_full() {
                    self.socket.flush().await?;
                }
            }
            count += batch.rows as u64;
        }
        if dialect.is_none() {
            write_message(b'd', &mut self.socket.output, |out| {
                out.extend(header.into_iter().chain((-1i16).to_be_bytes()))
            });
        }
        self.socket.send(CopyDone::new());
        Ok(count)
    }
}
