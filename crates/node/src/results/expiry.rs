//! Discards results that are older than the bank wants to keep.
//!
//! That cannot be undone and is never urgent, and a clock may be wrong from the start. So a result
//! goes only once it has been due for a while, with t+1 peers' clocks agreeing all along.

use super::{
    brief::{BRIEFS, READINGS},
    comparisons::{COMPARED_WITH, INHERITED, REPORTS, compare_with_expiring, note_orphans},
    cutoffs::cutoff,
    facts::FACTS,
    noted,
    own::{POSITIONS, STAND_INS},
    read::is_discarded,
};
use crate::{
    api::{AuditEntry, Code, Problem, ResultSummary},
    hub::{Hub, NodeView, blocking, unix_ms},
    tokens::KEEP_RESULTS,
};
use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};
use tidewater_base::{Disk, Table};
use tidewater_protocol::{
    Input, TOLERATED_SKEW_MS,
    archive::LISTING,
    name_digest,
    orders::{date_in, is_night_of, utc_date},
    records::Bucket,
};

/// How many results have had their time of delivery confirmed, or else replaced.
pub(crate) const CONFIRMED: Table<(), u64> = Table::public("times-confirmed", 1);
/// When a result's term began, if the peers did not agree with the clock at its delivery.
const LATE_STARTS: Table<u64, u64> = Table::public("kept-since", 1);

/// The longest that a result must have been due, in running time.
const LONGEST_HOLD: Duration = Duration::from_secs(3600);
const LONGEST_PAUSE: Duration = Duration::from_secs(5);

/// Discards results for as long as the node runs.
pub(crate) async fn discard_old(hub: Arc<Hub>) {
    let pause = hub.config.retention().map_or(LONGEST_PAUSE, |term| hold(term).min(LONGEST_PAUSE));
    let mut sweeper = Sweeper::default();
    loop {
        let own = hub.clone();
        let sweep = move || {
            let ripe = sweeper.sweep(&own);
            Ok((ripe, sweeper))
        };
        let swept = blocking(sweep).await;
        let Ok((ripe, returned)) = swept else { return };
        sweeper = returned;
        // What fails now is tried again at the next turn.
        drop(sweeper.follow_peers(&hub).await);
        let mut ripe = ripe.unwrap_or_default();
        if !secure_orphans(&hub, ripe.clone()).await {
            ripe.clear();
        }
        let is_idle = ripe.is_empty();
        for summary in ripe {
            if sweeper.audited <= summary.index {
                audit(&hub, &summary).await;
                sweeper.audited = summary.index + 1;
            }
            let own = hub.clone();
            drop(blocking(move || have_discarded(&own, &summary)).await);
        }
        // Other banks' discards free space too. All members may do this at once, and their engines wait
        // meanwhile, so no session may be open or approved. A failure stops the node.
        let engine = hub.view().engine;
        if is_idle && engine.caught_up && engine.sessions.is_empty() {
            drop(hub.with_archive(|hub| hub.archive.give_back_space()).await);
        }
        tokio::time::sleep(pause).await;
    }
}

/// The results that no member serves, and that the bank would still keep.
///
/// A term begins anew on an empty disk, and a certificate has no time. So only the times of a night's records, or the
/// date of an order's night, can show that the bank would have discarded it too. Nothing is erased on that word.
pub(crate) fn missed(hub: &Hub, view: &NodeView) -> Vec<String> {
    let mut lost = view.engine.lost_results.clone();
    if let Some(term) = hub.config.retention().filter(|_| !lost.is_empty()) {
        let due_ms = unix_ms().saturating_sub(term.as_millis() as u64);
        // A night's result may come on the day after its date.
        let last_due = utc_date((due_ms / 1000).saturating_sub(2 * 86_400));
        let orders = view.given_orders();
        let is_due = |name: &str, prefix: &str| {
            is_night_of(name, prefix)
                && date_in(name, prefix).is_some_and(|date| date.to_string() <= last_due)
        };
        lost.retain(|(name, by_ms)| {
            by_ms.is_none_or(|by_ms| by_ms > due_ms)
                && !orders.keys().any(|prefix| is_due(name, prefix))
        });
    }
    lost.into_iter().map(|(name, _)| name).collect()
}

