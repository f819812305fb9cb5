//! Outputs that only a reader learns, and those that filers do.

use crate::harness::{Books, Setup, job, plan, rng, run, shown};
use rand::Rng;
use tidewater_base::{PublicKey, Secrets, codec};
use tidewater_program::{
    Allowance, Filer, Job, Output, PartLayout, Plan, Reader, ReaderKey, admit, compile,
    library::{self, Disclosure, FilerReport, Gets, Outsiders},
    name_readers,
};

const INPUTS: &str = "reader r0\naxis i = 20\ninput x[i]: decimal(2) in -9000000 .. 9000000\n\
                      let s = sum(x, bank)\n";

fn secrets(at: usize) -> Secrets {
    Secrets::from_seed(tidewater_base::Digest::of("test reader", &at).0)
}

pub fn reader(at: usize) -> Reader {
    Reader { name: format!("r{at}"), key: ReaderKey::of(&secrets(at)) }
}

fn job_for(source: &str, readers: &[Reader]) -> Job {
    let mut job = job(source);
    name_readers(&mut job, readers);
    job
}

fn with_inputs(outputs: &str) -> Plan {
    plan(job_for(&format!("{INPUTS}{outputs}"), &[reader(0), reader(1)]), 4)
}

fn refusal(source: &str, readers: &[Reader]) -> String {
    compile(job_for(source, readers).into(), 4).unwrap_err().cause
}

fn books(len: usize) -> Books {
    let mut rng = rng(1);
    let mut book =
        || Some((0..len).map(|_| rng.random_range(-900_000_000..=900_000_000)).collect());
    vec![book(), None, book(), book()]
}

/// Each reader's outputs from the shares, once the cleartext evaluator agrees.
fn parts(plan: &Plan, books: &Books) -> Vec<Vec<Output>> {
    let run = run(plan, books, &Setup { restarts: true, ..Setup::default() });
    assert_eq!(run.outcome, plan.evaluate(books));
    let stored = |layout| codec::decode::<PartLayout>(&codec::encode(layout)).unwrap();
    let read = |(layout, columns): (_, &Vec<_>)| stored(layout).read(columns).unwrap();
    let parts = Vec::from_iter(plan.parts().iter().zip(&run.parts).map(read));
    assert_eq!(parts, plan.evaluate_parts(books, &[]));
    parts
}

#[test]
fn a_reader_gets_what_the_banks_would_of_every_kind_of_output() {
    for output in [
        "o[i]: decimal(2) = s",
        "o[i]: decimal(4) = s * s",
        "o[i]: integer = abs(s) > 4000000",
        "o[i]: integer = s > 0 and sum(x * x, bank) > 5",
        "o[i]: decimal(2) = significant(s, 2) when s > 0",
        "o[i]: decimal(3) = divide(s, sum(abs(x), bank), 3, half_even)",
        "o[i]: decimal(1) = divide(s, 7, 1, floor)",
        "o[i]: decimal(2) = sqrt(abs(s), 2)",
        "o[i]: decimal(2) = median(x, bank)",
        "o[bank, i]: decimal(2) = x when s > 0",
        "o[i, bank]: decimal(2) = x when x > 0",
        "o[i]: decimal(2) = s when sum(s, i) != 0",
        "o[i]: integer = index(i) * 1000000 when s > 0",
        "o: integer = sum(counted, bank)",
        "o: integer = n",
    ] {
        let public = with_inputs(&format!("output {output}")).evaluate(&books(20));
        let own = parts(&with_inputs(&format!("output {output} to r0")), &books(20));
        assert_eq!(own, [public.outputs], "{output}");
    }
    let source =
        "reader r0\ninput x: field\noutput o: field = sum(x, bank) * sum(x, bank) - 10 to r0";
    let own = parts(&plan(job_for(source, &[reader(0)]), 4), &vec![Some(vec![3])]);
    assert_eq!(own[0][0].values, shown([(1i128 << 61) - 2]));
}

#[test]
fn each_reader_gets_only_its_own_in_the_digits_that_hold_it() {
    let plan = with_inputs(
        "reader r1\noutput all[i]: decimal(6) = s * s * s\n\
         output a[i]: decimal(2) = s to r0, r1\noutput b: decimal(2) = sum(s, i) to r1\n\
         output c[i]: decimal(2) = -s when s < 0 to r1",
    );
    let names = |part: &Vec<Output>| String::from_iter(part.iter().map(|it| &*it.name));
    assert_eq!(Vec::from_iter(parts(&plan, &books(20)).iter().map(names)), ["a", "abc"]);
    assert_eq!(plan.parts()[0].columns[0].modulus.digits(), 3);
}

