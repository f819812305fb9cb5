//! A bank's consent to outputs that are not aggregated, which its order carries.
//!
//! The stored layout of an order has no field for it, so it is marked in the order's salt. It is thus in the digest
//! that the ledger names, and goes with the order into backups, records and amendments. A salt that is all random has
//! no mark, so an order that was set without one has no consent. See `journal/consent-rule.md`.

use super::Standing;
use serde::Serialize;
use tidewater_base::Digest;
use tidewater_program::Job;

/// The bytes of a salt that stay random. Two marks take the rest.
const RANDOM: usize = 16;
const MARK: usize = 8;

/// Under which terms an order's nights may have such outputs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub(crate) struct Consent {
    /// Those that it names.
    pub own: bool,
    /// Those that it [also keeps to](Standing::previous).
    pub previous: bool,
}

impl Consent {
    /// A salt with this consent marked in it.
    pub fn marking(self, mut salt: [u8; 32]) -> [u8; 32] {
        let (random, marks) = salt.split_at_mut(RANDOM);
        for (at, (mark, is_given)) in
            marks.chunks_mut(MARK).zip([self.own, self.previous]).enumerate()
        {
            let digest = Digest::of("tidewater 7 order's consent", &(&*random, at, is_given));
            mark.copy_from_slice(&digest.0[..MARK]);
        }
        salt
    }
}

impl Standing {
    pub fn consent(&self) -> Consent {
        let given = Consent { own: true, previous: true }.marking(self.salt);
        let has = |at: usize| given[at..][..MARK] == self.salt[at..][..MARK];
        Consent { own: has(RANDOM), previous: has(RANDOM + MARK) }
    }

    /// Whether it has consent under the standing terms with this digest.
    pub fn consents_under(&self, terms: Digest) -> bool {
        let Consent { own, previous } = self.consent();
        own && self.named.terms.digest == terms || previous && self.previous == Some(terms)
    }

    /// Whether it has consent for a night with this job. Any other program than its own is that of its earlier terms.
    pub fn consents_to(&self, job: &Job) -> bool {
        if job.source == self.job.source { self.consent().own } else { self.consent().previous }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::Arc;
    use tidewater_base::{codec, fresh_entropy};

    #[test]
    fn consent_outlasts_storage_and_amendments_and_a_random_salt_has_none() {
        let timetable = serde_json::from_str(r#"{"prefix": "n", "cutoff": "18:00 UTC"}"#).unwrap();
        let order = Standing::stored(timetable, Arc::default(), false).unwrap();
        assert_eq!(order.consent(), Consent::default());
        assert_eq!(Standing { salt: [7; 32], ..order.clone() }.consent(), Consent::default());
        for (own, previous) in [(false, false), (true, false), (false, true), (true, true)] {
            let consent = Consent { own, previous };
            let set = Standing { salt: consent.marking([0; 32]), ..order.clone() };
            let stored = codec::encode(&set.salted(fresh_entropy()));
            let read = codec::decode::<Standing>(&stored).unwrap();
            assert_eq!(read.with_holidays(&[], &["2030-01-01".into()]).unwrap().consent(), consent);
        }
    }
}
