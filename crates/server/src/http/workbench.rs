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
        "api.js" "app.js" "bench.js" "catalog.js" "chart.js" "cluster.js" "decimal.js" "editor.js" "keys.js" "parts.js" "picker.js"
        "sql.js" "tables.js"
        "data/compared.js" "data/pairs.js"
        "data/csv.js" "data/new-capture.js" "data/page.js" "data/parquet.js" "data/records.js" "data/upload.js"
        "scenario/builder.js" "scenario/levers.js" "scenario/saved.js" "scenario/sheet.js" "scenario/steps.js"
        "views/about.js" "views/cube.js" "views/evidence.js" "views/movers.js" "views/pivot.js" "views/sweep.js"
        "views/filters.js" "views/rows.js" "views/tornado.js" "views/view.js" "views/waterfall.js"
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
