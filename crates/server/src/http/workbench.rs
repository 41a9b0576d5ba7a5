//! The workbench's files, which are part of the program. They hold no data, so anyone may have them.

use axum::Router;
use axum::http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use axum::routing::get;

/// The page loads nothing from elsewhere, and no other site may frame it. The editor and the table style themselves.
const POLICY: &str = "default-src 'self'; style-src 'self' 'unsafe-inline'; frame-ancestors 'none'";

macro_rules! files {
    ($($name:literal)*) => { [$(($name, include_str!(concat!("../../workbench/", $name)))),*] };
}

pub fn routes<S: Clone + Send + Sync + 'static>() -> Router<S> {
    let files = files!(
        "index.html" "icon.svg" "style.css" "vendor/libraries.css" "vendor/libraries.js"
        "api.js" "app.js" "bench.js" "chart.js" "cluster.js" "comparison.js" "decimal.js" "editor.js" "levers.js"
        "parts.js" "results.js" "scenarios.js" "tables.js" "why-not.js"
    );
    files.into_iter().fold(Router::new(), |router, (name, content)| {
        let content_type = match name.rsplit('.').next() {
            Some("html") => "text/html; charset=utf-8",
            Some("svg") => "image/svg+xml",
            Some("css") => "text/css; charset=utf-8",
            _ => "text/javascript; charset=utf-8",
        };
        let headers = [(CONTENT_TYPE, content_type), (CONTENT_SECURITY_POLICY, POLICY), (CACHE_CONTROL, "no-cache")];
        router.route(&format!("/{}", name.trim_end_matches("index.html")), get(async move || (headers, content)))
    })
}
