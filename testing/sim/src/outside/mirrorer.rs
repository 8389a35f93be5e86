//! A client that mirrors one context, changes nodes, syncs, and sometimes reads slowly.

use std::sync::Arc;
use std::time::Duration;

use loom_lane::ConnectionId;
use loom_protocol::{Change, ClientMessage, ErrorCode, MirrorUpdate, NodeMessage, Path, Stamp};
use loom_units::{Moment, Random};
use serde_json::Value;

use super::Uplink;
use crate::cluster::{Cluster, VIEWERS};
use crate::dice::{Dice, ms};
use crate::strain::MIN_VIEW_BYTES;
use crate::violation::{Violation, demand};

/// How long it waits after its mirror was refused or ended.
const RETRY_WAIT: Duration = ms(200);

/// What one client saw of one context, through all its mirrors.
#[derive(Clone, Debug)]
pub struct Sights {
    pub(crate) context: Path,
    /// The number of its player, or 0 for an operator.
    pub(crate) viewer: u32,
    pub(crate) updates: Vec<Sight>,
    /// The final error that it got last, unless an update has come since.
    pub(crate) refusal: Option<ErrorCode>,
}

/// One update.
#[derive(Clone, Debug)]
pub(crate) struct Sight {
    pub(crate) stamp: Stamp,
    pub(crate) changes: Vec<Arc<Change>>,
    /// The copy that it left.
    pub(crate) view: Value,
    /// When the `mirror` or the `sync` was sent that it answers, if it answers one.
    pub(crate) asked_at: Option<Moment>,
}

pub(crate) struct Mirrorer {
    pub(crate) sights: Sights,
    uplink: Uplink,
    /// Its mirror, while it has one, and when it asked for that if no update has come yet.
    open: Option<(u32, Option<Moment>)>,
    mirrors_made: u32,
    unfinished: Vec<Arc<Change>>,
    /// When each `sync` was sent. Their numbers count from 1.
    syncs: Vec<Moment>,
    is_congested: bool,
    retry_at: Moment,
    /// Whether its lane has just had no room for its view.
    is_turned_away: bool,
    /// Whether it often leaves for about a lease, amid the faults.
    pub(crate) stays_away: bool,
    away_until: Moment,
    random: Random,
}

impl Mirrorer {
    pub(crate) fn new(context: Path, viewer: u32, random: Random) -> Self {
        Self {
            sights: Sights { context, viewer, updates: Vec::new(), refusal: None },
            uplink: Uplink::default(),
            open: None,
            mirrors_made: 0,
            unfinished: Vec::new(),
            syncs: Vec::new(),
            is_congested: false,
            retry_at: Moment(0),
            is_turned_away: false,
            stays_away: false,
            away_until: Moment(0),
            random,
        }
    }

    pub(crate) fn uses(&self, connection: ConnectionId) -> bool {
        self.uplink.connection == Some(connection)
    }

    /// Like Loom's clients, those that were turned away try another node. But each stays, and so fails `live` if that goes on,
    /// unless its node has the least room that any is given, and is also asked for another view. Any one view must fit.
    pub(crate) fn leave_crowded_nodes(all: &mut [Self], cluster: &mut Cluster) {
        for at in 0..all.len() {
            if !std::mem::take(&mut all[at].is_turned_away) {
                continue;
            }
            cluster.cases.add("viewer turned away", 1);
            let Some(node) = all[at].node(cluster) else { continue };
            let is_rival = |it: &Self| it.node(cluster) == Some(node) && it.sights.context != all[at].sights.context;
            if cluster.view_bytes(node) <= MIN_VIEW_BYTES && all.iter().any(is_rival) {
                all[at].uplink.hang_up(cluster);
            }
        }
    }

    fn node(&self, cluster: &Cluster) -> Option<usize> {
        cluster.node_of(self.uplink.connection?)
    }

