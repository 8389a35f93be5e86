//! Riders who travel from camp to camp, alone or with their wagons, while letters are sent to where they once were.

use loom::prelude::*;

/// Why the caravan says no.
#[loom::refusal]
pub enum Refusal {
    /// There is no such camp, wagon or rider.
    Missing,
    /// That name is taken.
    Taken,
    /// The rider is asleep.
    Asleep,
    /// The sender won't have its letter back.
    Unwanted,
}

/// What a letter's sender does if it is rejected.
#[loom::data]
#[derive(Copy, Eq)]
pub enum Fallback {
    /// It takes the letter back.
    TakeBack,
    /// Its `#[on_rejected]` method fails.
    Fail,
    /// It has no such method.
    Nothing,
}

/// What a follow-up carries.
#[loom::data]
pub struct Letter {
    /// Unique to the letter.
    pub id: u64,
    /// The address to which it was sent.
    pub to: Address<Rider>,
    /// What happens if it is rejected.
    pub fallback: Fallback,
}

/// All that one rider knows. Each list has its oldest entry first.
#[loom::data]
#[derive(Default)]
pub struct Diary {
    /// The addresses that the rider has had.
    pub visited: Vec<Address<Rider>>,
    /// The letters that it has sent, each with the place in `visited` from which it did.
    pub sent: Vec<(usize, Letter)>,
    /// The ids of the letters that it has got.
    pub received: Vec<u64>,
    /// The ids of the letters that it has taken back, each with the [reason] for its rejection.
    pub returned: Vec<(u64, String)>,
}

/// The code of a rejection, or `in_doubt` for that of a letter whose receiver was not known in time.
pub fn reason<'a>(code: &'a str, message: &str) -> &'a str {
    if message.contains("could not be asked at the sending") { "in_doubt" } else { code }
}

/// The root.
#[loom::context]
pub struct Caravan {
    camps: Children<Camp>,
}

/// Owns wagons.
#[loom::context(owner = Caravan, placement = Apart)]
pub struct Camp {
    wagons: Children<Wagon>,
}

/// Owns riders.
#[loom::context(owner = Camp)]
pub struct Wagon {
    riders: Children<Rider>,
}

/// Sends and receives letters.
#[loom::context(owner = Wagon)]
pub struct Rider {
    diary: Value<Diary>,
    asleep: Value<bool>,
    verses: Outputs<u64>,
}

#[loom::events]
impl Caravan {
    /// Creates a rider, and its camp and its wagon if they are missing.
    #[event]
    pub fn join(&self, camp: Name, wagon: Name, rider: Name) {
        self.camps.get_or_create(&camp).join(&wagon, &rider);
    }

    /// Deletes a camp, with all that is in it.
    #[event]
    pub fn strike(&self, camp: Name) {
        self.camps.delete(&camp);
    }

    /// Takes a wagon to another camp.
    #[event(home = from)]
    pub fn drive(cx: &Cx<Self>, wagon: Name, from: Address<Camp>, to: Address<Camp>) -> Result<(), Refusal> {
        let parcel = cx.owned(&from).ok_or(Refusal::Missing)?.depart(&wagon, &to)?;
        cx.owned(&to).ok_or(Refusal::Missing)?.admit(parcel)
    }

    /// Takes a rider to another wagon.
    #[event(home = from)]
    pub fn hop(cx: &Cx<Self>, rider: Name, from: Address<Wagon>, to: Address<Wagon>) -> Result<(), Refusal> {
        let parcel = cx.owned(&from).ok_or(Refusal::Missing)?.alight(&rider, &to)?;
        cx.owned(&to).ok_or(Refusal::Missing)?.board(parcel)
    }

    /// Reads every rider's diary.
    #[event(read_only)]
    pub fn diaries(&self) -> Vec<Diary> {
        self.camps.at_once(|camp| camp.diaries()).concat()
    }
}

#[loom::events]
impl Camp {
    #[internal]
    fn join(&self, wagon: &Name, rider: &Name) {
        self.wagons.get_or_create(wagon).join(rider);
    }

