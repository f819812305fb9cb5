//! The status page. Its files hold no data: its script asks the API, with the token.

use axum::{Router, http::header::CONTENT_TYPE, routing::get};

const SCRIPT: &str = "text/javascript; charset=utf-8";
const FILES: [(&str, &str, &str); 10] = [
    ("/", "text/html; charset=utf-8", include_str!("../../page/index.html")),
    ("/page.css", "text/css; charset=utf-8", include_str!("../../page/page.css")),
    ("/api.js", SCRIPT, include_str!("../../page/api.js")),
    ("/details.js", SCRIPT, include_str!("../../page/details.js")),
    ("/findings.js", SCRIPT, include_str!("../../page/findings.js")),
    ("/page.js", SCRIPT, include_str!("../../page/page.js")),
    ("/report.js", SCRIPT, include_str!("../../page/report.js")),
    ("/shared.js", SCRIPT, include_str!("../../page/shared.js")),
    ("/status.js", SCRIPT, include_str!("../../page/status.js")),
    ("/tonight.js", SCRIPT, include_str!("../../page/tonight.js")),
];

pub(super) fn routes<S: Clone + Send + Sync + 'static>() -> Router<S> {
    FILES.into_iter().fold(Router::new(), |router, (path, kind, text)| {
        router.route(path, get(([(CONTENT_TYPE, kind)], text)))
    })
}
