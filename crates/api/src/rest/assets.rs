//! The web console and the OpenAPI document. They contain no cluster data, so they need no key.

use std::sync::Arc;

use axum::{Router, http::header, response::Redirect, routing::get};
use liveshard_model::Service;

/// Trusted Types make the browser reject every assignment of a string to an HTML sink.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; \
    frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'";

/// Expands to an array of the route, the content type and the content of each file.
macro_rules! include_assets {
    ($($route:literal => $file_name:literal, $media_type:literal;)*) => {
        [$((
            $route,
            concat!($media_type, "; charset=utf-8"),
            include_str!(concat!("../../assets/", $file_name)),
        )),*]
    };
}

pub fn build_router() -> Router<Arc<dyn Service>> {
    let assets = include_assets! {
        "/console/" => "index.html", "text/html";
        "/console/console.css" => "console.css", "text/css";
        "/console/icon.svg" => "icon.svg", "image/svg+xml";
        "/console/cluster.js" => "cluster.js", "text/javascript";
        "/console/dom.js" => "dom.js", "text/javascript";
        "/console/latency.js" => "latency.js", "text/javascript";
        "/console/main.js" => "main.js", "text/javascript";
        "/console/transfers.js" => "transfers.js", "text/javascript";
        "/openapi.yaml" => "openapi.yaml", "application/yaml";
    };
    // A relative location also works behind a proxy that adds a path prefix.
    let mut router = Router::new().route("/console", get(Redirect::temporary("console/")));
    for (route, content_type, content) in assets {
        let headers = [
            (header::CONTENT_TYPE, content_type),
            (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router = router.route(route, get((headers, content)));
    }
    router
}
