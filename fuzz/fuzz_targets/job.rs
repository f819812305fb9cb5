//! Whole jobs, as any member may post them, from their approval to their report.
//!
//! A job that is refused is still read if it compiles, since an old result may have it.

#![no_main]

use libfuzzer_sys::{
    arbitrary::{Result, Unstructured},
    fuzz_target,
};
use tidewater_base::{Committee, Digest};
use tidewater_fuzz::{PARTIES, tables::filled};
use tidewater_program::{
    Allowance, Job, Plan, admit, compile, declarations,
    kept::{self, Read},
    library::{ClearingText, Disclosure, EXAMPLES, Floor, QUERIES},
    name_members,
};
use tidewater_report::{Before, Night, Positions};
use tidewater_sharing::dealing::Shape;
use tidewater_tables::{differences, job_files, lookalikes, tabulate, to_json};

const NAMES: [&str; 14] = [
    "bank",
    "peer",
    "filer",
    "cell",
    "group",
    "twin",
    "group_of",
    "limit",
    "group_limit",
    "w",
    "../x",
    "night",
    "nights read",
    "kept bounds",
];
const LABELS: [&str; 8] = ["0", "1", "2", "a", "b", "", "x\n=1;", "c"];
/// What a line of a program may be replaced with.
const LINES: [&str; 16] = [
    "",
    "keep for 1 day  keep present[bank]: integer = counted room 9",
    "kept old[night, bank]: integer  output old[night]: integer = top(old, bank, 2)",
    "kept old[cell]: decimal(2)  output old[cell]: integer = abs(old) > limit",
    "axis cell = 3",
    "axis group = 3",
    "axis group = cell",
    "axis twin = cell",
    "param w[bank]: integer",
    "map w: peer -> bank",
    "input owes[peer]: integer in 0 .. 9",
    "output present: integer = sum(counted)",
    "output twin[twin]: integer = index(twin)",
    "private output own[bank]: integer = counted",
    "output cells.alert[cell]: integer = alert when sum(amount, bank) > 0",
    "output groups.net[group]: decimal(2) = 0 when sum(counted) > 3",
];

/// A line whose secret axis, if it declares one, has three keys. Evaluating 10,000 takes half a minute here.
fn shortened(line: &str) -> String {
    let mut words: Vec<_> = line.split(' ').collect();
    if let ["axis", _, "secret", len, ..] = &mut words[..] {
        *len = "3";
    }
    words.join(" ") + "\n"
}

/// A shipped program or none, with some lines changed.
fn source(input: &mut Unstructured) -> Result<String> {
    let shipped = match input.choose_index(3)? {
        0 => ClearingText {
            level: *input.choose(&Disclosure::ALL)?,
            has_group_limit: input.arbitrary()?,
            has_filers: false,
            is_long: input.arbitrary()?,
            floor: *input.choose(&[Floor::None, Floor::Above(0), Floor::Above(100)])?,
        }
        .source(),
        1 => input.choose(&[&EXAMPLES[..], &QUERIES].concat())?.1.lines().map(shortened).collect(),
        _ => String::new(),
    };
    let mut lines: Vec<_> = shipped.lines().collect();
    for _ in 0..input.int_in_range(0..=4)? {
        let at = input.int_in_range(0..=lines.len())?;
        let end = lines.len().min(at + input.choose_index(2)?);
        lines.splice(at..end, [*input.choose(&LINES)?]);
    }
    Ok(lines.join("\n"))
}

/// Replaces or removes an entry, declared or not.
fn edit(job: &mut Job, input: &mut Unstructured) -> Result<()> {
    let name = input.choose(&NAMES)?.to_string();
    let len = 0..input.int_in_range(0..=5)?;
    match input.choose_index(5)? {
        0 => {
            let labels = len.map(|_| Ok(input.choose(&LABELS)?.to_string()));
            job.axes.insert(name, labels.collect::<Result<_>>()?);
        }
        1 => drop(
            job.maps.insert(name, len.map(|_| input.int_in_range(0..=4)).collect::<Result<_>>()?),
        ),
        2 => {
            let values = len.map(|_| Ok(input.arbitrary::<i128>()? >> input.choose_index(128)?));
            job.params.insert(name, values.collect::<Result<_>>()?);
        }
        3 => {
            for value in job.params.get_mut(&name).into_iter().flatten() {
                *value = input.arbitrary::<i8>()?.into();
            }
        }
        _ => drop((job.axes.remove(&name), job.maps.remove(&name), job.params.remove(&name))),
    }
    Ok(())
}

/// What a node does with terms that it is shown, and when their session opens.
fn approve(plan: &Plan) {
    _ = (plan.explain(), plan.footprint(), lookalikes(plan));
    // A query may deal nothing, and the ledger then takes no input for it.
    if plan.shared().is_empty() {
        return;
    }
    let plain = Shape::plain(Digest::default(), 0, plan.shared());
    let shape = Shape { proof: plan.sizes(), ..plain };
    shape.header_len(Committee { n: PARTIES });
}

/// What it does with the result, and with that of the unedited job as the night before.
fn report(plan: &Plan, usual: Option<&Plan>, banks: &[String]) {
    let run = |plan: &Plan| plan.evaluate(&vec![Some(vec![1; plan.input_len()]); PARTIES]);
    let outcome = run(plan);
    let tables = tabulate(plan.job(), &outcome, banks);
    to_json(&tables);
    for table in &tables {
        table.to_csv();
    }
    let earlier = usual.map(|usual| (usual.job(), run(usual)));
    let before = earlier.as_ref().and_then(|(job, outcome)| Night::new(job, outcome, banks));
    if let Some(night) = Night::new(plan.job(), &outcome, banks) {
        let since = |night| Before { name: "before", night, unconfirmed: &[] };
        let positions = Positions::of_book(&night, &vec![1; plan.input_len()]);
        for mut line in night.compare(before.as_ref().map(since).as_ref()).lines {
            positions.fill(&mut line);
            _ = line.fields();
        }
        _ = before.as_ref().map(|before| before.compare(Some(&since(&night))));
    }
}

fn case(mut input: Unstructured) -> Result<()> {
    let banks = ["a", "b", "c", "d"].map(String::from);
    let source = source(&mut input)?;
    let Ok(declared) = declarations(&source) else { return Ok(()) };
    let mut usual = filled(&source, &declared);
    name_members(&mut usual, &declared, &banks);
    _ = kept::bind(&mut usual, &[(Read::none(0), None)]);
    let mut job = usual.clone();
    for _ in 0..input.int_in_range(0..=4)? {
        edit(&mut job, &mut input)?;
    }
    let Ok(plan) = compile(job.clone().into(), PARTIES) else { return Ok(()) };
    if let Ok(admitted) = admit(job.clone().into(), &banks, Allowance::default()) {
        assert_eq!(admitted.fingerprint(), plan.fingerprint());
        approve(&admitted);
    }
    let before = compile(usual.clone().into(), PARTIES).ok();
    if before.is_some() {
        assert_eq!(differences(&usual, &job, &banks).is_empty(), usual == job);
        assert_eq!(differences(&job, &usual, &banks).is_empty(), usual == job);
    }
    assert!(job_files(&job, &banks).iter().all(|(name, _)| !name.contains('/')));
    report(&plan, before.as_ref(), &banks);
    Ok(())
}

fuzz_target!(|bytes: &[u8]| {
    _ = case(Unstructured::new(bytes));
});
