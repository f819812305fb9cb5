//! The rules and the checks of a series, among seven banks of which two may lie.

mod deposits;
mod earlier_tables;
mod mending;
mod new_terms;
mod shares;

use super::*;
use crate::{
    Cutoff, Ledger, MAX_PUBLICATIONS, Rejected,
    bench::{Bench, SUCCESSOR, Station},
    decisions::{Decision, Subject, UpgradeTerms, Value},
    ledger::Lasting,
    membership::Change,
};
use std::{collections::BTreeMap, ops::Range};
use tidewater_base::{Digest, PublicKey, Revision, Roster, Secrets};
use tidewater_program::{
    FILER_AXIS, Filer, Job, READER_AXIS, compile,
    library::{self, Disclosure},
    reviews,
};

const PREFIX: &str = "n";
/// Only one bank holds `loan`, and the banks' swaps are matched. Twenty rows leave room for two changes.
const USUAL: &str = "swap house, loan zenith, fx zenith";

/// Tables with these cells and groups, and 17 more. The first so many limits are raised.
fn tables(rows: &str, raised: usize) -> Job {
    let more = String::from_iter((3..20).map(|at| format!(", c{at} other")));
    let rows = format!("{rows}{more}");
    let (mut cells, mut groups, mut group_of) = (Vec::new(), Vec::<String>::new(), Vec::new());
    for (cell, group) in rows.split(", ").map(|row| row.split_once(' ').unwrap()) {
        groups.extend((!groups.contains(&group.into())).then(|| group.into()));
        group_of.push(groups.iter().position(|it| it == group).unwrap() as u32);
        cells.push(cell.to_owned());
    }
    let limits = (0..cells.len()).map(|at| 100 + i128::from(at < raised)).collect();
    library::clearing(Disclosure::Groups, cells, groups, group_of, limits)
}

fn secretariat() -> Secrets {
    Secrets::from_seed([1; 32])
}

fn terms(level: Disclosure, allow: &str) -> StandingTerms {
    let publishing = Publishing {
        name: "secretariat".into(),
        key: Some(secretariat().public_key()),
        allow: allow.split_terminator(',').map(Into::into).collect(),
        max_change_percent: 10,
        max_holidays: 2,
    };
    let job = Job { source: library::clearing_source(level, false), ..Job::default() }.into();
    StandingTerms { prefix: PREFIX.into(), job, cold: false, publishing: Some(publishing) }
}

fn turn(station: &mut Station, rig: &Rig, editor: &mut Editor) {
    station.bare_turn(&rig.bench, |cx| editor.advance(cx, &Default::default(), 0));
}

/// Terms with this job's program.
fn terms_of(job: &Job, allow: &str) -> StandingTerms {
    StandingTerms { job: split(job).0.into(), ..terms(Disclosure::Groups, allow) }
}

struct Rig {
    bench: Bench,
    terms: StandingTerms,
    documents: BTreeMap<Digest, Document>,
    revision: Revision,
}

impl Rig {
    fn new(terms: StandingTerms) -> Self {
        Self {
            bench: Bench::open(0),
            terms,
            documents: BTreeMap::new(),
            revision: Revision::UNPUBLISHED,
        }
    }

    /// One whose first publication is reviewed and in force.
    fn running(terms: StandingTerms, first: &Job) -> Self {
        let mut rig = Self::new(terms);
        rig.order(0..7, None);
        let first = rig.publish(first, &[]);
        rig.review(0..3, &first);
        rig.check().unwrap();
        rig
    }

    fn usual(allow: &str) -> Self {
        Self::running(terms(Disclosure::Groups, allow), &tables(USUAL, 0))
    }

    fn series(&self) -> &Series {
        &self.bench.ledger.series[PREFIX]
    }

    fn keep(&mut self, document: Document) -> Digest {
        self.documents.insert(document.digest(), document.clone());
        document.digest()
    }

    fn next_revision(&mut self) -> Revision {
        self.revision = self.revision.next().unwrap();
        self.revision
    }

    fn value(&mut self, job: Option<&Job>) -> Value {
        self.keep(Document::of(&self.terms));
        let tables = job.map(|job| self.keep(Document::of(&split(job).1)));
        Value::Order(Order { document: Digest::default(), terms: self.terms.id(), tables })
    }

