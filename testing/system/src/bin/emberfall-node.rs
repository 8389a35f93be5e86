//! Runs Emberfall without its scenario runner. Cargo gives a package's tests only that package's own binaries.

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> std::process::ExitCode {
    loom::main::<emberfall::World>()
}
