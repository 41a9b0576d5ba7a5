//! A load that all nodes share: of files, or of a generator's or a query's rows.
//!
//! Rows from files mostly belong on other nodes, and go there through the [`exchange`]. A generator makes its rows in
//! place, as a query may, and files for a table without a key can stay anywhere. So these are staged by whoever reads them, and so are the
//! files of a round for which the exchange cannot be had.
//!
//! Then the items, files or generated parts, are dealt into as many parts as there are shards, and part `n` is given to a
//! node that holds shard `n`. That borrows the gather's promise: each part counts exactly once, even if a node dies
//! and its parts are loaded again by another.

use std::sync::Arc;

use algebra::Distribution;
use cluster::{AnyTask, Shard};
use dataflow::{Batches, Job, JobTask, Priority, Request, ShardedRows};
use exact::{Error, Result};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use language::CopyFrom;
use serde::{Deserialize, Serialize};
use statement::Call;
use tables::Entry;
use url::Url;

use crate::append::Load;
use crate::exchange;
use crate::files::Files;
use crate::generator::Generator;
use crate::loader::Loader;
use crate::remarks::Loaded;
use crate::target::Target;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SharedLoad {
    load: Load,
    origin: Arc<Origin>,
    items: u32,
    parts: u32,
}

#[derive(Serialize, Deserialize)]
enum Origin {
    Files(Files),
    Generated {
        url: String,
    },
    /// Each item is a shard.
    Query(ShardedRows),
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Report {
    loaded: Loaded,
    /// Parts whose local files the node that was asked does not have.
    unseen: Vec<u32>,
}

/// Stages the rows at `path` as files of the table. Also gives the table as it is to remember where they came from.
pub(crate) async fn stage(
    call: &Call,
    loader: &Loader,
    mut load: Load,
    path: &str,
    copy: &CopyFrom,
    table: &Entry,
) -> Result<(Loaded, Entry)> {
    let cluster = &loader.dataflow.cluster;
    if let Some((generator, url)) = generator(loader, path) {
        let items = generator.parts(&url, cluster.shard_count())?;
        let generated = SharedLoad::new(loader, load, Origin::Generated { url: path.to_owned() }, items);
        return Ok((generated.spread(loader).await?, table.clone()));
    }
    let directly = |load: Load, files: Files| {
        let items = files.files.len() as u32;
        SharedLoad::new(loader, load, Origin::Files(files), items).spread(loader)
    };
    let (mut files, notices) = Files::list(loader, path, &copy.options).await?;
    notices.into_iter().for_each(|notice| call.notice(notice));
    let (table, before) = files.choose(call, table, copy.reload)?;
    files.agree_on_header(loader, before, &load.target).await?;
    if !files.files.is_empty() && !exchange::is_worthwhile(loader, &load, &files) {
        return Ok((directly(load, files).await?, table));
    }
    let (mut loaded, mut rounds) = (Loaded::default(), exchange::rounds(loader, &load));
    for round in files.rounds(cluster.node_count(), cluster.shard_count()) {
        loaded.append(match exchange::load(loader, &mut rounds, &load, &round).await? {
            Some(files) => files,
            None => directly(load.clone(), round).await?,
        });
        if let Distribution::Sharded { split, .. } = &mut load.distribution {
            *split = split.iter().chain(&loaded.files.split).unique().cloned().collect();
        }
    }
    Ok((loaded, table))
}

/// Stages a query's rows where they are made.
pub(crate) async fn stage_in_place(loader: &Loader, load: Load, rows: ShardedRows) -> Result<Loaded> {
    SharedLoad::new(loader, load, Origin::Query(rows), loader.dataflow.cluster.shard_count()).spread(loader).await
}

impl SharedLoad {
    fn new(loader: &Loader, load: Load, origin: Origin, items: u32) -> SharedLoad {
        SharedLoad { load, origin: Arc::new(origin), items, parts: items.min(loader.dataflow.cluster.shard_count()) }
    }

