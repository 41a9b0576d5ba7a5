//! Catalog, placement, repair and gather.
