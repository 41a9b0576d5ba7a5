//! Errors that a relaxed query would raise itself.

use exact::Result;

/// None for an error that the relaxed query itself would raise. Any other ends the search, which is whole or refused.
pub(crate) fn unless_about_data<T>(outcome: Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(error) if error.code.is_about_data() => Ok(None),
        other => other.map(Some),
    }
}