    fn order(&mut self, banks: Range<usize>, job: Option<&Job>) {
        let decision = Decision::start(self.next_revision(), self.value(job));
        assert_eq!(self.bench.decide(banks, Subject::Order(PREFIX.into()), decision), None);
    }

    fn cast(&mut self, banks: Range<usize>, vote: Vote) -> Vec<Rejected> {
        self.bench
            .commit(banks.map(|bank| (bank, crate::Vote::Series(PREFIX.into(), vote.clone()))))
    }

    fn sign(&self, publication: Publication) -> Signed {
        let roster = self.bench.members[0].roster.id();
        Signed {
            signature: secretariat().sign(publication.statement(roster, PREFIX)),
            publication,
            roster,
        }
    }

    fn publish(&mut self, job: &Job, holidays: &[&str]) -> Publication {
        let holidays = Vec::from_iter(holidays.iter().map(|day| day.to_string()));
        let (publication, tables) = Publication::of(self.next_revision(), job, &holidays).unwrap();
        self.keep(tables);
        assert_eq!(self.cast(6..7, Vote::Publish(self.sign(publication.clone()))), []);
        publication
    }

    fn review(&mut self, banks: Range<usize>, publication: &Publication) -> Vec<Rejected> {
        self.cast(
            banks,
            Vote::Review { terms: self.series().terms.digest, publication: publication.digest() },
        )
    }

    /// Has these banks say that they have all listed tables.
    fn hold(&mut self, banks: Range<usize>) {
        for listed in self.series().publications.clone() {
            self.cast(banks.clone(), Vote::Holds(listed.publication.tables));
        }
    }

    /// Has a quorum check each candidate in turn.
    fn check(&mut self) -> Result<(), String> {
        let members = Vec::from_iter((0..7).map(|at| format!("bank-{at:03}")));
        while let Some(candidate) = self.series().candidate() {
            let documents = candidate.documents().map(|digest| self.documents[&digest].clone());
            let check::CandidateFinding { granted, needs } =
                candidate.check(documents, &self.bench.limits, &members)?;
            let (candidate, takes_publication) = (candidate.digest(), needs.is_some());
            assert_eq!(
                self.cast(0..5, Vote::Checked { candidate, granted, takes_publication }),
                []
            );
        }
        Ok(())
    }

    fn offer(&mut self, job: &Job, holidays: &[&str]) -> Result<(), String> {
        self.publish(job, holidays);
        self.check()
    }

    fn call(&mut self, banks: Range<usize>, name: &str) {
        let decision = Decision::start(Revision::FIRST, Value::Digest(self.terms.id().digest));
        assert_eq!(self.bench.decide(banks, Subject::Due(name.into()), decision), None);
    }

    /// Opens a night, and cancels it.
    fn night(&mut self, date: &str) {
        let name = &format!("{PREFIX}-{date}");
        self.call(0..3, name);
        assert_eq!(self.bench.approve_until(name, Cutoff::Manual, 0..5), []);
        self.bench.cancel(name, 0..5);
    }

    fn job(&self) -> Job {
        let version = self.series().version.as_ref().unwrap();
        let read = |it: &Publication| self.documents[&it.tables].read::<Job>().unwrap();
        self.terms.build(&read(&version.publication), &read(&version.reviewed)).unwrap()
    }

    /// The net of `house`, if the first bank holds 123.45 of each of these cells and the others none.
    fn net_of_house(&self, secret: &[&str]) -> Option<i128> {
        let job = self.job();
        let book = |bank: usize| {
            let figure = |cell: &String| match &**cell {
                "swap" => [3, 3, 3, 3, -4, -4, -4][bank] * 1_000_000,
                cell => 12345 * i128::from(bank == 0 && secret.contains(&cell)),
            };
            Some(job.axes["cell"].iter().map(figure).collect())
        };
        let books = Vec::from_iter((0..7).map(book));
        let outcome = compile(job.into(), 7).unwrap().evaluate(&books);
        outcome.outputs.iter().find(|it| it.name == "groups.net").unwrap().values[0]
    }
}