/// Leaves with the peers what later reports will no longer find in these results. Says whether those may go.
async fn secure_orphans(hub: &Arc<Hub>, ripe: Vec<ResultSummary>) -> bool {
    let Some(rest) = ripe.last().map(|last| last.index as usize + 1) else { return true };
    let own = hub.clone();
    let noted = blocking(move || {
        let rest = &own.view().results[rest..];
        compare_with_expiring(&own, &ripe, rest)?;
        note_orphans(&own, &ripe, rest)
    });
    let orphans = match noted.await {
        Ok(orphans) => orphans,
        // A result that this node can never read must not stop all discards.
        Err(problem) => return problem.code != Code::Unavailable,
    };
    for night in orphans {
        if crate::records::awaits_quorum(hub, &night).await {
            return false;
        }
    }
    true
}

/// How long a result must have been due.
fn hold(term: Duration) -> Duration {
    LONGEST_HOLD.min(term / 10)
}

#[derive(Default)]
struct Sweeper {
    /// How many of the oldest results are known to be discarded.
    discarded: usize,
    /// For how many of those the nights after them have had their breaches noted.
    noted: usize,
    /// How many of the oldest results this bank or many others have discarded, with the changes after them noted.
    scarce: usize,
    /// The discards of the results before this index are in the audit log.
    audited: u64,
    due: Due,
    is_clock_doubted: bool,
}

impl Sweeper {
    /// Notes the changes after each result that many members have discarded before this bank. If the rest do so too, a
    /// lost disk does not get that result back.
    async fn follow_peers(&mut self, hub: &Arc<Hub>) -> Result<(), Problem> {
        let view = hub.view();
        let (service, results) = (view.service()?, view.results.clone());
        let (first, roster) = (self.scarce.max(self.discarded), service.identity.roster.clone());
        let count = service.query(move |engine, _| {
            let nights = results.iter().skip(first).map(|old| Bucket::of(old.roster, &old.name));
            nights
                .take_while(|night| engine.records().is_discarded_by_many(*night, &roster))
                .count()
        });
        let (count, hub) = (count.await?, hub.clone());
        if count > 0 {
            blocking(move || {
                let (scarce, later) = (&view.results[first..][..count], &view.results[first + 1..]);
                compare_with_expiring(&hub, scarce, later)?;
                note_orphans(&hub, scarce, later)
            })
            .await?;
        }
        self.scarce = first + count;
        Ok(())
    }

    /// Removes what the node has made from discarded results, and gives those that may go next.
    fn sweep(&mut self, hub: &Hub) -> Result<Vec<ResultSummary>, Problem> {
        let view = hub.view();
        let agrees = view.service()?.clock_agrees();
        let now_ms = unix_ms();
        hub.transact(|disk| confirm_times(disk, &view.results, agrees.then_some(now_ms)))?;
        while let Some(summary) = view.results.get(self.discarded)
            && is_discarded(hub, summary)?
        {
            hub.transact(|disk| {
                BRIEFS.remove(disk, &summary.index);
                READINGS.remove(disk, &summary.index);
                REPORTS.remove(disk, &summary.index);
                FACTS.remove(disk, &summary.index);
                INHERITED.remove(disk, &summary.index);
                COMPARED_WITH.remove(disk, &summary.index);
                POSITIONS.remove(disk, &summary.index);
                STAND_INS.remove(disk, &summary.index);
                noted::forget(disk, &name_digest(&summary.name));
                LATE_STARTS.remove(disk, &summary.index);
            })?;
            self.discarded += 1;
        }
        let (discarded, kept) = view.results.split_at(self.discarded);
        if self.noted < self.discarded && note_orphans(hub, &discarded[self.noted..], kept).is_ok()
        {
            self.noted = self.discarded;
        }
        let Some(term) = hub.config.retention() else { return Ok(Vec::new()) };
        let count = hub.transact(|disk| count_due(disk, kept, term, now_ms))?;
        let is_clock_doubted = count > 0 && !agrees;
        if is_clock_doubted && !self.is_clock_doubted {
            tracing::warn!(
                count,
                "old results stay until enough peers' clocks agree with this one"
            );
        }
        self.is_clock_doubted = is_clock_doubted;
        let due = if agrees { &kept[..count] } else { &[] };
        let mut ripe = Vec::new();
        for summary in self.due.ripe(due, hold(term), Instant::now()) {
            if !is_discarded(hub, summary)? {
                ripe.push(summary.clone());
            }
        }
        Ok(ripe)
    }
}

/// Since when each result has been due without a break, by its index.
#[derive(Default)]
struct Due(BTreeMap<u64, Instant>);

