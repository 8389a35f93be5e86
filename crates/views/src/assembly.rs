//! Finds the parts of one view, and publishes them all at one stamp.
//!
//! Each part can be brought to any clock from its latest copy to its watermark, and for all that time its shard owned just
//! that part. So if every hole of every part is the top of another, and one clock is in the range of them all, they make up
//! the view as it was then. A part whose watermark lags is asked to raise its clock.
//!
//! Once such a clock is found, a *round* takes in what the parts have brought until then, renders that and publishes it. It goes
//! in slices and needs the streams no more, so whatever befalls them meanwhile, it ends.
//!
//! A view is *screened* while it is wanted only by players whom the rule does not let in. Only their own cells of the viewers'
//! map are copied then, so one who has no seat causes no work that grows with the view.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use loom_layout::layout::{Key, identity_of};
use loom_layout::message::Multicast;
use loom_layout::message::view_stream::{News, ViewAsk, ViewFeed, Wish};
use loom_protocol::{CallError, ErrorCode, Path, Stamp};
use loom_units::{HashSet, Moment, NodeId, Random, ShardId};

use super::cache::{ViewCache, Viewer, forbidden};
use super::contents::Contents;
use super::deferred_drop::DeferredDrop;
use super::departures::Departures;
use super::effort::Effort;
use super::part::Part;
use super::render::{Renderer, Rendering};
use super::spec::Views;

/// The least time between two publications. It is a little under the shards' period, so that the two waits don't add up.
const PERIOD: Duration = Duration::from_millis(20);
/// The wait before a new stream, after a shard has turned one down.
const PAUSE: Duration = Duration::from_millis(5);
/// The most that a view's cells may take, hidden ones included.
const MAX_VIEW_BYTES: usize = 128 << 20;
/// The most requests that one turn sends. For each so many parts, their clocks are raised one period less often.
const TURN_ASKS: usize = 1000;
/// So many parts are looked over in the time that an entry takes to render.
const PARTS_PER_ENTRY: usize = 8;

/// Which of the contexts that have lived at a path a mirror shows.
#[derive(Clone, Copy)]
pub struct Resident {
    /// The number of its stay at the path. A mirror that has begun ends with that stay.
    pub incarnation: u64,
    /// It keeps this wherever it goes, so a client names it to resume a mirror, or to follow it.
    pub identity: u64,
}

/// What a view's latest publication found.
enum Standing {
    /// This context is at the path, which those others have left.
    Exists(Resident, Arc<Departures>),
    /// No context is.
    Missing(Arc<Departures>),
    /// The view is larger than a gateway keeps. This is final.
    TooLarge,
    /// A newer build has upgraded some of the state, so this one can't show it.
    TooNew,
    /// This build can't read some value, so the view would lack it. This is final.
    Unreadable,
    /// It was screened, and nobody had a seat. It has the identity of the context, if there is one.
    Unseated(Option<u64>, Arc<Departures>),
}

/// The seats that a screened view's players would have.
#[derive(Default)]
struct Screening {
    /// Those that are copied for the latest question, and those that wait for the next.
    asked: BTreeSet<Key>,
    wanted: BTreeSet<Key>,
}

/// The way of a view from one clock to the next.
struct Round {
    /// The latest question that all parts had answered by that clock.
    answered: u64,
    /// Whether only seats had been copied.
    is_screened: bool,
    /// It begins when the contents have reached the clock.
    rendering: Option<Rendering>,
}

