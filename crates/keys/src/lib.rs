//! A cluster's certificates and tokens: the commands that make them, and the checks that a node applies.
//!
//! All of it lives in one folder:
//!
//! | file | is | needed by |
//! | --- | --- | --- |
//! | `ca.pem` | the cluster's own certificate authority | nodes and clients |
//! | `ca.key` | its key | `keys --renew` only; keep it off the nodes |
//! | `node.pem`, `node.key` | what a node shows to other nodes, and by default to clients | nodes |
//! | `public.pem`, `public.key` | optional: what a node shows to clients instead, from a public authority | nodes |
//! | `token.secret` | signs and checks tokens | nodes, unless they have a login service; the `token` command |
//! | `jwks.json` | optional: the public keys of the studio's login service | nodes |
//! | `issuers.toml` | optional: further login services, each with its keys and its rules | nodes |

mod checker;
mod fetching;
mod folder;
mod issuers;
mod key_set;
mod key_source;
mod keyring;
mod known_issuers;
mod tls;
mod token;
mod validity;

pub use checker::TokenChecker;
pub use folder::{KeysArgs, NODE_NAME, authority_certificate};
pub use issuers::TokenRules;
pub use keyring::Keyring;
pub use loom_protocol::{Caller, Role};
pub use tls::Tls;
pub use token::{BadToken, Grant, TokenArgs, parse_role};
pub use validity::Validity;
