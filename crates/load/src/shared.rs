//! A load that all nodes share: of files, or of a generator's rows.
//!
//! Its items, files or generated parts, are dealt into as many parts as there are shards, and part `n` is given to a
//! node that holds shard `n`. That borrows the gather's promise: each part counts exactly once, even if a node dies
//! and its parts are loaded again by another.

use std::sync::Arc;

use async_trait::async_trait;
use cluster::{AnyTask, Shard};
use dataflow::{Batches, Job, JobTask, Priority, Request};
use exact::{Error, Result};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tables::NewFiles;
use url::Url;

use crate::append::Load;
use crate::delimited::Dialect;
use crate::files::Files;
use crate::generator::Generator;
use crate::loader::Loader;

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
    loaded: NewFiles,
    /// Parts whose local files the node that was asked does not have.
    unseen: Vec<u32>,
}

impl SharedLoad {
    pub(crate) async fn plan(loader: &Loader, load: Load, path: &str, dialect: Option<Dialect>) -> Result<SharedLoad> {
        let shards = loader.dataflow.cluster.shard_count();
        let (origin, items) = match generator(loader, path) {
            Some((generator, url)) => (Origin::Generated { url: path.to_owned() }, generator.parts(&url, shards)?),
            None => {
                let files = Files::list(loader, path, dialect).await?;
                let count = files.files.len() as u32;
                (Origin::Files(files), count)
            }
        };
        Ok(SharedLoad { load, origin: Arc::new(origin), items, parts: items.min(shards) })
    }

    pub(crate) async fn spread(self, loader: &Loader) -> Result<NewFiles> {
        let parts: Vec<_> = (0..self.parts).collect();
        let Report { mut loaded, unseen } =
            Self::merge(JobTask::new(loader.clone(), self.clone()).spread(&loader.dataflow.cluster, &parts).await?)
                .remove(0);
        for part in unseen {
            self.check(loader, part).await?;
            loaded.append(self.load_part(loader, part).await?);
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

    async fn load_part(&self, loader: &Loader, part: u32) -> Result<NewFiles> {
        let _permit = loader.loads.parts.permit().await?;
        let (shared, reading) = (self.clone(), loader.clone());
        let batches = stream::iter(self.items_of(part)).then(move |item| shared.clone().read(reading.clone(), item));
        let absorbing =
            self.load.clone().absorb(loader.clone(), batches.try_flatten().boxed(), Some((part, self.parts)));
        loader.dataflow.node.pools.of(Priority::Bulk).spawn(absorbing).await
    }

    async fn read(self, loader: Loader, item: u32) -> Result<Batches> {
        let target = self.load.target;
        match &*self.origin {
            Origin::Files(files) => files.read(&loader, &files.files[item as usize], target).await,
            Origin::Generated { url } => {
                let (generator, url) = generator(&loader, url).ok_or_else(|| Error::unsupported(url))?;
                let (origin, mut rows) = (format!("part {item}"), 0);
                let batches = generator.generate(&url, item, self.items)?;
                let adopt =
                    move |foreign| target.adopt(&foreign, &origin, rows).inspect(|batch| rows += batch.rows as u64);
                Ok(stream::iter(batches.map(adopt)).boxed())
            }
        }
    }
}

fn generator<'a>(loader: &'a Loader, path: &str) -> Option<(&'a Arc<dyn Generator>, Url)> {
    let url = Url::parse(path).ok()?;
    Some((loader.loads.origins.generators.iter().find(|generator| generator.scheme() == url.scheme())?, url))
}

#[async_trait]
impl Job for SharedLoad {
    type Request = SharedLoad;
    type Report = Report;

    fn request(&self) -> Result<SharedLoad> {
        Ok(self.clone())
    }

    async fn run(&self, loader: &Loader, part: Shard) -> Result<Report> {
        if let Err(error) = self.check(loader, part).await {
            tracing::debug!(%error, part, "a part of a load is left to its coordinator");
            return Ok(Report { loaded: NewFiles::default(), unseen: vec![part] });
        }
        Ok(Report { loaded: self.load_part(loader, part).await?, unseen: vec![] })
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

#[async_trait]
impl Request for SharedLoad {
    const KIND: &'static str = "load";
    type Worker = Loader;

    async fn resolve(self, loader: Loader) -> Result<Arc<dyn AnyTask>> {
        Ok(JobTask::new(loader, self))
    }
}
