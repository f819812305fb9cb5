//! The promises to a scheduler: each final exit code of `night` and `filer submit` is true.

use super::{
    Records,
    report::{Promise::*, Report},
};
use crate::{
    event::Event,
    series::{Author, Filing, REVISIONS},
};

const COUNTS: Option<i32> = Some(0);
const REFUSED: Option<i32> = Some(4);

/// `counted` has the books that the night's result shows, and `owed` those who must have had a final answer.
pub(super) fn check(
    records: &Records,
    cutoff: u64,
    counted: &[Filing],
    owed: &[Author],
    report: &mut Report,
) {
    let plan = &records.plan;
    for author in Author::all(&plan.load).filter(|it| !plan.is_liar(it.host(plan))) {
        let stands = counted.iter().find(|it| it.author == author).map(|it| it.revision);
        for own in REVISIONS.map(|revision| Filing { cutoff, author, revision }) {
            let job =
                format!("{}: the job of {author:?}, revision {}", own.session(), own.revision);
            let mut has_rerun = false;
            for event in records.events(author.host(plan)) {
                let Event::JobEnded { filing, rerun, code, message, .. } = event else { continue };
                if *filing != own {
                    continue;
                }
                // A filer's job ends with its receipt, which a correction may yet follow.
                let is_corrected = matches!(author, Author::Filer(_))
                    && rerun.is_none()
                    && stands > Some(own.revision);
                let is_true = match stands == Some(own.revision) {
                    true => *code == COUNTS,
                    false => *code == REFUSED || *code == COUNTS && is_corrected,
                };
                report.expect(Answers, is_true, || {
                    format!("{job} exits {code:?}, and revision {stands:?} counts. {message}")
                });
                has_rerun |= rerun.is_some();
            }
            if owed.contains(&author) {
                report.expect(Answers, has_rerun, || format!("{job} never ends after the result"));
            }
        }
    }
}
