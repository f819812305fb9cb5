//! What a bank is told before it approves a program.

use crate::clearing::Night;
use crate::harness::{job, plan};
use tidewater_program::kept::Last;
use tidewater_program::library::{Disclosure, EXAMPLES, QUERIES};
use tidewater_program::{Plan, unaggregated, with_sample_tables};

fn summary(outputs: &str) -> String {
    plan_of(outputs).explain()
}

fn plan_of(outputs: &str) -> Plan {
    let source = format!(
        "axis k = 2  map half: bank -> k  param w[bank]: integer
         input x: integer in 0 .. 1000  input choice[peer]: integer in 0 .. 1\n{outputs}"
    );
    let mut job = job(&source);
    job.maps.insert("half".into(), vec![0, 0, 0, 0, 0, 0, 1]);
    job.params.insert("w".into(), vec![0, 1, 0, 0, 0, 5, 0]);
    plan(job, 7)
}

#[test]
fn an_output_that_is_not_aggregated_is_flagged() {
    const PER_BANK: &str = "WARNING: it is not aggregated: it shows everyone";
    const CHOSEN: &str = "a bank chooses by its own input";
    const NAMED: &str = "WARNING: it is not aggregated: the program, its tables";
    const PICKED: &str = "WARNING: it may not be aggregated";
    for (output, told) in [
        ("output o[bank]: integer = x", PER_BANK),
        ("output o[peer]: integer = swap(x) + sum(x)", PER_BANK),
        ("output o: integer = sum(x * (index(bank) == 3))", "only the bank whose index is 3."),
        ("output o: integer = sum(x * (index(bank) == 3))", "gives away data of that one bank"),
        ("output o: integer = dot(w, x, bank)", "only the banks whose indexes are 1, 5."),
        ("output o: integer = sum(x) - sum(x * (index(bank) != 3))", NAMED),
        ("output o: integer = sum(select(index(bank) == 3, x, 0))", NAMED),
        ("output o: integer = sum(max(x - 1000 * index(bank), 0))", NAMED),
        ("output o: integer = sum(x * swap(sum(choice, bank)))", CHOSEN),
        ("output o: integer = sum(swap(x) * choice)", CHOSEN),
        ("output o: integer = sum(swap(x) * choice, bank, peer)", CHOSEN),
        ("output o: integer = sum(x * (sum(swap(choice), peer) > 0))", CHOSEN),
        ("private output o[bank]: integer = sum(swap(x) * sum(choice, bank), peer) + x", CHOSEN),
        ("output o: integer = sum(x * (sum(swap(x) > x, peer) == 0))", PICKED),
        ("output o: integer = x[bank = 2]", "only the bank whose index is 2."),
        ("output o: integer = max(x, bank)", PICKED),
        ("output o[k]: integer = sum(x, half)", NAMED),
        ("axis wide = 7  output o[wide]: integer = spread(x, wide)", NAMED),
        ("output o[bank]: integer = counted when x > 500", "its condition is not aggregated"),
        ("private output o[bank, peer]: integer = swap(x) + 0 * x", "data of single other banks"),
        ("private output o[bank]: integer = sum(swap(x) * choice, peer)", CHOSEN),
        ("output o[peer]: integer = sum(choice, bank)", PER_BANK),
        ("output o: integer = sum(choice[peer = 2], bank)", NAMED),
        ("output o[bank]: integer = w + 0 * x", PER_BANK),
        ("output o: integer = x[bank = 2] * (sum(x != 0) >= t + 3)", NAMED),
        ("output o: integer = sum(x * (w + 1)) - sum(x)", NAMED),
        ("output o: integer = sum(max(x - divide(sum(x), 2, 0, floor), 0))", PICKED),
        ("output o: integer = sum(max(swap(x), x))", PICKED),
        (
            "axis step = 30  output o: integer = sum(rank(x, bank) == 2 and x > 9 * index(step))",
            "counts the steps",
        ),
    ] {
        let summary = summary(output);
        assert!(summary.contains(told), "{output}\n{summary}");
        let is_sure = summary.contains("is not aggregated");
        assert_eq!(
            plan_of(output).unaggregated(),
            Vec::from_iter(is_sure.then_some("o")),
            "{output}"
        );
    }
}

