//! Saves a capture of a stopped lone node for `replay`.
//!
//!     cargo run --example record DATA CAPTURE FILE

use anyhow::{Context, Result, bail, ensure};
use capture::Capture;
use cluster::{Cluster, Config};
use tables::{Body, Found};

#[tokio::main]
async fn main() -> Result<()> {
    let [_, data, name, path] = &Vec::from_iter(std::env::args())[..] else { bail!("usage: record DATA CAPTURE FILE") };
    let cluster = Cluster::open(Config::alone(data)).await?;
    let found = Found::new(cluster.lookup(name).await?.context("nothing has that name")?)?;
    let Body::Capture(_, encoded) = &found.entry.body else { bail!("that is no capture") };
    let Capture { declaration, variables, polynomials, .. } = encoded.get()?;

    let (shards, mut tables) = (Vec::from_iter(0..cluster.shard_count()), vec![]);
    for relation in &found.entry.relations[polynomials.first..][..polynomials.content.tables()] {
        let mut segments: Vec<replay::Segment> = vec![];
        for file in relation.files_for(&cluster, &shards).await? {
            ensure!(file.mask.is_empty(), "a refresh has masked some of its terms");
            segments.push((cluster.read(&file.segment).await?, relation.positions_in(&file).cloned()));
        }
        tables.push((&relation.statistics, segments));
    }
    let recording = (declaration, &variables.content, &polynomials.content, tables, cluster.shard_count());
    std::fs::write(path, format::encode(&recording))?;
    cluster.close().await;
    Ok(())
}
