//! When a filing ends without a quorum's word. No member signs for a night that is cancelled, and
//! some listeners may never answer.

use std::time::Duration;
use tidewater_api::Code;
use tidewater_client::ClientError;

/// A carrier must refuse so often, since it may be a moment behind the others.
const REFUSALS: usize = 2;
/// How long too few carriers may refuse while the others fail. The folder is locked meanwhile, and
/// another night may have taken this one's place.
const DISPUTE: Duration = Duration::from_secs(60);
/// How long all may fail, unless the cut-off is known to be ahead.
const SILENCE: Duration = Duration::from_secs(10 * 60);

/// What came of one visit to a carrier that did not end the filing.
pub(super) enum Visit {
    /// The carrier has the packet, or has just brought the receipt.
    Waiting,
    Failed(String),
    Refused(String),
}

impl From<ClientError> for Visit {
    fn from(cause: ClientError) -> Self {
        match cause.code() {
            // After a conflict, the next visit brings the receipt of the book that won.
            None | Some(Code::Unavailable | Code::Conflict) => Self::Failed(cause.to_string()),
            Some(_) => Self::Refused(cause.to_string()),
        }
    }
}

/// The visits since a carrier last had the packet.
pub(super) struct Setbacks {
    /// For each carrier, how often in a row it has refused, and its last reason.
    refusals: Vec<(usize, String)>,
    t: usize,
    cutoff: Option<Duration>,
    /// When the first of them ended, and how many there have been.
    since: Option<(Duration, usize)>,
}

#[derive(Debug, PartialEq)]
pub(super) enum Verdict {
    /// By every carrier, or by so many that one is honest.
    Refused(String),
    Unknown(String),
}

impl Setbacks {
    pub fn new(carriers: usize, t: usize, cutoff_unix_s: Option<u64>) -> Self {
        let cutoff = cutoff_unix_s.map(Duration::from_secs);
        Self { refusals: vec![Default::default(); carriers], t, cutoff, since: None }
    }

    /// Notes a visit to the carrier in place `at`, and says how the filing ends if it does.
    pub fn note(&mut self, at: usize, visit: &Visit, unix: Duration) -> Option<Verdict> {
        let (times, news) = match visit {
            Visit::Waiting => {
                self.refusals.fill(Default::default());
                self.since = None;
                return None;
            }
            Visit::Failed(cause) => (0, cause),
            Visit::Refused(cause) => (self.refusals[at].0 + 1, cause),
        };
        self.refusals[at] = (times, news.clone());
        let (since, visits) = self.since.get_or_insert((unix, 0));
        *visits += 1;
        if *visits < REFUSALS * self.refusals.len() {
            return None;
        }
        let lasted = unix.saturating_sub(*since);
        let firm = Vec::from_iter(self.refusals.iter().filter(|(times, _)| *times >= REFUSALS));
        match firm.first() {
            Some((_, cause)) if firm.len() > self.t || firm.len() == self.refusals.len() => {
                Some(Verdict::Refused(cause.clone()))
            }
            Some((_, cause)) if lasted >= DISPUTE => {
                Some(Verdict::Unknown(format!("some fail, and too few of them say: {cause}")))
            }
            _ if lasted >= SILENCE && self.cutoff.is_none_or(|cutoff| cutoff < unix) => {
                Some(Verdict::Unknown(news.clone()))
            }
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Visits carriers that refuse or fail in turn, one a second, with t = 1.
    fn end(refuses: &[bool], cutoff_unix_s: Option<u64>) -> (u64, Verdict) {
        let mut setbacks = Setbacks::new(refuses.len(), 1, cutoff_unix_s);
        let visit = |second: u64| {
            let at = second as usize % refuses.len();
            let visit = if refuses[at] {
                Visit::Refused("no".into())
            } else {
                Visit::Failed("down".into())
            };
            Some((second, setbacks.note(at, &visit, Duration::from_secs(second))?))
        };
        (0..100_000).find_map(visit).expect("it ends")
    }

    #[test]
    fn a_filing_always_ends_and_one_refusal_among_failures_is_not_believed() {
        let refused = || Verdict::Refused("no".into());
        assert_eq!(end(&[true], None), (1, refused()));
        assert_eq!(end(&[true, true, false, false], None), (7, refused()));
        assert!(matches!(end(&[true, false], None), (60, Verdict::Unknown(_))));
        assert!(matches!(end(&[false, false], None), (600, Verdict::Unknown(_))));
        assert!(matches!(end(&[false, false], Some(5000)), (5001, Verdict::Unknown(_))));
    }
}