#[test]
fn a_publisher_that_regroups_in_one_step_or_several_shows_no_total() {
    let mut rig = Rig::usual("limits,cells");
    let steps = [
        ("swap house, loan house, fx zenith", Some(0)),
        ("swap house", Some(0)),
        ("swap house, loan house", Some(0)),
        ("swap house, loan zenith, fx zenith, bond house", None),
        ("swap other, loan zenith, fx zenith, bond house", None),
    ];
    for (day, (rows, net)) in (10..).zip(steps) {
        rig.offer(&tables(rows, 0), &[]).unwrap();
        rig.night(&format!("2030-01-{day}"));
        assert_eq!(rig.net_of_house(&["loan", "bond"]), net, "{rows}");
    }
    // The liars' reviews add nothing. An honest bank's shows that the attack would have worked.
    let regrouped = rig.publish(&tables(steps[0].0, 0), &[]);
    rig.review(5..7, &regrouped);
    rig.check().unwrap();
    assert_eq!(rig.net_of_house(&["loan"]), Some(0));
    rig.review(0..1, &regrouped);
    rig.check().unwrap();
    assert_eq!(rig.net_of_house(&["loan"]), Some(12345));
}

#[test]
fn no_new_cell_enters_a_job_that_has_no_guard() {
    let grown = tables(&format!("{USUAL}, bond house"), 0);
    for level in Disclosure::ALL {
        let mut rig = Rig::running(terms(level, "limits"), &tables(USUAL, 0));
        assert!(rig.offer(&grown, &[]).unwrap_err().contains("new cells (1)"));
        assert_eq!(rig.job().axes, tables(USUAL, 0).axes);
    }
    let rash = terms(Disclosure::Cells, "cells");
    assert!(
        rash.check_allowances().is_err()
            && rash.build(&split(&grown).1, &split(&tables(USUAL, 0)).1).is_err()
    );

    // Nor by a review that drops a cell from under a later publication.
    let mut rig = Rig::usual("limits");
    let shrunk = rig.publish(&tables("swap house", 0), &[]);
    rig.offer(&tables("swap house, loan house, fx zenith", 1), &[]).unwrap();
    rig.review(0..3, &shrunk);
    assert!(rig.check().unwrap_err().contains("new cells (2)"));
    assert_eq!(rig.job(), tables("swap house", 0));
}

#[test]
fn old_reviews_roll_nothing_back() {
    let mut rig = Rig::usual("limits");
    let (old, new) = (tables(USUAL, 0), tables("swap house, loan other, fx zenith", 0));
    let first = rig.series().reviewed.clone().unwrap();
    // Honest banks review what is already reviewed, in both ways.
    rig.review(3..4, &first);
    rig.order(4..5, Some(&old));
    let second = rig.publish(&new, &[]);
    rig.review(0..3, &second);
    rig.check().unwrap();
    assert_eq!(rig.review(4..7, &first), [Rejected::WrongPhase; 3]);
    let again = rig.publish(&old, &[]);
    rig.review(5..7, &again);
    rig.check().unwrap();
    assert_eq!(rig.job(), new);
}

#[test]
fn a_banks_own_copy_is_its_review_only_until_a_night_opens() {
    for is_late in [false, true] {
        let mut rig = Rig::usual("limits");
        let regrouped = tables("swap house, loan house, fx zenith", 0);
        rig.order(0..1, Some(&regrouped));
        if is_late {
            rig.night("2030-01-10");
        }
        let publication = rig.publish(&regrouped, &["2030-01-11"]);
        rig.review(5..7, &publication);
        assert!(rig.check().is_ok() != is_late);
        assert_eq!(rig.job() == regrouped, !is_late);
        assert!(rig.series().holidays().is_empty(), "a copy has no holidays to review");
    }
}

