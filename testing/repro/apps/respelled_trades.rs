//! A market with a feed. `BUILD=2` starts a later build, which writes its records' member under another name, and reads both.

macro_rules! market {
    ($name:ident { $(#[$option:meta])? price }) => {
        mod $name {
            use loom::prelude::*;

            #[loom::data]
            struct Trade {
                $(#[$option])?
                price: u32,
            }

            impl loom::Fact for Trade {
                const FEED: &str = "trades";
            }

            #[loom::context]
            pub(super) struct Market {
                trades: Feed<Trade>,
            }

            #[loom::events]
            impl Market {
                #[event]
                fn sell(&self, price: u32) {
                    self.trades.push(Trade { price });
                }
            }
        }
    };
}

market! { first { price } }
market! { second { #[serde(rename(serialize = "cost"), alias = "cost")] price } }

fn main() -> std::process::ExitCode {
    match std::env::var("BUILD").as_deref() {
        Ok("2") => loom::main::<second::Market>(),
        _ => loom::main::<first::Market>(),
    }
}