/// One view at one gateway. It does no I/O: it is given feeds, and [polled](Self::poll) for requests and publications.
pub struct Assembly {
    context: Path,
    views: Arc<Views>,
    /// By their tops.
    parts: BTreeMap<Path, Part>,
    /// Some part has told its holes since the parts were last found.
    has_new_shape: bool,
    contents: Contents,
    cache: ViewCache,
    standing: Option<Standing>,
    screening: Option<Screening>,
    /// While it lasts, the parts are not brought to another clock.
    round: Option<Round>,
    /// That of the last poll.
    effort: Effort,
    has_met_unreadable: Cell<bool>,
    /// Whether the cache must stay as it is.
    is_held: bool,
    deferred_drop: DeferredDrop,
    /// The clock that the parts were last brought to, and when.
    clock: u64,
    advanced_at: Option<Moment>,
    /// The least time between two publications.
    period: Duration,
    /// The clock that the parts are asked to reach, and when that may next be raised.
    goal: (u64, Moment),
    /// For each part, the most slices that a copy of it has had since the parts were last brought to a clock.
    furthest: BTreeMap<Path, u64>,
    copied_at: Moment,
    /// The latest question that has been sent, the latest that is wanted, and the latest that the cache reflects.
    asked: u64,
    wanted: u64,
    answered: u64,
    stops: Vec<ViewAsk>,
    shuns_relays_until: Moment,
    /// Stands where a stamp has its shard. Another node may run another build, which shows the same state otherwise, so
    /// its stamps must not be taken for this one's.
    signature: u64,
    random: Random,
}

impl Assembly {
    /// Begins to assemble the view of `context` at this node.
    pub fn new(now: Moment, node: NodeId, context: Path, views: Arc<Views>, seed: u64) -> Self {
        let mut random = Random(seed);
        Self {
            parts: BTreeMap::from([(context.clone(), Part::new(&context, random.next_u64(), now))]),
            has_new_shape: false,
            contents: Contents::new(context.clone()),
            context,
            views,
            cache: ViewCache::default(),
            standing: None,
            screening: None,
            round: None,
            effort: Effort::default(),
            has_met_unreadable: Cell::new(false),
            is_held: false,
            deferred_drop: DeferredDrop::default(),
            clock: 0,
            advanced_at: None,
            period: PERIOD,
            goal: (0, now),
            furthest: BTreeMap::new(),
            copied_at: now,
            asked: 0,
            wanted: 1,
            answered: 0,
            stops: Vec::new(),
            shuns_relays_until: Moment(0),
            signature: ShardId::LIMIT | (node.0 ^ node.0 >> 32),
            random,
        }
    }

    /// Goes on with `views`, which [show the same](Views::shows_same) but may know of further builds.
    pub fn follow(&mut self, views: &Arc<Views>) {
        debug_assert!(views.shows_same(&self.views));
        if views.shown_elsewhere != self.views.shown_elsewhere && !views.shown_elsewhere.is_empty() {
            self.contents.forget_rendering();
        }
        self.views = views.clone();
    }

    /// Has a new assembly copy the view only once it [expects](Self::expect) a viewer who may see it.
    pub fn screened(self) -> Self {
        Self { screening: Some(Screening::default()), ..self }
    }

    /// A viewer is about to ask a [question](Self::question). `was_shown` says that it has been found to have a right to the view.
    pub fn expect(&mut self, now: Moment, viewer: &Viewer, was_shown: bool) {
        match &mut self.screening {
            Some(_) if viewer.is_admitted || was_shown => self.end_screening(now),
            Some(screening) => {
                screening.wanted.extend(viewer.name().and_then(|it| self.views.seat_cell(&self.context, it)))
            }
            None => {}
        }
    }

    fn end_screening(&mut self, now: Moment) {
        self.screening = None;
        self.follow_new_plan(now);
    }

    fn follow_new_plan(&mut self, now: Moment) {
        if self.asked > 0 {
            self.restart(&self.context.clone(), now);
            self.furthest.clear();
            self.advanced_at = None;
        }
    }

    /// The view as it was last published, if it [is settled](Self::is_settled).
    pub fn cache(&self) -> &ViewCache {
        &self.cache
    }

    /// About how much memory it takes. Each value is kept twice, as it is stored and as it is shown.
    pub fn bytes(&self) -> usize {
        let parts = self.parts.values().map(|part| size_of::<Part>() + part.copies().bytes() + part.held_bytes());
        size_of::<Self>() + parts.sum::<usize>() + 2 * self.contents.pages.bytes() + self.cache.bytes()
    }