#[test]
fn small_publications_do_not_add_up() {
    let mut rig = Rig::usual("limits,cells");
    let taken = (1..=10).filter(|step| rig.offer(&tables(USUAL, 2 * step), &[]).is_ok());
    assert_eq!(Vec::from_iter(taken), [1]);
    rig.night("2030-01-10");
    rig.offer(&tables(USUAL, 4), &[]).unwrap();
    // Nor may the publisher turn the other way while a night is due and has yet to open.
    rig.call(0..3, "n-2030-01-11");
    rig.offer(&tables(USUAL, 0), &[]).unwrap_err();

    // Nor do new cells, over any number of nights.
    let mut rig = Rig::usual("limits,cells");
    rig.offer(&tables(&format!("{USUAL}, a new, b new"), 0), &[]).unwrap();
    rig.night("2030-01-10");
    let grown = rig.offer(&tables(&format!("{USUAL}, a new, b new, c new"), 0), &[]);
    assert_eq!(grown.unwrap_err(), "it has 3 cells beyond the reviewed 20 rows, which is over 10%");
    let newest = rig.series().newest().cloned().unwrap();
    rig.review(0..3, &newest);
    rig.check().unwrap();
    rig.offer(&tables(&format!("{USUAL}, a new, b new, c new"), 2), &[]).unwrap();
}

#[test]
fn a_night_keeps_the_version_that_it_had_when_an_honest_bank_called_it() {
    let mut rig = Rig::usual("limits");
    let name = "n-2030-01-10";
    rig.call(5..7, name);
    rig.offer(&tables(USUAL, 1), &[]).unwrap();
    assert_eq!(rig.series().night(name), None);
    rig.call(0..1, name);
    let revision = rig.revision;
    rig.offer(&tables(USUAL, 2), &[]).unwrap();
    rig.call(1..5, name);
    assert_eq!(Vec::from_iter(rig.series().nights.iter().map(|it| it.revision)), [revision]);
}

#[test]
fn a_silent_publishers_nights_count_their_age() {
    let mut rig = Rig::usual("limits");
    (10..13).for_each(|day| rig.night(&format!("2030-01-{day}")));
    rig.offer(&tables(USUAL, 0), &[]).unwrap();
    rig.night("2030-01-13");
    assert_eq!(Vec::from_iter(rig.series().nights.iter().map(|it| it.age)), [0, 1, 2, 0]);
}

#[test]
fn the_ledger_takes_only_the_publishers_first_word_for_this_series() {
    let mut rig = Rig::usual("limits");
    let first = rig.publish(&tables(USUAL, 1), &[]);
    let rival = rig.sign(Publication { tables: Digest::default(), ..first.clone() });
    assert_eq!(rig.cast(0..2, Vote::Publish(rival.clone())), [Rejected::Repeated]);
    assert_eq!(rig.series().newest(), Some(&first));
    assert_eq!(rig.series().equivocation, Some([rig.sign(first.clone()), rival]));

    let next = Publication { revision: Revision::MAX, ..first };
    let (own, other) = (rig.sign(next.clone()), Digest([9; 32]));
    let by = |who: Secrets, roster, prefix| Signed {
        signature: who.sign(next.statement(roster, prefix)),
        roster,
        ..own.clone()
    };
    for forged in [
        by(Secrets::from_seed([2; 32]), own.roster, PREFIX),
        by(secretariat(), own.roster, "m"),
        by(secretariat(), other, PREFIX),
    ] {
        assert_eq!(rig.cast(0..1, Vote::Publish(forged)).len(), 1);
    }
    (0..2 * MAX_PUBLICATIONS).for_each(|_| _ = rig.publish(&tables(USUAL, 0), &[]));
    assert_eq!(rig.series().publications.len(), MAX_PUBLICATIONS);
}

#[test]
fn a_version_takes_a_quorum_that_found_the_same() {
    let mut rig = Rig::usual("limits");
    rig.publish(&tables(USUAL, 1), &[]);
    let digest = rig.series().candidate().unwrap().digest();
    let checked = |granted| Vote::Checked { candidate: digest, granted, takes_publication: true };
    rig.cast(0..4, checked([].into()));
    rig.cast(5..7, checked([Day(7)].into()));
    assert!(rig.series().has_candidate());
    // A night has opened since, which the changes must be measured from.
    rig.night("2030-01-10");
    assert_eq!(rig.cast(4..5, checked([].into())), [Rejected::WrongPhase]);
}

