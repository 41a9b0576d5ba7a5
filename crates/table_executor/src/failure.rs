//! Carrying our errors through DataFusion, and naming its own.

use std::fmt;
use std::io::ErrorKind;

use datafusion::error::DataFusionError;
use exact::{Code, Error};

use crate::pool::CROWDED_OUT;

#[derive(Debug)]
struct Carried(Error);

impl fmt::Display for Carried {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl std::error::Error for Carried {}

pub(crate) fn theirs(error: Error) -> DataFusionError {
    DataFusionError::External(Box::new(Carried(error)))
}

/// The error that a client should see, from however many wrappers it has gathered.
pub(crate) fn ours(error: impl std::error::Error + 'static) -> Error {
    let outermost: &(dyn std::error::Error + 'static) = &error;
    let mut causes = std::iter::successors(Some(outermost), |cause| cause.source());
    causes.find_map(recognise).unwrap_or_else(|| Error::internal(&error))
}

fn recognise(cause: &(dyn std::error::Error + 'static)) -> Option<Error> {
    if let Some(error) = cause.downcast_ref::<std::io::Error>() {
        if crate::spills::is_over_limit(error) {
            let message = "what queries spill on this node would take more room on its disk than it leaves";
            return Some(Error::new(Code::DISK_FULL, message).with_hint("Retry when less is running, or make room."));
        }
        // The writer of spills wraps the system's error in one of no kind.
        let full = std::iter::successors(Some(cause), |cause| cause.source())
            .filter_map(|cause| cause.downcast_ref::<std::io::Error>())
            .any(|cause| matches!(cause.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded));
        return Some(Error::new(if full { Code::DISK_FULL } else { Code::IO }, error.to_string()));
    }
    match cause.downcast_ref()? {
        DataFusionError::External(carried) => carried.downcast_ref().map(|Carried(error)| error.clone()),
        DataFusionError::ResourcesExhausted(why) if why.contains(CROWDED_OUT) => Some(Error::crowded_out()),
        DataFusionError::ResourcesExhausted(_) => Some(
            Error::new(Code::OUT_OF_MEMORY, "the statement needs more memory than the node can spare")
                .with_hint("Retry when less is running, or join on the columns that the tables are distributed by."),
        ),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_spill_tells_a_full_disk_from_a_broken_one() {
        let code = |kind: ErrorKind| ours(std::io::Error::from(DataFusionError::IoError(kind.into()))).code;
        assert_eq!([ErrorKind::StorageFull, ErrorKind::BrokenPipe].map(code), [Code::DISK_FULL, Code::IO]);
    }
}
