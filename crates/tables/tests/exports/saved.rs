//! One book, saved in many ways, gives the same figures and keys or a refusal that names the cause.

use crate::{
    secret::{keyed, workbook},
    support::*,
};
use flate2::{Compression, write::GzEncoder};
use rand::prelude::*;
use rust_xlsxwriter::{Format, Workbook};
use std::io::Write;
use tidewater_program::Plan;
use tidewater_tables::*;

const BOOKS: u64 = 120;
const NAMES: [&str; 8] =
    ["Müller", "Acme", "Société", "Zenith", "Orbit", "Nordås", "Peña", "Birch"];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Labels,
    Leis,
    Ibans,
    Names,
    Invoices,
    SortCodes,
}

/// A book as its sender means it.
struct Meant {
    kind: Kind,
    plan: Plan,
    rows: Vec<(String, i128)>,
}

/// A file with its options.
type Saved = (Vec<u8>, String);

/// The two digits that ISO 7064 puts after a text.
fn check_digits(text: &str) -> String {
    let digits: String = text.chars().map(|it| it.to_digit(36).unwrap().to_string()).collect();
    format!("{:02}", 98 - digits.parse::<u128>().unwrap() * 100 % 97)
}

impl Meant {
    fn new(kind: Kind, rng: &mut StdRng) -> Self {
        let key = |id: usize| match kind {
            Kind::Labels | Kind::Names => format!("{} {}", NAMES[id % 8], NAMES[id / 8]),
            Kind::Leis => format!("TEST00{id:012}{}", check_digits(&format!("TEST00{id:012}"))),
            Kind::Ibans => format!("GB{}TEST{id:014}", check_digits(&format!("TEST{id:014}GB"))),
            Kind::Invoices => format!("{}|INV-{}", NAMES[id % 8], 995 + id),
            Kind::SortCodes => format!("0{}-23-{:02}", 1 + id % 8, id),
        };
        let cells = String::from_iter((0..64).map(|id| format!("{},g,5\n", key(id))));
        let plan = match kind {
            Kind::Labels => catalogue(&format!("cell,group,limit\n{cells}")).unwrap(),
            Kind::Leis => keyed("lei"),
            Kind::Ibans => keyed("iban"),
            _ => keyed(""),
        };
        let len = rng.random_range(3..30);
        let ids = rand::seq::index::sample(rng, 64, len).into_iter();
        let cents = |rng: &mut StdRng| {
            rng.random_range(100_000..2_000_000) * [1, 1, -1].choose(rng).unwrap()
        };
        Self { kind, plan, rows: ids.map(|id| (key(id), cents(rng))).collect() }
    }

    fn header(&self) -> &str {
        if self.kind == Kind::Labels { "cell,amount\n" } else { "party,amount\n" }
    }

    fn lines(
        &self,
        rows: impl std::slice::SliceIndex<[(String, i128)], Output = [(String, i128)]>,
    ) -> String {
        self.rows[rows]
            .iter()
            .map(|(key, cents)| format!("{key},{}\n", format_decimal(*cents, 2)))
            .collect()
    }

    fn text(&self) -> String {
        format!("{}{}", self.header(), self.lines(..))
    }

    fn total(&self, label: &str) -> String {
        format!("{label},{}\n", format_decimal(self.rows.iter().map(|row| row.1).sum(), 2))
    }

    /// Its figures end with the numbers of any secret keys.
    fn read(&self, (bytes, options): &Saved) -> Result<Vec<i128>, String> {
        let read = read_book(&self.plan, &[], &[file("book", &**bytes, options)]);
        read.map(|book| book.figures).map_err(|error| error.to_string())
    }

