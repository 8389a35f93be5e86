//! The load: threads that each play some rooms, with no task, lock or timer for any one event.
//!
//! [`arrivals`] says when an event is due, [`players`] what it is, [`calls`] sees it through to its reply over
//! [`network`], and [`recorder`] files it. A [`worker`] joins them, and the [`Crew`] gives the workers their tasks.

mod arrivals;
mod calls;
mod decoder;
mod habits;
mod mirrors;
mod network;
mod players;
mod postmark;
mod recorder;
mod routes;
mod servers;
mod socket;
mod timing;
mod watch;
mod worker;

use std::hash::{BuildHasher, RandomState};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use anyhow::{Context, Result};
use emberfall_check::{Event, Focus, History, Time};
use loom_units::HashMap;
pub(crate) use recorder::Outage;
pub(crate) use socket::Dialer;

use crate::measure::{Absorb, Histogram, Tally};
use crate::meeting::{Meeting, Traveller};
use crate::plan::Plan;
use crate::scenario::Place;

/// How the clients behave.
pub(crate) struct Settings {
    pub addresses: Vec<String>,
    pub dialer: Dialer,
    /// How long calls gather before their frames leave.
    pub tick: Duration,
    /// How many events a player may have open. More are counted as unsent.
    pub max_open: u32,
    /// What is recorded for the checker, if anything.
    pub focus: Option<Focus>,
    /// The way to the other load machines, if they meet.
    pub meeting: Option<Meeting>,
}

/// Something that all threads do at once.
enum Task {
    Connect,
    Chores(Vec<Event>),
    /// Open the rooms, and spawn the players.
    Populate,
    /// Seat the players and the audience, with their subscriptions and mirrors.
    Seat,
    Play {
        start: Time,
    },
    AwaitOutputs {
        complete_to: Time,
    },
    HandInHistory,
    Finish,
}

/// What a task brought.
#[derive(Default)]
struct Yield {
    history: Vec<History>,
    tally: Tally,
}

/// News for a thread, at any time. Its queue is bounded by the number of players.
enum Notice {
    Traveller { player: u32, progress: calls::Progress, room: u32, link: Option<network::Carried> },
    Outage(Option<Arc<Outage>>),
    Restart { stream: usize, from_second: f64 },
}

/// What the threads share, and the way to reach them while they play.
pub(crate) struct Shared {
    plan: Arc<Plan>,
    settings: Settings,
    client_prefix: String,
    notices: Vec<Sender<Notice>>,
    recent: Mutex<Histogram>,
    /// A player has a client on each load machine. These are the ones whose players have gone to another.
    left_behind: Mutex<HashMap<u32, calls::Progress>>,
}

impl Shared {
    /// The latencies of the events that ended since the last call.
    pub(crate) fn take_recent(&self) -> Histogram {
        std::mem::take(&mut self.recent.lock().unwrap_or_else(PoisonError::into_inner))
    }

    pub(crate) fn set_outage(&self, outage: Option<Outage>) {
        let outage = outage.map(Arc::new);
        self.tell_all(|| Notice::Outage(outage.clone()));
    }

    /// Sets a stream's own clock to this second of its `rate`.
    pub(crate) fn restart_stream(&self, stream: usize, from_second: f64) {
        self.tell_all(|| Notice::Restart { stream, from_second });
    }

    pub(crate) fn meeting(&self) -> Option<&Meeting> {
        self.settings.meeting.as_ref()
    }

    /// Takes in a player from another load machine.
    pub(crate) fn welcome(&self, traveller: Traveller) {
        let known = self.left_behind.lock().unwrap_or_else(PoisonError::into_inner).remove(&traveller.player);
        self.pass_on(traveller, known.unwrap_or(calls::Progress::NEW), None);
    }

    /// Gives a player to the thread or the machine that plays its new room.
    fn pass_on(&self, traveller: Traveller, progress: calls::Progress, link: Option<network::Carried>) {
        let Traveller { player, room } = traveller;
        if let Some(thread) = self.plan.thread_for(player, room) {
            // A thread stops listening only when the run is over.
            let _ = self.notices[thread].send(Notice::Traveller { player, progress, room, link });
        } else if let Some(meeting) = self.meeting() {
            self.left_behind.lock().unwrap_or_else(PoisonError::into_inner).insert(player, progress);
            meeting.send_traveller(self.plan.part_of(room), traveller);
        }
    }