    /// Whether viewers can be [checked](Self::check), and then shown the cache. They can't during a rendering.
    pub fn is_settled(&self) -> bool {
        !self.cache.is_in_flux() || matches!(self.standing, Some(Standing::TooNew | Standing::TooLarge))
    }

    /// Whether some changes have yet to be rendered.
    pub fn is_rendering(&self) -> bool {
        self.round.is_some()
    }

    /// How much work the last poll was, in entries rendered.
    pub fn effort(&self) -> usize {
        self.effort.entries()
    }

    /// Publishes the view no more often than this, for a crowd.
    pub fn stretch_period(&mut self, period: Duration) {
        self.period = period.max(PERIOD);
    }

    /// Keeps the cache as it is, while changes are picked from it, or lets it go on.
    pub fn hold(&mut self, is_held: bool) {
        self.is_held = is_held;
    }

    /// Gives up the oldest of the changes that it keeps for copies which are behind, as far as they take more than this.
    /// No picking may be under way.
    pub fn limit_history(&mut self, bytes: usize, deferred_drop: &mut DeferredDrop) {
        self.cache.limit_history(bytes, deferred_drop);
    }

    /// Whether a viewer may be shown the view as it was last published, once some question has been answered. Returns
    /// which of the contexts that have lived at the path it is, which must fit what the mirror knows of its own.
    pub fn check(
        &self,
        viewer: &Viewer,
        incarnation: Option<u64>,
        identity: Option<u64>,
    ) -> Result<Resident, CallError> {
        let context = &self.context;
        let is_same_stay = |present: &Resident| incarnation.is_none_or(|it| it == present.incarnation);
        let is_named = |present: &Resident| identity.is_none_or(|it| it == present.identity);
        match self.standing.as_ref().expect("a question has been answered") {
            Standing::Unseated(..) => Err(forbidden()),
            // Whether the context exists, and where it went, is told only to those who may see it or have.
            _ if incarnation.is_none() && !self.may_know(viewer) => Err(forbidden()),
            // Anybody can name an identity, so that alone earns no word of who has left the path.
            Standing::Exists(present, _)
                if is_same_stay(present) && !viewer.is_admitted && !self.cache.seats(viewer) =>
            {
                Err(forbidden())
            }
            Standing::Exists(present, _) if is_same_stay(present) && is_named(present) => Ok(*present),
            Standing::Exists(_, departures) | Standing::Missing(departures) => {
                let moved_to = departures.destination(incarnation, identity);
                let error = CallError::new(ErrorCode::NoSuchContext, format!("there is no context {context}"));
                Err(CallError { moved_to: moved_to.cloned().map(Box::new), ..error })
            }
            Standing::TooLarge => Err(self.too_large()),
            Standing::TooNew => {
                Err(CallError::new(ErrorCode::Unavailable, format!("the view of {context} needs a newer build")))
            }
            Standing::Unreadable => Err(self.unreadable()),
        }
    }

    /// Where the context with this identity went, if it has left the path. No viewer may be told without a check.
    pub fn destination_of(&self, identity: u64) -> Option<&Path> {
        let (present, departures) = match self.standing.as_ref()? {
            Standing::Exists(present, departures) => (Some(present.identity), departures),
            Standing::Missing(departures) => (None, departures),
            Standing::Unseated(present, departures) => (*present, departures),
            Standing::TooLarge | Standing::TooNew | Standing::Unreadable => return None,
        };
        departures.destination(None, Some(identity)).filter(|_| present != Some(identity))
    }

    fn unreadable(&self) -> CallError {
        let why = format!("this node's build can't read a value in the view of {}", self.context);
        CallError::new(ErrorCode::Unavailable, why)
    }

