//! An application in two builds, of which only one gives its event a home.

macro_rules! contexts {
    () => {
        use loom::prelude::*;

        #[loom::context]
        pub(crate) struct Crown {
            farms: Children<Farm>,
        }

        #[loom::context(owner = Crown)]
        pub(crate) struct Farm {
            grants: Counter,
        }

        #[loom::events]
        impl Farm {
            #[internal]
            fn count_grant(&self) -> i64 {
                self.grants.add(1);
                self.grants.get()
            }
        }
    };
}

pub(crate) mod homeless {
    contexts!();

    #[loom::events]
    impl Crown {
        #[event]
        fn settle(&self, farm: Name) {
            self.farms.create(&farm);
        }

        #[event]
        fn grant(&self, cx: &Cx<Self>, farm: Address<Farm>) -> i64 {
            cx.owned(&farm).unwrap().count_grant()
        }
    }
}

pub(crate) mod homed {
    contexts!();

    #[loom::events]
    impl Crown {
        #[event]
        fn settle(&self, farm: Name) {
            self.farms.create(&farm);
        }

        #[event(home = farm)]
        fn grant(cx: &Cx<Self>, farm: Address<Farm>) -> i64 {
            cx.owned(&farm).unwrap().count_grant()
        }
    }
}
