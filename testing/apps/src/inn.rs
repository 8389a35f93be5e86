//! Lodgers who all have one name, so that each address is taken again as soon as it is left. Only their serial numbers tell them apart.

use std::time::Duration;

use loom::prelude::*;

/// Why a lodger says no.
#[loom::refusal]
pub enum Refusal {
    /// Three divides the letter's id.
    Unwanted,
}

/// What a follow-up carries.
#[loom::data]
pub struct Letter {
    /// That of the event which sent it.
    pub id: u64,
    /// The serial number of its sender.
    pub sender: u64,
    /// How many letters that had sent before.
    pub count: usize,
    /// The chamber to which it was sent.
    pub to: u64,
    /// The serial number of the lodger who was there then.
    pub meant_for: u64,
}

/// All that one lodger knows. Each list has its oldest entry first.
#[loom::data]
#[derive(Default)]
pub struct Diary {
    /// The id of the event that created it.
    pub serial: u64,
    /// The chambers that it has had, each with the id of the event that took it there.
    pub stays: Vec<(u64, u64)>,
    /// The ids of the letters that it has sent.
    pub sent: Vec<u64>,
    /// The letters that it has got.
    pub received: Vec<Letter>,
    /// The letters that it has taken back.
    pub returned: Vec<Letter>,
    /// The serial numbers of those who set the timers and started the tasks that it has heard of.
    pub echoes: Vec<u64>,
}

/// Stands for a call to the outside.
#[loom::task(timeout = "300ms", backoff = "40ms", deadline = "1s")]
pub async fn errand(_task: &Task, serial: u64) -> Result<u64, Retry> {
    Ok(serial)
}

/// The root.
#[loom::context]
pub struct Inn {
    chambers: Children<Chamber>,
}

/// Always has one lodger and one candle.
#[loom::context(owner = Inn, placement = Apart)]
pub struct Chamber {
    lodgers: Children<Lodger>,
    candles: Children<Candle>,
    /// Those of the lodgers who were deleted here.
    left_behind: Value<Vec<Diary>>,
}

/// Sends and receives letters.
#[loom::context(owner = Chamber)]
pub struct Lodger {
    diary: Value<Diary>,
    here: Presence,
    #[viewers(|(): &()| [])]
    friends: Map<Name, ()>,
}

/// Has itself deleted.
#[loom::context(owner = Chamber)]
pub struct Candle {}

fn chamber(number: u64) -> Address<Chamber> {
    Address::<Inn>::root().child(&number.into())
}

#[loom::events]
impl Inn {
    /// Creates a chamber, whose number is also its first lodger's.
    #[event]
    pub fn open(&self, id: u64) {
        self.chambers.get_or_create(&id.into()).furnish(id, id);
    }

    /// Has one lodger write to another, if `post` names their chambers. Then, if `turn` names two, the lodger of the first takes
    /// the place of the second's, who is deleted, and a new one comes to the first.
    #[event]
    pub fn act(&self, id: u64, post: Option<(u64, u64)>, turn: Option<(u64, u64)>) {
        let at = |number: u64| self.chambers.get_or_create(&number.into());
        if let Some((from, to)) = post {
            at(from).post(id, to, at(to).serial());
        }
        if let Some((from, to)) = turn {
            at(to).take_in(at(from).turn_out(to), to, id);
            at(from).furnish(from, id);
        }
    }

    /// Has one lodger write to another, and only then looks who that is.
    #[event]
    pub fn post_and_look(&self, id: u64, from: u64, to: u64) -> u64 {
        self.chambers.get_or_create(&from.into()).post(id, to, id);
        self.chambers.get_or_create(&to.into()).serial()
    }

    /// Reads the diaries of the lodgers who are there, and those of the deleted.
    #[event(read_only)]
    pub fn diaries(&self) -> (Vec<Diary>, Vec<Diary>) {
        let (living, deleted): (_, Vec<_>) = self.chambers.at_once(|chamber| chamber.diaries()).into_iter().unzip();
        (living, deleted.concat())
    }
}

impl Chamber {
    fn lodger(&self) -> Ref<Lodger> {
        self.lodgers.get("x").expect("a chamber is never empty")
    }
}

