//! Counts how often seeded random books are wrongly refused, or wrongly read with their subtotals.
//!
//! `cargo run --example chance -- 2000` tries 2,000 books of each kind. See `journal/subtotals.md`.

use std::fmt::Write;
use tidewater_program::{Plan, compile, library::Disclosure};
use tidewater_tables::{Source, format_decimal, read_book, read_catalogue, read_job};

const CELLS: usize = 60;
const WORDS: [&str; 4] = ["Result", "Sous-total", "Zwischensumme", "\u{5c0f}\u{8a08}"];

struct Random(u64);

impl Random {
    fn below(&mut self, end: usize) -> usize {
        self.0 =
            self.0.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        (self.0 >> 33) as usize % end
    }

    fn pick<T: Copy>(&mut self, all: &[T]) -> T {
        all[self.below(all.len())]
    }

    /// A size whose logarithm is about normal, with this median.
    fn size(&mut self, median: f64) -> i128 {
        let normal =
            (0..12).map(|_| self.below(1 << 30) as f64 / f64::from(1 << 30)).sum::<f64>() - 6.0;
        (median * (2.0 * normal).exp()) as i128 + 1
    }

    /// An amount of this kind, in cents.
    fn amount(&mut self, kind: &str) -> i128 {
        match kind {
            "round" => self.pick(&[1, 2, 3, 5, 5, 10, 10, 15, 20, 25, 50]) * 100_000_000,
            "whole" => self.size(1000.0) * 100,
            "signed" => self.amount("round") * self.pick(&[1, -1]),
            "few" => self.pick(&[1, 1, 2, 3, 5]) * 100_000_000,
            "small" => 1 + self.below(100_000) as i128,
            "lots" => {
                self.pick(&[10_137, 9912, -10_137, -9912, 25_055]) * (1 + self.below(9) as i128)
            }
            _ => self.size(2_000_000.0) * self.pick(&[1, 1, -1]),
        }
    }

    fn field(&mut self, column: &str, row: usize) -> String {
        match column {
            "id" => format!("T{row}"),
            "serial" => (1000 + row).to_string(),
            "series" => format!("{}-{row}", self.pick(&["FX", "FX", "FX", "IR", "CDS"])),
            "manual" if self.below(10) > 0 => format!("T{row}"),
            "manual" => "MANUAL".into(),
            "end" => self.pick(&["NULL", "2030-01-15", "2030-02-11", "2030-03-18"]).into(),
            "ref" => self.pick(&["", "x", "y", "z"]).into(),
            "branch" => self.pick(&["001", "004", "017", "120", "305"]).into(),
            "kind" => "Deal".into(),
            "side" => self.pick(&["Long", "Short"]).into(),
            _ => self.pick(&["FX", "Rates", "Credit"]).into(),
        }
    }
}

type Row = (usize, i128, Vec<String>);

fn sound(random: &mut Random, amounts: &str, columns: &[&str]) -> Vec<Row> {
    let len: usize = random.pick(&[3, 4, 5, 6, 8, 10, 10, 20, 50, 200, 1000]);
    let cells = (len / random.pick(&[3, 5, 20])).clamp(1, CELLS);
    let row = |row| {
        let fields = columns.iter().map(|column| random.field(column, row)).collect();
        (random.below(cells), random.amount(amounts), fields)
    };
    let mut rows: Vec<Row> = (1..=len).map(row).collect();
    if random.below(2) == 0 {
        rows.sort_by_key(|row| row.0);
    }
    rows
}

/// A book with a subtotal for each desk of each cell, or only for one.
fn doubled(random: &mut Random, amounts: &str, columns: &[&str], is_single: bool) -> Vec<Row> {
    let (cells, desks) = (random.pick(&[1, 2, 5, 30]), random.pick(&[2, 3, 5]));
    let (word, is_above, chosen) =
        (random.pick(&WORDS), random.below(5) < 2, random.below(cells * desks));
    let mut rows = Vec::new();
    for group in 0..cells * desks {
        let start = rows.len();
        for row in start..start + random.pick(&[2, 2, 3, 5, 12, 30]) {
            let fields = columns.iter().map(|column| random.field(column, row)).collect();
            rows.push((group / desks, random.amount(amounts), fields));
        }
        let sum = rows[start..].iter().map(|row: &Row| row.1).sum();
        if !is_single || group == chosen {
            let total = (group / desks, sum, vec![word.to_owned(); columns.len()]);
            rows.insert(if is_above { start } else { rows.len() }, total);
        }
        // These columns do not mark the subtotals.
        for (at, (_, _, fields)) in rows.iter_mut().enumerate().skip(start) {
            for (field, column) in fields.iter_mut().zip(columns) {
                match *column {
                    "serial" => *field = (1000 + at).to_string(),
                    "desk" => *field = format!("desk{}", group % desks),
                    _ => {}
                }
            }
        }
    }
    rows
}