#[test]
fn no_publication_holds_up_a_review_or_a_new_publisher() {
    let mut rig = Rig::usual("limits,cells");
    let wanted = rig.publish(&tables("swap house", 9), &[]);
    rig.revision = Revision::MAX_FOR_TOKENS;
    assert!(rig.offer(&Job::default(), &[]).unwrap_err().contains("no catalogue"));
    rig.review(0..3, &wanted);
    rig.check().unwrap_err();
    assert_eq!(rig.job().params["limit"], tables("swap house", 9).params["limit"]);

    let successor = rig.terms.publishing.as_mut().unwrap();
    (successor.name, successor.key) = ("bank-000".into(), None);
    rig.revision = Revision::new(50).unwrap();
    rig.order(1..5, None);
    assert_ne!(rig.series().terms, rig.terms.id(), "four are no quorum");
    rig.order(0..1, Some(&tables("swap house", 10)));
    rig.check().unwrap();
    assert_eq!(rig.job().params["limit"], tables("swap house", 10).params["limit"]);
    let deposed = Vote::Publish(rig.sign(Publication { revision: Revision::MAX, ..wanted }));
    assert_eq!(rig.cast(0..1, deposed), [Rejected::WrongAuthor]);
}

#[test]
fn new_terms_keep_the_publication_and_the_holidays_in_force_unless_the_publisher_changes() {
    let mut rig = Rig::usual("limits,holidays");
    rig.night("2030-01-01");
    rig.offer(&tables(USUAL, 1), &["2030-01-20"]).unwrap();
    rig.night("2030-01-18");
    rig.offer(&tables(USUAL, 1), &[]).unwrap();
    rig.offer(&tables(USUAL, 9), &["2030-01-20"]).unwrap_err();
    // The second change comes before the first is checked.
    for _ in 0..2 {
        rig.terms.publishing.as_mut().unwrap().max_holidays += 1;
        rig.order(0..7, None);
    }
    rig.check().unwrap();
    assert!(rig.series().awaits_reviews().is_some());
    assert_eq!(rig.job().params["limit"], tables(USUAL, 1).params["limit"]);
    assert_eq!(rig.series().holidays(), ["2030-01-20".parse().unwrap()].into());

    rig.terms.publishing.as_mut().unwrap().key = None;
    rig.order(0..7, None);
    rig.check().unwrap();
    assert_eq!(rig.job().params["limit"], tables(USUAL, 0).params["limit"]);
    assert_eq!(rig.series().holidays(), [].into());
}

#[test]
fn imported_orders_review_last_nights_tables_as_publication_zero() {
    let mut rig = Rig::new(terms(Disclosure::Groups, "limits"));
    for (bank, raised) in (0..7).zip([1, 1, 2, 3, 3, 3, 1]) {
        let order = Decision::start(Revision::IMPORTED, rig.value(Some(&tables(USUAL, raised))));
        assert_eq!(rig.bench.decide(bank..bank + 1, Subject::Order(PREFIX.into()), order), None);
    }
    rig.check().unwrap();
    assert_eq!(rig.job(), tables(USUAL, 3));
    assert_eq!(rig.series().version.as_ref().unwrap().publication.revision, Revision::UNPUBLISHED);
}

#[test]
fn a_series_crosses_a_change_of_roster_without_the_leavers_reviews() {
    let mut rig = Rig::usual("limits");
    rig.night("2030-01-10");
    let regrouped = rig.publish(&tables("swap house, loan house", 0), &[]);
    rig.review(5..7, &regrouped);
    // Among four banks, two reviews would be enough.
    let old = &rig.bench.members[0].roster;
    let roster = Roster::new("next", Some(old.id()), old.cards()[..4].to_vec()).unwrap();
    let lasting = Lasting::decode(&rig.bench.ledger.lasting_so_far().encode()).unwrap();
    let next = Ledger::starting_from(&roster, lasting);
    let kept =
        |it: &Series| (it.version.clone(), it.reviewed.clone(), it.nights.clone(), it.last.clone());
    assert_eq!(kept(&next.series[PREFIX]), kept(rig.series()));
}

