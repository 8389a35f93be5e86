//! An application with a handler for each thing that a node must withstand.

use loom::prelude::*;

#[loom::refusal]
enum Refusal {
    /// The yard says no.
    No,
}

/// The root.
#[loom::context(subscribe = true)]
pub struct Yard {
    count: Counter,
    noise: Outputs<String>,
    vaults: Children<Vault>,
    visits: Counter,
    #[visible(to = |levels: &u64| [loom::Group::of(read_sign(*levels))])]
    signs: Map<u32, u64>,
}

fn recurse(levels: u64) -> u64 {
    let frame = std::hint::black_box([levels; 32]);
    if levels == 0 { 0 } else { std::hint::black_box(recurse(levels - 1)) ^ frame[7] }
}

fn read_sign(levels: u64) -> u64 {
    while std::hint::black_box(levels) == u64::MAX {
        std::thread::park();
    }
    recurse(levels)
}

fn take_memory(mib: u32) -> Vec<Vec<u8>> {
    let take_one = |_| {
        std::thread::sleep(std::time::Duration::from_millis(10));
        vec![1_u8; 1 << 20]
    };
    std::hint::black_box(Vec::from_iter((0..mib).map(take_one)))
}

#[loom::task]
async fn dig(_task: &Task, levels: u64) -> Result<u64, Retry> {
    Ok(recurse(levels))
}

#[loom::task(concurrency = 4, timeout = "200ms", backoff = "100ms", deadline = "3s")]
async fn block(_task: &Task, ms: u64) -> Result<(), Retry> {
    std::thread::sleep(std::time::Duration::from_millis(ms));
    Ok(())
}

/// Has no access rules, so players can do nothing with it.
#[loom::context(owner = Yard)]
struct Vault {
    secrets: Outputs<String>,
    hoard: Value<String>,
}

#[loom::events]
impl Yard {
    /// Counts one more.
    #[event(allow = true)]
    fn count(&self) -> i64 {
        self.add_one()
    }

    /// Says who called.
    #[event(read_only, allow = true)]
    fn whoami(&self, cx: &Cx<Self>) -> String {
        cx.caller().subject.into()
    }

    /// The caller's claim of this name, as the vault `a` sees it. Only players of the gold tier may ask.
    #[event(read_only, allow = caller.claim("tier") == "gold")]
    fn claim(&self, name: String) -> Option<String> {
        self.vaults.get("a").map(|vault| vault.read_claim(name))
    }

    /// Returns a result of this size.
    #[event(read_only, allow = true)]
    fn answer(&self, bytes: u32) -> String {
        "a".repeat(bytes as usize)
    }

    /// Prints so many lines of a kilobyte to each of standard output and standard error.
    #[event(read_only)]
    fn chatter(&self, lines: u32) {
        for _ in 0..lines {
            println!("{:-<1000}", "chatter");
            eprintln!("{:-<1000}", "chatter");
        }
    }

    /// Emits an output of this size.
    #[event]
    fn shout(&self, bytes: u32) {
        self.noise.emit("a".repeat(bytes as usize));
    }

    /// Creates a vault.
    #[event]
    fn build(&self, name: Name) {
        self.vaults.get_or_create(&name);
    }

    /// Creates a vault that holds so many bytes.
    #[event]
    fn fill(&self, name: Name, bytes: u32) {
        self.vaults.get_or_create(&name).hoard(bytes);
    }

    /// The same, with bytes that don't compress.
    #[event]
    fn stuff(&self, name: Name, bytes: u32, seed: u32) {
        self.vaults.get_or_create(&name).hoard_noise(bytes, seed);
    }

    /// How many bytes a vault holds.
    #[event(read_only)]
    fn weigh(&self, name: Name) -> u32 {
        self.vaults.get(&name).map_or(0, |vault| vault.weight())
    }

    /// Empties a vault, if it exists, and counts the visit.
    #[event]
    fn visit(&self, name: Name) {
        if let Some(vault) = self.vaults.get(&name) {
            vault.hoard(0);
        }
        self.visits.add(1);
    }

    /// Sets a timer for a visit.
    #[event]
    fn visit_later(&self, cx: &Cx<Self>, name: Name, ms: u64) {
        cx.timer(&name).after(std::time::Duration::from_millis(ms)).visit(name.clone());
    }

    /// Sets so many timers for visits tomorrow.
    #[event]
    fn plan_visits(&self, cx: &Cx<Self>, count: u64) {
        (0..count).for_each(|number| {
            cx.timer(&Name::from(number)).after(std::time::Duration::from_secs(86_400)).visit(Name::from(number))
        });
    }

    /// Says how many visits there have been.
    #[event(read_only)]
    fn visits(&self) -> i64 {
        self.visits.get()
    }

    /// Counts, and then computes for ever.
    #[event]
    fn spin(&self) {
        self.add_one();
        loop {
            std::hint::spin_loop();
        }
    }

    /// Counts, and then refuses.
    #[event]
    fn refuse(&self) -> Result<(), Refusal> {
        self.add_one();
        Err(Refusal::No)
    }

    /// Counts, and then panics.
    #[event]
    fn explode(&self) {
        panic!("boom at {}", self.add_one());
    }

    /// Has an access rule that panics for a player, unless the number is small.
    #[event(allow = [true, false][number as usize])]
    fn pick(&self, number: u32) -> u32 {
        number
    }

