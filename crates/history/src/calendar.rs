//! The nights on which something other than a manual cut-off happens, and the rosters that serve them.

use crate::plan::{Job, Load};
use anyhow::{Result, ensure};
use clap::Args;
use serde::{Deserialize, Serialize};
use tidewater_oracle::Level;

/// Nights count from 0. An *era* is the time of one roster, and eras count from 0 too.
#[derive(Clone, Debug, Args, Serialize, Deserialize)]
pub(crate) struct Calendar {
    /// Nights that close by the clock
    #[arg(long, value_name = "NIGHTS", value_delimiter = ',')]
    pub timed: Vec<usize>,
    /// Timed nights for which all but t banks file after the cut-off, and bank 0 last
    #[arg(long, value_name = "NIGHTS", value_delimiter = ',')]
    pub late: Vec<usize>,
    /// Timed nights whose cut-off the banks move, once t of them may have filed
    #[arg(long, value_name = "NIGHTS", value_delimiter = ',')]
    pub extended: Vec<usize>,
    /// Nights that a quorum votes to cancel, but some take that back before the others vote
    #[arg(long, value_name = "NIGHTS", value_delimiter = ',')]
    pub reprieved: Vec<usize>,
    /// Nights that the banks cancel after filing
    #[arg(long, value_name = "NIGHTS", value_delimiter = ',')]
    pub cancelled: Vec<usize>,
    /// Timed nights for which only t banks file, until the next night is delivered
    #[arg(long, value_name = "NIGHTS", value_delimiter = ',')]
    pub parked: Vec<usize>,
    /// Nights that the banks vote to abandon once sealed, in a race with the result
    #[arg(long, value_name = "NIGHTS", value_delimiter = ',')]
    pub abandoned: Vec<usize>,
    /// Those of them for which t+1 nodes restart with `hold` between the receipts and the cut-off
    #[arg(long, value_name = "NIGHTS", value_delimiter = ',')]
    #[serde(default)]
    pub held: Vec<usize>,
    /// The first night of a roster that admits the last bank, and has new keys for some others
    #[arg(long, value_name = "NIGHT")]
    pub handover: Option<usize>,
    /// That roster removes the last bank instead
    #[arg(long, requires = "handover", conflicts_with_all = ["staged", "queries", "series"])]
    #[serde(default)]
    pub removes: bool,
    /// The first night after a staged upgrade. The next release must be installed beside this binary
    #[arg(long, value_name = "NIGHT")]
    pub staged: Option<usize>,
    /// Nights on which nobody files, and a query reads the same members' earlier clearing nights
    #[arg(long, value_name = "NIGHTS", value_delimiter = ',')]
    pub queries: Vec<usize>,
    /// Cold nights on a credit register's catalogue, with a floor and screens
    #[arg(long, value_name = "NIGHTS", value_delimiter = ',')]
    #[serde(default)]
    pub registers: Vec<usize>,
    /// Nights that match secret keys
    #[arg(long, value_name = "NIGHTS", value_delimiter = ',')]
    #[serde(default)]
    pub keys: Vec<usize>,
    /// Nights that run a program which bank 1's policy forbids
    #[arg(long, value_name = "NIGHTS", value_delimiter = ',')]
    #[serde(default)]
    pub forbidden: Vec<usize>,
}

impl Calendar {
    pub fn check(&self, load: &Load) -> Result<()> {
        let timed = [&self.timed, &self.late, &self.extended, &self.parked];
        let manual =
            [&self.reprieved, &self.cancelled, &self.abandoned, &self.queries, &self.forbidden];
        let special: Vec<_> = timed.into_iter().chain(manual).flatten().copied().collect();
        for night in &special {
            let once = special.iter().filter(|other| *other == night).count() == 1;
            ensure!(once && *night < load.nights, "night {night} is named twice, or is too late");
        }
        let jobs = [&self.registers, &self.keys, &self.forbidden, &self.queries];
        for night in self.registers.iter().chain(&self.keys) {
            let once = jobs.iter().filter(|all| all.contains(night)).count() == 1;
            ensure!(once && *night < load.nights, "night {night} has two jobs, or is too late");
        }
        for next in self.parked.iter().map(|night| night + 1) {
            ensure!(
                next < load.nights
                    && !special.contains(&next)
                    && self.era(next) == self.era(next - 1),
                "a parked night needs an ordinary one after it, under the same roster"
            );
        }
        ensure!(
            self.held.iter().all(|night| self.abandoned.contains(night)),
            "a held night may never end, so name it with --abandoned too"
        );
        ensure!(
            !self.held.iter().any(|night| self.has_filers(load, *night)),
            "a held night folds no filer's book"
        );
        let starts: Vec<_> = [0].into_iter().chain(self.changes()).chain([load.nights]).collect();
        ensure!(
            starts.is_sorted_by(|a, b| a < b),
            "each roster needs a night, and the handover comes before the staged upgrade"
        );
        ensure!(self.stayers(load) >= 4, "a handover needs 5 banks or more");
        ensure!(
            load.filers == 0 || (0..load.nights).any(|night| self.has_filers(load, night)),
            "filers need a night at the default level: 0, 1 or 6 of each seven"
        );
        for query in &self.queries {
            ensure!(self.read_by(*query).next().is_some(), "night {query} has none to read");
        }
        Ok(())
    }

