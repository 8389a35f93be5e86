#[loom::context]
struct World {}

#[loom::events]
impl World {}

mod trade {
    #[loom::events]
    impl super::World {
        #[on_rejected]
        fn any_rejection(&self) {}
    }
}

fn main() {}
