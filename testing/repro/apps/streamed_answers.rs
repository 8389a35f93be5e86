//! Tasks that only wait, as for an answer that comes in parts. None of them ever blocks its thread.

use std::time::Duration;

use loom::prelude::*;

#[loom::context]
struct World {
    fetched: Counter,
}

#[loom::data]
struct Answer {
    parts: u32,
    ms_for_each: u64,
}

#[loom::task(concurrency = 256)]
async fn fetch(_task: &Task, answer: Answer) -> Result<(), Retry> {
    for _ in 0..answer.parts {
        tokio::time::sleep(Duration::from_millis(answer.ms_for_each)).await;
    }
    Ok(())
}

#[loom::events]
impl World {
    #[event]
    fn fetch_all(&self, cx: &Cx<Self>, tasks: u32, answer: Answer) {
        for _ in 0..tasks {
            cx.start::<fetch>(answer.clone());
        }
    }

    #[on_finished(fetch)]
    fn count(&self, _result: ()) {
        self.fetched.add(1);
    }

    #[query]
    fn fetched(&self) -> i64 {
        self.fetched.get()
    }
}

fn main() -> std::process::ExitCode {
    loom::main::<World>()
}
