use loom::prelude::*;

#[loom::task]
fn blocking(_: &Task, _: u32) -> Result<(), Retry> {
    Ok(())
}

#[loom::task(timeout = "soon")]
async fn vague(_: &Task, _: u32) -> Result<(), Retry> {
    Ok(())
}

#[loom::task]
async fn charge(_: &Task, cents: u32) -> Result<u32, Retry> {
    Ok(cents)
}

#[loom::context]
struct Shop {}

#[loom::events]
impl Shop {
    #[event]
    fn buy(&self, cx: &Cx<Self>) {
        cx.start::<charge>(5);
    }
}

fn main() {}
