//! Merging a view's layers, and storing masked ones again.
//!
//! A layer is merged with all smaller ones once they are a good share of it. So the layers' sizes fall geometrically, there are few of
//! them, and a term is rewritten a logarithmic number of times. A refresh merges what is small beside the capture. The rest is left
//! to a write of its own, which changes no answer and which nobody waits for. Any other commit to the capture overrides that, so a
//! refresh also merges what is long overdue.

use std::sync::Arc;

use algebra::{Plan, Source, Thresholds};
use cluster::{Decision, Names};
use dataflow::{Dataflow, Input, Inputs};
use exact::{Error, Result};
use futures::future::try_join_all;
use tables::{Body, CONFLICT, Encoded, Entry, Found, Kind, Relation, from_cluster, to_cluster};

use super::stack::Stack;
use super::views::{is_borrowed, view};

/// Each layer has more than so many times the terms of all smaller ones together, and the largest more than so many.
const LAYER_RATIO: u64 = 2;
const LARGEST_RATIO: u64 = 4;
/// A layer has more than so many terms for each one that is masked, and for each byte of its masks beyond a few.
const TERMS_A_MASKED_TERM: u64 = 6;
const TERMS_A_MASK_BYTE: u64 = 32;
const FEW_MASK_BYTES: u64 = 256 << 10;
/// Layers with fewer terms in each file cost a sync more than they cost a scan, so they are merged only so many at a time.
const THIN_TERMS_A_FILE: u64 = 1000;
const THIN_LAYERS_MIN: usize = 4;
/// A merge is long overdue if it would be due with ratios that are so many times smaller.
const OVERDUE: u64 = 4;
/// A refresh may store so many terms of each view again, and one in so many of the longest view's.
const SMALL_TERMS: u64 = 8000;
const SMALL_ONE_IN: u64 = 100;

/// The layers that are to become one, if they have no more than so many terms. All ratios are divided by `patience`.
fn due(terms: &Relation, terms_max: u64, patience: u64, thresholds: Thresholds) -> Vec<Relation> {
    let mut layers = terms.layers();
    let is_due = |place: &usize| {
        let (layer, smaller) = (&layers[*place], layers[place + 1..].iter().map(|it| it.statistics.rows).sum::<u64>());
        let masks = || layer.loose_files().iter().map(|file| &file.mask);
        let mask_bytes = (masks().map(|mask| mask.size_bytes() as u64).sum::<u64>()).saturating_sub(FEW_MASK_BYTES);
        let is_thin = layer.statistics.rows + smaller < thresholds.shrink(THIN_TERMS_A_FILE) * layer.file_count();
        let waits = is_thin && !terms.is_replicated() && layers.len() - place < THIN_LAYERS_MIN;
        let burdens = [
            u64::from(!waits) * smaller * thresholds.shrink(if *place == 0 { LARGEST_RATIO } else { LAYER_RATIO }),
            masks().map(|mask| mask.len()).sum::<u64>() * thresholds.shrink(TERMS_A_MASKED_TERM),
            mask_bytes * TERMS_A_MASK_BYTE,
        ];
        layer.statistics.rows + smaller <= terms_max && burdens.iter().any(|it| *it >= layer.statistics.rows * patience)
    };
    let first = (0..layers.len()).find(is_due).unwrap_or(layers.len());
    layers.split_off(first)
}

/// Whether some layers of these relations, whose files are loose, are left for [`merge_later`].
pub(in crate::build) fn is_any_due<'a>(
    mut relations: impl Iterator<Item = &'a Arc<Relation>>,
    thresholds: Thresholds,
) -> bool {
    relations
        .any(|terms| !is_borrowed(terms) && terms.tree().is_none() && !due(terms, u64::MAX, 1, thresholds).is_empty())
}