    pub(crate) fn poll(&mut self, cluster: &mut Cluster, is_restless: bool) {
        if is_restless && self.random.one_in(600) {
            self.uplink.hang_up(cluster);
        }
        if is_restless
            && self.stays_away
            && let Some(absence) = self.uplink.perhaps_leave(cluster, &mut self.random)
        {
            self.away_until = cluster.time() + absence;
        }
        // Such a node answers `unavailable` for good, and Loom's clients then try another.
        if !is_restless && self.open.is_none() && self.node(cluster).is_some_and(|node| !cluster.has_joined(node)) {
            self.uplink.hang_up(cluster);
        }
        if cluster.time() < self.away_until {
            return;
        }
        if self.uplink.maintain(cluster, &mut self.random) {
            self.is_congested = false;
            self.open = None;
        }
        let Some(connection) = self.uplink.connection else { return };
        if if self.is_congested { self.random.one_in(20) } else { is_restless && self.random.one_in(200) } {
            self.is_congested = !self.is_congested;
            cluster.congest(connection, self.is_congested);
        }
        match self.open {
            None if cluster.time() >= self.retry_at => self.ask(cluster, connection),
            Some((id, _)) if is_restless && self.random.one_in(300) => {
                // The new mirror comes first, so that it finds the view still assembled, and can resume.
                self.ask(cluster, connection);
                cluster.send(connection, ClientMessage::Unmirror(id));
            }
            Some((id, _)) if is_restless && self.random.one_in(20) => {
                self.syncs.push(cluster.time());
                cluster.send(connection, ClientMessage::Sync { id, n: self.syncs.len() as u64 });
            }
            _ => {}
        }
    }

    fn ask(&mut self, cluster: &mut Cluster, connection: ConnectionId) {
        self.mirrors_made += 1;
        let id = self.mirrors_made * VIEWERS + self.sights.viewer;
        let (context, from) = (self.sights.context.to_string(), self.sights.updates.last().map(|last| last.stamp));
        cluster.send(connection, ClientMessage::Mirror { id, context, from, identity: None });
        self.open = Some((id, Some(cluster.time())));
        self.unfinished.clear();
    }

    pub(crate) fn handle_message(&mut self, cluster: &Cluster, message: NodeMessage) -> Result<(), Violation> {
        tracing::info!(target: "calls", "viewer {} of {} gets {message:?}", self.sights.viewer, self.sights.context);
        let open = self.open.map(|(id, _)| id);
        match message {
            NodeMessage::Update(update) if Some(update.id) == open => return self.handle_update(update),
            NodeMessage::MirrorError { id, error } if Some(id) == open => {
                self.open = None;
                self.retry_at = cluster.time() + RETRY_WAIT;
                self.is_turned_away = error.code == ErrorCode::Overloaded;
                self.sights.refusal = Some(error.code).filter(|code| !code.is_retryable());
            }
            _ => {}
        }
        Ok(())
    }

    fn handle_update(&mut self, update: MirrorUpdate) -> Result<(), Violation> {
        self.unfinished.extend(update.changes);
        let Some(stamp) = update.stamp else { return Ok(()) };
        let (changes, last) = (std::mem::take(&mut self.unfinished), self.sights.updates.last());
        demand("forward", last.is_none_or(|last| last.stamp <= stamp), || {
            format!("a mirror of {} went back from {:?} to {stamp}", self.sights.context, last.map(|last| last.stamp))
        })?;
        let mut view = last.map_or(Value::Null, |last| last.view.clone());
        for change in &changes {
            change.apply(&mut view).map_err(|fault| Violation::new("exact", format!("{change:?}: {fault}")))?;
        }
        let opened_at = self.open.as_mut().and_then(|(_, asked_at)| asked_at.take());
        let asked_at = opened_at.max(update.synced.map(|n| self.syncs[n as usize - 1]));
        self.sights.updates.push(Sight { stamp, changes, view, asked_at });
        self.sights.refusal = None;
        Ok(())
    }
}
