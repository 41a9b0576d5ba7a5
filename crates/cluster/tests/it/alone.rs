//! A node on its embedded catalog.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use cluster::{Change, Cluster, Config, Decision, Error};

use crate::sum::{Sums, append, change, sum, sum_of};

async fn open(folder: &Path) -> Cluster {
    let cluster = Cluster::open(Config::alone(folder)).await.unwrap();
    cluster.serve(Arc::new(Sums(cluster.clone())));
    cluster
}

pub async fn eventually(holds: impl AsyncFn() -> bool) {
    while !holds().await {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

#[tokio::test]
async fn commits_and_values_outlive_a_restart_and_a_running_write_fails() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = open(folder.path()).await;
    futures::future::try_join_all((1..=10).map(|number| append(&cluster, "numbers", number))).await.unwrap();
    cluster.update_value("users/ada", None, |_, _| Ok(Some("secret".into()))).await.unwrap();
    let _running = cluster.begin("unfinished", Bytes::new()).await.unwrap();
    cluster.close().await;

    let cluster = open(folder.path()).await;
    assert_eq!(sum(&cluster, "numbers").await, Ok(55));
    assert_eq!(cluster.values("users/").await.unwrap(), [("users/ada".into(), "secret".into())]);
    assert_eq!(cluster.health().await.unwrap().under_replicated, 0);
    eventually(async || cluster.writes().await.unwrap()[0].failure.is_some()).await;
    assert!(cluster.lookup("unfinished").await.unwrap().is_none());
}

#[tokio::test]
async fn a_refused_commit_is_listed_as_failed() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = open(folder.path()).await;
    let refusal = Error::Task { reason: "it exists".into(), detail: Bytes::new() };
    let write = cluster.begin("name", Bytes::new()).await.unwrap();
    assert_eq!(write.commit(Vec::new(), |_| std::future::ready(Err(refusal.clone()))).await, Err(refusal));
    assert_eq!(cluster.writes().await.unwrap()[0].failure.as_deref(), Some("it exists"));
}

#[tokio::test]
async fn a_commit_is_decided_again_if_the_value_that_it_relies_on_changes_before_its_swap() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = open(folder.path()).await;
    let refusal = Error::Task { reason: "she may not".into(), detail: Bytes::new() };
    let set = async |role: Option<&'static str>| {
        cluster.update_value("users/eve", None, |_, _| Ok(role.map(Bytes::from))).await
    };
    for (before, after) in [(Some("administrator"), Some("analyst")), (Some("analyst"), None), (None, Some("new"))] {
        set(before).await.unwrap();
        let decide = async |_| {
            if cluster.value("users/eve").await? != before.map(Bytes::from) {
                return Err(refusal.clone());
            }
            set(after).await?;
            let put = Change::Put { body: Bytes::new(), segments: vec![], trees: vec![], sources: vec![] };
            Ok(Decision { relied_on: vec!["users/eve".into()], ..Decision::of("name", put) })
        };
        let write = cluster.begin("name", Bytes::new()).await.unwrap();
        assert_eq!(write.commit(Vec::new(), decide).await, Err(refusal.clone()));
        assert!(cluster.lookup("name").await.unwrap().is_none());
    }
}

#[tokio::test]
async fn a_dropped_name_is_collected_only_after_its_last_reader() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = open(folder.path()).await;
    append(&cluster, "read", 7).await.unwrap();
    let stored = async || cluster.nodes().await.unwrap()[0].stored_bytes;
    let (reader, read_bytes) = (cluster.lookup("read").await.unwrap().unwrap(), stored().await);
    append(&cluster, "unread", 8).await.unwrap();
    for name in ["read", "unread"] {
        change(&cluster, name, Change::Remove).await.unwrap();
    }
    assert!(cluster.lookup("read").await.unwrap().is_none());
    eventually(async || stored().await <= read_bytes).await;
    assert_eq!(sum_of(&cluster, reader).await, Ok(7));
    eventually(async || stored().await == 0).await;
}

#[tokio::test]
async fn a_second_name_keeps_a_version_across_a_restart() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = open(folder.path()).await;
    append(&cluster, "table", 7).await.unwrap();
    let version = cluster.lookup("table").await.unwrap().unwrap();
    change(&cluster, "table", Change::Remove).await.unwrap();
    change(&cluster, "pin", Change::Alias(version)).await.unwrap();
    cluster.close().await;

    let cluster = open(folder.path()).await;
    assert_eq!(sum(&cluster, "pin").await, Ok(7));
    change(&cluster, "pin", Change::Remove).await.unwrap();
    eventually(async || cluster.nodes().await.unwrap()[0].stored_bytes == 0).await;
}

#[tokio::test]
async fn a_commit_of_too_many_names_changes_none() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = open(folder.path()).await;
    append(&cluster, "0", 7).await.unwrap();
    let remove_all = async |_| {
        let changes = (0..5000).map(|number| (number.to_string(), Change::Remove)).collect();
        Ok(Decision { changes, ..Decision::default() })
    };
    let outcome = cluster.begin("0", Bytes::new()).await.unwrap().commit(Vec::new(), remove_all).await;
    assert!(matches!(outcome, Err(Error::TooLarge(_))), "{outcome:?}");
    append(&cluster, "0", 1).await.unwrap();
    assert_eq!(sum(&cluster, "0").await, Ok(8));
}