    #[internal]
    fn depart(&self, wagon: &Name, to: &Address<Self>) -> Result<Parcel<Wagon>, Refusal> {
        self.wagons.detach(wagon, to).ok_or(Refusal::Missing)
    }

    #[internal]
    fn admit(&self, wagon: Parcel<Wagon>) -> Result<(), Refusal> {
        self.wagons.attach(wagon).map_err(|_| Refusal::Taken)?.arrive();
        Ok(())
    }

    #[internal]
    fn diaries(&self) -> Vec<Diary> {
        self.wagons.at_once(|wagon| wagon.diaries()).concat()
    }
}

#[loom::events]
impl Wagon {
    #[internal]
    fn join(&self, rider: &Name) {
        self.riders.get_or_create(rider).arrive();
    }

    #[internal]
    fn arrive(&self) {
        self.riders.at_once(|rider| rider.arrive());
    }

    #[internal]
    fn alight(&self, rider: &Name, to: &Address<Self>) -> Result<Parcel<Rider>, Refusal> {
        self.riders.detach(rider, to).ok_or(Refusal::Missing)
    }

    #[internal]
    fn board(&self, rider: Parcel<Rider>) -> Result<(), Refusal> {
        self.riders.attach(rider).map_err(|_| Refusal::Taken)?.arrive();
        Ok(())
    }

    #[internal]
    fn diaries(&self) -> Vec<Diary> {
        self.riders.at_once(|rider| rider.diary())
    }
}

#[loom::events]
impl Rider {
    /// Sends `count` letters, whose ids start at `first`.
    #[event]
    pub fn write(&self, cx: &Cx<Self>, to: Address<Self>, first: u64, count: u64, fallback: Fallback) {
        let mut diary = self.diary.get();
        for id in first..first + count {
            let letter = Letter { id, to: to.clone(), fallback };
            diary.sent.push((diary.visited.len() - 1, letter.clone()));
            match fallback {
                Fallback::Nothing => cx.send(&to).receive_for_good(letter),
                Fallback::TakeBack | Fallback::Fail => cx.send(&to).receive(letter),
            }
        }
        self.diary.set(diary);
    }

    /// A rider rejects letters while it is asleep.
    #[event]
    pub fn rest(&self, asleep: bool) {
        self.asleep.set(asleep);
    }

    /// Emits a verse, and returns it with so many bytes of padding. Anyone may call this.
    #[event(allow = true)]
    pub fn sing(&self, verse: u64, bytes: u32) -> (u64, String) {
        self.verses.emit(verse);
        (verse, "a".repeat(bytes as usize))
    }

    /// Sets a timer that fires at once, and is rejected.
    #[event]
    pub fn oversleep(&self, cx: &Cx<Self>) {
        cx.timer("alarm").at(0).alarm();
    }

    /// Reads the diary.
    #[event(read_only)]
    pub fn diary(&self) -> Diary {
        self.diary.get()
    }

    #[internal]
    fn alarm(&self) -> Result<(), Refusal> {
        Err(Refusal::Asleep)
    }

    #[internal]
    fn arrive(&self, cx: &Cx<Self>) {
        self.diary.update(|diary| diary.visited.push(cx.address()));
    }

    #[internal]
    fn receive(&self, letter: Letter) -> Result<(), Refusal> {
        self.diary.update(|diary| diary.received.push(letter.id));
        if self.asleep.get() { Err(Refusal::Asleep) } else { Ok(()) }
    }

    #[internal]
    fn receive_for_good(&self, letter: Letter) -> Result<(), Refusal> {
        self.receive(letter)
    }

    #[on_rejected(Rider::receive)]
    fn take_back(&self, undelivered: &Undelivered, letter: Letter) -> Result<(), Refusal> {
        let why = reason(&undelivered.rejection().code, &undelivered.rejection().message);
        self.diary.update(|diary| diary.returned.push((letter.id, why.to_owned())));
        if letter.fallback == Fallback::Fail { Err(Refusal::Unwanted) } else { Ok(()) }
    }
}