#[loom::events]
impl Chamber {
    /// Has the candle ask to be deleted, and replaces it. False if there was none.
    #[event]
    pub fn relight(&self) -> bool {
        self.candles.get("x").inspect(|candle| candle.gutter());
        let was_lit = self.candles.delete("x");
        self.candles.create(&loom::name!("x"));
        was_lit
    }

    #[internal]
    fn furnish(&self, number: u64, id: u64) {
        self.lodgers.get_or_create(&loom::name!("x")).settle(number, id);
        self.candles.get_or_create(&loom::name!("x"));
    }

    #[internal]
    fn serial(&self) -> u64 {
        self.lodger().serial()
    }

    /// Has its lodger write to the one in another chamber.
    #[event]
    pub fn post(&self, id: u64, to: u64, meant_for: u64) {
        self.lodger().write(id, to, meant_for);
    }

    #[internal]
    fn turn_out(&self, to: u64) -> Parcel<Lodger> {
        self.lodgers.detach(&loom::name!("x"), &chamber(to)).expect("a chamber is never empty")
    }

    #[internal]
    fn take_in(&self, lodger: Parcel<Lodger>, number: u64, id: u64) {
        let diary = self.lodger().diary();
        self.left_behind.update(|diaries| diaries.push(diary));
        self.lodgers.delete("x");
        self.lodgers.attach(lodger).ok().expect("its name has just been freed").settle(number, id);
    }

    #[internal]
    fn diaries(&self) -> (Diary, Vec<Diary>) {
        (self.lodger().diary(), self.left_behind.get())
    }
}

#[loom::events]
impl Lodger {
    /// Gives a player a seat, or takes it away.
    #[event]
    pub fn befriend(&self, player: Name, is_friend: bool) {
        if is_friend {
            self.friends.insert(&player, ())
        } else {
            self.friends.remove(&player)
        };
    }

    /// How many visits it has.
    #[event(read_only)]
    pub fn visitors(&self) -> usize {
        self.here.len()
    }

    #[on_join(allow = true, grace = "2s")]
    fn greet(&self) {}

    #[internal]
    fn serial(&self) -> u64 {
        self.diary.get().serial
    }

    #[internal]
    fn diary(&self) -> Diary {
        self.diary.get()
    }

    #[internal]
    fn settle(&self, cx: &Cx<Self>, chamber: u64, id: u64) {
        let mut diary = self.diary.get();
        if diary.stays.is_empty() {
            diary.serial = id;
            cx.timer("alarm").after(Duration::ZERO).wake(id);
            cx.start::<errand>(id);
        }
        diary.stays.push((chamber, id));
        self.diary.set(diary);
    }

    /// It fails until the lodger has changed owner, and so becomes a dead letter.
    #[internal]
    fn wake(&self, serial: u64) {
        let diary = self.diary.get();
        if diary.serial == serial && diary.stays.len() == 1 {
            std::panic::resume_unwind(Box::new("it is too early"));
        }
        self.diary.update(|diary| diary.echoes.push(serial));
    }

    #[on_finished(errand)]
    fn thank(&self, serial: u64, _result: u64) {
        self.diary.update(|diary| diary.echoes.push(serial));
    }

    #[internal]
    fn write(&self, cx: &Cx, id: u64, to: u64, meant_for: u64) {
        let mut diary = self.diary.get();
        let letter = Letter { id, sender: diary.serial, count: diary.sent.len(), to, meant_for };
        cx.send(&chamber(to).child::<Self>(&loom::name!("x"))).receive(letter);
        diary.sent.push(id);
        self.diary.set(diary);
    }

    #[internal]
    fn receive(&self, letter: Letter) -> Result<(), Refusal> {
        if letter.id.is_multiple_of(3) {
            return Err(Refusal::Unwanted);
        }
        self.diary.update(|diary| diary.received.push(letter));
        Ok(())
    }

    #[on_rejected(Lodger::receive)]
    fn take_back(&self, _undelivered: &Undelivered, letter: Letter) {
        self.diary.update(|diary| diary.returned.push(letter));
    }
}

#[loom::events]
impl Candle {
    #[internal]
    fn gutter(&self, cx: &Cx<Self>) {
        cx.delete_self_if().is_spent();
    }

    #[internal]
    fn is_spent(&self) -> bool {
        true
    }
}
