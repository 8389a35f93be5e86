//! Runs the application that has a handler for each thing that a node must withstand.

fn main() -> std::process::ExitCode {
    loom::main::<loom_test_apps::unruly::Yard>()
}