    /// Whether the rule lets the viewer in, or the viewers' map has it.
    fn may_know(&self, viewer: &Viewer) -> bool {
        let has_seat_cell = || {
            let seat = viewer.name().and_then(|name| self.views.seat_cell(&self.context, name));
            let all = [&self.contents.pages, self.parts[&self.context].copies()];
            all.iter()
                .any(|pages| pages.of_context(&self.context).and_then(|cells| cells.get(seat.as_ref()?)).is_some())
        };
        viewer.is_admitted
            || match self.standing {
                // These are not rendered.
                Some(Standing::TooNew | Standing::TooLarge | Standing::Unreadable) => has_seat_cell(),
                _ => self.cache.seats(viewer),
            }
    }

    /// Whether it has given up, for the size of the view or an unreadable value. It is then of no more use, and [`Self::check`] refuses everybody.
    pub fn has_given_up(&self) -> bool {
        matches!(self.standing, Some(Standing::TooLarge | Standing::Unreadable))
    }

    fn is_too_large(&self) -> bool {
        matches!(self.standing, Some(Standing::TooLarge))
    }

    fn too_large(&self) -> CallError {
        let why = format!("what is marked in the view of {} takes over {MAX_VIEW_BYTES} bytes", self.context);
        CallError::new(ErrorCode::TooLarge, why)
    }

    /// Has the shards asked for a barrier. Once [`Self::answered`] reaches the number that this returns, the view reflects
    /// every event that was answered before now, and its stamp is above any that a mirror of it had by now.
    pub fn question(&mut self) -> u64 {
        self.wanted = self.asked + 1;
        #[cfg(feature = "planted")]
        if self.answered > 0 && loom_layout::planted::is_planted(loom_layout::planted::Bug::HastySync) {
            return self.answered;
        }
        self.wanted
    }

    /// The latest [question](Self::question) that the view reflects.
    pub fn answered(&self) -> u64 {
        self.answered
    }

    /// When the copy of a part, or a round, last got further than before. One that only starts over does not.
    pub fn copied_at(&self) -> Moment {
        self.copied_at
    }

    /// What was sent for the parts that `is_affected` picks may have been lost. Returns whether it picked any.
    pub fn hurry(&mut self, now: Moment, is_affected: impl Fn(&Path) -> bool) -> bool {
        let mut has_picked = false;
        for (_, part) in self.parts.iter_mut().filter(|(top, _)| is_affected(top)) {
            part.hurry(now);
            has_picked = true;
        }
        has_picked
    }

    /// Takes in a feed, which may be late or repeated. Returns whether it was of a present stream.
    pub fn handle_feed(&mut self, now: Moment, feed: ViewFeed) -> bool {
        let Some(part) = self.parts.get_mut(&feed.top).filter(|part| part.stream() == feed.stream) else {
            return false;
        };
        let had_holes = part.holes().is_some();
        match feed.news {
            News::Slice(slice) if part.copies().bytes() <= MAX_VIEW_BYTES => {
                if !part.handle_slice(now, slice) {
                    self.restart(&feed.top, now);
                    return true;
                }
                self.has_new_shape |= part.take_new_shape();
                if !had_holes {
                    let furthest = self.furthest.entry(feed.top).or_default();
                    if part.slices() > *furthest {
                        *furthest = part.slices();
                        self.copied_at = now;
                    }
                }
            }
            News::Slice(_) => {}
            News::Over => self.restart(&feed.top, now),
            News::NotOwner(_) => self.restart(&feed.top, now + PAUSE),
        }
        true
    }

    fn restart(&mut self, top: &Path, at: Moment) {
        if let Some(old) = self.parts.insert(top.clone(), Part::new(top, self.random.next_u64(), at)) {
            self.stops.push(old.ask(&self.context, top, Wish::Stop));
            old.into_copies().discard(&mut self.deferred_drop);
        }
    }

