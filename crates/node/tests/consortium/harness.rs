//! A consortium in a temporary folder.

use std::{
    path::Path,
    process::Command,
    sync::{
        RwLock,
        atomic::{AtomicU32, Ordering},
    },
    time::Duration,
};
use tempfile::TempDir;
use tidewater_base::{Revision, Roster};
use tidewater_node::{Client, ClientError, Config, Exit, Folder, Hooks, Node, api::*};
pub use tidewater_ports::free_address;
use tidewater_program::library::Disclosure;
use tidewater_tables::Source;

/// Far longer than anything here should take.
pub const WAIT: Duration = Duration::from_secs(60);
/// A cut-off that a test waits for is this far ahead. Each bank must have approved it by then, also on a
/// busy machine.
pub const SOON_S: u64 = 15;
/// A series' layout. A [`book`] may be of any size.
pub const LAYOUT: &str = "currency = USD\ngross = 1..99\n";
pub const CATALOGUE: &str =
    "cell,group,limit\nacme-fx,acme,100.00\nacme-rates,acme,50\nbolt-fx,bolt,10\n";

/// A child has a copy of every socket of ours until it has started, also of one that is closed meanwhile.
static CHILDREN: RwLock<()> = RwLock::new(());

/// Runs a short command, which must succeed.
pub fn run(command: &mut Command) {
    let _running = CHILDREN.read();
    assert!(command.status().unwrap().success());
}

pub fn copy_folder(from: &Path, to: &Path) {
    run(Command::new("cp").arg("-a").args([from, to]));
}

/// The files of a node's own keys in a copy of `keys/`.
pub fn key_files(keys: &Path) -> Vec<std::path::PathBuf> {
    let paths = std::fs::read_dir(keys).unwrap().map(|file| file.unwrap().path());
    paths.filter(|path| path.extension().is_some_and(|it| it == "key")).collect()
}

pub struct Bank {
    pub folder: Folder,
    pub node: Option<Node>,
}

impl Bank {
    pub fn create(root: &TempDir, name: &str) -> Self {
        let listen = free_address();
        let config = Config {
            listen,
            api: "127.0.0.1:0".parse().ok(),
            plain: true,
            compute_threads: 1,
            ..Config::default()
        };
        let folder = Folder::create(root.path().join(name), name, &listen.to_string(), &config);
        Self { folder: folder.unwrap(), node: None }
    }

    pub fn start(&mut self) {
        self.start_with(Hooks::default());
    }

    pub fn start_with(&mut self, hooks: Hooks) {
        // Waits for any child that may still hold its port.
        drop(CHILDREN.write());
        self.node = Some(Node::start_with(&self.folder, hooks).unwrap());
    }

    pub fn stop(&mut self) {
        assert_eq!(self.node.take().unwrap().stop().unwrap(), Exit::Stopped);
    }

    /// Copies the data folder while the node is stopped.
    pub fn back_up(&mut self) -> TempDir {
        let backup = TempDir::new().unwrap();
        self.stop();
        copy_folder(&self.folder.data_path(), &backup.path().join("data"));
        self.start();
        self.ready();
        backup
    }

    pub fn restore(&mut self, backup: &TempDir) {
        if self.node.is_some() {
            self.stop();
        }
        std::fs::remove_dir_all(self.folder.data_path()).unwrap();
        copy_folder(&backup.path().join("data"), &self.folder.data_path());
        self.start();
        self.ready();
    }

    /// A client whose approvals may have outputs that are not aggregated, as some of these tests
    /// need.
    pub fn client(&self) -> Client {
        Client::for_folder(&self.folder).allowing_unaggregated(true)
    }

    /// The address of its port, for plain HTTP.
    pub fn url(&self) -> String {
        format!("http://{}", self.folder.endpoint().unwrap())
    }

    /// A client whose books and decisions have this revision.
    pub fn numbered(&self, revision: u64) -> Client {
        self.client().with_revision(tidewater_base::Revision::new(revision).unwrap())
    }