#[tokio::test]
async fn a_damaged_segment_is_refused_and_shows_in_health() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = open(folder.path()).await;
    append(&cluster, "numbers", 1).await.unwrap();
    let mut files = std::fs::read_dir(folder.path().join("store/segments")).unwrap().map(|file| file.unwrap());
    let of_shard_3 = files.find(|file| file.file_name().to_string_lossy().split('-').nth(1) == Some("3"));
    std::fs::write(of_shard_3.unwrap().path(), "damaged").unwrap();
    assert!(matches!(sum(&cluster, "numbers").await, Err(Error::Unreachable(reason)) if reason.contains("shard 3")));
    assert_eq!(cluster.health().await.unwrap().under_replicated, 1);
    append(&cluster, "numbers", 2).await.unwrap();
}

#[tokio::test]
async fn a_catalog_that_is_damaged_old_or_gone_is_refused_and_no_file_is_deleted() {
    let folder = tempfile::tempdir().unwrap();
    let catalog = folder.path().join("catalog.redb");
    let mut versions = Vec::new();
    for name in ["first", "second"] {
        let cluster = open(folder.path()).await;
        append(&cluster, name, 7).await.unwrap();
        cluster.close().await;
        versions.push(std::fs::read(&catalog).unwrap());
    }
    let key = b"state/names/second";
    let mut damaged = versions[1].clone();
    for (place, _) in versions[1].windows(key.len()).enumerate().filter(|(_, bytes)| bytes == key) {
        damaged[place + "state/name".len()] ^= 1;
    }
    for (content, cause) in [(Some(&damaged), "damaged"), (Some(&versions[0]), "back in time"), (None, "empty")] {
        content.map_or_else(|| std::fs::remove_file(&catalog), |content| std::fs::write(&catalog, content)).unwrap();
        let refusal = Cluster::open(Config::alone(folder.path())).await.err().expect(cause).to_string();
        assert!(refusal.contains(cause), "{refusal}");
    }
    std::fs::remove_file(&catalog).and_then(|()| std::fs::write(&catalog, &versions[1])).unwrap();
    assert_eq!(sum(&open(folder.path()).await, "second").await, Ok(7));
}

/// As when `store` is a disk of its own, and the machine around it is replaced or another's.
#[tokio::test]
async fn a_store_is_judged_only_by_its_own_catalog() {
    let [own, empty, other] = [(); 3].map(|()| tempfile::tempdir().unwrap());
    for folder in [&own, &other] {
        let cluster = open(folder.path()).await;
        append(&cluster, "numbers", 7).await.unwrap();
        cluster.close().await;
    }
    std::fs::remove_dir_all(other.path().join("store")).unwrap();
    for folder in [&empty, &other] {
        std::os::unix::fs::symlink(own.path().join("store"), folder.path().join("store")).unwrap();
        let refusal = Cluster::open(Config::alone(folder.path())).await.err().expect("it is refused").to_string();
        assert!(refusal.contains("another cluster"), "{refusal}");
    }
    assert_eq!(sum(&open(own.path()).await, "numbers").await, Ok(7));
}

/// As when a folder is copied whose `store` is a link to a larger disk.
#[tokio::test]
async fn two_nodes_never_share_a_store() {
    let [first, second] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    open(first.path()).await.close().await;
    for file in ["catalog.redb", "cluster-id"] {
        std::fs::copy(first.path().join(file), second.path().join(file)).unwrap();
    }
    std::os::unix::fs::symlink(first.path().join("store"), second.path().join("store")).unwrap();
    let _running = open(first.path()).await;
    let refusal = Cluster::open(Config::alone(second.path())).await.err().expect("it is refused").to_string();
    assert!(refusal.contains("another node is using"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_value_is_not_changed_once_the_one_that_it_relies_on_has() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = open(folder.path()).await;
    cluster.update_value("right", None, |_, _| Ok(Some("given".into()))).await.unwrap();
    let looks = AtomicUsize::new(0);
    let decide = |_: Option<&Bytes>, right: Option<&Bytes>| {
        // The first look only tells whether there is anything to do.
        if looks.fetch_add(1, Relaxed) == 1 {
            let taking_away = cluster.update_value("right", None, |_, _| Ok(None));
            tokio::task::block_in_place(|| tokio::runtime::Handle::current().block_on(taking_away)).unwrap();
        }
        right.map(|_| Some(Bytes::from("done"))).ok_or_else(|| Error::Invalid("no right".into()))
    };
    assert_eq!(cluster.update_value("deed", Some("right"), decide).await, Err(Error::Invalid("no right".into())));
    assert_eq!(cluster.value("deed").await, Ok(None));
}

#[tokio::test]
async fn a_catalog_that_cannot_be_looked_at_is_not_replaced() {
    let folder = tempfile::tempdir().unwrap();
    open(folder.path()).await.close().await;
    let catalog = folder.path().join("catalog.redb");
    // The first makes a `stat` fail, and the second is on a disk that is yet to be mounted.
    for target in [catalog.clone(), folder.path().join("mount/catalog.redb")] {
        std::fs::remove_file(&catalog).unwrap();
        std::os::unix::fs::symlink(&target, &catalog).unwrap();
        assert!(Cluster::open(Config::alone(folder.path())).await.is_err());
        assert_eq!(catalog.read_link().unwrap(), target);
    }
}
