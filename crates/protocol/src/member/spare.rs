//! How much of a party's disk each other bank may fill with its records and its deposits.
//!
//! Those are in no night's charge, and their caps add up to far more than a disk. So each bank gets a share of what
//! a usual night leaves spare, and t liars together get at most three quarters of that. A share that shrinks only
//! refuses more, and erases nothing.

use crate::context::cx::Cx;

/// The records of t banks get one part in so many.
const RECORDS_ONE_IN: u64 = 2;
/// Their deposits get one part in so many, and all banks' deposits as much again in common.
const DEPOSITS_ONE_IN: u64 = 8;
/// A share is at least one part in so many of a bank's cap on records, or a disk for one night would take no book.
const LEAST_ONE_IN: u64 = 64;

/// What a usual night leaves of a party's disk.
#[derive(Clone, Copy)]
pub(crate) struct Spare {
    bytes: u64,
    t: u64,
    least: u64,
}

impl Spare {
    /// `disk` is the [host's](crate::Resources::host_disk), with what the data that is to be shared out took then.
    pub fn of(cx: &Cx, disk: Option<u64>) -> Self {
        let open = cx.awake().map(|session| session.terms.disk.whole());
        let fitting = open.filter(|night| Some(*night) <= disk);
        let night = fitting.fold(cx.ledger.budget.usual_night(cx.committee), u64::max);
        Self {
            bytes: disk.map_or(u64::MAX, |disk| disk.saturating_sub(night)),
            t: cx.committee.t().max(1) as u64,
            least: cx.limits.tuning.record_bytes / LEAST_ONE_IN,
        }
    }

    /// The bytes for one bank's records.
    pub fn for_records(self) -> u64 {
        self.least.max(self.bytes / RECORDS_ONE_IN / self.t)
    }

    /// The bytes for one bank's deposits.
    pub fn for_deposits(self) -> u64 {
        self.least.max(self.for_all_deposits() / self.t)
    }

    /// The bytes for the deposits that pass their banks' shares.
    pub fn for_all_deposits(self) -> u64 {
        self.bytes / DEPOSITS_ONE_IN
    }
}
