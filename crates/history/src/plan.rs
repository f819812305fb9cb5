//! What a run is to do, and the consortium that does it.

use crate::{
    bank_name,
    books::{Catalogue, FLOOR},
    calendar::Calendar,
    check::Signers,
    command::{copy_files, succeed, tidewater},
    event::now_ms,
    faults::{self, Drill},
    filer_name,
    series::{PREFIX, Series},
};
use anyhow::{Context, Result, ensure};
use clap::{Args, value_parser};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};
use std::{
    fs,
    net::Ipv4Addr,
    ops::Range,
    path::{Path, PathBuf},
};
use tidewater_base::{Roster, Upgrade};
use tidewater_lab::{Path as Route, fault::Fault};
use tidewater_node::{Config, Folder, RELEASE, api::RosterFile};
use tidewater_oracle::Level;

/// The version of the plan and of the histories beside it.
const FORMAT: u32 = 7;

/// The arguments of `new`.
#[derive(Debug, Args)]
pub struct NewArgs {
    /// A new folder, for plan.json and the banks' folders
    dir: PathBuf,
    #[command(flatten)]
    load: Load,
    #[command(flatten)]
    calendar: Calendar,
    /// Also run a series with a publisher. Its cut-offs are so many minutes from now, rounded up
    #[arg(long, value_name = "MINUTES", value_delimiter = ',')]
    series: Vec<u64>,
    /// The handover's roster names a time, so long from now
    #[arg(long, value_name = "SECONDS", requires = "handover")]
    handover_in: Option<u32>,
    /// What goes wrong
    #[arg(long, value_delimiter = ',')]
    faults: Vec<Drill>,
    /// A lost disk takes the whole folder, and the bank restores that as the manual says
    #[arg(long, conflicts_with = "staged")]
    whole_folders: bool,
    /// Every second bank has no UDP of its own: it has a gateway, a proxy or only a door
    #[arg(long)]
    tunnels: bool,
    /// Every second bank sets a policy with two approvers, and one of its persons tries to act alone
    #[arg(long, conflicts_with = "whole_folders")]
    policy: bool,
    /// The hosts' names. Bank B runs on host B mod their number [default: loopback]
    #[arg(long, value_name = "H0,H1,...", value_delimiter = ',')]
    hosts: Vec<String>,
    /// Bank B has port PORT+B for its peers, and listens for outsiders on TCP port PORT+BANKS+B of loopback
    #[arg(long, default_value_t = 7500, value_parser = value_parser!(u16).range(1..65000))]
    port: u16,
}

/// The work that a run does.
#[derive(Clone, Copy, Debug, Args, Serialize, Deserialize)]
pub(crate) struct Load {
    /// Number of banks
    #[arg(long, value_parser = within(4, 256))]
    pub banks: usize,
    /// Number of filers, who file for the nights at the default level
    #[arg(long, default_value_t = 0, value_parser = within(0, 999))]
    pub filers: usize,
    /// Give the clearing nights two readers, and their filers a report
    #[arg(long)]
    pub readers: bool,
    /// Number of nights
    #[arg(long, value_parser = within(1, 999))]
    pub nights: usize,
    /// Number of cells in each night's catalogue
    #[arg(long, value_parser = within(1, 1_000_000))]
    pub cells: usize,
    /// Number of groups in a register's catalogue. With fewer it has no screens, and from 80,000 on its books are long
    #[arg(long, default_value_t = LEAST_GROUPS, value_parser = within(LEAST_GROUPS as u64, 1_000_000))]
    #[serde(default)]
    pub groups: usize,
    /// Nights that each bank works on at once
    #[arg(long, default_value_t = 1, value_parser = within(1, 4))]
    pub overlap: usize,
    /// Seed of the books and the faults
    #[arg(long)]
    pub seed: u64,
    /// Give each bank its link of the standard WAN
    #[arg(long)]
    pub wan: bool,
}

const LEAST_GROUPS: usize = 33_000;

fn within(least: u64, most: u64) -> clap::builder::RangedU64ValueParser<usize> {
    (least..=most).into()
}

/// What a night computes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Job {
    Clearing(Level),
    /// The clearing job at the default level, with a floor, on a catalogue so long that a cold night has screens.
    Register,
    /// The program [`PRODUCTS`].
    Products,
    /// The same under another text, which no bank's policy lists.
    Unlisted,
    /// The program [`KEYS`].
    Keys,
}

impl Job {
    /// The job's level, if it is the clearing job.
    pub fn level(self) -> Option<Level> {
        match self {
            Self::Clearing(level) => Some(level),
            Self::Register => Some(Level::Groups),
            Self::Products | Self::Unlisted | Self::Keys => None,
        }
    }

