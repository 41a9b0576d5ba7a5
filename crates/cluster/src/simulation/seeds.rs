//! One check as a test for each seed, of which some may show an open bug.

/// Each test has a thread, and so [cores](super::cores), of its own.
///
/// A seed with `misses` is expected to fail in [`hold`], by just those bounds.
macro_rules! test_seeds {
    ($check:ident: $($test:ident = $seed:literal $(misses $bounds:literal)?,)*) => {
        mod $check {
            $(
                #[tokio::test(start_paused = true)]
                $(#[should_panic = $bounds])?
                async fn $test() {
                    super::$check($seed).await;
                }
            )*
        }
    };
}
pub(super) use test_seeds;

/// Fails with the names of all bounds that were missed, in brackets. So a test that is expected to miss some still holds the others.
pub fn hold(bounds: &[(&str, bool)]) {
    let missed = Vec::from_iter(bounds.iter().filter(|(_, is_kept)| !is_kept).map(|(name, _)| *name));
    assert!(missed.is_empty(), "missed [{}]", missed.join(", "));
}
