struct Skin {}

#[loom::context]
struct World {}

#[loom::events]
impl World {
    #[event]
    fn wear(&self, _skin: Skin) {}

    #[internal]
    fn keep(&self, _skins: &[Skin]) {}

    #[event]
    fn draw(&self) -> Skin {
        Skin {}
    }
}

fn main() {}
