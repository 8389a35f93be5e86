#[loom::context]
struct World {}

#[loom::events]
impl World {
    #[event]
    fn fail(&self) -> Result<(), String> {
        Err("no".into())
    }
}

fn main() {}
