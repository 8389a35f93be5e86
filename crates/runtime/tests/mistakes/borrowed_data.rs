#[loom::refusal]
enum Refusal {
    /// Not while {why}.
    Busy { why: &'static str },
}

fn main() {}
