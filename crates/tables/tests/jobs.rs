//! Results of jobs that earlier releases let through, and jobs against each other.

use tidewater_program::{Job, Outcome, compile, library::Disclosure};
use tidewater_tables::*;

fn names(list: &str) -> Vec<String> {
    list.split(',').map(Into::into).collect()
}

fn banks() -> Vec<String> {
    names("a,b,c,d")
}

fn run(job: &Job, book: &[i128]) -> Outcome {
    compile(job.clone().into(), 4).unwrap().evaluate(&[Some(book.to_vec()), None, None, None])
}

fn clearing() -> Job {
    let catalogue = Source::new("catalogue.csv", "cell,group,limit\nx,g,10\ny,h,10\n");
    read_catalogue(&catalogue, Disclosure::Alerts).unwrap()
}

fn csv(job: &Job, outcome: &Outcome) -> String {
    String::from_utf8(tabulate(job, outcome, &banks())[1].to_csv()).unwrap()
}

#[test]
fn no_job_renames_the_members() {
    let source = "input owes[peer]: integer in 0 .. 9  output o[peer]: integer = sum(owes, bank)";
    for planted in ["b,a,c,d", "a"] {
        let axes = ["bank", "peer"].map(|axis| (axis.into(), names(planted))).into();
        let job = Job { source: source.into(), axes, ..Job::default() };
        let plan = compile(job.clone().into(), 4).unwrap();
        let book = read_book(&plan, &banks(), &[Source::new("book", "peer,owes\nb,7\n")]).unwrap();
        assert_eq!(book.figures, [0, 7, 0, 0]);
        assert_eq!(csv(&job, &run(&job, &book.figures)), "peer,o\na,0\nb,7\nc,0\nd,0\n");
    }
}

#[test]
fn a_twin_that_the_job_leaves_out_has_its_originals_labels() {
    let source = "axis cell  axis twin = cell  axis third = twin
                  input x[third]: integer in 0 .. 9  output o[third]: integer = sum(x, bank)";
    let axes = [("cell".into(), names("x,y"))].into();
    let job = Job { source: source.into(), axes, ..Job::default() };
    assert_eq!(csv(&job, &run(&job, &[1, 2])), "third,o\nx,1\ny,2\n");
}

#[test]
fn jobs_that_differ_are_never_the_same_and_give_only_their_programs_files() {
    let plain = clearing();
    let mut doubled = plain.clone();
    doubled.axes.get_mut("cell").unwrap().push("y".into());
    doubled.maps.get_mut("group_of").unwrap().push(1);
    doubled.params.get_mut("limit").unwrap().push(1000);
    let mut padded = plain.clone();
    padded.params.insert("group_limit".into(), vec![]);
    padded.axes.insert("../elsewhere".into(), vec![]);
    assert_eq!(differences(&plain, &plain, &banks()), []);
    assert_eq!(job_files(&padded, &banks()), job_files(&plain, &banks()));
    for other in [doubled, padded] {
        assert_ne!(differences(&plain, &other, &banks()), []);
        assert_ne!(differences(&other, &plain, &banks()), []);
    }
}

#[test]
fn a_formula_after_a_line_break_is_guarded() {
    let mut job = clearing();
    job.axes.insert("cell".into(), names("x\n=6*7;,y\r+1"));
    assert_eq!(csv(&job, &run(&job, &[0, 0])), "cell,alert\n\"x\n'=6*7;\",0\n\"y\r'+1\",0\n");
}

#[test]
fn no_json_row_has_a_key_twice() {
    let source = "axis tenor  input x[tenor]: integer in 0 .. 9
                  output tenor[tenor]: integer = sum(x, bank)
                  output tenor.tenor_[tenor]: integer = 2 * sum(x, bank)";
    let axes = [("tenor".into(), names("1M"))].into();
    let job = Job { source: source.into(), axes, ..Job::default() };
    let (outcome, banks) = (run(&job, &[4]), banks());
    let tables = &tabulate(&job, &outcome, &banks)[1..];
    assert_eq!(
        String::from_utf8(to_json(tables)).unwrap(),
        r#"{"tenor":{"labels":["tenor"],"rows":[{"tenor":"1M","tenor__":"4","tenor_":"8"}]}}"#
    );
    assert!(String::from_utf8(to_json_columns(tables)).unwrap().contains(r#""name":"tenor__""#));
    assert_eq!(csv(&job, &outcome), "tenor,tenor,tenor_\n1M,4,8\n");
}

#[test]
fn a_book_may_be_longer_than_any_public_table() {
    let source = "axis a = 2100  axis b = 2100  input x[a, b]: field  output all: field = sum(x)";
    let plan = compile(Job { source: source.into(), ..Job::default() }.into(), 4).unwrap();
    let book = read_book(&plan, &banks(), &[Source::new("book", "a,b,x\n2099,2099,7\n")]).unwrap();
    assert!(book.figures.len() > MAX_ENTRIES);
    assert_eq!(book.figures.last(), Some(&7));
}