    /// The text of the job's program, unless it is the clearing job.
    pub fn source(self) -> Option<&'static str> {
        match self {
            Self::Clearing(_) | Self::Register => None,
            Self::Products => Some(PRODUCTS),
            Self::Unlisted => Some(concat!("# Not reviewed.\n", include_str!("products.tw"))),
            Self::Keys => Some(KEYS),
        }
    }

    /// The floor under `concentrated`, in cents.
    pub fn floor(self) -> Option<i128> {
        (self == Self::Register).then_some(FLOOR)
    }
}

/// A deep program in the narrow field, with a private output.
pub(crate) const PRODUCTS: &str = include_str!("products.tw");
/// A program that matches secret keys.
pub(crate) const KEYS: &str = include_str!("keys.tw");
/// The table of those programs of which each bank gets only its own rows.
pub(crate) const PRIVATE_TABLE: &str = "own";
/// The program of every query.
pub(crate) const QUERY: &str = include_str!("query.tw");
/// How long a night is kept. No run lasts so long.
pub(crate) const KEEP: &str = "7d";
/// The layout of the series' books.
pub(crate) const SERIES_LAYOUT: &str = "currency=USD\ngross=1000..99000\n";
/// Both get the nets. The first asks after each night, and the second only once all are over.
pub(crate) const READERS: [&str; 2] = ["daily", "offline"];

/// The bank whose policy lists the programs that it takes part in.
pub(crate) const STRICT_BANK: usize = 1;

/// How many of a roster's members may be faulty.
pub(crate) fn tolerated(members: usize) -> usize {
    (members - 1) / 3
}

impl Load {
    /// A generator for one purpose.
    pub fn stream(&self, purpose: &str, indices: &[usize]) -> ChaCha8Rng {
        let name = format!("{} {purpose} {indices:?}", self.seed);
        ChaCha8Rng::from_seed(blake3::hash(name.as_bytes()).into())
    }
}

/// Everything about a run that is fixed before it starts.
#[derive(Serialize, Deserialize)]
pub(crate) struct Plan {
    format: u32,
    pub load: Load,
    pub calendar: Calendar,
    pub hosts: usize,
    pub port: u16,
    pub faults: Vec<Fault>,
    #[serde(default)]
    pub whole_folders: bool,
    #[serde(default)]
    pub tunnels: bool,
    #[serde(default)]
    pub policy: bool,
    /// Each filer's key, in hex.
    pub filer_keys: Vec<String>,
    /// Each reader's.
    pub reader_keys: Vec<String>,
    pub series: Option<Series>,
    /// One for each era.
    pub rosters: Vec<RosterFile>,
}

impl Plan {
    pub fn read(dir: &Path) -> Result<Self> {
        let path = dir.join("plan.json");
        let read = || Ok::<Self, anyhow::Error>(serde_json::from_slice(&fs::read(&path)?)?);
        let plan = read().with_context(|| format!("cannot read {}", path.display()))?;
        ensure!(plan.format == FORMAT, "{} is not in format {FORMAT}", path.display());
        Ok(plan)
    }

    pub fn catalogue(&self, night: usize) -> Catalogue {
        Catalogue::new(self.load, night, self.calendar.job(night))
    }

    /// The step of the staged upgrade.
    pub fn upgrade(&self) -> Option<Upgrade> {
        self.rosters.iter().find_map(|roster| roster.upgrade)
    }

    /// How a bank reaches its peers. All have doors but those behind a proxy.
    pub fn route(&self, bank: usize) -> Route {
        let others = [Route::Gateway, Route::Proxy, Route::Tcp];
        if self.tunnels && bank % 2 == 1 { others[bank / 2 % others.len()] } else { Route::Udp }
    }

    /// Whether a bank sets a policy. No such bank lies or leaves.
    pub fn has_policy(&self, bank: usize) -> bool {
        self.policy && bank % 2 == 1 && bank < self.calendar.stayers(&self.load)
    }

    /// Whether a bank's policy forbids a night. Only one lists programs, so that a quorum is left.
    pub fn forbids(&self, bank: usize, night: usize) -> bool {
        bank == STRICT_BANK && self.calendar.forbidden.contains(&night)
    }

    pub fn members(&self, night: usize) -> usize {
        self.calendar.members(&self.load, night)
    }

    pub fn t(&self, night: usize) -> usize {
        tolerated(self.members(night))
    }

    pub fn quorum(&self, night: usize) -> usize {
        self.members(night) - self.t(night)
    }

    /// The banks that ever lie. They are owed no promise.
    pub fn liars(&self) -> impl Iterator<Item = usize> {
        (0..self.load.banks).filter(|bank| self.is_liar(*bank))
    }