#[test]
fn holidays_need_notice_and_have_a_limit_that_withdrawing_does_not_lift() {
    let usual = &tables(USUAL, 0);
    let refusal = Rig::usual("limits").offer(usual, &["2030-12-25"]).unwrap_err();
    assert!(refusal.contains("2030-12-25"), "{refusal}");

    let mut rig = Rig::usual("holidays");
    let holidays = |rig: &Rig| Vec::from_iter(rig.series().holidays().iter().map(Day::to_string));
    rig.night("2030-01-10");
    rig.offer(usual, &["2030-01-11", "2030-01-23", "2030-01-24", "2030-01-25"]).unwrap();
    assert_eq!(holidays(&rig), ["2030-01-24", "2030-01-25"]);
    assert!(rig.offer(usual, &["2030-01-26"]).unwrap_err().contains("more than 2"));
    rig.night("2030-06-01");
    assert!(rig.offer(usual, &["2031-01-23"]).is_err());
    rig.offer(usual, &["2031-01-24"]).unwrap();

    let reviewed = rig.publish(usual, &["2030-06-02"]);
    rig.review(0..3, &reviewed);
    rig.check().unwrap();
    assert_eq!(holidays(&rig), ["2030-01-24", "2030-01-25", "2030-06-02"]);
}

#[test]
fn a_reviewed_filer_keeps_its_seat_and_key_and_a_new_one_is_marked() {
    let filer = |name: u8, key| Filer { name: format!("f{name}"), key: PublicKey([key; 32]) };
    let with =
        |register: &[Filer]| library::with_filers(tables(USUAL, 0), Disclosure::Groups, register);
    let usual = Vec::from_iter((0..10).map(|at| filer(at, at)));
    let hostile = [filer(0, 77), filer(88, 1), filer(99, 99)];
    let mut rig = Rig::running(terms(Disclosure::Groups, "filers"), &with(&usual));
    rig.offer(&with(&hostile), &[]).unwrap();
    let job = rig.job();
    assert_eq!(Vec::from_iter(Filer::all_of(&job)), [&usual[..], &hostile[2..]].concat());
    assert_eq!(reviews::reviewed_filers(&job), Some(10));
    assert!(
        rig.offer(&with(&[filer(98, 98), filer(99, 99)]), &[]).unwrap_err().contains("2 filers")
    );

    let mut rig = Rig::running(terms(Disclosure::Groups, "limits"), &with(&usual));
    assert!(rig.offer(&with(&hostile), &[]).unwrap_err().contains("new filers (1)"));
    assert!(Rig::usual("filers").offer(&with(&usual), &[]).unwrap_err().contains("first register"));
}

#[test]
fn another_program_takes_only_the_tables_that_are_allowed_and_never_a_reader() {
    let source = "axis i = 10  param weight[i]: integer  param limit[i]: integer\n\
                  input x[i]: integer in 0 .. 9  output o[i]: integer = sum(x * weight, bank) > limit";
    let job = |weight, limits: usize| {
        let limits = (0..10).map(|at| i128::from(at < limits)).collect();
        let params = [("weight".into(), vec![weight; 10]), ("limit".into(), limits)].into();
        Job { source: source.into(), params, ..Job::default() }
    };
    let own = |allow| terms_of(&job(1, 0), allow);
    assert!(
        own("limits").check_allowances().is_err() && own(FILER_AXIS).check_allowances().is_err()
    );
    let mut rig = Rig::running(own("limit"), &job(1, 0));
    rig.offer(&job(1, 1), &[]).unwrap();
    assert!(rig.offer(&job(1, 2), &[]).unwrap_err().contains("over 10%"));
    assert!(rig.offer(&job(2, 1), &[]).unwrap_err().contains("\"weight\""));
    assert_eq!(rig.job(), job(1, 1));

    let mut spying = job(2, 1);
    spying.axes.insert(READER_AXIS.into(), vec!["spy".into()]);
    let spying = rig.publish(&spying, &[]);
    rig.review(0..3, &spying);
    rig.check().unwrap();
    assert_eq!(rig.job(), job(2, 1));
}

