//! When a filer stops without a quorum's word. No member signs that a night is sealed or has yet to open,
//! and some listeners may never answer.

use super::{Carrier, FilingError, Wishes};
use std::time::Duration;
use tidewater_api::Code;
use tidewater_client::ClientError;

/// A listener must refuse so often, since it may be a moment behind the others.
const REFUSALS: usize = 2;
/// How long too few listeners may refuse while the others fail. Another night may have taken this one's place.
const DISPUTE: Duration = Duration::from_secs(60);
/// How long all may fail, unless there is a reason to wait for longer.
pub const SILENCE: Duration = Duration::from_secs(10 * 60);

/// After a failure the listeners are left alone for this long. Each takes one request a second, and a
/// visit can make three, so any less and the last of them might be refused for ever.
pub const RESPITE: Duration = Duration::from_secs(4);
/// Most failures are of a moment, so the first respite is shorter.
const FIRST_RESPITE: Duration = Duration::from_secs(1);

/// What the listeners have said since one last had the packet.
pub(super) struct Setbacks {
    /// For each listener, how often in a row it has refused, and its last word.
    last: Vec<(usize, Option<FilingError>)>,
    /// The places of the [spare](Carrier::spare) listeners.
    spares: Vec<usize>,
    /// When the first of them came.
    since: Option<Duration>,
    /// Since when too few have refused, while none has said that the night is still to come.
    disputed_since: Option<Duration>,
    respite: Duration,
}

impl FilingError {
    /// Whether the same listener would say the same later.
    fn is_refusal(&self) -> bool {
        match self {
            // After a conflict, the next answer brings the receipt of the book that won.
            Self::Carrier(cause) => !matches!(
                cause.code(),
                None | Some(Code::Unavailable | Code::Pending | Code::Conflict)
            ),
            Self::NotYet(_) | Self::Unknown(_) | Self::Timeout(_) => false,
            _ => true,
        }
    }

    /// Which of several listeners' words to report. One that does not know the pinned roster may only
    /// be behind, so it matters less than what another has.
    fn gravity(&self) -> u8 {
        match self {
            Self::Carrier(ClientError::ProxyRefused { .. }) => 1,
            Self::Carrier(_) if !self.is_refusal() => 0,
            Self::Unknown(_) => 0,
            Self::Foreign(_) => 1,
            Self::Carrier(_) => 2,
            Self::NotYet(_) => 3,
            Self::Untrusted(_) => 5,
            _ => 4,
        }
    }
}

impl Setbacks {
    pub fn among(via: &[Carrier]) -> Self {
        let spares = (0..via.len()).filter(|at| via[*at].is_spare()).collect();
        Self { spares, ..Self::new(via.len()) }
    }

    fn new(listeners: usize) -> Self {
        Self {
            last: (0..listeners).map(|_| (0, None)).collect(),
            spares: Vec::new(),
            since: None,
            disputed_since: None,
            respite: Duration::ZERO,
        }
    }

    /// The pause before the next round.
    pub fn respite(&mut self) -> Duration {
        self.respite = if self.respite.is_zero() { FIRST_RESPITE } else { RESPITE };
        // One that refuses gets time to catch up with the others.
        if self.last.iter().any(|(refusals, _)| *refusals > 0) { RESPITE } else { self.respite }
    }

    /// Notes what the listener in place `at` has said.
    pub fn note(&mut self, at: usize, cause: FilingError) {
        let times = if cause.is_refusal() { self.last[at].0 + 1 } else { 0 };
        self.last[at] = (times, Some(cause));
    }

    /// Whether a listener has last said that it needs a moment.
    pub fn is_any_busy(&self) -> bool {
        let is_busy = |it: &tidewater_client::ClientError| it.code() == Some(Code::Unavailable);
        self.last.iter().any(|it| matches!(&it.1, Some(FilingError::Carrier(it)) if is_busy(it)))
    }

    /// The gravest of the listeners' last words.
    pub fn news(&self) -> String {
        let words = self.last.iter().filter_map(|(_, cause)| cause.as_ref());
        let gravest = words.max_by_key(|cause| cause.gravity());
        gravest.map_or("no listener has answered".into(), ToString::to_string)
    }

    /// The same as an error.
    pub fn take_gravest(&mut self) -> FilingError {
        let news = self.news();
        let words = self.last.iter_mut().filter_map(|(_, cause)| cause.take());
        words.max_by_key(FilingError::gravity).unwrap_or(FilingError::Unknown(news))
    }

    /// The same for a filer that stops now. Too few listeners' word that it is too late is only a doubt.
    pub fn at_the_end(&mut self, t: usize) -> FilingError {
        let is_believed = self.believes(t, 1);
        match self.take_gravest() {
            cause @ FilingError::Untrusted(_) => cause,
            cause if is_believed || !cause.is_refusal() => cause,
            cause => FilingError::Unknown(format!("some fail, and too few of them say: {cause}")),
        }
    }

