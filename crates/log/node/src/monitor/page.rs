//! The status page's files, which are part of the program. It draws what `/cluster` says.

use axum::Router;
use axum::http::header;
use axum::routing::get;

const HTML: &str = "text/html; charset=utf-8";
const CSS: &str = "text/css; charset=utf-8";
const SCRIPT: &str = "text/javascript; charset=utf-8";
/// Names and reasons come from other machines, so nothing but these files may run.
const POLICY: &str = "default-src 'self'";

const FILES: [(&str, &str, &str); 8] = [
    ("/", HTML, include_str!("../../page/index.html")),
    ("/icon.svg", "image/svg+xml", include_str!("../../page/icon.svg")),
    ("/style.css", CSS, include_str!("../../page/style.css")),
    ("/main.js", SCRIPT, include_str!("../../page/main.js")),
    ("/reading.js", SCRIPT, include_str!("../../page/reading.js")),
    ("/figure.js", SCRIPT, include_str!("../../page/figure.js")),
    ("/panels.js", SCRIPT, include_str!("../../page/panels.js")),
    ("/write.js", SCRIPT, include_str!("../../page/write.js")),
];

pub fn router() -> Router {
    FILES.into_iter().fold(Router::new(), |router, (path, kind, text)| {
        let headers = [(header::CONTENT_TYPE, kind), (header::CONTENT_SECURITY_POLICY, POLICY)];
        router.route(path, get((headers, text)))
    })
}