    /// Keeps a part for each hole, and drops those that no part may lead to any more.
    fn find_parts(&mut self, now: Moment) {
        let (mut needed, mut shapeless, mut tops) =
            (HashSet::default(), HashSet::default(), vec![self.context.clone()]);
        while let Some(top) = tops.pop() {
            let part = self.parts.entry(top.clone()).or_insert_with(|| Part::new(&top, self.random.next_u64(), now));
            match part.holes() {
                Some(holes) => tops.extend_from_slice(holes),
                None => _ = shapeless.insert(top.clone()),
            }
            needed.insert(top);
        }
        let is_kept = |top: &Path| needed.contains(top) || top.lineage().any(|owner| shapeless.contains(owner));
        for (top, part) in self.parts.extract_if(.., |top, _| !is_kept(top)) {
            self.stops.push(part.ask(&self.context, &top, Wish::Stop));
            part.into_copies().discard(&mut self.deferred_drop);
        }
    }

    /// Does a slice of its work, and passes the requests that are due to `send`. Returns when to call again.
    pub fn poll(&mut self, now: Moment, mut send: impl FnMut(ViewAsk)) -> Moment {
        self.effort = Effort::default();
        let broken = self.parts.iter().filter(|(_, part)| part.is_broken(now));
        for (top, is_lossy) in Vec::from_iter(broken.map(|(top, part)| (top.clone(), part.has_lost_slice(now)))) {
            if is_lossy {
                self.shuns_relays_until = now + Multicast::SHUNNED_FOR;
            }
            self.restart(&top, now);
        }
        if std::mem::take(&mut self.has_new_shape) {
            self.find_parts(now);
        }
        self.deferred_drop.free_some();
        let mut deadline = Moment::NEVER;
        let copied_bytes = || self.parts.values().map(|part| part.copies().bytes()).sum::<usize>();
        if self.is_held {
            // The update that is being picked will say which questions it answers, so those stay as they are too.
        } else if self.is_too_large() || self.contents.pages.bytes().max(copied_bytes()) > MAX_VIEW_BYTES {
            self.conclude(Standing::TooLarge, self.wanted);
        } else if let Some(round) = self.round.take() {
            self.go_on(now, round);
            // What has come meanwhile is looked at in the next turn.
            deadline = now;
        } else if let Some(clock) = self.next_clock() {
            match self.advanced_at.map(|last| last + self.period).filter(|due| now < *due) {
                Some(due) => deadline = due,
                None => self.begin_round(now, clock),
            }
        }
        // Those who come while a question is open share the next one.
        if self.answered >= self.asked {
            if let Some(screening) = self.screening.as_mut().filter(|screening| !screening.wanted.is_empty()) {
                screening.asked = std::mem::take(&mut screening.wanted);
                self.follow_new_plan(now);
            }
            self.asked = self.wanted;
        }
        deadline = deadline.min(self.ask(now, &mut send));
        self.stops.drain(self.stops.len().saturating_sub(TURN_ASKS)..).for_each(send);
        if self.round.is_some() || !self.stops.is_empty() || !self.deferred_drop.is_empty() { now } else { deadline }
    }

    /// Sends the parts' requests that are due, and returns when more will be.
    fn ask(&mut self, now: Moment, mut send: impl FnMut(ViewAsk)) -> Moment {
        let wanted = self.parts.values().map(|part| part.wanted(self.clock)).max().unwrap_or(0);
        if wanted > self.goal.0 && now >= self.goal.1 {
            self.goal = (wanted, now + PERIOD * (self.parts.len() / TURN_ASKS) as u32);
        }
        let (mut deadline, mut asks) = (if wanted > self.goal.0 { self.goal.1 } else { Moment::NEVER }, 0);
        self.effort.spend(1 + self.parts.len() / PARTS_PER_ENTRY);
        for (top, part) in &mut self.parts {
            if asks == TURN_ASKS {
                return now;
            }
            let plan = || match &self.screening {
                Some(screening) => Views::plan_for_cells(&self.context, &screening.asked),
                None => self.views.plan(),
            };
            let (outdated, shuns_relays) = ((top, &self.contents.outdated), now < self.shuns_relays_until);
            if let Some(wish) = part.wish(now, (self.asked, self.goal.0), plan, outdated, shuns_relays) {
                send(part.ask(&self.context, top, wish));
                self.effort.spend(1);
                asks += 1;
            }
            deadline = deadline.min(part.deadline());
        }
        deadline
    }