    /// The members of a night's roster that never lie.
    pub fn honest_in(&self, night: usize) -> impl Iterator<Item = usize> {
        (0..self.members(night)).filter(|bank| !self.is_liar(*bank))
    }

    /// The filers of a night.
    pub fn filers(&self, night: usize) -> Range<usize> {
        let has_filers = self.calendar.has_filers(&self.load, night);
        0..if has_filers { self.load.filers } else { 0 }
    }

    /// The honest founder on whose host a filer runs, and whose history holds the filer's events.
    pub fn patron(&self, filer: usize) -> usize {
        // The last founder may be away.
        let last = self.members(0) - 1;
        let patrons = Vec::from_iter(self.honest_in(0).filter(|bank| *bank != last));
        patrons[filer % patrons.len()]
    }

    pub fn has_outsiders(&self) -> bool {
        self.load.filers > 0 || self.load.readers || self.series.is_some()
    }

    /// Where a bank's node listens for them.
    pub fn listener(&self, bank: usize) -> String {
        format!("127.0.0.1:{}", usize::from(self.port) + self.load.banks + bank)
    }

    pub fn is_leaver(&self, bank: usize) -> bool {
        bank >= self.members(self.load.nights - 1)
    }

    pub fn is_liar(&self, bank: usize) -> bool {
        self.faults.iter().any(|fault| fault.bank == bank && fault.kind.lie().is_some())
    }
}

/// Makes every bank's keys in one place, which only a test may do, and writes the plan.
pub(crate) fn found(args: NewArgs) -> Result<()> {
    let NewArgs { dir, load, calendar, series, handover_in, faults, hosts, port, .. } = args;
    let NewArgs { whole_folders, tunnels, policy, .. } = args;
    ensure!(policy || calendar.forbidden.is_empty(), "only a --policy forbids a night");
    ensure!(!dir.exists(), "{} exists; name a new folder", dir.display());
    let listen = if hosts.is_empty() { Ipv4Addr::LOCALHOST } else { Ipv4Addr::UNSPECIFIED };
    let hosts = if hosts.is_empty() { vec![listen.to_string()] } else { hosts };
    calendar.check(&load)?;
    let faults = faults::draw(&load, &calendar, &faults, hosts.len())?;
    let create = |bank: usize| -> Result<Folder> {
        let name = bank_name(bank);
        let port = port + bank as u16;
        let address = format!("{}:{port}", hosts[bank % hosts.len()]);
        let folder =
            Folder::create(dir.join("nodes").join(&name), &name, &address, &Config::default())?;
        // Only keys that the first release knows too.
        let mtu = if load.wan { "mtu = 1500\n" } else { "" };
        let settings = format!(
            "format = 1\nlisten = \"{listen}:{port}\"\napi = \"127.0.0.1:0\"\ncompute_threads = 2\n{mtu}"
        );
        fs::write(folder.path().join("node.toml"), settings)?;
        Ok(folder)
    };
    let folders = (0..load.banks).map(create).collect::<Result<Vec<_>>>()?;
    let mut rosters = make_rosters(&load, &calendar, &faults, &folders)?;
    if let Some((first, seconds)) = calendar.handover.zip(handover_in) {
        rosters[calendar.era(first)].at_unix_s = Some(now_ms() / 1000 + u64::from(seconds));
    }
    let pinned = Signers::of_each(&rosters).remove(0).fingerprint;
    let readers = READERS.iter().filter(|_| load.readers);
    let reader_keys = readers.map(|name| make_reader(&dir, name, load.banks, &pinned));
    let reader_keys: Vec<_> = reader_keys.collect::<Result<_>>()?;
    let series =
        (!series.is_empty()).then(|| make_series(&dir, &load, &series, &pinned, &reader_keys));
    let series = series.transpose()?;
    let layout = dir.join("layout.txt");
    fs::write(&layout, "gross = 1..99\n")?;
    let filer_keys = (0..load.filers).map(|filer| {
        let folder = dir.join("filers").join(filer_name(filer));
        make_filer(
            &folder,
            filer,
            &["--roster", &pinned, "--prefix", "night-"],
            &layout,
            &reader_keys,
        )
    });
    let filer_keys = filer_keys.collect::<Result<_>>()?;
    let hosts = hosts.len();
    let plan = Plan {
        format: FORMAT,
        load,
        calendar,
        hosts,
        port,
        faults,
        whole_folders,
        tunnels,
        policy,
        filer_keys,
        reader_keys,
        series,
        rosters,
    };
    fs::write(dir.join("plan.json"), serde_json::to_string_pretty(&plan)?)?;
    println!(
        "Planned {} nights of {} banks, with {} faults.",
        load.nights,
        load.banks,
        plan.faults.len()
    );
    Ok(())
}

