//! Programs that earlier releases shipped, and that a stored job must not keep.
//!
//! The first release's published an exact sum and an exact sum of squares, which three holders'
//! figures can be factored from. The second's default level gave a dominant holder away, and its
//! `cover-two` one bank's loss. Besides, a session opens only on identical texts, so a stored order
//! must have the text that the same command gives today.

use std::sync::Arc;
use tidewater_evidence::Job;
use tidewater_program::{
    library::{Disclosure, EXAMPLES, clearing_source},
    without_undeclared,
};

/// The job as it is to run today, if that is another. It has today's text of any of those programs,
/// whatever its line ends, and none of the undeclared entries that earlier releases let through.
pub fn renewed(job: &Job) -> Option<Arc<Job>> {
    let is = |text: &str| job.source.trim_end().lines().eq(text.trim_end().lines());
    let replaced = replacements().into_iter().find(|(old, new)| is(old) && !is(new));
    let replaced = replaced.map(|(_, source)| Job { source, ..job.clone() });
    without_undeclared(replaced.as_ref().unwrap_or(job)).or(replaced).map(Arc::new)
}

/// Each released text, and today's.
fn replacements() -> Vec<(String, String)> {
    let example = |wanted: &str| {
        let found = EXAMPLES.iter().find(|(name, _)| *name == wanted);
        found.expect("the example is still shipped").1.to_owned()
    };
    let mut all = vec![
        (include_str!("../programs/groups.tw").into(), clearing_source(Disclosure::Groups, false)),
        (include_str!("../programs/salaries.tw").into(), example("salaries")),
        (include_str!("../programs/second/cover-two.tw").into(), example("cover-two")),
    ];
    for level in Disclosure::ALL {
        for has_group_limit in [false, true] {
            let today = clearing_source(level, has_group_limit);
            all.push((second_clearing_source(level, has_group_limit), today));
        }
    }
    all
}

/// The clearing job's text, as the second release put it together.
fn second_clearing_source(level: Disclosure, has_group_limit: bool) -> String {
    let outputs = match level {
        Disclosure::Alerts => include_str!("../programs/second/clearing-alerts.tw"),
        Disclosure::Groups => include_str!("../programs/second/clearing-groups.tw"),
        Disclosure::Cells => include_str!("../programs/second/clearing-cells.tw"),
    };
    let mut shared = include_str!("../programs/second/clearing.tw").to_owned();
    if has_group_limit {
        let declared = "decimal(2)\nparam group_limit[group]: decimal(2)\n\ninput";
        shared = shared.replace("decimal(2)\n\ninput", declared);
        shared = shared.replace("sum(limit, group_of)", "group_limit");
    }
    format!("{shared}\n{outputs}")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn renew(source: &str) -> Option<Arc<Job>> {
        renewed(&Job { source: source.into(), ..Job::default() })
    }

    #[test]
    fn only_the_leaking_texts_are_replaced() {
        for released in
            [include_str!("../programs/groups.tw"), include_str!("../programs/salaries.tw")]
        {
            let job = renew(&released.replace('\n', "\r\n")).unwrap();
            assert!(job.source.contains("significant(") && renewed(&job).is_none());
            assert!(renew(&released.replace("t + 3", "t + 5")).is_none());
        }
        let cover = renew(include_str!("../programs/second/cover-two.tw")).unwrap();
        assert!(cover.source.contains("significant("));
    }

    #[test]
    fn a_stored_job_loses_what_its_program_does_not_take() {
        let today = clearing_source(Disclosure::Groups, false);
        for source in [today.clone(), second_clearing_source(Disclosure::Groups, false)] {
            let params = [("group_limit".into(), Vec::new())].into();
            let job = renewed(&Job { source, params, ..Job::default() }).unwrap();
            assert_eq!(*job, Job { source: today.clone(), ..Job::default() });
        }
    }

    #[test]
    fn the_second_releases_default_level_gets_the_rule_for_dominant_holders() {
        for has_group_limit in [false, true] {
            let old = second_clearing_source(Disclosure::Groups, has_group_limit);
            let limits = "limit[cell]: decimal(2)\nparam group_limit[group]: decimal(2)\n\ninput";
            assert_eq!(old.contains(limits), has_group_limit);
            let job = renew(&old).unwrap();
            assert_eq!(job.source, clearing_source(Disclosure::Groups, has_group_limit));
            assert!(renewed(&job).is_none());
        }
    }
}