impl Due {
    /// Notes which results are due now, and gives those that have been so for long enough.
    fn ripe<'a>(
        &mut self,
        due: &'a [ResultSummary],
        hold: Duration,
        now: Instant,
    ) -> Vec<&'a ResultSummary> {
        let since = |index| self.0.get(&index).copied().unwrap_or(now);
        self.0 = due.iter().map(|summary| (summary.index, since(summary.index))).collect();
        due.iter().filter(|summary| now - self.0[&summary.index] >= hold).collect()
    }
}

/// A result that came while the clock was years behind would be due as soon as that is set. So a
/// term begins when the clock first agrees with the peers', at `agreed_ms`.
fn confirm_times(disk: &mut dyn Disk, results: &[ResultSummary], agreed_ms: Option<u64>) {
    let confirmed = CONFIRMED.get(disk, &()).unwrap_or(0);
    let new = results.get(confirmed as usize..).unwrap_or_default();
    let Some(agreed_ms) = agreed_ms.filter(|_| !new.is_empty()) else { return };
    for summary in new {
        if summary.delivered_unix_ms.abs_diff(agreed_ms) > TOLERATED_SKEW_MS {
            LATE_STARTS.put(disk, &summary.index, &agreed_ms);
        }
    }
    CONFIRMED.put(disk, &(), &(results.len() as u64));
}

/// How many of the oldest of these results have had their term.
fn count_due(disk: &mut dyn Disk, kept: &[ResultSummary], term: Duration, now_ms: u64) -> usize {
    let is_due = |summary: &&ResultSummary| {
        let since_ms = LATE_STARTS.get(disk, &summary.index).unwrap_or(summary.delivered_unix_ms);
        Duration::from_millis(now_ms.saturating_sub(since_ms)) > term
    };
    kept.iter().take_while(is_due).count()
}

/// The line comes before the discard, so a crash can repeat it but never leave it out.
async fn audit(hub: &Hub, summary: &ResultSummary) {
    let term = hub.config.keep_results.as_deref().unwrap_or_default();
    tracing::info!(session = summary.name, keep_results = term, "discarding a result");
    let entry = AuditEntry {
        who: Some(KEEP_RESULTS.into()),
        request: format!("DELETE /v1/results/{}", summary.name),
        status: 200,
        detail: Some(format!("older than {term}; only its certificate is kept")),
        ..AuditEntry::default()
    };
    hub.audit.note(entry).await;
}

fn have_discarded(hub: &Hub, summary: &ResultSummary) -> Result<(), Problem> {
    // These are saved while the terms are still here.
    crate::known_readers::learn(hub)?;
    cutoff(hub, summary)?;
    if let Some(listed) = hub.transact(|disk| LISTING.get(disk, &summary.index))? {
        hub.view().service()?.tell(Input::Expire(listed.place));
    }
    Ok(())
}

#[cfg(test)]
tidewater_golden::pin!(table(CONFIRMED), table(LATE_STARTS));

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_base::MemoryDisk;
    use tidewater_protocol::archive::{Listed, Place};

    const DAY_MS: u64 = 86_400_000;
    const WEEK: Duration = Duration::from_millis(7 * DAY_MS);

    fn delivered(index: u64, day: u64) -> ResultSummary {
        let place = Place { roster: Default::default(), sequence: index };
        let listed = Listed { name: "n".into(), place, abandoned: false };
        crate::archive::summary(index, &listed, day * DAY_MS)
    }

    #[test]
    fn a_result_must_be_due_for_an_hour_without_a_break() {
        let results = [delivered(0, 0)];
        let start = Instant::now();
        let mut due = Due::default();
        let mut ripe = |results, minutes: u64| {
            due.ripe(results, hold(WEEK), start + Duration::from_secs(60 * minutes)).len()
        };
        assert_eq!([ripe(&results, 0), ripe(&results, 59), ripe(&[], 60)], [0, 0, 0]);
        assert_eq!([ripe(&results, 61), ripe(&results, 120), ripe(&results, 121)], [0, 0, 1]);
        assert_eq!(hold(Duration::from_secs(50)), Duration::from_secs(5));
    }

    #[test]
    fn a_term_begins_only_once_the_clock_is_right() {
        let disk = &mut MemoryDisk::default();
        let results = [delivered(0, 20_000), delivered(1, 0)];
        confirm_times(disk, &results[..1], Some(20_000 * DAY_MS));
        confirm_times(disk, &results, None);
        confirm_times(disk, &results, Some(20_005 * DAY_MS));
        let due = [20_005, 20_008, 20_013].map(|day| count_due(disk, &results, WEEK, day * DAY_MS));
        assert_eq!(due, [0, 1, 2]);
    }
}