    /// Cuts a player's text after one byte in its access rule, and after two here. Each panics within a character.
    #[event(allow = !text[..1].is_empty())]
    fn abbreviate(&self, text: String) -> String {
        text[..2].into()
    }

    /// Recurses so deep, for any player.
    #[event(allow = true)]
    fn plunge(&self, levels: u64) -> u64 {
        recurse(levels)
    }

    /// Takes this long.
    #[event]
    fn dawdle(&self, ms: u64) {
        std::thread::sleep(std::time::Duration::from_millis(ms));
    }

    /// Computes for ten million dependent divisions, which no processor does in under 10 ms.
    #[event(allow = true)]
    fn ponder(&self) -> u64 {
        let mut number = 1;
        for _ in 0..10_000_000 {
            number = u64::MAX / std::hint::black_box(number | 1);
        }
        number
    }

    /// Counts, and then never returns.
    #[event]
    fn hang(&self) {
        self.add_one();
        loop {
            std::thread::park();
        }
    }

    /// Counts, and then recurses so deep.
    #[event]
    fn descend(&self, levels: u64) -> u64 {
        self.add_one();
        recurse(levels)
    }

    /// Recurses so deep while it writes to standard error, where the node's log goes.
    #[event]
    fn descend_aloud(&self, levels: u64) -> u64 {
        let _stderr = std::io::stderr().lock();
        recurse(levels)
    }

    /// Has an access rule that recurses so deep for a player.
    #[event(allow = recurse(levels) == 0)]
    fn petition(&self, levels: u64) -> u64 {
        levels
    }

    /// Takes a player's gateway so long to admit, as a very large call does to read.
    #[event(allow = { std::thread::sleep(std::time::Duration::from_millis(ms)); true })]
    fn drone(&self, ms: u64) -> u64 {
        ms
    }

    /// Never returns, while it writes to standard error.
    #[event]
    fn hang_aloud(&self) {
        let _stderr = std::io::stderr().lock();
        self.hang();
    }

    /// Sets a timer that recurses so deep.
    #[event]
    fn descend_later(&self, cx: &Cx<Self>, levels: u64) {
        cx.timer("descent").after(std::time::Duration::from_secs(1)).descend(levels);
    }

    /// Sets a timer that never returns.
    #[event]
    fn hang_later(&self, cx: &Cx<Self>) {
        cx.timer("hang").after(std::time::Duration::from_secs(1)).hang();
    }

    /// Puts up a sign whose view recurses so deep, or sleeps for ever at the largest number.
    #[event]
    fn put_up_sign(&self, levels: u64) {
        self.signs.insert(&1, levels);
    }

    /// Takes 100 MiB of memory a second, until it has so many.
    #[event]
    fn graze(&self, mib: u32) {
        take_memory(mib);
    }

    /// The same, and then has its process killed.
    #[event]
    fn gorge(&self, mib: u32) {
        let _taken = take_memory(mib);
        self.perish();
    }

    /// Has its process killed, as the kernel does when a handler fills the machine's memory.
    #[event]
    fn perish(&self) {
        let _never_ends = std::process::Command::new("sh").args(["-c", "kill -KILL $PPID"]).status();
    }

    /// Waits for a thread of its own, which aborts.
    #[event]
    fn abort_elsewhere(&self) {
        let _never_ends = std::thread::spawn(|| std::process::abort()).join();
    }

    /// Counts, also as a visit, and then asks for so much memory.
    #[event]
    fn allocate(&self, bytes: u64) -> usize {
        self.add_one();
        self.visits.add(1);
        std::hint::black_box(Vec::<u8>::with_capacity(bytes as usize)).capacity()
    }

    /// Sets a timer that asks for so much memory.
    #[event]
    fn allocate_later(&self, cx: &Cx<Self>, bytes: u64) {
        cx.timer("allocation").after(std::time::Duration::from_secs(1)).allocate(bytes);
    }

    /// Starts a task that recurses so deep, and counts a visit when it has finished.
    #[event]
    fn start_digging(&self, cx: &Cx<Self>, levels: u64) {
        cx.start::<dig>(levels);
    }

    /// Starts a task that blocks its thread for so long.
    #[event]
    fn start_blocking(&self, cx: &Cx<Self>, ms: u64) {
        cx.start::<block>(ms);
    }

    #[on_finished(dig)]
    fn dug(&self, _levels: u64, _found: u64) {
        self.visits.add(1);
    }

    #[on_finished(block)]
    fn blocked(&self, _ms: u64, _nothing: ()) {}

    #[internal]
    fn add_one(&self) -> i64 {
        self.count.add(1);
        self.count.get()
    }
}

#[loom::events]
impl Vault {
    /// Tells the vault's subscribers a secret.
    #[event]
    fn tell(&self, secret: String) {
        self.secrets.emit(secret);
    }

    #[internal]
    fn hoard(&self, bytes: u32) {
        self.hoard.set("a".repeat(bytes as usize));
    }

    #[internal]
    fn hoard_noise(&self, bytes: u32, seed: u32) {
        let mut state = u64::from(seed);
        let noise = (0..bytes).map(|_| {
            state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            char::from(b'0' + (state >> 58) as u8)
        });
        self.hoard.set(noise.collect::<String>());
    }

    #[internal]
    fn read_claim(&self, cx: &Cx<Self>, name: String) -> String {
        cx.caller().claim(&name).to_string()
    }

    #[internal]
    fn weight(&self) -> u32 {
        self.hoard.get().len() as u32
    }
}