/// Makes a filer's folder, and returns its key. It must follow the rosters from the first by itself.
fn make_filer(
    folder: &Path,
    filer: usize,
    pins: &[&str],
    layout: &Path,
    reader_keys: &[String],
) -> Result<String> {
    let init = ["filer", "init", &filer_name(filer), "--keep", KEEP];
    let answer = succeed(tidewater(folder)?.args(init).args(pins).arg("--layout").arg(layout))?;
    if !reader_keys.is_empty() {
        let list = folder.with_extension("readers.csv");
        fs::write(&list, readers_csv(reader_keys))?;
        succeed(tidewater(folder)?.args(["filer", "allow", "--readers"]).arg(list))?;
    }
    Ok(answer["key"].as_str().context("`filer init` gave no key")?.to_owned())
}

pub(crate) fn readers_csv(keys: &[String]) -> String {
    let rows = READERS.iter().zip(keys).map(|(name, key)| format!("{name},{key},nets\n"));
    format!("reader,key,gets\n{}", String::from_iter(rows))
}

/// A reader has a copy of its folder for each member, so that no member's answer helps another's.
pub(crate) fn reader_folder(dir: &Path, name: &str, bank: usize) -> PathBuf {
    dir.join("readers").join(name).join(bank_name(bank))
}

/// Makes those, and returns its key.
fn make_reader(dir: &Path, name: &str, banks: usize, roster: &str) -> Result<String> {
    let first = reader_folder(dir, name, 0);
    let answer = succeed(tidewater(&first)?.args(["reader", "init", name, "--roster", roster]))?;
    (1..banks).try_for_each(|bank| copy_files(&first, &reader_folder(dir, name, bank)))?;
    Ok(answer["key"].as_str().context("`reader init` gave no key")?.to_owned())
}

/// The publisher has a second folder, from which it contradicts itself.
pub(crate) fn publisher_folder(dir: &Path, is_rival: bool) -> PathBuf {
    dir.join("publisher").join(if is_rival { "rival" } else { "own" })
}

/// A filer pins one prefix and one level, so the series has its own.
pub(crate) fn series_filer_folder(dir: &Path, filer: usize) -> PathBuf {
    dir.join("series-filers").join(filer_name(filer))
}

fn make_series(
    dir: &Path,
    load: &Load,
    minutes: &[u64],
    roster: &str,
    reader_keys: &[String],
) -> Result<Series> {
    let [own, rival] = [false, true].map(|is_rival| publisher_folder(dir, is_rival));
    let init = ["publisher", "init", "secretariat", "--roster", roster];
    let card = succeed(tidewater(&own)?.args(init))?;
    copy_files(&own, &rival)?;
    let layout = dir.join("series.layout");
    fs::write(&layout, SERIES_LAYOUT)?;
    let pins = ["--roster", roster, "--prefix", PREFIX, "--disclose", "cells"];
    let make =
        |filer| make_filer(&series_filer_folder(dir, filer), filer, &pins, &layout, reader_keys);
    Series::new(card, (0..load.filers).map(make).collect::<Result<_>>()?, minutes)
}

/// Makes each era's roster, and installs each bank's first.
///
/// Every third founder gets a new key at the handover, unless it ever loses its disk: with both
/// gone, so are its earlier private outputs.
fn make_rosters(
    load: &Load,
    calendar: &Calendar,
    faults: &[Fault],
    folders: &[Folder],
) -> Result<Vec<RosterFile>> {
    let founders = calendar.members(load, 0);
    let mut cards = folders.iter().map(Folder::card).collect::<Result<Vec<_>, _>>()?;
    let mut rosters = vec![Roster::new("history", None, cards[..founders].to_vec())?];
    if calendar.handover.is_some() {
        for bank in (0..calendar.stayers(load)).step_by(3) {
            if !faults.iter().any(|fault| fault.bank == bank && fault.kind.loses_disk()) {
                cards[bank] = folders[bank].new_key(&cards[bank].name, &cards[bank].address)?;
            }
        }
        cards.truncate(calendar.members(load, load.nights - 1));
        rosters.push(Roster::new("history", rosters.last().map(Roster::id), cards)?);
    }
    if calendar.staged.is_some() {
        let step = Upgrade { from: RELEASE, to: RELEASE + 1 };
        rosters.extend(rosters.last().map(|last| last.upgraded(step)));
    }
    for (bank, folder) in folders.iter().enumerate() {
        folder.set_roster(&rosters[calendar.era(calendar.joins(load, bank))])?;
    }
    Ok(rosters.iter().map(RosterFile::from).collect())
}
