//! The flags that say where the cluster is and who is asking.

use std::path::PathBuf;
use std::sync::OnceLock;

use anyhow::{Context, Result};
use clap::Args;
use loom_client::{Client, Encoding, Operator, Settings};

#[derive(Args)]
pub(crate) struct Connection {
    /// Some nodes' client ports, or a proxy's URL; any one that answers will do
    #[arg(short, long, global = true, env = "LOOM_ADDRESS", value_name = "HOST:PORT,…", value_delimiter = ',')]
    // All five nodes of `dev`, since the first thing that people try is to kill one.
    #[arg(default_value = "127.0.0.1:7700,127.0.0.1:7701,127.0.0.1:7702,127.0.0.1:7703,127.0.0.1:7704")]
    address: Vec<String>,
    /// The token to present; prefer the variable, which other users of this machine can't see
    #[arg(long, global = true, env = "LOOM_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// Use TLS, and trust this authority: the cluster's ca.pem. With only a token, the system's are trusted
    #[arg(long, global = true, env = "LOOM_CA", value_name = "FILE")]
    ca: Option<PathBuf>,
    /// Be this player, at a cluster that `dev` runs
    #[arg(long = "as", global = true, value_name = "SUBJECT", conflicts_with_all = ["token", "ca"])]
    player: Option<String>,
    /// One for the whole command, which so stays with a node that has proved to be in touch.
    #[arg(skip)]
    operator: OnceLock<Operator>,
}

impl Connection {
    pub(crate) fn operator(&self) -> Result<Operator> {
        if let Some(operator) = self.operator.get() {
            return Ok(operator.clone());
        }
        let operator = Operator::new(self.settings()?)?;
        Ok(self.operator.get_or_init(|| operator).clone())
    }

    /// For requests that are shared out among the nodes.
    pub(crate) fn operator_for_each_address(&self) -> Result<Vec<Operator>> {
        self.addresses().map(|address| Ok(Operator::new(self.settings_for([address])?)?)).collect()
    }

    pub(crate) async fn client(&self, encoding: Encoding) -> Result<Client> {
        Ok(Client::connect(self.settings()?.encoding(encoding)).await?)
    }

    /// A real token is never sent in the clear.
    fn addresses(&self) -> impl Iterator<Item = &str> {
        self.address.iter().map(|address| address.trim()).filter(|address| !address.is_empty())
    }

    fn settings(&self) -> Result<Settings> {
        self.settings_for(self.addresses())
    }

    fn settings_for<'a>(&self, addresses: impl IntoIterator<Item = &'a str>) -> Result<Settings> {
        let mut settings = Settings::new(addresses);
        if let Some(player) = &self.player {
            settings = settings.token(format!("player:{player}")).without_tls();
        }
        if let Some(token) = &self.token {
            settings = settings.token(token.trim()).system_authorities();
        }
        if let Some(file) = &self.ca {
            settings =
                settings.authority(std::fs::read(file).with_context(|| format!("can't read {}", file.display()))?);
        }
        Ok(settings)
    }
}
