//! A load that all nodes share: of files, or of a generator's rows.
//!
//! Its items, files or generated parts, are dealt into as many parts as there are shards, and part `n` is given to a
//! node that holds shard `n`. That borrows the gather's promise: each part counts exactly once, even if a node dies
//! and its parts are loaded again by another.

use std::sync::Arc;

use async_trait::async_trait;
use cluster::Shard;
use exact::{Error, Result};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use url::Url;

use super::delimited::Dialect;
use super::files::Files;
use super::{Load, Loaded};
use crate::lanes::Priority;
use crate::tasks::{Job, Request};
use crate::{Batches, Engine, Generator};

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
    Generated { url: String },
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Report {
    loaded: Loaded,
    /// Parts whose local files the node that was asked does not have.
    unseen: Vec<u32>,
}

impl SharedLoad {
    pub(super) async fn plan(engine: &Engine, load: Load, path: &str, dialect: Option<Dialect>) -> Result<SharedLoad> {
        let shards = engine.cluster.shard_count();
        let (origin, items) = match generator(engine, path) {
            Some((generator, url)) => (Origin::Generated { url: path.to_owned() }, generator.parts(&url, shards)?),
            None => {
                let files = Files::list(engine, path, dialect).await?;
                let count = files.files.len() as u32;
                (Origin::Files(files), count)
            }
        };
        Ok(SharedLoad { load, origin: Arc::new(origin), items, parts: items.min(shards) })
    }

    pub(super) async fn spread(self, engine: &Engine) -> Result<Loaded> {
        let parts: Vec<_> = (0..self.parts).collect();
        let Report { mut loaded, unseen } = Self::merge(engine.spread(self.clone(), &parts).await?).remove(0);
        for part in unseen {
            self.check(engine, part).await?;
            loaded.append(self.load_part(engine, part).await?);
        }
        Ok(loaded)
    }

    fn items_of(&self, part: u32) -> impl Iterator<Item = u32> + use<> {
        (part..self.items).step_by(self.parts as usize)
    }

    async fn check(&self, engine: &Engine, part: u32) -> Result<()> {
        if let Origin::Files(files) = &*self.origin {
            for item in self.items_of(part) {
                files.check(engine, &files.files[item as usize]).await?;
            }
        }
        Ok(())
    }

    async fn load_part(&self, engine: &Engine, part: u32) -> Result<Loaded> {
        let _turn = engine.node.loads.parts.turn().await?;
        let (shared, reading) = (self.clone(), engine.clone());
        let batches = stream::iter(self.items_of(part)).then(move |item| shared.clone().read(reading.clone(), item));
        let absorbing =
            self.load.clone().absorb(engine.clone(), batches.try_flatten().boxed(), Some((part, self.parts)));
        engine.node.lanes.of(Priority::Bulk).spawn(absorbing).await
    }

    async fn read(self, engine: Engine, item: u32) -> Result<Batches> {
        let target = self.load.target;
        match &*self.origin {
            Origin::Files(files) => files.read(&engine, &files.files[item as usize], target).await,
            Origin::Generated { url } => {
                let (generator, url) = generator(&engine, url).ok_or_else(|| Error::unsupported(url))?;
                let (origin, mut rows) = (format!("part {item}"), 0);
                let batches = generator.generate(&url, item, self.items)?;
                let adopt =
                    move |foreign| target.adopt(&foreign, &origin, rows).inspect(|batch| rows += batch.rows as u64);
                Ok(stream::iter(batches.map(adopt)).boxed())
            }
        }
    }
}

fn generator<'a>(engine: &'a Engine, path: &str) -> Option<(&'a Arc<dyn Generator>, Url)> {
    let url = Url::parse(path).ok()?;
    Some((engine.node.options.generators.iter().find(|generator| generator.scheme() == url.scheme())?, url))
}

#[async_trait]
impl Job for SharedLoad {
    type Report = Report;

    fn request(&self) -> Result<Request> {
        Ok(Request::Load(self.clone()))
    }

    async fn run(&self, engine: &Engine, part: Shard) -> Result<Report> {
        if let Err(error) = self.check(engine, part).await {
            tracing::debug!(%error, part, "a part of a load is left to its coordinator");
            return Ok(Report { loaded: Loaded::default(), unseen: vec![part] });
        }
        Ok(Report { loaded: self.load_part(engine, part).await?, unseen: vec![] })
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
