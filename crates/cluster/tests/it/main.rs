//! The cluster through its public interface, on real disks.

mod alone;
mod sum;
mod together;