impl Stack<'_> {
    pub async fn merge_small_layers(&mut self) -> Result<()> {
        let longest = self.places().into_iter().map(|place| self.relation(&view(place)).statistics.rows).max();
        self.merge_layers(self.dataflow.thresholds.shrink(SMALL_TERMS) + longest.unwrap_or(0) / SMALL_ONE_IN).await
    }

    /// The very same terms.
    pub async fn in_one_layer(&self, terms: Relation) -> Result<Relation> {
        let columns = terms.types.iter().zip(0..).map(|(ty, id)| exact::Column { id, ty: *ty }).enumerate().collect();
        let inputs = Inputs::from([(view(0), Input::Staged(Arc::new(terms.clone())))]);
        Ok(terms
            .with_files(vec![])
            .stacked(&self.store(&terms, &Plan::Scan { source: view(0), columns }, &inputs).await?))
    }

    async fn merge_layers(&mut self, terms_max: u64) -> Result<()> {
        let merged = try_join_all(self.places().into_iter().map(|place| self.merged(place, terms_max))).await?;
        merged.into_iter().flatten().for_each(|(place, terms)| self.put(place, terms));
        Ok(())
    }

    async fn merged(&self, place: usize, terms_max: u64) -> Result<Option<(usize, Relation)>> {
        let (terms, query, thresholds) =
            (self.relation(&view(place)), &self.definitions[&place], self.dataflow.thresholds);
        let [small, overdue] = [due(terms, terms_max, 1, thresholds), due(terms, u64::MAX, OVERDUE, thresholds)];
        let layers = std::cmp::max_by_key(small, overdue, Vec::len);
        if layers.is_empty() {
            return Ok(None);
        }
        let numbers = Vec::from_iter(layers.iter().map(|layer| layer.loose_files()[0].layer));
        let (merged, others) = terms.loose_files().iter().cloned().partition(|file| numbers.contains(&file.layer));
        let source = Source::Terms(0);
        let inputs = Inputs::from([(source.clone(), Input::Staged(Arc::new(terms.with_files(merged))))]);
        let plan = provenance::folded(query, source.clone())
            .unwrap_or_else(|| Plan::Scan { source, columns: query.columns().into_iter().enumerate().collect() });
        Ok(Some((place, terms.with_files(others).stacked(&self.store(terms, &plan, &inputs).await?))))
    }
}

/// Has the capture's layers merged where that is due. Returns at once.
pub(in crate::build) fn merge_later(call: &statement::Call, name: &str) {
    let (dataflow, name) = (call.dataflow.detached(), name.to_owned());
    tokio::spawn(crate::levels::in_background(async move {
        match Box::pin(merge(&dataflow, &name)).await {
            Ok(()) => drop(crate::levels::build_later(dataflow, name)),
            Err(error) => {
                tracing::info!(name, code = error.code.as_str(), "layers stay as they are until the next refresh")
            }
        }
        Ok(())
    }));
}

async fn merge(dataflow: &Dataflow, name: &str) -> Result<()> {
    let (cluster, overtaken) = (&dataflow.cluster, || Error::new(CONFLICT, "another write changed the capture first"));
    let snapshot = cluster.lookup(name).await.map_err(from_cluster)?.ok_or_else(overtaken)?;
    let old = Found::new(snapshot)?;
    crate::Capture::of(&old.entry)?.and_then(|capture| capture.basis.as_ref()).ok_or_else(overtaken)?;
    // As a table's, since it makes no capture that anyone is to see as running or failed.
    let write = tables::begin(cluster, Kind::Table, name, &old.entry.owner.name).await?;
    let mut stack = Stack::new(dataflow, write.id(), &old)?;
    stack.read_lists().await?;
    stack.merge_layers(u64::MAX).await?;
    let (capture, stored) = stack.finish()?;
    let (relations, staged): (Vec<_>, Vec<_>) = stored.into_iter().map(|it| (it.relation, it.staged)).unzip();
    let origin = old.entry.origin().expect("it is a capture").clone();
    let entry = Entry { relations, body: Body::Capture(origin, Encoded::new(&capture)), ..Entry::clone(&old.entry) };
    let listing = Box::pin(entry.listing_after(Some(&old.entry), cluster, write.id())).await?;
    fail::fail_point!("refresh::merged");
    let decide = async |names: Names| {
        Found::among(&names, name).await?.filter(|now| now.is(&old)).ok_or_else(overtaken)?;
        Ok(Decision::of(name, listing.manifest([&old])?))
    };
    write.commit(staged.concat(), async |names| decide(names).await.map_err(to_cluster)).await.map_err(from_cluster)?;
    metrics::counter!("whatif_layer_merges_total").increment(1);
    Ok(())
}