    /// Whether all the listeners have refused so many times, or so many that one of them is honest.
    pub fn believes(&self, t: usize, times: usize) -> bool {
        let firm = Vec::from_iter((0..self.last.len()).filter(|at| self.last[*at].0 >= times));
        let members = firm.iter().filter(|at| !self.spares.contains(at)).count();
        members > t || firm.len() == self.last.len()
    }

    /// How the filer ends, if it does. With a timeout of its own, only refusals that it believes end it
    /// sooner. Without one, it sits out failures for as long as it `has_time`.
    pub fn verdict(
        &mut self,
        t: usize,
        unix: Duration,
        wishes: Wishes,
        has_time: bool,
    ) -> Option<FilingError> {
        let lasted = unix.saturating_sub(*self.since.get_or_insert(unix));
        let is_firm = |(times, _): &(usize, _)| *times >= REFUSALS;
        if self.believes(t, REFUSALS) {
            self.last.retain(is_firm);
            return Some(self.take_gravest());
        }
        let is_barred = |(_, cause): &(usize, _)| {
            matches!(cause, Some(FilingError::Carrier(ClientError::ProxyRefused { .. })))
        };
        if self.last.iter().all(is_barred) {
            return Some(self.take_gravest());
        }
        // A liar's refusal must not end the wait for a night that another says is still to come.
        let is_awaited = self.last.iter().any(|it| matches!(it.1, Some(FilingError::NotYet(_))));
        let is_disputed = self.last.iter().any(is_firm) && !is_awaited;
        self.disputed_since = is_disputed.then(|| self.disputed_since.unwrap_or(unix));
        let is_over = self.disputed_since.is_some_and(|since| unix >= since + DISPUTE)
            || !has_time && lasted >= SILENCE;
        (is_over && wishes.gives_up.is_none()).then(|| self.at_the_end(t))
    }
}

/// Before its first night opens, a filer is a stranger.
pub(super) fn not_yet(cause: ClientError) -> FilingError {
    match cause.code() {
        Some(Code::Unauthorized | Code::NotYet) => FilingError::NotYet(cause.to_string()),
        _ => cause.into(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Hears listeners that refuse (`r`), fail (`f`) or say not yet (`n`), all once a second, with t = 1.
    fn end(listeners: &str, patient_until: u64) -> (u64, FilingError) {
        let mut setbacks = Setbacks::new(listeners.len());
        let round = |second: u64| {
            for (at, listener) in listeners.chars().enumerate() {
                let says = match listener {
                    'r' => FilingError::Refused,
                    'n' => FilingError::NotYet,
                    _ => FilingError::Unknown,
                };
                setbacks.note(at, says(String::new()));
            }
            let unix = Duration::from_secs(second);
            Some((second, setbacks.verdict(1, unix, Wishes::default(), second <= patient_until)?))
        };
        (0..100_000).find_map(round).expect("it ends")
    }

    #[test]
    fn a_filing_always_ends_and_one_refusal_among_failures_is_not_believed() {
        assert!(matches!(end("r", 0), (1, FilingError::Refused(_))));
        assert!(matches!(end("rrff", 0), (1, FilingError::Refused(_))));
        assert!(matches!(end("rf", 0), (61, FilingError::Unknown(_))));
        assert!(matches!(end("ff", 0), (600, FilingError::Unknown(_))));
        assert!(matches!(end("ff", 5000), (5001, FilingError::Unknown(_))));
    }

    #[test]
    fn a_liar_with_a_second_address_still_counts_once() {
        let mut setbacks = Setbacks { spares: vec![2], ..Setbacks::new(3) };
        for at in [1, 2] {
            setbacks.note(at, FilingError::Refused(String::new()));
        }
        assert!(!setbacks.believes(1, 1));
        setbacks.note(0, FilingError::Refused(String::new()));
        assert!(setbacks.believes(1, 1));
    }

    #[test]
    fn a_restart_beside_a_listener_that_refuses_ends_no_wait_before_its_timeout() {
        let ends = |down: std::ops::Range<u64>, wishes| {
            let mut setbacks = Setbacks::new(2);
            (0..500).any(|second| {
                let says =
                    if down.contains(&second) { FilingError::Unknown } else { FilingError::NotYet };
                setbacks.note(0, says(String::new()));
                setbacks.note(1, FilingError::Refused(String::new()));
                setbacks.verdict(1, Duration::from_secs(second), wishes, false).is_some()
            })
        };
        assert!(!ends(65..71, Wishes::default()) && ends(65..200, Wishes::default()));
        assert!(!ends(65..200, Wishes { gives_up: Some(&|| false), ..Wishes::default() }));
    }

    #[test]
    fn one_refusal_ends_no_wait_for_a_night_that_is_still_to_come() {
        assert!(matches!(end("nf", 5000), (5001, FilingError::NotYet(_))));
        assert!(matches!(end("nr", 5000), (5001, FilingError::Unknown(_))));
    }
}
