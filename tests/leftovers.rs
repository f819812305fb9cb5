//! A bank's figures leave its node's memory with the night, and its key with a rotation.
//!
//! A node forbids other processes to read its memory, so this one runs in the test's own process,
//! which has the command line's allocator. Only other processes ever see the book's file.
#![cfg(target_os = "linux")]

#[expect(dead_code, reason = "the other tests of the command line use the rest")]
#[path = "commands/desk.rs"]
mod desk;

use desk::{BANKS, Desk};
use std::{
    fs::{self, File},
    hint::black_box,
    os::unix::fs::FileExt,
    process::Command,
    thread,
    time::{Duration, Instant},
};
use tidewater as _;
use tidewater_node::{Folder, Node};

const CELLS: u64 = 5000;
/// The figure of cell i is this many cents, and i steps. No other number is likely to be one.
const FIRST: u64 = 71_234_567_891;
const STEP: u64 = 1_000_003;

/// The cell whose figure this is.
fn cell_of(cents: u64) -> Option<usize> {
    let steps = cents.checked_sub(FIRST).filter(|rest| rest % STEP == 0)? / STEP;
    (steps < CELLS).then_some(steps as usize)
}

/// The cell whose figure these bytes start with: as an integer, as the store's varint or as text.
fn figure_at(bytes: &[u8; 12]) -> Option<usize> {
    let integer = || u64::from_le_bytes(*bytes.first_chunk().unwrap());
    let varint = || bytes[..6].iter().rev().fold(0, |sum, byte| sum << 7 | u64::from(byte & 127));
    let is_varint = bytes[..5].iter().all(|byte| *byte >= 128);
    let digits = || bytes.iter().filter(|byte| byte.is_ascii_digit());
    let text = || digits().fold(0, |sum, digit| 10 * sum + u64::from(digit - b'0'));
    let as_varint = || is_varint.then(|| cell_of(varint() / 2))?;
    let as_text = || (bytes[9] == b'.').then(|| cell_of(text()))?;
    cell_of(integer()).or_else(as_varint).or_else(as_text)
}

/// How many of the figures are anywhere in this process's writable memory.
fn figures_in_memory() -> usize {
    let mut found = vec![false; CELLS as usize];
    scan(|page| page.array_windows().filter_map(figure_at).for_each(|cell| found[cell] = true));
    found.into_iter().filter(|found| *found).count()
}

fn scan(mut look: impl FnMut(&[u8])) {
    const PAGE: usize = 4096;
    let memory = File::open("/proc/self/mem").unwrap();
    let mut chunk = vec![0; 256 * PAGE];
    for line in fs::read_to_string("/proc/self/maps").unwrap().lines() {
        let Some((span, _)) = line.split_once(" rw") else { continue };
        let (low, high) = span.split_once('-').unwrap();
        let [low, high] = [low, high].map(|end| u64::from_str_radix(end, 16).unwrap());
        for at in (low..high).step_by(chunk.len()) {
            let length = chunk.len().min((high - at) as usize);
            // A thread's stack may have gone since the list was read.
            let length = memory.read_at(&mut chunk[..length], at).unwrap_or(0);
            chunk[..length].chunks(PAGE).filter(|page| **page != [0; PAGE]).for_each(&mut look);
        }
    }
}

/// A consortium whose first bank's node is in this process.
fn consortium() -> (Desk, Node) {
    let mut desk = Desk::with_cards();
    let fingerprint = desk.ok("roster fingerprint roster.json");
    desk.ok(&format!("-C a join roster.json --fingerprint {fingerprint}"));
    let node = Node::start(&Folder::at(desk.path("a"))).unwrap();
    BANKS[1..].iter().for_each(|bank| desk.start(bank, "roster.json"));
    desk.each("status --wait --timeout 60");
    (desk, node)
}

#[test]
fn no_secret_of_a_rotated_key_stays_in_memory() {
    let (desk, _node) = consortium();
    // Inverted, so that the scan does not find the test's own copies.
    let sought = tidewater_base::wiping_stack(|| {
        let old = Folder::at(desk.path("a")).identity().unwrap().secrets;
        let signing = old.derive("tidewater 1 signing key", &());
        let all = [*old.seed(), signing, old.with_exchange_secret(|it| it.to_bytes())];
        all.map(|secret| secret.map(|byte| !byte))
    });
    let found = || {
        let mut found = [false; 3];
        scan(|page| {
            for (found, secret) in found.iter_mut().zip(&sought) {
                let is_it =
                    |bytes: &[u8]| bytes.iter().zip(secret).all(|(a, b)| black_box(a ^ b) == 255);
                *found |= page.windows(32).any(is_it);
            }
        });
        found
    };
    desk.write("one.csv", "cell,group,limit\nc,g,1.00\n");
    desk.write("nil.csv", "cell,amount\n");
    desk.each("approve night --catalogue one.csv --yes");
    desk.each("submit night nil.csv --timeout 60");
    desk.vote("cutoff night");
    desk.each("result night --wait --timeout 60");
    assert_eq!(found(), [true, true, false], "only the seed and the signing key are kept");

    desk.ok("-C a rotate-key");
    desk.ok("-C a roster change --replace a/card.json --out next.json");
    let fingerprint = desk.ok("roster fingerprint next.json");
    for bank in &BANKS[..3] {
        desk.ok(&format!("-C {bank} roster approve next.json --fingerprint {fingerprint}"));
    }
    desk.each("roster wait next.json");
    let began = Instant::now();
    while found() != [false; 3] {
        assert!(began.elapsed() < Duration::from_secs(120), "{:?}", found());
        thread::sleep(Duration::from_secs(1));
    }
}

#[test]
fn a_banks_figures_leave_its_memory_with_the_night() {
    let (desk, _node) = consortium();
    // No limit is breached, as the report would keep the bank's position in such a cell.
    let rows = (0..CELLS).map(|cell| format!("c{cell},g{},9000000000.00\n", cell / 100));
    desk.write("wide.csv", &format!("cell,group,limit\n{}", rows.collect::<String>()));
    desk.write("nil.csv", "cell,amount\n");
    let script = format!(
        "{{ echo cell,amount; for ((i = 0; i < {CELLS}; i++)); do x=$(({FIRST} + i * {STEP})); \
         echo c$i,${{x%??}}.${{x: -2}}; done; }} > secret.csv"
    );
    let written = Command::new("bash").args(["-c", &script]).current_dir(desk.path("")).status();
    assert!(written.unwrap().success());

    desk.each("approve night --catalogue wide.csv --yes");
    desk.ok("-C a check secret.csv --session night");
    desk.ok("-C a submit night secret.csv --timeout 60");
    for bank in &BANKS[1..] {
        desk.ok(&format!("-C {bank} submit night nil.csv --timeout 60"));
    }
    let canary = fs::read(desk.path("secret.csv")).unwrap();
    assert!(figures_in_memory() > 4900, "the scan finds a book that is there");
    drop(canary);
    desk.vote("cutoff night");
    desk.each("result night --wait --timeout 60");
    desk.ok("-C a report night");

    // `FIRST` itself is in this file's code, and the stacks may keep a stray few.
    let began = Instant::now();
    loop {
        let left = figures_in_memory();
        if left <= 8 {
            break;
        }
        assert!(began.elapsed() < Duration::from_secs(20), "{left} figures are left");
        thread::sleep(Duration::from_secs(1));
    }
}