#[test]
fn neither_the_value_nor_the_condition_is_opened_although_a_let_names_them() {
    let lets = "let positive = s > 0\nlet twice = s * 2\n";
    let plain = with_inputs(&format!("{lets}output o[i]: decimal(2) = twice to r0"));
    assert_eq!(plain.cost().opened, 0);

    // All that is opened is masked, so no entry stays the same under other masks.
    let constant = |audience: &str| {
        let output = format!("{lets}output o[i]: decimal(2) = twice when positive {audience}");
        let [a, b, c] = [1, 2, 3].map(|seed| {
            run(&with_inputs(&output), &books(20), &Setup { seed, ..Setup::default() }).opened()
        });
        (0..a.len()).filter(|&at| a[at] == b[at] && a[at] == c[at]).count()
    };
    assert_eq!(constant("to r0"), 0);
    assert!(constant("") > 20);
}

#[test]
fn a_suppressed_value_is_not_in_the_part() {
    let plan = with_inputs("output o[i]: decimal(2) = s when s > 9000000 * 3 to r0");
    let run = run(&plan, &books(20), &Setup::default());
    assert!(run.parts[0].iter().all(|column| column.is_zero()));
}

#[test]
fn the_new_words_still_serve_as_names() {
    let source = "reader to\naxis reader = 2\ninput to[reader]: integer in 0 .. 9\n\
                  let filers = sum(to, bank)\noutput reader[reader]: integer = filers\n\
                  output to[bank, reader]: integer = to to to";
    let plan = plan(job_for(source, &[Reader { name: "to".into(), ..reader(0) }]), 4);
    assert_eq!(parts(&plan, &vec![Some(vec![3, 4])])[0][0].values[..3], shown([3, 4, 0]));
}

#[test]
fn a_faulty_audience_is_refused() {
    for (output, cause) in [
        ("output o[i]: decimal(2) = s to r1", "declare `reader r1` first"),
        ("reader r2", "has no key"),
        ("reader r0", "already a reader"),
        ("reader filers", "no reader has that name"),
        ("output o[i]: decimal(2) = s to r0, filers", "stands alone"),
        ("output o[i]: decimal(2) = s to filers", "no input from filers"),
        ("output o[i]: decimal(2) = s to r0 when s > 0", "comes before `to`"),
        ("private output o[bank, i]: decimal(2) = x to r0", "takes no `to`"),
        ("output o: integer = n when s > 0 to r0", "an axis that the output lacks"),
    ] {
        let found = refusal(&format!("{INPUTS}{output}"), &[reader(0), reader(1)]);
        assert!(found.contains(cause), "{output}: {found}");
    }
}

#[test]
fn a_key_that_anyone_could_read_under_is_refused() {
    let source = format!("{INPUTS}output o[i]: decimal(2) = s");
    let with = |key| refusal(&source, &[reader(0), Reader { key, ..reader(1) }]);
    for half in [[0; 32], [0xff; 32]] {
        let key = ReaderKey::with_exchange(&secrets(1), PublicKey(half));
        assert!(with(key).contains("no point, or is the identity"));
    }
    let mut swapped = reader(1).key;
    swapped.exchange = reader(2).key.exchange;
    assert!(with(swapped).contains("does not sign itself"));
    let borrowed = ReaderKey::with_exchange(&secrets(1), reader(0).key.exchange);
    assert!(with(borrowed).contains("name or key of another"));
    assert!("é".repeat(128).parse::<ReaderKey>().is_err());
}

#[test]
fn readers_and_their_outputs_have_limits() {
    let readers = Vec::from_iter((0..257).map(reader));
    let source = |count: usize, len: usize| {
        let names = Vec::from_iter((0..count).map(|at| format!("r{at}")));
        format!(
            "reader {}\naxis i = {len}\ninput x: integer in 0 .. 9\n\
             output o[i]: integer = sum(x, bank) + 0 * index(i) to {}",
            names.join("\nreader "),
            names.join(", ")
        )
    };
    let members = ["a", "b", "c", "d"].map(String::from);
    let largest = job_for(&source(8, 6 << 18), &readers[..256]);
    admit(largest.into(), &members, Allowance::default()).unwrap();
    assert!(refusal(&source(1, 1), &readers).contains("at most 256 readers"));
    for too_much in [source(9, 1), source(8, (6 << 18) + 1)] {
        assert!(refusal(&too_much, &readers[..9]).contains("at most 8 readers"));
    }
}

