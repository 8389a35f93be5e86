//! One direction each way of gossip with one peer: what it has been told, and what it has told us.
//!
//! Nothing is acknowledged. Every delta, heartbeats too, says where the last one ended, so the receiver sees a gap and
//! asks for the changes from there. A new link is just a gap from the very start.

use std::time::Duration;

use loom_units::{GenerationId, Liveness, Moment};

use super::message::Delta;
use crate::{Cursor, Directory};

/// News of nodes, leaders and replicas waits this long to share a message.
const NEWS_INTERVAL: Duration = Duration::from_millis(15);
/// While such news keeps coming the wait doubles, up to this much for each node of the cluster. A burst of news, as
/// when hundreds of nodes start at once, then costs a few large messages.
const BURST_INTERVAL_PER_NODE: Duration = Duration::from_micros(600);
/// So many messages of news may be sent before they have to be [paid for](Pace::price).
const MESSAGES_IN_A_BURST: u32 = 16;
/// News of load alone waits this long.
const LOAD_INTERVAL: Duration = Duration::from_millis(150);
/// A peer that has been silent this long gets heartbeats only.
const RESPONSIVE_FOR: Duration = Duration::from_secs(5);
/// Bounds a message. What is left over follows a moment later.
const RECORDS_PER_DELTA: usize = 256;
/// Bounds the memory of what not to echo. Beyond it, the peer is told its own news again, which is harmless.
const MAX_LEARNT: usize = 64;

/// How seldom and how often a link speaks.
#[derive(Clone, Copy)]
pub(super) struct Pace {
    pub(super) heartbeat: Duration,
    /// However much news there is, a link that has spent its burst sends one message in this time.
    pub(super) price: Duration,
    /// The least time between two messages, unless the second goes on with the first's story.
    pub(super) gap: Duration,
}

#[derive(Debug, Default)]
pub(super) struct Link {
    generation: Option<GenerationId>,
    pub(super) liveness: Liveness,
    /// How much of the peer's history we have without a gap.
    received: Cursor,
    missed_some: bool,
    /// Where our last delta ended.
    told: Cursor,
    /// How far we have looked for news. Past `told`, there was none.
    scanned: Cursor,
    scanned_news: u64,
    /// Stretches of our history that came from this peer.
    learnt: Vec<(Cursor, Cursor)>,
    owes_answer: bool,
    told_complete: bool,
    /// The last message had no room for all that there was to tell.
    is_amid_story: bool,
    last_sent: Option<Moment>,
    /// What the burst, if there is one, has made of the wait between news.
    news_interval: Duration,
    /// When the news so far will have been paid for.
    paid_at: Moment,
}

impl Link {
    /// Handles a delta whose records were merged as the stretch `merged` of our own history. Returns whether we
    /// now have everything that the peer had.
    pub(super) fn receive(
        &mut self,
        now: Moment,
        generation: GenerationId,
        delta: &Delta,
        merged: (Cursor, Cursor),
    ) -> bool {
        assert!(merged.0 <= merged.1, "a directory's history only grows");
        if self.generation != Some(generation) {
            *self = Self { generation: Some(generation), owes_answer: true, ..Self::default() };
        }
        self.liveness.hear(now);
        if merged.0 < merged.1 && self.learnt.len() < MAX_LEARNT {
            self.learnt.push(merged);
        }
        if let Some(from) = delta.resend_from {
            self.told = self.told.min(from);
            (self.scanned, self.owes_answer) = (self.told, true);
        }
        let follows = delta.from <= self.received;
        if follows {
            self.received = self.received.max(delta.to);
        }
        self.missed_some = !follows;
        follows
    }

    /// When [`Self::poll`] may next have something to send.
    pub(super) fn due(&self, directory: &Directory, settled: bool, Pace { heartbeat, price, gap }: Pace) -> Moment {
        let Some(last_sent) = self.last_sent else { return Moment::default() };
        let wait = if !self.is_responsive(last_sent) {
            heartbeat
        } else if self.must_speak(settled) {
            NEWS_INTERVAL
        } else if self.scanned_news != directory.news() {
            self.news_interval.max(NEWS_INTERVAL)
        } else if self.scanned < directory.cursor() {
            LOAD_INTERVAL
        } else {
            heartbeat
        };
        let wait = if self.is_amid_story { wait } else { wait.max(gap) };
        last_sent + wait.max((self.paid_at - last_sent).saturating_sub(price * MESSAGES_IN_A_BURST))
    }

    /// The next delta for the peer, if one is due. The caller fills in `listening`.
    pub(super) fn poll(&mut self, now: Moment, directory: &Directory, settled: bool, pace: Pace) -> Option<Delta> {
        if now < self.due(directory, settled, pace) {
            return None;
        }
        assert!(self.told <= self.scanned, "a peer was told changes that were not looked at");
        let mut records = Vec::new();
        let mut told_all = false;
        let has_news = self.scanned_news != directory.news();
        if self.is_responsive(now) {
            let is_echo = |at| self.learnt.iter().any(|&(after, last)| after < at && at <= last);
            let mut news = directory.changes_since(self.scanned).filter(|&(at, _)| !is_echo(at));
            for (at, record) in news.by_ref().take(RECORDS_PER_DELTA) {
                records.push(record);
                self.scanned = at;
            }
            told_all = news.next().is_none();
            drop(news);
            if told_all {
                (self.scanned, self.scanned_news) = (directory.cursor(), directory.news());
                self.learnt.clear();
            }
            let heartbeat_due = self.last_sent.is_none_or(|last| now >= last + pace.heartbeat);
            if records.is_empty() && !heartbeat_due && !self.must_speak(settled) {
                return None;
            }
        }
        let is_burst = has_news && self.last_sent.is_some_and(|last| now - last < self.news_interval * 2);
        let longest = (BURST_INTERVAL_PER_NODE * directory.nodes().len() as u32).min(pace.heartbeat);
        self.news_interval =
            if is_burst { (self.news_interval * 2).min(longest) } else { Duration::ZERO }.max(NEWS_INTERVAL);
        // All the parts of a long story cost as much as one.
        if told_all && (has_news || self.must_speak(settled)) {
            self.paid_at = self.paid_at.max(now) + pace.price;
        }
        let delta = Delta {
            from: std::mem::replace(&mut self.told, self.scanned),
            to: self.scanned,
            records,
            complete: told_all && settled,
            resend_from: std::mem::take(&mut self.missed_some).then_some(self.received),
            listening: false,
        };
        self.is_amid_story = !told_all && !delta.records.is_empty();
        (self.last_sent, self.owes_answer, self.told_complete) = (Some(now), !told_all, delta.complete);
        Some(delta)
    }

    /// When the news so far will have been paid for. Each message of news moves it.
    pub(super) fn paid_at(&self) -> Moment {
        self.paid_at
    }

    fn must_speak(&self, settled: bool) -> bool {
        self.owes_answer || self.missed_some || (settled && !self.told_complete)
    }

    fn is_responsive(&self, now: Moment) -> bool {
        self.liveness.heard().is_some_and(|heard| now - heard < RESPONSIVE_FOR)
    }
}
