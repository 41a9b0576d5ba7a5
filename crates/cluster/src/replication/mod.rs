//! Where segments' bytes are: reading them from wherever they lie (`fetch`, `manifests`, `tree`, `names`), giving new ones their three
//! `copies`, and the `repair` that restores lost copies and sheds `surplus` and garbage (`collect`). `scratch` segments have a collector of their own.
//! So have the files that a recovery has `given_up`. It keeps those of `undecided` writes, and takes an `inventory` before it gives a side up.

pub(crate) mod agenda;
mod collect;
pub(crate) mod copies;
pub(crate) mod fetch;
pub(crate) mod given_up;
pub(crate) mod inventory;
pub(crate) mod manifests;
pub(crate) mod names;
pub(crate) mod repair;
pub(crate) mod scratch;
mod scrub;
mod search;
pub(crate) mod surplus;
pub(crate) mod tree;
pub(crate) mod undecided;
