use loom::prelude::*;

#[loom::data]
struct Order {
    count: u32,
}

#[loom::task]
async fn charge(_: &Task, coins: u32) -> Result<u32, Retry> {
    Ok(coins)
}

#[loom::context]
struct World {
    here: Presence,
}

#[loom::events]
impl World {
    #[event]
    fn own_default(&self, #[default(5)] _count: u32) {}

    #[event]
    fn whole_default(
        &self,
        #[args]
        #[default]
        _order: Order,
    ) {
    }

    #[event]
    fn marked_cx(&self, #[default] _cx: &Cx) {}

    #[on_finished(charge)]
    fn marked_result(&self, #[default] _coins: u32) {}

    #[upgrade]
    fn marked_version(&self, #[args] _from: u32) {}

    #[internal(allow = true)]
    fn allowed(&self) {}

    #[on_join(guard = true)]
    fn guarded(&self) {}

    #[on_leave]
    fn mistyped(&self, visit: Name, why: String) {
        drop((visit, why));
    }
}

#[loom::context(findable = true)]
struct FindableRoot {}

#[loom::context(placement = Apart)]
struct PlacedRoot {}

#[loom::context]
struct GroupedRoot {
    #[groups(|team: &u32| [Group::of(team)])]
    team: Value<u32>,
}

#[loom::refusal]
enum Refusal {
    Taken {
        #[visible(to = target)]
        #[visible]
        by: Name,
    },
}

#[loom::task(name = "loom.feed")]
async fn like_looms(_: &Task, _: ()) -> Result<(), Retry> {
    Ok(())
}

#[loom::task(name = "^x")]
async fn like_an_owners_call(_: &Task, _: ()) -> Result<(), Retry> {
    Ok(())
}

fn main() {}
