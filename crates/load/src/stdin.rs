//! `COPY … FROM STDIN`.

use std::sync::Arc;

use bytes::Bytes;
use dataflow::{Permit, Priority, Spawned};
use exact::{Error, Result};
use futures::StreamExt;
use language::{CopyOptions, Format};
use statement::Call;
use tables::{Entry, NewFiles};
use tokio::sync::mpsc;
use tokio_stream::wrappers::ReceiverStream;

use crate::append::{Load, append_alone};
use crate::commit::commit;
use crate::delimited;
use crate::loader::Loader;
use crate::remarks::SharedRemarks;

/// Clients may send a row at a time, which is too little to wake another thread for.
const PARCEL_BYTES: usize = 256 << 10;
const PARCELS_AHEAD: usize = 4;

/// A load that awaits its data. Dropped before it is finished, it loads nothing.
pub struct CopyIn {
    pub columns: usize,
    pub is_binary: bool,
    call: Call,
    loader: Loader,
    table: Arc<Entry>,
    parcel: Vec<u8>,
    parcels: mpsc::Sender<Result<Bytes>>,
    absorbing: Spawned<NewFiles>,
    /// The outcome of `absorbing`, which ends early on an error.
    absorbed: Option<Result<NewFiles>>,
    remarks: SharedRemarks,
    _permit: Permit,
}

impl CopyIn {
    pub(crate) fn start(
        call: Call,
        loader: Loader,
        table: Arc<Entry>,
        load: Load,
        options: &CopyOptions,
        permit: Permit,
    ) -> CopyIn {
        let (parcels, received) = mpsc::channel(PARCELS_AHEAD);
        let pieces = ReceiverStream::new(received).boxed();
        let batches = match options.format {
            Format::Text | Format::Csv => {
                delimited::read(&loader, pieces, vec![], options.clone(), None, load.target.clone())
            }
            Format::Json => crate::json::read(&loader, pieces, vec![], options.clone(), load.target.clone()),
            Format::Binary => crate::binary::read(pieces, load.target.clone()),
            Format::Parquet => crate::files::sent::read_parquet(pieces, load.target.clone()),
        };
        let batches = crate::totals::watched(batches, options.format, load.target.clone(), "the data".into());
        let absorbing =
            loader.dataflow.node.pools.of(Priority::Bulk).spawn(load.clone().absorb(loader.clone(), batches, None));
        let columns = load.target.positions.len();
        CopyIn {
            columns,
            is_binary: options.format == Format::Binary,
            call,
            loader,
            table,
            parcel: vec![],
            parcels,
            absorbing,
            absorbed: None,
            remarks: load.target.remarks.clone(),
            _permit: permit,
        }
    }

    /// Takes the next bytes, cut anywhere. Waits while the load is behind.
    pub async fn write(&mut self, data: Bytes) -> Result<()> {
        self.parcel.extend_from_slice(&data);
        if self.parcel.len() >= PARCEL_BYTES { self.send().await } else { Ok(()) }
    }

    async fn send(&mut self) -> Result<()> {
        let parcel = Ok(std::mem::take(&mut self.parcel).into());
        let sending = async { Ok::<_, Error>(self.parcels.send(parcel).await.is_ok()) };
        if !self.call.interrupt.guard(sending).await? && self.absorbed.is_none() {
            self.absorbed = Some(self.call.interrupt.guard(&mut self.absorbing).await);
        }
        self.absorbed.as_ref().and_then(|absorbed| absorbed.as_ref().err()).cloned().map_or(Ok(()), Err)
    }

    /// Ends the statement, and gives the count of rows.
    pub async fn finish(mut self) -> Result<u64> {
        self.send().await?;
        let CopyIn { call, loader, table, parcels, absorbing, absorbed, remarks, .. } = self;
        drop(parcels);
        let finishing = async {
            let loaded = match absorbed {
                Some(absorbed) => absorbed?,
                None => absorbing.await?,
            };
            remarks.take().tell(&call);
            let rows = append_alone(&call, &table, loaded).await?;
            if call.is_autocommit {
                commit(&call, &loader).await?;
            }
            Ok(rows)
        };
        call.interrupt.guard(finishing).await
    }
}