#[test]
fn a_part_must_fit_a_link_with_all_its_spares() {
    let source = "reader r0\naxis i = 7000000\ninput x: integer in 0 .. 9\n\
                  output o[i]: integer = sum(x, bank) + 0 * index(i) to r0";
    let among = |banks| compile(job_for(source, &[reader(0)]).into(), banks).map(drop);
    among(97).unwrap();
    assert!(
        among(100).unwrap_err().cause.contains("take 14 MiB, and among 100 banks the limit is 13")
    );
}

fn clearing(level: Disclosure) -> Job {
    let names = |all: &str| all.split(' ').map(String::from).collect();
    let job = library::clearing(level, names("a b c"), names("g h"), vec![0, 0, 1], vec![5; 3]);
    library::with_filers(job, level, &[Filer { name: "fund".into(), key: PublicKey([1; 32]) }])
}

#[test]
fn the_clearing_job_gives_exact_nets_at_no_cost_and_its_summary_says_so() {
    let supervisor = Reader { name: "the \"central\" bank # to filers".into(), ..reader(0) };
    let listed = [(reader(1), Gets::Public), (supervisor.clone(), Gets::Nets)];
    for level in Disclosure::ALL {
        let job = library::with_readers(clearing(level), &listed);
        let job = library::with_report(job, FilerReport::Alerts);
        assert_eq!(library::level(&job), Some(level));
        let (usual, plan) = (plan(clearing(level), 4), plan(job, 4));
        assert_eq!(plan.cost(), usual.cost());
        let books = vec![Some(vec![1, 20, -300]), None, Some(vec![4000, 0, 0])];
        assert_eq!(plan.evaluate(&books), usual.evaluate(&books));
        let [nets] = &parts(&plan, &books)[..] else { panic!("one reader gets nets") };
        assert_eq!(
            [&nets[0].values, &nets[1].values],
            [&shown([4001, 20, -300]), &shown([4021, -300])]
        );
        let summary = plan.explain();
        for words in [
            &format!("The reader \"r1\", with the key {}, gets:", reader(1).key),
            &format!(
                "{}, gets:\n  all that is revealed to all\n  nets.net[cell: 3]",
                supervisor.key
            ),
            "one holder shows that bank's figure",
            "report of:\n  cells.alert, groups.alert, groups.concentrated\n",
            "Each filer can now probe a threshold",
        ] {
            assert_eq!(summary.matches(words).count(), 1, "{words} in {summary}");
        }
    }
}

#[test]
fn a_reader_of_the_groups_nets_gets_no_cells() {
    let books = vec![Some(vec![1, 20, -300]), None, Some(vec![4000, 0, 0])];
    let listed = [(reader(0), Gets::GroupNets), (reader(1), Gets::Nets)];
    for count in [1, 2] {
        let job = library::with_readers(clearing(Disclosure::Groups), &listed[..count]);
        assert_eq!(library::level(&job), Some(Disclosure::Groups));
        let parts = parts(&plan(job, 4), &books);
        assert_eq!(Vec::from_iter(parts.iter().map(Vec::len)), [1, 2][..count]);
        assert_eq!(
            (&*parts[0][0].name, &parts[0][0].values),
            ("group_nets.net", &shown([4021, -300]))
        );
    }
}

#[test]
fn only_the_shipped_outputs_for_outsiders_are_split_off() {
    let bare = library::with_window(&clearing(Disclosure::Groups).source, Some(704));
    let nets = [("r0", Gets::Nets), ("r1", Gets::Nets), ("r2", Gets::GroupNets)];
    let nets = nets.map(|(name, gets)| (name.into(), gets)).into();
    let outsiders = Outsiders { keep: None, nets, report: FilerReport::Public };
    let source = library::with_outsiders(&bare, &outsiders);
    assert_eq!(library::split_outsiders(&source), (bare, outsiders));
    for (from, to) in [
        ("= cell_net to", "= sum(held, filer) to"),
        ("\nwindow", "output more[cell]: decimal(2) = cell_net\n\nwindow"),
        ("= cell_net to \"r0\", \"r1\"", "= cell_net"),
    ] {
        let other = source.replace(from, to);
        assert_eq!(library::split_outsiders(&other), (other.clone(), Outsiders::default()));
    }
}
