//! What a bank is told of a decision that the ledger does not take.

use super::{Decision, Subject};
use crate::{Ending, Ledger, MAX_NAME, Refusal, Rejected};

/// The answer to a decision that was rejected, and not for its revision. One whose end the others have
/// reached without it succeeds: the last bank to cancel a night finds it cancelled.
pub(super) fn answer(
    ledger: &Ledger,
    subject: &Subject,
    decision: Decision,
    why: Rejected,
) -> Result<(), Refusal> {
    let name = subject.name().to_owned();
    let conflict = |how: &str| Refusal::Conflict(format!("session {name:?} {how}"));
    let is_approved =
        || ledger.decisions.rows().any(|(bank, _)| ledger.approval_of(bank, &name).is_some());
    Err(match (subject, why) {
        (_, Rejected::Malformed) => {
            Refusal::Invalid(format!("a name has at most {MAX_NAME} bytes"))
        }
        (_, Rejected::Rationed) => Refusal::Conflict(format!(
            "the {subject} needs a name that this bank has used before, as it may use only {}",
            crate::MAX_LASTING_NAMES
        )),
        (_, Rejected::Full) => Refusal::Conflict(format!(
            "there is no room for the {subject}, as a bank has at most {} of those; end one",
            subject.cap().unwrap_or_default()
        )),
        (Subject::Abandonment(_) | Subject::Forget(_), Rejected::NoSession) if is_approved() => {
            conflict("has not opened; cancel it instead")
        }
        (_, Rejected::NoSession) => Refusal::Unknown(name),
        (Subject::Cutoff(_), _) => return Ok(()),
        (Subject::Forget(_), _) if ledger.names.ending(&name).is_none() => {
            let session = ledger.session_named(&name);
            // Of a session that is over, only the results can tell.
            let is_given_up = session.is_none_or(|it| it.annex.fixed == Some(Default::default()));
            match is_given_up || ledger.kept.knows(&name) {
                _ if session.is_some_and(|it| !it.is_sealed()) => {
                    conflict("is not sealed; cancel it instead")
                }
                true if !decision.ended => return Ok(()),
                _ => Refusal::nothing_to_forget(&name),
            }
        }
        (Subject::Abandonment(_), _) if let Some(session) = ledger.session_named(&name) => {
            match (session.is_sealed(), session.is_abandoned(), decision.ended) {
                (false, ..) => conflict("is not sealed; cancel it instead"),
                (_, true, true) => conflict("has been abandoned by a quorum already"),
                (_, false, false) => conflict("has been computed, and its result is being signed"),
                (_, true, false) | (_, false, true) => return Ok(()),
            }
        }
        _ => match (subject, ledger.names.ending(&name)) {
            (Subject::Approval(_), Some(Ending::Cancelled)) if decision.ended => return Ok(()),
            (_, Some(ending)) => Refusal::Ended(name, ending),
            (_, None) => Refusal::Closed(name),
        },
    })
}

impl Decision {
    /// Why a word on another revision than this one, or on none, is refused.
    pub fn is_not_meant(self, subject: &Subject) -> Refusal {
        let revision = self.revision;
        let under = if *subject == Subject::Roster { " --under FINGERPRINT" } else { "" };
        Refusal::Conflict(format!(
            "this bank's {subject} is at revision {revision}, and this request may be about another, so \
             nothing has changed; if it is about that one and no retry, give `--revision {revision}{under}`"
        ))
    }
}
