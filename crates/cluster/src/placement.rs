/// A node's number, which is never given to another.
pub type NodeId = u32;
