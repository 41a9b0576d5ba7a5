//! Finding damage where nobody reads.
//!
//! Rot leaves no trace, so a file counts as a copy only for a *period* after it was last read whole, and whoever asks about it later
//! has it read again (`store`). The scrub reads every file before that, slowly. It notes its place in the node's folder, so that
//! restarts do not keep it from the last files.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until};

use super::repair::{Repair, tolerate};
use crate::disk::folder::Recalled;
use crate::{Result, Segment};

const PLACE_FILE: &str = "scrubbed";
const PLACE_SAVED_EVERY: Duration = Duration::from_secs(60);
/// What it takes from a node that is also serving, unless the period needs more.
const BYTES_A_SECOND: f64 = 8e6;
const PAUSE: Duration = Duration::from_secs(600);
/// A node that has just started has better things to read.
const RESUMES_AFTER: Duration = Duration::from_secs(60);
/// A pause and a pass each take a period over this at most. That leaves time for the reading itself, and for a store that grows.
const PARTS_OF_A_PERIOD: u32 = 4;

impl Repair {
    pub async fn keep_scrubbing(self: Arc<Self>) {
        let settings = &self.catalog.context.settings;
        let part = settings.verified_within / PARTS_OF_A_PERIOD;
        let saved = settings.folder.recall::<Option<Segment>>(PLACE_FILE).await.ok().and_then(Recalled::found);
        let (mut pause, mut place) = saved.map_or((PAUSE, None), |place| (RESUMES_AFTER, place));
        loop {
            self.save_place(place).await;
            sleep(pause.min(part)).await;
            match self.scrub_after(&mut place, part).await {
                Ok(()) => (pause, place) = (PAUSE, None),
                Err(error) => tracing::warn!(%error, "scrubbing failed"),
            }
        }
    }

    async fn scrub_after(&self, place: &mut Option<Segment>, within: Duration) -> Result<()> {
        let files = self.disk.list().await?;
        let bytes = files.iter().map(Segment::bytes).sum::<u64>() as f64;
        let bytes_a_second = BYTES_A_SECOND.max(bytes / within.as_secs_f64());
        let (mut saved_at, mut due_at) = (Instant::now(), Instant::now());
        for &segment in &files[files.partition_point(|it| Some(*it) <= *place)..] {
            if tolerate(self.disk.scrub(segment).await) == Some(false) {
                self.wake();
            }
            *place = Some(segment);
            if saved_at.elapsed() >= PLACE_SAVED_EVERY {
                self.save_place(*place).await;
                saved_at = Instant::now();
            }
            due_at = Instant::now().max(due_at + Duration::from_secs_f64(segment.bytes() as f64 / bytes_a_second));
            sleep_until(due_at).await;
        }
        Ok(())
    }

    /// A full disk is scrubbed all the same.
    async fn save_place(&self, place: Option<Segment>) {
        if let Err(error) = self.catalog.context.settings.folder.remember(PLACE_FILE, &place).await {
            tracing::debug!(%error, "the scrub's place could not be saved");
        }
    }
}