#[test]
fn made_up_tables_show_which_outputs_are_not_aggregated() {
    let head = "axis cell  axis twin = cell  axis group  axis filer  map of: cell -> group
                param w[bank, twin]: integer  input x[cell]: integer in 0 .. 9
                input y[cell] from filer: integer in 0 .. 9";
    let outputs = "output total[group]: integer = sum(sum(x, bank) + sum(y, filer), of)
                   output rows[bank]: integer = x[cell = \"acme\"]";
    let sample = with_sample_tables(&job(&format!("{head}\n{outputs}")), 7).unwrap();
    assert_eq!(plan(sample, 7).unaggregated(), ["rows"]);
}

#[test]
fn totals_and_a_banks_own_data_are_not_flagged() {
    for (output, told) in [
        ("output o: integer = sum(x * x * counted)", "the input of every counted bank."),
        ("output o: integer = sum(x + index(bank))", "the input of every counted bank."),
        ("output o: integer = sum(choice)", "the input of every counted bank."),
        ("private output o[bank]: integer = x > w + choice[peer = 2]", "of its own bank."),
        ("output o: integer = sum(n * x > sum(x))", "the input of every counted bank."),
        ("output o[bank]: integer = w + counted", "no bank's input."),
        ("private output o[bank]: integer = x - sum(x)", "its own bank, and of every counted"),
    ] {
        let summary = summary(output);
        assert!(summary.contains(told) && !summary.contains("WARNING"), "{output}\n{summary}");
    }
}

#[test]
fn one_count_or_flag_that_treats_all_banks_alike_is_not_flagged() {
    let hurt = "let hurt = sum(swap(choice * (x > 500)), peer) > x";
    for output in [
        "output o: integer = sum(x == max(x, bank), bank)",
        "let count = sum(2 * x > max(x, bank))  output o: integer = count",
        "output o: integer = max(x, bank) > 500",
    ] {
        let summary = summary(&format!("{hurt}  {output}"));
        assert!(summary.contains("one count or flag") && !summary.contains("WARNING"), "{summary}");
    }
    for output in [
        "output o: integer = sum((rank(x, bank) == 1) * x, bank)",
        "axis bin = 999  output o[bin]: integer = max(x, bank) > index(bin)",
        "axis bin = 999  output o: integer = sum(max(x, bank) > index(bin), bin)",
    ] {
        assert!(
            summary(&format!("{hurt}  {output}")).contains("may not be aggregated"),
            "{output}"
        );
    }
    for output in [
        "output o: integer = sum(hurt, bank)",
        "let count = sum(hurt)  output o: integer = count",
        "private output o[bank]: integer = sum(swap(choice * hurt), peer) > x",
        "output o: integer = sum(hurt * x, bank)",
        "output o: integer = sum(hurt and index(bank) < 2, bank)",
        "output o: integer = sum(hurt and w > 0, bank)",
        "output o: integer = sum(hurt, half)[k = 0]",
        "output o: integer = cumsum(hurt, bank)[bank = 1]",
        "private output o[bank]: integer = sum(swap(x > 500) * choice, peer)",
        "private output o[bank]: integer = sum(swap(x) + 500 * choice > 1000, peer)",
    ] {
        assert_eq!(plan_of(&format!("{hurt}  {output}")).unaggregated(), ["o"], "{output}");
    }
}

#[test]
fn counts_and_flags_that_could_spell_a_figure_out_are_flagged() {
    let bit = |at| format!("output b{at}: integer = bit({})\n", 1 << at);
    let bits = format!(
        "function bit(w) {{ return divide(most, w, 0, floor) != 2 * divide(most, 2 * w, 0, floor) }}\n{}",
        String::from_iter((0..4).map(bit))
    );
    for outputs in [
        &bits,
        "output a: integer = sum(x == most, bank)  output b: integer = sum(2 * x > most, bank)",
        "output o: integer = sum(most > index(step), step)",
        "output o: integer = sum(most > cumsum(1 + 0 * index(step), step), step)",
        "output o: integer = sum(x == most and most > index(step))",
    ] {
        let summary = summary(&format!("axis step = 30  let most = max(x, bank)\n{outputs}"));
        assert!(summary.contains("may not be aggregated"), "{outputs}");
        assert!(!summary.contains("one count or flag"), "{outputs}");
    }
}

#[test]
fn only_three_shipped_programs_need_consent() {
    let all = EXAMPLES.iter().chain(&QUERIES).filter(|it| !unaggregated(&job(it.1)).is_empty());
    assert_eq!(Vec::from_iter(all.map(|it| it.0)), ["auction", "netting", "settle"]);
}

#[test]
fn an_order_among_the_banks_needs_consent_if_it_leaves_out_who_missed_another_session() {
    let needs_consent = |count, lines: &str| {
        let mut job =
            job(&format!("kept y[night, bank]: integer  let first = y[night = 0]  {lines}"));
        Last { count, series: "n".into() }.put(&mut job);
        !unaggregated(&job).is_empty()
    };
    let input = "input x: integer in 0 .. 9";
    for (count, lines, is_needed) in [
        (2, "output o: integer = top(first, bank, n)", true),
        (2, "output o[night]: integer = max(first + 0 * y, bank)", true),
        (2, "private output o[bank]: integer = rank(sum(y, night), bank)", true),
        (1, &format!("{input}  output o: integer = median(first + 0 * x, bank)"), true),
        (2, "output o[night]: integer = max(y, bank)", false),
        (2, "output o: integer = sum(first)", false),
        (1, "output o: integer = max(first, bank)", false),
        (1, &format!("{input}  output o: integer = max(first, bank) - max(x, bank)"), false),
    ] {
        assert_eq!(needs_consent(count, lines), is_needed, "{lines}");
    }
}

#[test]
fn a_night_needs_consent_to_keep_what_names_a_peer() {
    let keeping =
        |kept| plan_of(&format!("keep for 1 day  keep y{kept}  output o: integer = sum(x)"));
    for kept in [
        ": integer = sum(x * (choice[peer = 2] == 0))",
        "[bank]: integer = x * (choice[peer = 2] == 0)",
        "[k]: integer = spread(sum(choice, bank), k)",
    ] {
        let plan = keeping(kept);
        assert_eq!(plan.unaggregated(), ["y"], "{kept}");
        assert!(plan.warnings()[0].starts_with("keep y") && plan.explain().contains("WARNING"));
    }
    for kept in ["[bank, peer]: integer = choice", ": integer = x[bank = 2]"] {
        assert_eq!(keeping(kept).unaggregated(), [""; 0], "{kept}");
    }
}

#[test]
fn a_program_that_is_too_long_to_follow_needs_consent() {
    let call = |at| format!("function f{}(v) = f{at}(v) + f{at}(v)\n", at + 1);
    let calls = String::from_iter((0..40).map(call));
    let source = format!(
        "function f0(v) = v\n{calls} input x: integer in 0 .. 9
         let y = x  repeat 0 {{ y = f40(y) }}  output o: integer = sum(y)"
    );
    assert_eq!(plan(job(&source), 4).unaggregated(), ["o"]);
}

#[test]
fn a_flag_or_a_count_by_which_a_bank_can_probe_another_needs_consent() {
    let named = "let named = sum(swap(choice), peer)";
    for output in [
        "output o: integer = sum(named * x) > 500",
        "output o: integer = sum(named > 0 and x > 500)",
        "private output o[bank]: integer = sum(named * x) > x",
        "output o: integer = sum(x) when sum(named * x) > 500",
    ] {
        assert_eq!(plan_of(&format!("{named}  {output}")).unaggregated(), ["o"], "{output}");
    }
}

#[test]
fn totals_over_peer_that_weight_each_other_need_consent() {
    let head = "input owes[peer]: integer in 0 .. 1000
                let named = sum(swap(choice), peer)  let debt = sum(swap(owes), peer)";
    for output in [
        "output o: integer = sum(named * debt)",
        "output o: integer = sum(sum(choice, bank) * sum(owes, bank))",
        "output o: integer = sum(named * sum(swap(choice * x), peer))",
        "output o: integer = sum(named * debt) > 500",
        "output o: integer = sum(named > 0 and debt > 500)",
        "output o: integer = sum(debt > 500)",
        "output o: integer = sum(debt * debt)",
        "output o: integer = max(named * debt, bank)",
        "output o: integer = max(debt, bank)",
        "private output o[bank]: integer = sum(named * debt) + x",
        "output o: integer = sum(x) when sum(named * debt) > 500",
    ] {
        assert_eq!(plan_of(&format!("{head}  {output}")).unaggregated(), ["o"], "{output}");
    }
    for output in [
        "output o: integer = sum(named + 2 * debt)",
        "output o: integer = sum(choice * owes)",
        "output o: integer = sum(owes > 500)",
        "output o: integer = sum(named) * sum(debt)",
    ] {
        assert_eq!(plan_of(&format!("{head}  {output}")).unaggregated(), [""; 0], "{output}");
    }
}

#[test]
fn gridlock_needs_consent_with_another_number_in_a_formula() {
    let (_, source) = EXAMPLES.iter().find(|it| it.0 == "gridlock").unwrap();
    assert!(!unaggregated(&job(&source.replace("== 0", "== 2"))).is_empty());
}

#[test]
fn gridlock_and_contagion_need_no_consent_only_as_they_ship_with_any_sizes() {
    for (_, source) in EXAMPLES.iter().filter(|it| ["gridlock", "contagion"].contains(&it.0)) {
        let warnings = plan(job(source), 7).warnings();
        assert!(warnings.len() > 1 && warnings.iter().all(|it| it.contains("invents a debt")));
        let tuned = format!("currency EUR # Ours\n{}window 400", source.replace("20", "35"));
        assert_eq!(plan(job(&tuned), 7).unaggregated(), [""; 0]);
        for own in [
            source.replace(" + ", " * ").replace(" <= ", " == "),
            format!("{source}output o: integer = 1"),
        ] {
            assert!(!unaggregated(&job(&own)).is_empty(), "{own}");
        }
    }
}

#[test]
fn a_figure_that_is_set_against_a_range_of_values_is_flagged() {
    const BINNED: &str = "as a histogram does";
    let summary =
        |output| summary(&format!("axis bin = 1000  input y[k]: integer in 0 .. 9  {output}"));
    for output in [
        "output o[bin]: integer = sum(x == index(bin), bank)",
        "let i = index(bin)  output o[bin]: integer = sum(x >= i and x < i + 1, bank)",
        "output o[bin]: integer = sum(max(x - index(bin), 0), bank)",
        "output o[bin]: integer = sum(x * index(bin) > 500, bank)",
        "output o[k, bin]: integer = sum(y == index(bin), bank)",
        "private output o[bank, bin]: integer = x + sum(x == index(bin), bank)",
        "output o: integer = sum(sum(x > index(bin), bank) > 3, bin)",
        "output o[peer]: integer = sum(x > 100 * index(peer), bank)",
        "private output o[bank, k]: integer = sum(swap(x) >= y, peer)",
    ] {
        assert!(summary(output).contains(BINNED), "{output}");
    }
    for output in [
        "output o[bin]: integer = sum(x * index(bin), bank)",
        "output o[bin]: integer = sum(x) == index(bin)",
        "output o[k]: integer = sum(y > index(k), bank)",
        "output o[k]: integer = sum(y > x, bank)",
        "private output o[bank, bin]: integer = x == index(bin)",
    ] {
        assert!(!summary(output).contains("WARNING"), "{output}");
    }
}

#[test]
fn a_condition_that_one_holder_can_meet_is_flagged() {
    let is_flagged = |condition: &str| {
        let inputs = "input y[k]: integer in 0 .. 9  let holders = sum(x != 0)";
        summary(&format!("{inputs}  output o: integer = sum(x) when {condition}"))
            .contains("WARNING: its condition may hold where only one bank")
    };
    for condition in [
        "holders == 1",
        "holders >= 1",
        "holders < 3",
        "not holders >= 3",
        "holders >= 3 or sum(x) > 500",
        "sum(x) > 500",
        "sum(x == 0) >= 3",
        "sum(y != 0) >= 2",
    ] {
        assert!(is_flagged(condition), "{condition}");
    }
    for condition in [
        "holders >= t + 3",
        "holders > 1.5",
        "not holders < 3",
        "sum(x) > 500 and 2 < holders",
        "sum(abs(x) > 10) == 4",
        "sum(sum(y, k) != 0) >= 3",
    ] {
        assert!(!is_flagged(condition), "{condition}");
    }
}

#[test]
fn a_guard_counts_only_if_it_counts_the_holders_of_each_entry() {
    let is_flagged = |condition: &str| {
        let counts = "let holders = sum(y != 0, bank)  let all = sum(sum(y, k) != 0, bank)";
        let output = format!("output o[k]: integer = sum(y, bank) when {condition}");
        summary(&format!("input y[k]: integer in 0 .. 9  {counts}  {output}")).contains("WARNING")
    };
    for condition in ["all >= 5", "holders == 1 and all >= 2", "holders >= 5 or all >= 5"] {
        assert!(is_flagged(condition), "{condition}");
    }
    for condition in ["holders >= 5", "all >= 6 and holders >= 5", "holders >= 5 and all > 0"] {
        assert!(!is_flagged(condition), "{condition}");
    }
}

#[test]
fn a_filers_figure_gets_the_warnings_that_a_banks_does() {
    let warnings = |output: &str| {
        let source = format!(
            "axis filer  axis bin = 50  input x: integer in 0 .. 9  output all: integer = sum(x)
             input held from filer: integer in 0 .. 99  input at[peer] from filer: integer in 0 .. 9
             let holders = sum(held != 0, filer)  {output}"
        );
        plan(with_sample_tables(&job(&source), 4).unwrap(), 4).warnings().concat()
    };
    for (output, told) in [
        ("output o: integer = sum(held, filer) when holders == 1", "only one filer"),
        ("output o: integer = sum(held, filer) when sum(x != 0) >= 3", "only one filer"),
        ("output o[bin]: integer = sum(held > index(bin), filer)", "as a histogram does"),
        ("output o[peer]: integer = sum(at, filer)", "is not aggregated"),
    ] {
        assert!(warnings(output).contains(told), "{output}");
    }
    assert_eq!(warnings("output o: integer = sum(held, filer) when holders >= 3"), "");
    assert_eq!(warnings("output o: integer = sum(at * at)"), "");
}

#[test]
fn no_spelling_hides_one_holder_or_a_histogram() {
    let explain = |lines: &str| {
        let mut job = job(&format!(
            "axis cell = 8  axis group = 2  axis k = 4  axis j = k  map group_of: cell -> group
             input y[cell]: integer in 0 .. 9  input x: integer in 0 .. 3\n{lines}"
        ));
        job.maps.insert("group_of".into(), vec![0, 0, 0, 0, 0, 0, 1, 1]);
        plan(job, 7).explain()
    };
    let net = "output g.net[group]: integer = sum(y, group_of, bank) when";
    for lines in [
        &format!("{net} sum(y != 0, group_of, bank) >= 5"),
        &format!("{net} sum(y != 0, bank, group_of) >= 5"),
        "let sum = sum(x, bank)  output o: integer = sum when sum(x != 0, bank) >= 1",
    ] {
        assert!(explain(lines).contains("may hold where only one bank"), "{lines}");
    }
    assert!(!explain(&format!("{net} sum(sum(y, group_of) != 0, bank) >= 5")).contains("WARNING"));
    let bins = "output o[j]: integer = sum(rename(x - index(k), k, j) > 0, bank)";
    assert!(explain(bins).contains("as a histogram does"));
}

#[test]
fn a_condition_that_no_figure_can_change_gets_no_credit() {
    for condition in [
        "n > 0",
        "sum(x) >= 0",
        "sum(counted) > 2",
        "sum(w) == 6",
        "sum(0 * x) == 0",
        "sum(x) != -1",
    ] {
        let summary = summary(&format!("output o: integer = sum(x) when {condition}"));
        assert!(summary.contains("Nothing is suppressed"), "{summary}");
        assert!(!summary.contains("where its condition holds"), "{summary}");
    }
    let summary = summary("output o: integer = sum(x) when sum(x != 0) >= t + 3");
    assert!(summary.contains("where its condition holds") && summary.contains("enough banks"));
}

#[test]
fn every_level_of_the_clearing_job_says_that_its_alerts_can_be_probed() {
    for level in Disclosure::ALL {
        let summary = Night::random(7, 20, 3, 1).plan(level).explain();
        assert!(
            summary.contains("probe the threshold") && !summary.contains("WARNING"),
            "{summary}"
        );
    }
    assert!(
        Night::random(7, 20, 3, 1).plan(Disclosure::Groups).explain().contains("dilute a dominant")
    );
    assert!(!summary("output o: integer = sum(x)").contains("probe"));
}

#[test]
fn concentrated_is_defined_only_where_it_is_the_clearing_jobs() {
    let night = Night::random(7, 20, 3, 1);
    assert!(
        Disclosure::ALL.iter().all(|&level| night.plan(level).explain().contains("Herfindahl"))
    );
    assert!(!summary("output groups.concentrated: integer = sum(x)").contains("Herfindahl"));
}

#[test]
fn bilateral_nets_are_flagged_and_overall_nets_are_not() {
    let netting = EXAMPLES.iter().find(|example| example.0 == "netting").unwrap().1;
    let summary = plan(job(netting), 7).explain();
    let (bilateral, overall) = summary.split_once("overall.net").unwrap();
    assert!(bilateral.contains("WARNING") && !overall.contains("WARNING"), "{summary}");
}

#[test]
fn the_default_level_spells_its_conditions_out() {
    let summary = |level| {
        let one = || vec!["x".to_owned()];
        let job = tidewater_program::library::clearing(level, one(), one(), vec![0], vec![1]);
        crate::harness::plan(job, 4).explain()
    };
    assert!(summary(Disclosure::Groups).contains("at least t+3 banks hold the group"));
    assert!(!summary(Disclosure::Cells).contains("Its condition is"));
}
