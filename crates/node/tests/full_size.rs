//! The manual's largest nights, which no one machine can run, against the limits that they must meet.

use tidewater_base::{Committee, Digest, PublicKey, Secrets};
use tidewater_node::FilersConfig;
use tidewater_program::{
    Filer, Job, Plan, Reader, ReaderKey, compile,
    library::{
        Disclosure, Floor, Gets, clearing, source_at, with_filers, with_floor, with_readers,
    },
    reviews::{GROUP_REVIEWED, REVIEWED},
};
use tidewater_protocol::{Cutoff, Limits, Proposal, Resources};

const GIB: u64 = 1 << 30;

/// The plan that approval admits, which bounds a book's shares. A group has a hundred cells.
fn night(level: Disclosure, banks: usize, cells: usize, filers: usize) -> Plan {
    admitted(level, banks, (cells, cells / 100), filers, |job| job)
}

/// The same with any number of groups. `shape` may change the job.
fn admitted(
    level: Disclosure,
    banks: usize,
    (cells, groups): (usize, usize),
    filers: usize,
    shape: impl FnOnce(Job) -> Job,
) -> Plan {
    let labels = |count: usize| Vec::from_iter((0..count).map(|label| format!("c{label:06}")));
    let group_of = (0..cells).map(|cell| (cell % groups) as u32).collect();
    let limits = (0..cells).map(|cell| 1_000_000_000 + cell as i128).collect();
    let mut job = clearing(level, labels(cells), labels(groups), group_of, limits);
    if filers > 0 {
        let filer = |name| Filer { key: PublicKey(Digest::of("test filer", &name).0), name };
        job = with_filers(job, level, &Vec::from_iter(labels(filers).into_iter().map(filer)));
    }
    let (name, job) = ("night".into(), shape(job));
    let proposal = Proposal { name, job: job.into(), cutoff: Cutoff::Manual, cold: false };
    let plan = Limits::default().admit(&proposal, &labels(banks)).unwrap();
    assert!(plan.terms_bytes() < tidewater_protocol::MAX_DOCUMENT as u64);
    assert!(plan.cost().proved >= 5 * cells as u64, "the gross has its whole proof");
    plan
}

/// A node with so many GiB approves the night.
#[track_caller]
fn assert_approved(plan: &Plan, memory: u64, disk: u64) {
    let needs = plan.footprint();
    let n = plan.banks();
    let for_liars = Committee { n }.t() as u64 * tidewater_net::most_held_for_a_peer(n);
    let resources = Resources {
        memory: Some(memory * GIB),
        disk: Some(disk * GIB),
        for_liars,
        ..Resources::default()
    };
    println!(
        "{n} banks, {} cells, {} filers: {} MiB of memory, {} asked, {} of disk, {} sent, {} a packet",
        plan.input_len(),
        plan.register().len(),
        needs.memory >> 20,
        (needs.memory_with_faults() + for_liars) >> 20,
        needs.disk >> 20,
        needs.sent >> 20,
        plan.packet_bytes() >> 20,
    );
    assert_eq!(resources.shortfall(&needs), None);
}

/// The figures of `docs/reference/performance.md`. Run it with `--nocapture` for the estimates.
#[test]
fn the_default_night_is_approved_on_the_machines_of_the_manual() {
    for (banks, filers, memory, disk) in [
        (4, 0, 3, 2),
        (4, 2000, 4, 14),
        (100, 0, 8, 6),
        (100, 2000, 12, 20),
        (256, 0, 18, 13),
        (256, 2000, 26, 28),
    ] {
        let plan = night(Disclosure::Groups, banks, 200_000, filers);
        assert_approved(&plan, memory, disk);
        // A correction brings the old packet too. The dockets are far smaller than what is left.
        let spool = FilersConfig::at(([127, 0, 0, 1], 0).into()).spool_mib << 20;
        assert!(2 * plan.packet_bytes() < spool / 2);
    }
}

/// The level `cells` has the longest books and the largest result.
#[test]
fn so_is_the_largest_catalogue() {
    assert_approved(&night(Disclosure::Cells, 256, tidewater_tables::MAX_ENTRIES, 0), 280, 360);
}

#[test]
fn a_million_cells_with_a_thousand_filers_are_approved_among_a_hundred() {
    let floored = |job| with_floor(job, "1000000".parse().ok()).unwrap();
    let plan = admitted(Disclosure::Groups, 100, (1_000_000, 250_000), 1000, floored);
    assert!(plan.for_filers().unwrap().is_encrypted());
    assert_approved(&plan, 15, 23);
}

#[test]
fn a_credit_register_is_approved_among_a_hundred_with_and_without_a_floor() {
    for floor in ["1000000", "none"].map(|floor| floor.parse::<Floor>().unwrap()) {
        let floored = |job| with_floor(job, Some(floor)).unwrap();
        let plan = admitted(Disclosure::Groups, 100, (4_000_000, 1_000_000), 0, floored);
        assert!(plan.is_cold() && u64::from(plan.window_mib()) << 20 >= plan.stock_ahead().bytes());
        assert!(plan.terms_bytes() < tidewater_protocol::MAX_TABLES as u64 / 2);
        assert_approved(&plan, 15, 22);
    }
}

/// A publisher's guard makes the reader's outputs conditional, and so longer.
#[test]
fn a_reader_gets_a_registers_group_nets_and_is_told_to_ask_for_no_more() {
    let reader = Reader { name: "sup".into(), key: ReaderKey::of(&Secrets::from_seed([1; 32])) };
    let published = |mut job: Job| {
        for (guard, axis) in [(REVIEWED, "cell"), (GROUP_REVIEWED, "group")] {
            job.params.insert(guard.into(), vec![1; job.axes[axis].len()]);
        }
        job.source = source_at(Disclosure::Groups, &job);
        let job = with_floor(job, "1000000".parse().ok()).unwrap();
        with_readers(job, &[(reader.clone(), Gets::GroupNets)])
    };
    let plan = admitted(Disclosure::Groups, 100, (4_000_000, 1_000_000), 0, published);
    assert_approved(&plan, 15, 23);
    let greedy = with_readers(Job::clone(plan.job()), &[(reader, Gets::Nets)]);
    drop(plan);
    let refusal = compile(greedy.into(), 100).map(drop).unwrap_err().cause;
    assert!(refusal.contains("give it `group-nets` in place of `nets`"), "{refusal}");
}