    /// The files of its node's keys.
    pub fn key_files(&self) -> Vec<std::path::PathBuf> {
        key_files(&self.folder.path().join("keys"))
    }

    pub fn ready(&self) {
        let status = self.client().wait_status(Readiness::CaughtUp, WAIT).unwrap();
        assert_eq!(status.readiness, Readiness::CaughtUp, "{status:#?}");
    }

    /// Submits a book, whatever its size, and waits for its receipt.
    pub fn file(&self, session: &str, rows: &str) -> Submission {
        self.revise(session, 1, rows)
    }

    pub fn revise(&self, session: &str, revision: u64, rows: &str) -> Submission {
        let book = book(rows);
        let version = self.numbered(revision).submit_csv(session, &book, None).unwrap().version;
        let submission = self.client().wait_submission(session, version, WAIT).unwrap();
        assert_eq!(submission.state, SubmissionState::Accepted, "{:#?}", self.client().status());
        submission
    }

    pub fn reach(&self, session: &str, milestone: Milestone) -> Progress {
        // A change of roster that has waited for this session breaks the request off.
        let mut answer = None;
        eventually("an answer", || {
            let answer = answer.insert(self.client().wait_session(session, milestone, WAIT));
            !answer.as_ref().is_err_and(|cause| cause.to_string().contains("changing roster"))
        });
        let progress = answer.unwrap().unwrap();
        assert!(progress.has_reached(milestone), "{:#?}", self.client().status());
        progress
    }

    pub fn table(&self, session: &str, table: &str) -> String {
        String::from_utf8(self.client().table_csv(session, table).unwrap()).unwrap()
    }
}

/// How a test's client numbers its decisions, and how long it waits for them.
pub trait Deciding {
    /// The same client for a change of mind, with a revision above all that it has given so.
    fn anew(&self) -> Client;
    /// The same client, for a decision that no quorum is up to take.
    fn briefly(&self) -> Client;
}

impl Deciding for Client {
    fn anew(&self) -> Client {
        static NEXT: AtomicU32 = AtomicU32::new(2);
        self.clone()
            .with_revision(Revision::new(NEXT.fetch_add(1, Ordering::Relaxed).into()).unwrap())
    }

    fn briefly(&self) -> Client {
        self.clone().deciding_within(Duration::from_secs(1))
    }
}

pub struct Consortium {
    // Before the root, so that the nodes stop before their folders go.
    pub banks: Vec<Bank>,
    pub roster: Roster,
    pub root: TempDir,
}

impl Consortium {
    /// Makes the folders and the roster, and starts nothing.
    pub fn create(n: usize) -> Self {
        if std::env::var_os("TIDEWATER_LOG").is_some() {
            tidewater_node::init_logs(false);
        }
        let root = TempDir::new().unwrap();
        let banks: Vec<_> = (0..n).map(|i| Bank::create(&root, &format!("bank-{i:03}"))).collect();
        let cards = banks.iter().map(|bank| bank.folder.card().unwrap()).collect();
        let roster = Roster::new("harbour", None, cards).unwrap();
        banks.iter().for_each(|bank| bank.folder.set_roster(&roster).unwrap());
        Self { banks, roster, root }
    }

    pub fn found(n: usize) -> Self {
        let mut consortium = Self::create(n);
        consortium.banks.iter_mut().for_each(Bank::start);
        consortium.banks.iter().for_each(Bank::ready);
        consortium
    }

    pub fn running(&self) -> impl Iterator<Item = &Bank> {
        self.banks.iter().filter(|bank| bank.node.is_some())
    }

    pub fn approve(&self, request: &SessionRequest) {
        self.running().for_each(|bank| drop(bank.client().approve(request).unwrap()));
    }

    /// The same, in place of what the banks have approved or cancelled under that name.
    pub fn approve_anew(&self, request: &SessionRequest) {
        self.running().for_each(|bank| drop(bank.client().anew().approve(request).unwrap()));
    }

