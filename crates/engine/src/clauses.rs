//! The parts of the condition under which a call goes straight. A test can leave each out, to see that missed.

/// A part of the short condition.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Clause {
    /// A gateway has admitted the call as a client's event.
    Admitted,
    /// No call is quarantined.
    NoQuarantine,
    /// The disks take events of any sort.
    DiskSpace,
    /// The log's tail is not full.
    ShortTail,
    /// The open batch has room.
    RoomInBatch,
    /// The call's date has not expired.
    NotExpired,
    /// Nor is it in the future.
    NotEarly,
    /// No restore has closed its home.
    NotClosed,
    /// No move or backup has stopped its home.
    NoBarrier,
    /// No job has its id.
    NotOpen,
    /// Nor has any record, and its client has not given it up.
    NoRecord,
    /// Nor has it been applied under another role.
    NoOtherRole,
    /// Its client's previous call has ended.
    InOrder,
    /// Its subject is below its bound of records.
    WithinQuota,
    /// This build's access rule lets it in.
    Allowed,
    /// The run has attached each parcel where that was bound for.
    NotDiverted,
    /// It has bound each follow-up that it has sent.
    AllBound,
    /// It has left nothing in the job.
    StillBlank,
    /// The disks take an event of its size.
    SmallEvent,
    /// Its result has room among the records.
    RoomForResult,
}

impl Clause {
    #[inline(always)]
    pub(crate) fn holds(self, is_met: bool) -> bool {
        #[cfg(test)]
        let is_met = is_met || LEFT_OUT.get() == Some(self);
        is_met
    }

    #[inline(always)]
    pub(crate) fn require(self, is_met: bool) -> Option<()> {
        self.holds(is_met).then_some(())
    }

    /// Has every engine on this thread take the clause for granted, or none.
    #[cfg(test)]
    pub(crate) fn leave_out(clause: Option<Self>) {
        LEFT_OUT.set(clause);
    }

    /// A clause that is left out must be missed for what it lets happen, and not by an assertion.
    #[cfg(debug_assertions)]
    pub(crate) fn are_all_kept() -> bool {
        #[cfg(test)]
        return LEFT_OUT.get().is_none();
        #[cfg(not(test))]
        true
    }
}

#[cfg(test)]
thread_local! {
    static LEFT_OUT: std::cell::Cell<Option<Clause>> = const { std::cell::Cell::new(None) };
}