fn is_read(plan: &Plan, columns: &[&str], rows: &[Row]) -> bool {
    let mut text = [&["cell", "amount"], columns].concat().join(",");
    for (cell, cents, fields) in rows {
        write!(text, "\nc{cell},{}", format_decimal(*cents, 2).replace(".00", "")).unwrap();
        fields.iter().for_each(|field| text.extend([",", field]));
    }
    let mut book = Source::new("book", text + "\n");
    if columns.contains(&"side") {
        book.reading.set("negate", "side=Short").unwrap();
    }
    book.reading.ignore = columns.iter().map(ToString::to_string).collect();
    read_book(plan, &[], &[book]).is_ok()
}

/// Whether a list of secret names is read, with or without a last row of totals.
fn is_list_read(plan: &Plan, random: &mut Random, amounts: &str, has_total: bool) -> bool {
    let (mut text, mut total) = (String::from("party,amount\n"), 0);
    for row in 0..random.pick(&[3, 4, 5, 6, 8, 10, 10, 20, 50, 200, 1000]) {
        let name = [row / 676, row / 26 % 26, row % 26].map(|it: u32| char::from(b'a' + it as u8));
        let cents = random.amount(amounts);
        total += cents;
        writeln!(text, "{} Ltd,{}", String::from_iter(name), format_decimal(cents, 2)).unwrap();
    }
    text.extend(has_total.then(|| format!("Gesamtergebnis,{}\n", format_decimal(total, 2))));
    read_book(plan, &[], &[Source::new("book", text)]).is_ok()
}

fn main() {
    let count = std::env::args().nth(1).map_or(2000, |count| count.parse().expect("a count"));
    let cells: String = (0..CELLS).map(|cell| format!("c{cell},g,5\n")).collect();
    let catalogue = Source::new("catalogue", format!("cell,group,limit\n{cells}"));
    let plan = compile(read_catalogue(&catalogue, Disclosure::Cells).unwrap().into(), 4).unwrap();
    let mut random = Random(1);
    for (amounts, columns) in [
        ("round", &["id", "end"][..]),
        ("round", &["id", "ref"]),
        ("round", &["end"]),
        ("round", &["ref"]),
        ("round", &["manual"]),
        ("round", &["desk"]),
        ("whole", &["branch"]),
        ("whole", &["desk"]),
        ("small", &["desk"]),
        ("lots", &["desk"]),
        ("cents", &["desk"]),
        ("round", &[]),
        ("signed", &["desk"]),
        ("few", &["desk"]),
        ("round", &["serial", "end", "manual"]),
        ("few", &["serial", "desk"]),
        ("few", &["series"]),
        ("whole", &["id"]),
        ("lots", &["id"]),
        ("round", &["manual", "side"]),
        ("whole", &["manual", "side"]),
    ] {
        let refused =
            (0..count).filter(|_| !is_read(&plan, columns, &sound(&mut random, amounts, columns)));
        println!("sound, {amounts}, {columns:?}: {} refused", refused.count());
    }
    for (amounts, is_single) in
        [("cents", false), ("whole", false), ("round", false), ("cents", true)]
    {
        for columns in [&["id"][..], &["kind"], &["serial", "kind"], &["desk"], &[]] {
            let mut book = || doubled(&mut random, amounts, columns, is_single);
            let read = (0..count).filter(|_| is_read(&plan, columns, &book())).count();
            let which = if is_single { "one subtotal" } else { "subtotals" };
            println!("{which}, {amounts}, {columns:?}: {read} read");
        }
    }
    let source = "axis party secret 1001  input amount[party]: decimal(2) gross 1_000_000_000_000
        output total: decimal(2) = sum(amount)";
    let plan = compile(read_job(source, &[], &[]).unwrap().into(), 4).unwrap();
    for amounts in ["cents", "small", "whole", "lots", "round"] {
        let [sound, doubled] = [false, true]
            .map(|it| (0..count).filter(|_| is_list_read(&plan, &mut random, amounts, it)).count());
        println!("names, {amounts}: {} refused, and {doubled} read with a total", count - sound);
    }
}
