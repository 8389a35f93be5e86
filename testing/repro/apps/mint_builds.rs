//! Builds that differ in who may mint coins, for `checks/security/rules_in_rollouts.py`. `$BUILD` chooses one, and the default is the first.

#![allow(dead_code, reason = "one build has no caller for its method")]

macro_rules! bank {
    ($name:ident { $($mark:tt)* }) => {
        mod $name {
            use loom::prelude::*;

            #[loom::context]
            pub(super) struct World {
                players: Children<Player>,
            }

            #[loom::context(owner = World)]
            pub(super) struct Player {
                books: Value<Vec<u32>>,
            }

            #[loom::events]
            impl World {
                #[event]
                fn join(&self, player: Name) {
                    self.players.create(&player);
                }
            }

            #[loom::events]
            impl Player {
                $($mark)*
                fn mint(&self, coins: u32) {
                    self.earn(coins);
                }

                #[event(allow = true)]
                fn earn(&self, coins: u32) {
                    self.books.update(|books| books.push(coins));
                }

                #[query]
                fn books(&self) -> Vec<u32> {
                    self.books.get()
                }
            }
        }
    };
}

fn is_open() -> bool {
    true
}

bank! { open { #[event(allow = true)] } }
bank! { reworded { #[event(allow = crate::is_open())] } }
bank! { for_servers { #[event] } }
bank! { internal { #[internal] } }
bank! { removed {} }

fn main() -> std::process::ExitCode {
    match std::env::var("BUILD").as_deref() {
        Ok("reworded") => loom::main::<reworded::World>(),
        Ok("for_servers") => loom::main::<for_servers::World>(),
        Ok("internal") => loom::main::<internal::World>(),
        Ok("removed") => loom::main::<removed::World>(),
        _ => loom::main::<open::World>(),
    }
}