    /// The requests that end its streams. If one is lost, that stream's lease runs out.
    pub fn close(mut self, deferred_drop: &mut DeferredDrop) -> Vec<ViewAsk> {
        for (top, part) in self.parts {
            self.stops.push(part.ask(&self.context, &top, Wish::Stop));
            part.into_copies().discard(deferred_drop);
        }
        self.contents.discard(deferred_drop);
        self.cache.discard(deferred_drop);
        deferred_drop.append(&mut self.deferred_drop);
        self.stops
    }

    /// The latest clock that all parts can be brought to, if that is of any use.
    fn next_clock(&self) -> Option<u64> {
        let (mut earliest, mut latest) = (self.clock + 1, u64::MAX);
        for part in self.parts.values() {
            let range = part.range()?;
            earliest = earliest.max(range.0);
            latest = latest.min(range.1);
        }
        Some(latest).filter(|_| earliest <= latest && self.parts.values().any(|part| part.has_news_by(latest)))
    }

    fn begin_round(&mut self, now: Moment, clock: u64) {
        self.clock = clock;
        self.furthest.clear();
        if let Some(departures) = self.parts.get_mut(&self.context).and_then(Part::take_departures) {
            self.contents.departures = Arc::new(departures);
        }
        self.parts.values_mut().filter_map(|part| part.advance(clock)).for_each(|batch| self.contents.add(batch));
        let answered = self.parts.values().map(Part::answered).min().expect("a view has a part");
        self.go_on(now, Round { answered, is_screened: self.screening.is_some(), rendering: None });
    }

    /// Does a slice of the round.
    fn go_on(&mut self, now: Moment, mut round: Round) {
        self.advanced_at = Some(now);
        let is_over = self.contents.take_in_some(&self.views, &mut self.effort) && self.show_some(now, &mut round);
        if !is_over {
            (self.round, self.copied_at) = (Some(round), now);
        }
    }

    /// The contents are at the round's clock. Renders a slice if they can be shown, and returns whether the round is over.
    fn show_some(&mut self, now: Moment, round: &mut Round) -> bool {
        let Self { views, context, contents, cache, has_met_unreadable, effort, .. } = self;
        let departures = contents.departures.clone();
        if !contents.is_too_new() && !contents.outdated.is_empty() {
            self.hurry(now, |_| true);
        } else if round.is_screened {
            let cells = contents.pages.of_context(context);
            let is_seated = |seat: &Key| cells.is_some_and(|cells| cells.get(seat).is_some());
            let standing = Standing::Unseated(cells.map(identity_of), departures);
            match self.screening.as_ref().map(|screening| screening.asked.iter().any(is_seated)) {
                Some(true) => self.end_screening(now),
                Some(false) => self.conclude(standing, round.answered),
                None => {}
            }
        } else if contents.is_too_new() {
            self.conclude(Standing::TooNew, round.answered);
        } else {
            let rendering = round.rendering.get_or_insert_with(|| Rendering::of(contents.take_dirty()));
            let pages = &contents.pages;
            cache.begin_rendering();
            if !(Renderer { views, context, pages, cache, has_met_unreadable, rendering, effort }).render_some() {
                return false;
            }
            cache.publish(now, Stamp { clock: self.clock, shard: self.signature }, &mut self.deferred_drop);
            let incarnation = departures.current();
            let standing = match pages.of_context(context) {
                _ if has_met_unreadable.get() => Standing::Unreadable,
                Some(cells) => Standing::Exists(Resident { incarnation, identity: identity_of(cells) }, departures),
                None => Standing::Missing(departures),
            };
            self.conclude(standing, round.answered);
        }
        true
    }

    /// This is how the view stands at its clock, which answers that question.
    fn conclude(&mut self, standing: Standing, question: u64) {
        self.standing = Some(standing);
        self.answered = self.answered.max(question);
    }
}
