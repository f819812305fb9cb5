//! What risk measures may cost at 100 banks.

use crate::harness::{job, plan};

const BOOKS: &str = "axis group = 2000
    input x[group]: decimal(2) gross 90_000_000_000_000.00
    input quote[group]: decimal(2) in 0 .. 100_000_000_000.00
    let net = sum(x, bank)  let squares = sum(x * x, bank)  let gross = sum(abs(x), bank)";

/// `cargo test -p tidewater-program budgets -- --nocapture` prints the table.
#[test]
fn measures_stay_within_their_layers_and_bytes() {
    for (output, most_layers, most_megabytes) in [
        ("[group]: decimal(4) = divide(squares, gross * gross, 4, floor)", 30, 500),
        ("[group]: decimal(4) = divide(squares, gross * gross, 4, half_even)", 30, 500),
        ("[group]: decimal(4) = divide(net, gross, 4, half_up)", 30, 700),
        ("[group]: decimal(2) = divide(net, sum(x != 0, bank), 2, half_up)", 12, 300),
        ("[group]: decimal(2) = divide(net, 7, 2, floor)", 6, 200),
        ("[group]: decimal(2) = sqrt(squares, 2)", 30, 800),
        ("[group]: decimal(2) = median(quote, bank)", 80, 1000),
        ("[group]: decimal(2) = median(x, bank)", 80, 1100),
        ("[group]: decimal(2) = top(quote, bank, 5)", 80, 1500),
        ("[group]: decimal(2) = max(quote, bank)", 30, 1000),
        (": decimal(2) = max(net, group)", 25, 200),
        (": decimal(2) = median(net, group)", 100, 400),
        ("[group]: integer = net == 0", 4, 200),
    ] {
        let plan = plan(job(&format!("{BOOKS}  output o{output}")), 100);
        let layers = plan.cost().layers;
        let megabytes = (plan.footprint().sent - plan.sent_whole()) / 1_000_000;
        println!("{layers:3} layers {megabytes:5} MB {:5} operations: {output}", plan.operations());
        assert!(layers <= most_layers && megabytes <= most_megabytes, "{output}");
    }
}

/// The figures of `docs/reference/language.md`. The layers leave out the output's.
#[test]
fn each_operation_costs_what_the_manual_says() {
    const LEN: u64 = 10_000;
    let cost = |expression: &str| {
        let plan = plan(
            job(&format!(
                "axis k = {LEN}  input x[k]: integer gross 2_000_000_000_000_000
                 let a = sum(x, bank)  let b = a + index(k)  output o[k]: integer = {expression}"
            )),
            100,
        );
        (plan.cost().layers - 1, plan.footprint().sent - plan.sent_whole())
    };
    for (expression, layers, kilobytes) in [
        ("a > b", 2, 3.7),
        ("a == b", 2, 2.8),
        ("2 * (abs(a) > index(k))", 2, 4.8),
        ("abs(a) > index(k)", 2, 3.0),
        ("max(a, b)", 4, 4.5),
        ("divide(a, 7, 0, floor)", 3, 7.0),
        ("divide(a, 7, 0, half_even)", 5, 14.0),
        ("divide(a, sum(x != 0, bank), 0, floor)", 9, 29.0),
        ("divide(10_000 * a, b, 0, floor)", 23, 220.0),
        ("sqrt(a, 0)", 22, 110.0),
        ("significant(a, 2)", 7, 23.0),
        ("significant(a, 2) + a", 14, 105.0),
        ("max(x, bank)", 29, 440.0),
        ("median(x, bank)", 71, 460.0),
        ("top(x, bank, 5)", 76, 840.0),
    ] {
        let (own_layers, sent) = cost(expression);
        let own = (sent - cost("a").1) as f64 / LEN as f64 / 1000.0;
        println!("{own_layers:3} layers {own:7.2} kB: {expression}");
        assert!(own_layers == layers && (own / kilobytes - 1.0f64).abs() < 0.1, "{expression}");
    }
}
