//! A program that needs no consent treats all banks alike, whatever its tables are.

use crate::harness::{Books, banks, job, rng};
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use tidewater_base::Digest;
use tidewater_program::kept::{self, Night, Read};
use tidewater_program::{Job, Plan, compile};

const BANKS: usize = 5;
/// The two banks that are renamed, and the one whose private rows are compared.
const RENAMED: [usize; 2] = [0, 2];
const VIEWER: usize = 3;

const INPUTS: &str = "axis k = 3  axis slot = 7
    input x: integer in 0 .. 99  input y[k]: integer in 0 .. 99  input owes[peer]: integer in 0 .. 99\n";
const TABLES: &str = "param one: integer  param c[k]: integer  param w[bank]: integer
    param m[bank, peer]: integer  map region: bank -> k  map owner: k -> bank  map of_peer: peer -> k\n";
const KEEPS: &str = "keep for 1 days  keep rows[bank, k]: integer = y  keep debts[bank, peer]: integer = owes
    keep net[k]: integer = sum(y, bank)  keep first: integer = x[bank = 0]  output o: integer = sum(x)";
const READS: &str = "kept rows[bank, k]: integer  kept debts[bank, peer]: integer  kept net[k]: integer  kept first: integer\n";

/// `A` and `B` stand for values, and `M` for `bank` or `peer`.
const FORMS: [&str; 38] = [
    "A + B",
    "A - B",
    "A * B",
    "A * B",
    "A * (1 - B)",
    "A > B",
    "A == B",
    "A * (B > 1)",
    "not A > 40 or B > 0",
    "select(A > 0, B, 0)",
    "max(A, B)",
    "abs(A - B)",
    "divide(A, 1 + abs(B), 0, floor)",
    "same(A, B)",
    "swap(A)",
    "swap(A)",
    "sum(A)",
    "sum(A * B)",
    "sum(A, M)",
    "sum(A, M)",
    "sum(A, k)",
    "dot(A, B, M)",
    "max(A, M)",
    "median(A, M)",
    "top(A, M, 2)",
    "rank(A, M)",
    "cumsum(A, M)",
    "cumsum(A, k)",
    "A[M = 2]",
    "A[k = 1]",
    "sum(A, region)",
    "sum(A, owner)",
    "sum(A, of_peer)",
    "A[region]",
    "A[owner]",
    "spread(A, slot)",
    "A  repeat one { NAME = swap(NAME) * B }",
    "A  repeat 2 { NAME = sum(swap(NAME) * B, peer) }",
];

/// A random program without outputs, and the values that it names.
struct Drawn {
    rng: ChaCha8Rng,
    source: String,
    reads: bool,
    /// Each name with its axes, as a declaration has them.
    values: Vec<(String, String)>,
}

impl Drawn {
    fn new(seed: u64) -> Self {
        let reads = seed.is_multiple_of(3);
        let kept = if reads { READS } else { "" };
        let source = format!("{INPUTS}{TABLES}{kept}function same(a, b) = a + 0 * b\n");
        let mut drawn = Self { rng: rng(seed), source, reads, values: Vec::new() };
        let names = "x x x y y owes owes one c w m counted index(bank) index(peer) index(k)";
        let more = if reads { " rows rows debts net first was_counted" } else { "" };
        let mut names = Vec::from_iter(format!("{names}{more}").split(' ').map(String::from));
        for nth in 0..14 {
            let (rng, name) = (&mut drawn.rng, format!("v{nth}"));
            let form = FORMS.choose(rng).unwrap().replace("NAME", &name);
            let form = form.replace('M', ["bank", "bank", "peer"].choose(rng).unwrap());
            let [a, b] = [(); 2].map(|()| names.choose(rng).unwrap());
            let line = format!("let {name} = {}\n", form.replace('A', a).replace('B', b));
            if let Some(axes) = drawn.axes(&line, &name) {
                drawn.source += &line;
                names.extend(vec![name.clone(); 4]);
                drawn.values.push((name, axes));
            }
        }
        drawn
    }

    /// The axes of a new value, as the compiler's refusal lists them.
    fn axes(&mut self, line: &str, name: &str) -> Option<String> {
        let job = self.job(&format!("{line}output o: integer = {name}"), false, None);
        let Err(error) = compile(job.into(), BANKS) else { return Some(String::new()) };
        let listed = error.cause.strip_prefix("the value's axes are [")?.split(']').next()?;
        let mut axes = Vec::from_iter(listed.split(", "));
        axes.sort_by_key(|axis| *axis != "bank");
        Some(format!("[{}]", axes.join(", ")))
    }

