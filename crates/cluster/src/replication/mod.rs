//! Where segments' bytes are: reading them from wherever they lie (`fetch`, `manifests`, `names`), giving new ones their three
//! `copies`, and the `repair` that restores lost copies and collects garbage. What has no copy left is `lost`.

pub(crate) mod copies;
pub(crate) mod fetch;
pub(crate) mod lost;
pub(crate) mod manifests;
pub(crate) mod names;
pub(crate) mod repair;
