//! What is served: the page's files, and the JSON that it asks for. Only GET is routed.

use std::sync::Arc;

use axum::extract::{Path, State};
use axum::http::header::{self, CONTENT_TYPE, HeaderName};
use axum::http::{HeaderValue, StatusCode};
use axum::middleware::{from_fn_with_state, map_response};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use serde::Serialize;
use synod_types::Timestamp;

use crate::access::{self, Login};
use crate::fleet::Fleet;

const SCRIPT: &str = "text/javascript; charset=utf-8";
const FILES: [(&str, &str, &str); 8] = [
    ("/", "text/html; charset=utf-8", include_str!("../page/index.html")),
    ("/icon.svg", "image/svg+xml", include_str!("../page/icon.svg")),
    ("/style.css", "text/css; charset=utf-8", include_str!("../page/style.css")),
    ("/main.js", SCRIPT, include_str!("../page/main.js")),
    ("/parts.js", SCRIPT, include_str!("../page/parts.js")),
    ("/fleet.js", SCRIPT, include_str!("../page/fleet.js")),
    ("/cluster.js", SCRIPT, include_str!("../page/cluster.js")),
    ("/plot.js", SCRIPT, include_str!("../page/plot.js")),
];

/// Nothing is loaded from elsewhere, nothing inline runs, and the browser refuses to parse a string as HTML. So
/// what a cluster says can only ever become text.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
    connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'; trusted-types 'none'";

const HEADERS: [(HeaderName, &str); 5] = [
    (header::CONTENT_SECURITY_POLICY, POLICY),
    (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    (header::REFERRER_POLICY, "no-referrer"),
    (header::CACHE_CONTROL, "no-store"),
    (HeaderName::from_static("cross-origin-resource-policy"), "same-origin"),
];

pub fn all(fleet: Arc<Fleet>, login: Option<Login>) -> Router {
    let mut routes =
        Router::new().route("/api/fleet", get(summaries)).route("/api/clusters/{name}", get(detail));
    for (path, kind, text) in FILES {
        routes = routes.route(path, get(([(CONTENT_TYPE, kind)], text)));
    }
    routes.layer(from_fn_with_state(login, access::guard)).layer(map_response(add_headers)).with_state(fleet)
}

async fn add_headers(mut response: Response) -> Response {
    response.headers_mut().extend(HEADERS.map(|(name, value)| (name, HeaderValue::from_static(value))));
    response
}

/// An answer with this machine's time, so that the ages on the page do not depend on the browser's clock.
#[derive(Serialize)]
struct Dated<T> {
    now: Timestamp,
    data: T,
}

fn dated(data: impl Serialize) -> Response {
    Json(Dated { now: Timestamp::now(), data }).into_response()
}

async fn summaries(State(fleet): State<Arc<Fleet>>) -> Response {
    dated(fleet.summaries())
}

async fn detail(State(fleet): State<Arc<Fleet>>, Path(name): Path<String>) -> Result<Response, StatusCode> {
    Ok(dated(fleet.get(&name).ok_or(StatusCode::NOT_FOUND)?.lock().detail()))
}