    /// The program with more lines, on new tables. `flat` ones have one value throughout, and so hide the most.
    fn job(&mut self, lines: &str, flat: bool, night: Option<&Night>) -> Job {
        let (mut job, rng) = (job(&format!("{}{lines}", self.source)), &mut self.rng);
        for (name, len) in [("one", 1), ("c", 3), ("w", BANKS), ("m", BANKS * BANKS)] {
            let all = rng.random_range(0..2);
            let values = (0..len).map(|_| if flat { all } else { rng.random_range(0..4) });
            job.params.insert(name.into(), values.collect());
        }
        for (name, len, ends) in [("region", BANKS, 3), ("owner", 3, BANKS), ("of_peer", BANKS, 3)]
        {
            let targets = (0..len).map(|_| if flat { 0 } else { rng.random_range(0..ends as u32) });
            job.maps.insert(name.into(), targets.collect());
        }
        if self.reads {
            let description = night.map(|night| &*night.description);
            let digest = description.map(|it| it.digest());
            let read = Read { night: "monday".into(), description: digest, earlier: Some(0) };
            kept::bind(&mut job, &[(read, description)]).unwrap();
        }
        job
    }

    /// Each bank's `x`, `y` and `owes`. The last may be absent, and the viewer owes the two alike.
    fn books(&mut self) -> Books {
        let book = |_| Some(Vec::from_iter((0..4 + BANKS).map(|_| self.rng.random_range(0..100))));
        let mut books = Vec::from_iter((0..BANKS).map(book));
        let viewer = books[VIEWER].as_mut().unwrap();
        viewer[4 + RENAMED[0]] = viewer[4 + RENAMED[1]];
        books[BANKS - 1].take_if(|_| self.rng.random_ratio(1, 3));
        books
    }
}

fn renamed(books: &Books) -> Books {
    let ([a, b], mut books) = (RENAMED, books.clone());
    books.swap(a, b);
    books.iter_mut().flatten().for_each(|book| book.swap(4 + a, 4 + b));
    books
}

fn keeper() -> Plan {
    compile(job(&format!("{INPUTS}{KEEPS}")).into(), BANKS).unwrap()
}

fn night(keeper: &Plan, books: &Books) -> Night {
    let description = keeper.description(&banks(keeper)).unwrap().into();
    let statuses = keeper.evaluate(books).statuses;
    Night { description, statuses, columns: keeper.evaluate_kept(books, &[]) }
}

/// What the viewer learns from the one output.
fn seen(plan: &Plan, night: &Night, books: &Books) -> Vec<Option<i128>> {
    let outcome = plan.reading(&banks(plan), &[Some(night.clone())]).evaluate(books);
    let all = &outcome.outputs[0].values;
    match plan.declarations().outputs[0].private {
        true => all.chunks(all.len() / BANKS).nth(VIEWER).unwrap().into(),
        false => all.clone(),
    }
}

#[test]
fn renaming_two_banks_changes_no_output_that_needs_no_consent() {
    let (keeper, mut alike, mut apart) = (keeper(), 0, 0);
    for seed in 0..300 {
        let mut drawn = Drawn::new(seed);
        let (books, earlier) = (drawn.books(), drawn.books());
        let nights = [night(&keeper, &earlier), night(&keeper, &renamed(&earlier))];
        for (name, axes) in drawn.values.clone() {
            let is_private = axes.starts_with("[bank") && drawn.rng.random();
            let kind = if is_private { "private" } else { "" };
            let line = format!("{kind} output o{axes}: integer = {name}");
            // The bank judges the program on other tables than those that it runs on.
            let plans = [true, false]
                .map(|flat| compile(drawn.job(&line, flat, Some(&nights[0])).into(), BANKS).ok());
            let [Some(judged), Some(run)] = plans else { continue };
            let is_alike =
                seen(&run, &nights[0], &books) == seen(&run, &nights[1], &renamed(&books));
            for plan in [judged, run] {
                let needs_none = plan.unaggregated().is_empty();
                assert!(is_alike || !needs_none, "seed {seed}:\n{}", plan.job().source);
                alike += usize::from(needs_none);
            }
            apart += usize::from(!is_alike);
        }
    }
    assert!(alike > 1500 && apart > 500, "{alike} needed no consent, and {apart} changed");
}

/// Nodes of one release share a roster, and a later night's terms name a kept night's description.
#[test]
fn plans_and_kept_nights_descriptions_are_those_of_version_0_6_0() {
    let (keeper, mut all) = (keeper(), Vec::new());
    for seed in 0..150 {
        let mut drawn = Drawn::new(seed);
        let night = night(&keeper, &drawn.books());
        for (nth, (name, axes)) in drawn.values.clone().into_iter().enumerate() {
            let lines = match drawn.reads {
                true => format!("output o{axes}: integer = {name}"),
                false => format!(
                    "keep for 1 days  keep it{axes}: integer = {name}  output o: integer = sum({name})"
                ),
            };
            let job = drawn.job(&lines, nth % 2 == 0, Some(&night).filter(|_| nth % 3 > 0));
            let Ok(plan) = compile(job.into(), BANKS) else { continue };
            let description = plan.description(&banks(&plan)).map(|it| it.digest());
            all.push((plan.fingerprint(), description));
        }
    }
    assert_eq!(
        (all.len(), format!("{:?}", Digest::of("test plans", &all))),
        (1481, "be8cd596".into())
    );
}
