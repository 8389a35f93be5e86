fn main() {
    let _ = loom::name!("no spaces");
}
