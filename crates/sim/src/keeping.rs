//! What a simulated night keeps and reads, and what that comes to in plain integers.

use crate::{Scenario, founding::founded};
use tidewater_base::Party;
use tidewater_program::{
    Job,
    kept::{self, Read},
};

/// What a night keeps. Its totals are wide and close to each other, so a mask that hid two would show.
const KEEPS: &str = "keep total[lane]: integer = a room 1_000_000_000_000
    keep row[bank]: integer = 1000 * tag + sum(x, lane)\n";
const READS: &str = "kept total[night, lane]: integer as totals
    kept row[night, bank]: integer as rows
    let past = sum(totals, night)
    output past_squares[lane]: integer = past * past
    output past_rows[bank]: integer = sum(rows, night)\n";
/// A query's private output.
const OWN: &str = "private output mine[bank]: integer = sum(rows, night) + sum(past, lane)\n";

/// A night's use of kept values.
#[derive(Clone, Debug, Default)]
pub struct Keeping {
    /// For how many seconds it keeps its totals and each bank's row.
    pub seconds: Option<u64>,
    /// How far back each night lies that it reads.
    pub reads: Vec<usize>,
    /// The count of earlier reads that it names of each.
    pub earlier: Option<u32>,
    /// Whether it only reads. Of its program, only the lanes and the private output then count.
    pub is_query: bool,
    /// Whether its lanes have labels. Only then can it read, or be read by, a night with another number of them.
    pub has_labels: bool,
}

impl Scenario {
    /// Adds a query on the nights that lie so far back. It follows the last.
    pub fn add_query(&mut self, reads: &[usize], earlier: Option<u32>) {
        let mut query = self.nights[self.nights.len() - reads[0]].clone();
        query.kept =
            Keeping { seconds: None, reads: reads.into(), earlier, is_query: true, ..query.kept };
        (query.cutoff, query.follows) = (tidewater_protocol::Cutoff::Manual, true);
        (query.filers, query.readers, query.fate) = (Vec::new(), 0, crate::Fate::Wanted);
        query.banks.iter_mut().for_each(|bank| bank.books.clear());
        self.nights.push(query);
    }

    /// A night's job, with what it keeps and reads.
    pub(crate) fn with_kept(&self, night: usize, mut job: Job) -> Job {
        let crate::Night { kept, program, .. } = &self.nights[night];
        if kept.is_query {
            job.source = format!("axis lane = {}\n", program.lanes);
        }
        if kept.has_labels {
            job.source = job.source.replacen(&format!("lane = {}", program.lanes), "lane", 1);
            job.axes.insert("lane".into(), (0..program.lanes).map(|at| at.to_string()).collect());
        }
        job.source.extend(kept.seconds.map(|it| format!("keep for {it} seconds\n{KEEPS}")));
        if kept.reads.is_empty() {
            return job;
        }
        job.source += READS;
        job.source.extend((kept.is_query && program.private).then_some(OWN));
        let members = Vec::from_iter(founded(self.committee.n)[0].0.roster.names());
        let describe = |back: &usize| {
            let plan = self.limits().compile(&self.proposal(night - back), self.committee.n);
            (Self::name(night - back), plan.expect("a drawn program").description(&members))
        };
        let descriptions = Vec::from_iter(kept.reads.iter().map(describe));
        let nights = Vec::from_iter(descriptions.iter().map(|(night, description)| {
            let digest = description.as_ref().map(kept::Description::digest);
            (
                Read { night: night.clone(), description: digest, earlier: kept.earlier },
                description.as_ref(),
            )
        }));
        kept::bind(&mut job, &nights).expect("it reads what they keep");
        job
    }
}

/// The arrays that a night with these books keeps.
pub(crate) fn arrays(books: &[Vec<i128>]) -> [Vec<i128>; 2] {
    let total = |at: usize| books.iter().map(|book| book[at]).sum();
    let row = |book: &Vec<i128>| 1000 * book[0] + book[1..].iter().sum::<i128>();
    [(1..books[0].len()).map(total).collect(), books.iter().map(row).collect()]
}

/// What reading such arrays adds to the outputs. The last is the private one, as `owner` sees it.
pub(crate) fn outputs(
    nights: Option<Vec<&[Vec<i128>; 2]>>,
    (lanes, banks): (usize, usize),
    owner: Option<Party>,
) -> [Vec<Option<i128>>; 3] {
    let sum = |array: usize, at: usize| -> Option<i128> {
        Some(nights.as_ref()?.iter().filter_map(|night| night[array].get(at)).sum())
    };
    let own =
        |bank| Some(sum(1, bank)? + (0..lanes).map(|lane| sum(0, lane)).sum::<Option<i128>>()?);
    [
        (0..lanes).map(|lane| Some(sum(0, lane)?.pow(2))).collect(),
        (0..banks).map(|bank| sum(1, bank)).collect(),
        (0..banks).map(|bank| own(bank).filter(|_| owner == Some(bank))).collect(),
    ]
}
