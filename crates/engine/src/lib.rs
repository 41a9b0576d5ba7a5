//! Load, rerun, capture and ask: where the idea meets the machines.
