//! The dashboard's files, built into the binary. They hold no secret: the page asks its user for a token.

use std::borrow::Cow;

use bytes::Bytes;
use hyper::header::{self, HeaderValue};

use super::{Request, Response, respond};

#[derive(rust_embed::Embed)]
#[folder = "dashboard"]
struct Files;

pub(super) fn file(path: &str, request: &Request) -> Response {
    let name = path.strip_prefix('/').filter(|name| !name.is_empty()).unwrap_or("index.html");
    let Some(file) = Files::get(name) else { return respond(404, "text/plain", "no such page\n") };
    let tag = format!("\"{:08x}\"", crc32fast::hash(&file.metadata.sha256_hash()));
    let is_cached = request.headers().get(header::IF_NONE_MATCH).is_some_and(|known| known == &tag);
    let mut response = match file.data {
        _ if is_cached => respond(304, "", ""),
        Cow::Borrowed(data) => respond(200, "", Bytes::from_static(data)),
        Cow::Owned(data) => respond(200, "", data),
    };
    for (name, value) in [
        (header::CONTENT_TYPE, file.metadata.mimetype()),
        (header::ETAG, &tag),
        (header::CACHE_CONTROL, "no-cache"),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::X_FRAME_OPTIONS, "DENY"),
    ] {
        if let Ok(value) = HeaderValue::from_str(value) {
            response.headers_mut().insert(name, value);
        }
    }
    response
}