    /// What a night computes, unless it is a query. Level `cells` needs no stock, so it is the rarest.
    pub fn job(&self, night: usize) -> Job {
        let [alerts, groups, cells] =
            [Level::Alerts, Level::Groups, Level::Cells].map(Job::Clearing);
        let week = [groups, groups, Job::Products, alerts, cells, Job::Products, groups];
        let named = [
            (&self.registers, Job::Register),
            (&self.keys, Job::Keys),
            (&self.forbidden, Job::Unlisted),
        ];
        let named = named.into_iter().find(|(nights, _)| nights.contains(&night));
        named.map_or(week[night % week.len()], |(_, job)| job)
    }

    /// Whether a night is cold. Only a cold session has screens, and only a warm one takes bundles.
    pub fn is_cold(&self, night: usize) -> bool {
        let job = self.job(night);
        job == Job::Register || night % 2 == 1 && job != Job::Products
    }

    /// The first night of each era but the first.
    fn changes(&self) -> impl Iterator<Item = usize> {
        self.handover.into_iter().chain(self.staged)
    }

    pub fn era(&self, night: usize) -> usize {
        self.changes().filter(|first| *first <= night).count()
    }

    /// Whether a night's roster still serves at the end of the run.
    pub fn is_last_era(&self, night: usize) -> bool {
        self.changes().all(|first| first <= night)
    }

    /// Whether filers file for a night. They pin the default level.
    pub fn has_filers(&self, load: &Load, night: usize) -> bool {
        let is_default = self.job(night).level() == Some(Level::Groups);
        load.filers > 0 && is_default && self.is_clearing(night)
    }

    pub fn has_readers(&self, load: &Load, night: usize) -> bool {
        load.readers && self.is_clearing(night)
    }

    /// Whether a night runs the clearing job.
    fn is_clearing(&self, night: usize) -> bool {
        self.job(night).level().is_some() && !self.is_query(night)
    }

    pub fn is_query(&self, night: usize) -> bool {
        self.queries.contains(&night)
    }

    /// The nights that a query reads. A change of members ends those before it.
    pub fn read_by(&self, query: usize) -> impl Iterator<Item = usize> {
        let first = self.handover.filter(|first| *first <= query).unwrap_or(0);
        let unsure = [&self.cancelled, &self.abandoned];
        (first..query).filter(move |night| {
            // The nights of one query have one catalogue.
            self.is_clearing(*night)
                && !self.registers.contains(night)
                && !unsure.iter().any(|all| all.contains(night))
        })
    }

    /// The last query that reads a night, if it is kept. The banks then forget it.
    pub fn last_query(&self, night: usize) -> Option<usize> {
        let reads = |query: &usize| self.read_by(*query).any(|read| read == night);
        self.queries.iter().copied().filter(reads).max()
    }

    pub fn is_timed(&self, night: usize) -> bool {
        [&self.timed, &self.late, &self.extended, &self.parked]
            .iter()
            .any(|all| all.contains(&night))
    }

    /// The size of a night's roster. Its members are the first banks.
    pub fn members(&self, load: &Load, night: usize) -> usize {
        load.banks - usize::from(self.handover.is_some_and(|first| (night < first) != self.removes))
    }

    /// How many banks are in every roster.
    pub fn stayers(&self, load: &Load) -> usize {
        load.banks - usize::from(self.handover.is_some())
    }

    /// The first night in which a bank is a member.
    pub fn joins(&self, load: &Load, bank: usize) -> usize {
        self.handover.filter(|_| bank + 1 == load.banks && !self.removes).unwrap_or(0)
    }

    /// The nights whose verdicts a bank must end with.
    pub fn owed(&self, load: &Load, bank: usize) -> impl Iterator<Item = usize> {
        (0..load.nights)
            .filter(move |it| bank < self.members(load, *it) && !self.cancelled.contains(it))
    }
}
