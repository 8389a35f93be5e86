//! Builds of one application. The first three are each meant to take over the state of the one before.

/// Declares the root of one build, whose heroes are the `Hero` in scope.
macro_rules! guild {
    () => {
        /// The root.
        #[loom::context]
        pub struct Guild {
            heroes: Children<Hero>,
        }

        #[loom::events]
        impl Guild {
            /// Creates a hero.
            #[event]
            pub fn enlist(&self, hero: Name) {
                self.heroes.create(&hero);
            }

            /// Deletes a hero.
            #[event]
            pub fn dismiss(&self, hero: Name) {
                self.heroes.delete(&hero);
            }

            /// Sums every hero's money, in copper.
            #[event(read_only)]
            pub fn worth(&self) -> i64 {
                self.heroes.at_once(|hero| hero.worth()).into_iter().sum()
            }
        }
    };
}

/// Heroes earn silver.
pub mod first {
    use loom::prelude::*;

    guild!();

    #[loom::context(owner = Guild, placement = Apart)]
    struct Hero {
        silver: Counter,
    }

    #[loom::events]
    impl Hero {
        #[event]
        fn earn(&self, silver: u8) {
            self.silver.add(silver.into());
        }

        #[event(read_only)]
        fn worth(&self) -> i64 {
            self.silver.get() * 100
        }
    }
}

/// One more field, argument and event. It runs side by side with the first build.
pub mod added {
    use loom::prelude::*;

    guild!();

    #[loom::context(owner = Guild, placement = Apart)]
    struct Hero {
        silver: Counter,
        fame: Counter,
    }

    #[loom::events]
    impl Hero {
        #[event]
        fn earn(&self, silver: u8, #[default] fame: u8) {
            self.silver.add(silver.into());
            self.fame.add(fame.into());
        }

        #[event(read_only)]
        fn fame(&self) -> i64 {
            self.fame.get()
        }

        #[event(read_only)]
        fn worth(&self) -> i64 {
            self.silver.get() * 100
        }
    }
}

/// Silver becomes copper. The upgrade also gives one copper, so that the sum shows how often it ran.
pub mod upgraded {
    use loom::prelude::*;

    guild!();

    #[loom::context(owner = Guild, placement = Apart, version = 2, retired = ["fame"])]
    struct Hero {
        copper: Counter,
    }

    #[loom::events]
    impl Hero {
        #[upgrade(converts = ["silver"])]
        fn upgrade(&self, cx: &Cx<Self>, _from: u32) {
            self.copper.add(cx.former::<Counter>("silver").take() * 100 + 1);
        }

        #[event]
        fn earn(&self, silver: u8) {
            self.copper.add(i64::from(silver) * 100);
        }

        #[event(read_only)]
        fn worth(&self) -> i64 {
            self.copper.get()
        }
    }
}

/// Gives up the field that was added, and says so.
pub mod retired {
    use loom::prelude::*;

    guild!();

    #[loom::context(owner = Guild, placement = Apart, retired = ["fame"])]
    struct Hero {
        silver: Counter,
    }

    #[loom::events]
    impl Hero {
        #[event(read_only)]
        fn worth(&self) -> i64 {
            self.silver.get() * 100
        }
    }
}

/// Renames a field without saying so, which would make every hero poor.
pub mod renamed {
    use loom::prelude::*;

    guild!();

    #[loom::context(owner = Guild, placement = Apart)]
    struct Hero {
        coins: Counter,
    }

    #[loom::events]
    impl Hero {
        #[event(read_only)]
        fn worth(&self) -> i64 {
            self.coins.get() * 100
        }
    }
}

/// Changes a field's type without saying so.
pub mod retyped {
    use loom::prelude::*;

    guild!();

    #[loom::context(owner = Guild, placement = Apart)]
    struct Hero {
        silver: Value<String>,
    }

    #[loom::events]
    impl Hero {
        #[event(read_only)]
        fn worth(&self) -> i64 {
            self.silver.get().parse().unwrap_or(0)
        }
    }
}

/// Has an upgrade that fails for the hero 3.
pub mod botched {
    use loom::prelude::*;

    guild!();

    #[loom::context(owner = Guild, placement = Apart, version = 2)]
    struct Hero {
        copper: Counter,
    }

    #[loom::events]
    impl Hero {
        #[upgrade(converts = ["silver"])]
        fn upgrade(&self, cx: &Cx<Self>, _from: u32) {
            assert!(cx.address().name() != "3", "no luck");
            cx.former::<Counter>("silver").take();
        }

        #[event(read_only)]
        fn worth(&self) -> i64 {
            self.copper.get()
        }
    }
}