    async fn spread(self, loader: &Loader) -> Result<Loaded> {
        let parts: Vec<_> = (0..self.parts).collect();
        let Report { mut loaded, unseen } =
            Self::merge(JobTask::new(loader.clone(), self.clone()).spread(&loader.dataflow.cluster, &parts).await?)
                .remove(0);
        for part in &unseen {
            self.check(loader, *part).await?;
        }
        if !unseen.is_empty() {
            let items = unseen.iter().flat_map(|part| self.items_of(*part)).sorted().collect();
            loaded.append(self.load_items(loader, items, None).await?);
        }
        Ok(loaded)
    }

    fn items_of(&self, part: u32) -> impl Iterator<Item = u32> + use<> {
        (part..self.items).step_by(self.parts as usize)
    }

    async fn check(&self, loader: &Loader, part: u32) -> Result<()> {
        if let Origin::Files(files) = &*self.origin {
            for item in self.items_of(part) {
                files.check(loader, &files.files[item as usize]).await?;
            }
        }
        Ok(())
    }

    async fn load_items(&self, loader: &Loader, items: Vec<u32>, part: Option<u32>) -> Result<Loaded> {
        let _permit = loader.loads.parts.permit().await?;
        let (shared, reading) = (SharedLoad { load: self.load.attempt(), ..self.clone() }, loader.clone());
        let remarks = shared.load.target.remarks.clone();
        let batches = stream::iter(items).then(move |item| shared.clone().read(reading.clone(), item));
        let part = part.map(|part| (part, self.parts));
        let absorbing = self.load.clone().absorb(loader.clone(), batches.try_flatten().boxed(), part);
        let files = loader.dataflow.node.pools.of(Priority::Bulk).spawn(absorbing).await?;
        Ok(Loaded { files, remarks: remarks.take() })
    }

    async fn read(self, loader: Loader, item: u32) -> Result<Batches> {
        let target = self.load.target;
        match &*self.origin {
            Origin::Files(files) => files.read(&loader, &files.files[item as usize], target).await,
            Origin::Query(rows) => rows.clone().read(&loader.dataflow, item).await,
            Origin::Generated { url } => {
                let (generator, url) = generator(&loader, url).ok_or_else(|| Error::unsupported(url))?;
                let (origin, mut target) = (format!("part {item}"), Target::clone(&target));
                let mut batches = generator.generate(&url, item, self.items)?.peekable();
                let Some(schema) = batches.peek().map(|batch| batch.schema()) else {
                    return Ok(stream::empty().boxed());
                };
                let names = schema.fields().iter().map(|field| field.name().as_str()).collect_vec();
                let places = target.find_among(&names).map_err(|error| target.refusal(error, &origin))?;
                Ok(stream::iter(batches.map(target.adopter(places, vec![], origin))).boxed())
            }
        }
    }
}

fn generator<'a>(loader: &'a Loader, path: &str) -> Option<(&'a Arc<dyn Generator>, Url)> {
    let url = Url::parse(path).ok()?;
    Some((loader.loads.origins.generators.iter().find(|generator| generator.scheme() == url.scheme())?, url))
}

impl Job for SharedLoad {
    type Request = SharedLoad;
    type Report = Report;

    fn request(&self) -> Result<SharedLoad> {
        Ok(self.clone())
    }

    fn request_for(&self, shards: &[Shard]) -> Option<Result<SharedLoad>> {
        let Origin::Query(rows) = &*self.origin else { return None };
        Some(Ok(SharedLoad { origin: Arc::new(Origin::Query(rows.narrowed(shards)?)), ..self.clone() }))
    }

    async fn run(&self, loader: &Loader, part: Shard) -> Result<Report> {
        if let Err(error) = self.check(loader, part).await {
            tracing::debug!(%error, part, "a part of a load is left to its coordinator");
            return Ok(Report { loaded: Loaded::default(), unseen: vec![part] });
        }
        Ok(Report { loaded: self.load_items(loader, self.items_of(part).collect(), Some(part)).await?, unseen: vec![] })
    }

    fn merge(reports: Vec<Report>) -> Vec<Report> {
        let mut merged = Report::default();
        for report in reports {
            merged.loaded.append(report.loaded);
            merged.unseen.extend(report.unseen);
        }
        vec![merged]
    }
}

impl Request for SharedLoad {
    const KIND: &'static str = "load";
    type Worker = Loader;

    async fn resolve(self, loader: Loader) -> Result<Arc<dyn AnyTask>> {
        Ok(JobTask::new(loader, self))
    }
}
