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
//! | `token.secret` | signs and checks tokens | nodes, unless they have `jwks.json`; the `token` command |
//! | `jwks.json` | optional: the public keys of the studio's login service | nodes |

mod folder;
mod tls;
mod token;

pub use folder::{KeysArgs, NODE_NAME, authority_certificate};
pub use loom_protocol::{Caller, Role};
pub use tls::Tls;
pub use token::{BadToken, Grant, TokenArgs, TokenChecker, TokenRules};