    fn tell_all(&self, notice: impl Fn() -> Notice) {
        self.notices.iter().for_each(|thread| _ = thread.send(notice()));
    }
}

/// The load threads. They end when this is dropped.
pub(crate) struct Crew {
    shared: Arc<Shared>,
    threads: Vec<(Sender<Task>, Receiver<Result<Yield>>)>,
}

impl Crew {
    /// Starts the threads, and sets up this machine's part of the world.
    pub(crate) fn set_up(plan: Arc<Plan>, settings: Settings) -> Result<Self> {
        let (notices, inboxes): (Vec<_>, Vec<_>) = (0..plan.threads).map(|_| channel()).unzip();
        let client_prefix = format!("{:06x}.", RandomState::new().hash_one(plan.part.index) >> 40);
        let shared = Arc::new(Shared {
            plan: plan.clone(),
            settings,
            client_prefix,
            notices,
            recent: Mutex::default(),
            left_behind: Mutex::default(),
        });
        let mut crew = Self { shared, threads: Vec::new() };
        for (thread, inbox) in inboxes.into_iter().enumerate() {
            let worker = worker::Worker::new(crew.shared.clone(), thread, inbox)?;
            let ((give, tasks), (done, results)) = (channel(), channel());
            std::thread::Builder::new().name(format!("load-{thread}")).spawn(move || worker.run(&tasks, &done))?;
            crew.threads.push((give, results));
        }
        crew.all(|| Task::Connect)?;
        let regions = (0..plan.regions).filter(|&region| plan.own_rooms(Place::Region(region)).next().is_some());
        let treasury = plan.scenario.world.treasury;
        crew.do_chores(regions.map(|region| Event::OpenRegion { region: region.into(), treasury }).collect())?;
        crew.all(|| Task::Populate)?;
        crew.all(|| Task::Seat)?;
        Ok(crew)
    }

    pub(crate) fn shared(&self) -> Arc<Shared> {
        self.shared.clone()
    }

    /// Plays the streams, and returns when every event has ended.
    pub(crate) fn play(&self, start: Time) -> Result<()> {
        self.all(|| Task::Play { start }).map(drop)
    }

    /// Has the subscribers wait for the outputs of the events answered by `complete_to`, which are the last that they record.
    pub(crate) fn await_outputs(&self, complete_to: Time) -> Result<()> {
        self.all(|| Task::AwaitOutputs { complete_to }).map(drop)
    }

    /// What has been recorded so far, if anything is.
    pub(crate) fn take_history(&self) -> Result<Option<History>> {
        let Some(mut history) = self.shared.settings.focus.clone().map(History::new) else { return Ok(None) };
        for piece in self.all(|| Task::HandInHistory)?.into_iter().flat_map(|handed| handed.history) {
            history.merge(piece);
        }
        Ok(Some(history))
    }

    /// Reads the final state, and hands over the rest of what was seen.
    pub(crate) fn finish(self, closing_reads: Vec<Event>, mut history: Option<&mut History>) -> Result<Tally> {
        self.do_chores(closing_reads)?;
        let mut tally = Tally::default();
        for finished in self.all(|| Task::Finish)? {
            tally.absorb(&finished.tally);
            if let Some(history) = &mut history {
                finished.history.into_iter().for_each(|piece| history.merge(piece));
            }
        }
        Ok(tally)
    }

    fn do_chores(&self, events: Vec<Event>) -> Result<()> {
        let each = events.len().div_ceil(self.threads.len());
        let mut events = events.into_iter();
        self.all(|| Task::Chores(events.by_ref().take(each).collect())).map(drop)
    }

    fn all(&self, mut task: impl FnMut() -> Task) -> Result<Vec<Yield>> {
        self.threads.iter().for_each(|(tasks, _)| _ = tasks.send(task()));
        self.threads.iter().map(|(_, results)| results.recv().context("a load thread died")?).collect()
    }
}
