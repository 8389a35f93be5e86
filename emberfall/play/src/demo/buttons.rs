//! The demo's controls over HTTP, for the dashboard's buttons: `GET /demo`, `POST /demo/festival`, `POST /demo/kill`.

use std::io::Read;

use anyhow::{Result, anyhow};
use serde_json::{Value, json};
use tiny_http::{Header, Method, Request, Response};

use super::Demo;

const MAX_BODY_BYTES: u64 = 4096;

pub(super) struct Server(tiny_http::Server);

impl Server {
    /// Takes any free port on loopback.
    pub(super) fn bind() -> Result<Self> {
        tiny_http::Server::http("127.0.0.1:0").map(Self).map_err(|error| anyhow!("serving the demo's buttons: {error}"))
    }

    pub(super) fn port(&self) -> u16 {
        self.0.server_addr().to_ip().map_or(0, |address| address.port())
    }

    pub(super) fn serve(&self, demo: &Demo) {
        for mut request in self.0.incoming_requests() {
            let (status, body) = answer(&mut request, demo);
            let mut response = Response::from_string(body.to_string()).with_status_code(status);
            // The dashboard's page comes from a node, which is another origin.
            for header in [
                "content-type: application/json",
                "access-control-allow-origin: *",
                "access-control-allow-headers: content-type",
            ] {
                response.add_header(header.parse::<Header>().expect("the header is well formed"));
            }
            // A browser that has gone needs no answer.
            let _ = request.respond(response);
        }
    }
}

fn answer(request: &mut Request, demo: &Demo) -> (u16, Value) {
    let refusal = |status, message: String| (status, json!({ "error": { "message": message } }));
    let origin = request.headers().iter().find(|header| header.field.equiv("origin"));
    if origin.is_some_and(|origin| !is_on_this_machine(origin.value.as_str())) {
        return refusal(403, "the demo answers no other site's pages".to_owned());
    }
    let body: Value = serde_json::from_reader(request.as_reader().take(MAX_BODY_BYTES)).unwrap_or_default();
    let result = match (request.method(), request.url()) {
        (Method::Options, _) => Ok(json!({})),
        (Method::Get, "/demo") => Ok(demo.figures()),
        (Method::Post, "/demo/festival") => demo.open_festival(),
        (Method::Post, "/demo/kill") => demo.kill(body["node"].as_str()),
        _ => return refusal(404, "the demo has no such call".to_owned()),
    };
    result.map_or_else(|error| refusal(409, format!("{error:#}")), |body| (200, body))
}

fn is_on_this_machine(origin: &str) -> bool {
    origin.rsplit_once(':').is_some_and(|(site, _port)| matches!(site, "http://127.0.0.1" | "http://localhost"))
}

#[test]
fn only_a_page_of_this_machine_may_press_the_buttons() {
    let origins = ["http://127.0.0.1:7700", "http://localhost:7701", "http://localhost.example:7700", "null"];
    assert_eq!(origins.map(is_on_this_machine), [true, true, false, false]);
}