#[test]
fn tables_of_any_shape_are_refused_without_a_panic() {
    let mut rig = Rig::usual("limits,cells");
    let spoilers: [fn(&mut Job); 6] = [
        |job| job.maps.get_mut("group_of").unwrap()[0] = 99,
        |job| _ = job.maps.get_mut("group_of").unwrap().pop(),
        |job| job.params.get_mut("limit").unwrap()[0] = -1,
        |job| job.params.get_mut("limit").unwrap()[0] = i128::MAX,
        |job| job.axes.get_mut("cell").unwrap()[0] = "loan".into(),
        |job| job.axes.get_mut("cell").unwrap()[0] = "two\nlines".into(),
    ];
    for spoil in spoilers {
        let mut job = tables(USUAL, 0);
        spoil(&mut job);
        rig.offer(&job, &[]).unwrap_err();
    }
    let maps = [("group_of".into(), vec![0; crate::MAX_TABLES / 8 + 1])].into();
    assert!(
        Document::of(&Job { maps, ..Job::default() })
            .tables()
            .is_err_and(|it| it.contains("entries"))
    );
}

#[test]
fn no_version_comes_from_ten_minutes_before_a_staged_switch() {
    for (now_s, checks) in [(399, true), (400, false), (2000, false)] {
        let mut rig = Rig::usual("limits");
        let upgrade = Some(UpgradeTerms { to: Default::default(), need: 5, test_only: false });
        rig.bench.approve_change(0..5, 1, Change { successor: SUCCESSOR, at: Some(1000), upgrade });
        rig.publish(&tables(USUAL, 1), &[]);
        rig.hold(0..1);
        let mut station = Station::new(&rig.bench, 0);
        station.unix = std::time::Duration::from_secs(now_s);
        rig.documents
            .iter()
            .for_each(|(key, it)| DOCUMENTS.put_bytes(&mut station.disk, key, it.0.clone()));
        let mut editor = Editor::load(&mut station.disk);
        (0..2).for_each(|_| turn(&mut station, &rig, &mut editor));
        assert_eq!(station.io.votes.len(), usize::from(checks), "at {now_s}");

        rig.bench.decide(0..5, Subject::Roster, Decision::end(Revision::FIRST));
        turn(&mut station, &rig, &mut editor);
        assert_eq!(station.io.votes.len(), 1, "the switch is called off");
    }
}

#[test]
fn a_flood_of_large_publications_takes_a_bounded_part_of_a_members_disk() {
    let mut rig = Rig::new(terms(Disclosure::Groups, "limits"));
    rig.order(0..7, None);
    let mut station = Station::new(&rig.bench, 0);
    let largest = bytes::Bytes::from(vec![0; crate::MAX_TABLES]);
    let digests = Vec::from_iter((0..8).map(|number| Digest([number; 32])));
    for tables in digests.iter().copied() {
        DOCUMENTS.put_bytes(&mut station.disk, &tables, largest.clone());
        let it = Publication { revision: rig.next_revision(), tables, holidays: [].into() };
        assert_eq!(rig.cast(0..1, Vote::Publish(rig.sign(it.clone()))), []);
        if tables == digests[0] {
            assert_eq!(rig.review(0..1, &it), []);
        }
    }
    let mut editor = task::Editor::load(&mut station.disk);
    turn(&mut station, &rig, &mut editor);
    let newest = &digests[digests.len() - task::MAX_LISTED_BYTES / largest.len()..];
    assert_eq!(DOCUMENTS.keys(&mut station.disk), [&digests[..1], newest].concat());
}

#[test]
fn a_holiday_that_leaves_the_list_stays_unless_an_honest_bank_says_that_it_is_to_come() {
    let [first, second, later] =
        ["2030-01-01", "2030-01-02", "2030-04-19"].map(|it| it.parse::<Day>().unwrap());
    let mut rig = Rig::usual("holidays");
    for holidays in [&["2030-01-01", "2030-01-02"][..], &[]] {
        let publication = rig.publish(&tables(USUAL, 0), holidays);
        rig.review(0..3, &publication);
        rig.check().unwrap();
    }
    assert_eq!(rig.series().holidays_on(second.date()), [first].into());
    assert_eq!(rig.cast(5..7, Vote::ToCome(first)), []);
    assert_eq!(rig.series().holidays_on(later.date()), [first, second].into());
    assert_eq!(rig.series().first_withdrawn("bank-000", second.date()), Some(second));
    assert_eq!(rig.cast(0..1, Vote::ToCome(second)), []);
    rig.terms.publishing = None;
    rig.order(0..7, None);
    assert_eq!(rig.series().holidays_on(later.date()), [first].into());
}