    /// Gives every running bank's word for the cut-off, and waits until each has the result.
    pub fn finish(&self, session: &str) {
        for bank in self.running() {
            // A quorum's word is enough, so the last banks may find the session closed.
            let decisions = bank.client().decisions().unwrap_or_default().into_iter();
            let approval = decisions
                .filter(|it| it.kind == DecisionKind::Approval && it.name == session)
                .filter_map(|it| tidewater_base::Revision::new(it.revision).ok());
            let said = approval.fold(bank.client(), Client::with_revision).cut_off(session);
            assert!(said.is_ok() || code(said) == Code::Closed);
        }
        self.running().for_each(|bank| drop(bank.reach(session, Milestone::Delivered)));
    }

    /// Runs a night in which every running bank files the same book.
    pub fn night(&self, request: &SessionRequest, rows: &str) {
        self.approve(request);
        self.running().for_each(|bank| drop(bank.file(&request.name, rows)));
        self.finish(&request.name);
    }

    /// The last bank misses the night `missed` and a change of roster. It comes back to peers whose links are thin, so
    /// that result takes seconds to reach it.
    pub fn miss_a_long_result(&mut self) {
        self.banks[3].stop();
        let rows: String = (0..6000).map(|cell| format!("{cell:0>100},g,1\n")).collect();
        self.night(&clearing("missed", &format!("cell,group,limit\n{rows}")), "");
        self.rotate(0);
        for bank in &mut self.banks[..3] {
            bank.stop();
            bank.folder.set_config(&Config { mbit_s: 1, ..bank.folder.config().unwrap() }).unwrap();
        }
        self.banks.iter_mut().for_each(Bank::start);
    }
}

pub fn clearing(name: &str, catalogue: &str) -> SessionRequest {
    let program = clearing_job(catalogue, Some(Disclosure::Cells), dollars(), None);
    SessionRequest { name: name.to_owned(), program, cutoff_unix_s: None, cold: false }
}

/// The clearing job, with filers if it is given the rows of a register.
pub fn clearing_job(
    catalogue: &str,
    disclose: Option<Disclosure>,
    currency: Option<String>,
    filers: Option<&str>,
) -> Program {
    Program::Clearing {
        keep: None,
        catalogue: TextFile::new("catalogue.csv", catalogue),
        disclose,
        register: filers.map(|rows| TextFile::new("register.csv", format!("filer,key\n{rows}"))),
        currency,
        window_mib: None,
        allow_lookalikes: false,
        concentrated_above: None,
        readers: None,
        filer_report: Default::default(),
    }
}

pub fn time_of_day(unix_s: u64) -> String {
    format!("{:02}:{:02}:{:02}", unix_s / 3600 % 24, unix_s / 60 % 60, unix_s % 60)
}

/// A book that is taken whatever its size.
pub fn book(rows: &str) -> Source {
    let mut book = Source::new("book.csv", format!("cell,amount\n{rows}"));
    book.reading.unusual = true;
    book
}

pub fn refusal<T>(answer: Result<T, ClientError>) -> Problem {
    match answer {
        Err(ClientError::Refused(problem)) => problem,
        Err(other) => panic!("expected a refusal, and got: {other}"),
        Ok(_) => panic!("expected a refusal, and got none"),
    }
}

pub fn code<T>(answer: Result<T, ClientError>) -> Code {
    refusal(answer).code
}

/// Polls for a state that has no long poll.
pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let start = std::time::Instant::now();
    while !holds() {
        assert!(start.elapsed() < WAIT, "this never happened: {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// A plain HTTP client that shows refusals as they are.
pub fn agent() -> ureq::Agent {
    let config = ureq::Agent::config_builder().proxy(None).http_status_as_error(false);
    config.timeout_global(Some(WAIT)).build().into()
}

/// The currency of the tests' terms.
pub fn dollars() -> Option<String> {
    Some("USD".into())
}

/// Submits bare figures, in the order of the terms that the node has now.
pub fn submit_bare(
    client: &Client,
    name: &str,
    figures: Vec<i128>,
) -> Result<Submitted, ClientError> {
    let Progress::Running(session) = client.session(name)? else { panic!("{name} has ended") };
    client.submit_figures(name, figures, (session.proposal, client.status()?.roster), None)
}