    /// The book with some harmless changes, chosen at random.
    fn sound(&self, rng: &mut StdRng) -> Saved {
        let (mut text, mut options) = (self.text(), Vec::new());
        let mut change = |option: &'static str, change: &dyn Fn(&str) -> String| {
            if rng.random_bool(0.3) {
                text = change(&text);
                options.extend(Some(option).filter(|it| !it.is_empty()));
            }
        };
        let each = |text: &str, line: &dyn Fn(&str) -> String| {
            text.lines().map(|it| line(it) + "\n").collect::<String>()
        };
        change("footer skip", &|text| text.to_owned() + &self.total("Total"));
        if self.kind != Kind::Labels {
            change("", &|text| text.to_uppercase());
        }
        if self.kind == Kind::Invoices {
            let parts = |text: &str| {
                text.replace('|', ",").replace("Total,", "Total,,").replace("TOTAL,", "TOTAL,,")
            };
            change("column party=Seller+No", &|text| format!("Seller,No{}", &parts(text)[5..]));
        }
        change("ignore desk", &|text| {
            each(text, &|line| format!("FX,{line}")).replacen("FX", "desk", 1)
        });
        change("", &|text| format!("Positions of the day\nPrinted,2030-01-31\n\n{text}"));
        change("", &|text| format!("{text}\nThis report is for internal use only\n"));
        if rng.random_bool(0.25) {
            return (workbook(&["Notes\nSent by,Treasury", &text]), options.join(", "));
        }
        match rng.random_range(0..4) {
            0 => text = text.replace(',', ";").replace('.', ","),
            1 => text = text.replace(',', "\t"),
            2 => {
                text = each(&text, &|line| format!("\"{}\"", line.replace(',', "\",\"")))
                    .replace("\n\"\"\n", "\n\n")
            }
            _ => {}
        }
        text = text.replace('\n', ["\n", "\r\n", "\r"].choose(rng).unwrap());
        let bytes = match rng.random_range(0..5) {
            0 => format!("\u{feff}{text}").into_bytes(),
            1 => format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect(),
            2 => {
                options.push("encoding windows-1252");
                text.chars().map(|letter| letter as u8).collect()
            }
            3 => {
                let mut packer = GzEncoder::new(Vec::new(), Compression::fast());
                packer.write_all(text.as_bytes()).unwrap();
                packer.finish().unwrap()
            }
            _ => text.into_bytes(),
        };
        (bytes, options.join(", "))
    }

    /// The ways that could change the book, each with words of which its refusal has one.
    fn doubtful(&self, rng: &mut StdRng) -> Vec<(Saved, &'static [&'static str])> {
        let (header, last) = (self.header(), self.rows.len() - 1);
        let cut = rng.random_range(1..=last);
        let (key, cents) = &self.rows[last];
        let amount = format_decimal(*cents, 2);
        let faulty =
            [format!(",${amount}"), format!(",{amount} CR"), ",#N/A".into(), format!(";{amount}")];
        let footer = format!("{key}{}\n{}", faulty.choose(rng).unwrap(), self.total("Total"));
        let total = self.total(["Gesamtergebnis", "Total général", "Totaal"].choose(rng).unwrap());
        let text = |text: String, options: &str| (text.into_bytes(), options.to_owned());
        let sheets =
            [&*format!("{header}{}", self.lines(..cut)), &self.lines(cut..)].map(String::from);
        let mut ways: Vec<(Saved, &[&str])> = vec![
            ((workbook(&[&sheets[0], &sheets[1]]), String::new()), &["would be left out"]),
            (
                text(format!("{}\n{header}{}", self.lines(last..), self.lines(..last)), ""),
                &["the header is on"],
            ),
            (
                text(format!("{header}{}{footer}", self.lines(..last)), "footer skip"),
                &["not a number", "fields"],
            ),
            (
                text(self.text() + &total, ""),
                &["row of totals", "unknown cell", "check digits", "number of parts"],
            ),
            (text(self.text(), "encoding windows-1252"), &["is UTF-8 text"]),
            (
                text(self.text().replace(|c: char| !c.is_ascii(), "\u{fffd}"), ""),
                &["garbled", "unknown cell"],
            ),
        ];
        if self.kind == Kind::SortCodes {
            let (mut workbook, format) =
                (Workbook::new(), Format::new().set_num_format(r"00\-00\-00"));
            let sheet = workbook.add_worksheet().write_row(0, 0, ["party", "amount"]).unwrap();
            for (row, (key, cents)) in (1..).zip(&self.rows) {
                let stored: u32 = key.replace('-', "").parse().unwrap();
                sheet.write_with_format(row, 0, stored, &format).unwrap();
                sheet.write(row, 1, *cents as f64 / 100.0).unwrap();
            }
            ways.push((
                (workbook.save_to_buffer().unwrap(), String::new()),
                &["shown by its format"],
            ));
        }
        ways
    }
}

#[test]
fn one_book_saved_in_many_ways_is_that_book_or_is_refused() {
    use Kind::*;
    for (seed, kind) in
        (0..BOOKS).zip([Labels, Leis, Ibans, Names, Invoices, SortCodes].iter().cycle())
    {
        let rng = &mut StdRng::seed_from_u64(seed);
        let book = Meant::new(*kind, rng);
        let meant = book.read(&(book.text().into_bytes(), String::new())).unwrap();
        let sorted = |mut all: Vec<i128>| {
            all.sort_unstable();
            all
        };
        let amounts = meant[..64].iter().copied().filter(|it| *it != 0).collect();
        assert_eq!(sorted(amounts), sorted(book.rows.iter().map(|row| row.1).collect()));
        let shown = |saved: &Saved| {
            format!("seed {seed}, {:?}:\n{}", saved.1, str::from_utf8(&saved.0).unwrap_or(""))
        };
        for saved in Vec::from_iter((0..12).map(|_| book.sound(rng))) {
            let read = book.read(&saved);
            assert!(read.as_ref() == Ok(&meant), "{:?}, {}", read.err(), shown(&saved));
        }
        for (saved, causes) in book.doubtful(rng) {
            match book.read(&saved) {
                Ok(figures) => assert!(figures == meant, "another book: {}", shown(&saved)),
                Err(refusal) => assert!(
                    causes.iter().any(|it| refusal.contains(it)),
                    "{refusal}, {}",
                    shown(&saved)
                ),
            }
        }
    }
}
