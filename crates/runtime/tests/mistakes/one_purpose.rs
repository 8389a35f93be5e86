use loom::prelude::*;

#[loom::context]
struct Town {}

#[loom::events]
impl Town {
    #[on_rejected]
    fn note(&self) {}

    #[on_rejected]
    fn refund(&self) {}
}

#[loom::context(owner = Town)]
struct Tavern {
    here: Presence,
}

#[loom::events(with = [bans])]
impl Tavern {
    #[on_join(allow = true)]
    fn greet(&self) {}
}

#[loom::context(owner = Town)]
struct Inn {
    here: Presence,
}

#[loom::events]
impl Inn {
    #[on_join(allow = true)]
    fn greet(&self) {}

    #[on_join(allow = true)]
    fn count(&self) {}

    #[internal]
    fn pay(&self) {}
}

#[loom::context(owner = Town)]
struct Hall {
    here: Presence,
}

#[loom::events(with = [bans, books])]
impl Hall {}

#[loom::context(owner = Town)]
struct Bank {}

#[loom::events(with = [books])]
impl Bank {
    #[on_rejected(Inn::pay)]
    fn note(&self) {}
}

mod bans {
    #[loom::events]
    impl super::Tavern {
        #[on_join(allow = true)]
        fn keep_out(&self) {}
    }

    #[loom::events]
    impl super::Hall {
        #[on_leave]
        fn see_off(&self) {}
    }
}

mod books {
    #[loom::events]
    impl super::Hall {
        #[on_leave]
        fn settle(&self) {}
    }

    #[loom::events]
    impl super::Bank {
        #[on_rejected(crate::Inn::pay)]
        fn refund(&self) {}
    }
}

fn main() {}
