//! Keeps web pages of other origins from using a server that has no API key.

use std::net::IpAddr;

use axum::{
    extract::Request,
    http::{header, uri::Authority},
};

use super::guard::Refusal;

/// Checks only headers that browsers set and scripts cannot change.
pub(super) fn check_origin(
    request: &Request,
    allowed_host_names: Option<&[String]>,
) -> Result<(), Refusal> {
    let headers = request.headers();
    let authority = match (request.uri().authority(), headers.get(header::HOST)) {
        (Some(authority), _) => authority.clone(),
        (None, Some(host)) => {
            Authority::try_from(host.as_bytes()).map_err(|_| Refusal::UnknownHost)?
        }
        (None, None) => return Ok(()),
    };
    // DNS rebinding gives a page the same origin as the server, but under the page's host name.
    if allowed_host_names.is_some_and(|names| !is_host_allowed(authority.host(), names)) {
        return Err(Refusal::UnknownHost);
    }
    let is_same_origin = match (headers.get("sec-fetch-site"), headers.get(header::ORIGIN)) {
        (Some(site), _) => site == "same-origin" || site == "none",
        (None, Some(origin)) => {
            let parts = origin.to_str().ok().and_then(|text| text.split_once("://"));
            parts.is_some_and(|(_, origin_authority)| authority == origin_authority)
        }
        (None, None) => true,
    };
    is_same_origin.then_some(()).ok_or(Refusal::CrossOrigin)
}

fn is_host_allowed(host: &str, allowed_names: &[String]) -> bool {
    host.eq_ignore_ascii_case("localhost")
        || host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
        || allowed_names
            .iter()
            .any(|name| name.eq_ignore_ascii_case(host))
}
