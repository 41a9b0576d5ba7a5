//! Runs plans on DataFusion, with our arithmetic.
