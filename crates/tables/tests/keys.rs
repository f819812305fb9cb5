//! Secret keys, from a bank's file to its labelled result.

use rand::prelude::*;
use std::collections::{BTreeMap, BTreeSet};
use tidewater_base::Digest;
use tidewater_program::{Plan, compile, library::EXAMPLES};
use tidewater_tables::*;

/// Two keys that have one number where no roster and no session are named. Finding them took 2^30
/// hashes.
const TWINS: [&str; 2] = ["29FCB7C1CB09DB3", "71C64EE5BAC7917"];

fn compiled(source: &str, tables: &[Source]) -> Plan {
    compile(read_job(source, &bank_names(4), tables).unwrap().into(), 4).unwrap()
}

fn plan(axis: &str) -> Plan {
    let source = format!(
        "axis party secret {axis}  input amount[party]: integer in -999 .. 999
         private output parties.total[bank, party]: integer = matched(amount, party)"
    );
    compiled(&source, &[])
}

fn file(text: &str, options: &[(&str, &str)]) -> Source {
    let mut file = Source::new("book.csv", text.to_owned());
    options.iter().for_each(|(option, value)| file.reading.set(option, value).unwrap());
    file
}

fn read(plan: &Plan, rows: &str) -> Result<Book, Error> {
    read_book(plan, &[], &[file(&format!("party,amount\n{rows}"), &[])])
}

/// The last table of the result of these banks' books, labelled with them.
fn labelled(plan: &Plan, books: &[Book]) -> String {
    let outcome = plan.evaluate(&Vec::from_iter(books.iter().map(|it| Some(it.figures.clone()))));
    let banks = bank_names(4);
    let mut tables = tabulate(plan.job(), &outcome, &banks);
    assert!(lacks_keys(&tables[1].to_csv()));
    let lists = Vec::from_iter(books.iter().map(|book| book.keys.as_ref().unwrap()).enumerate());
    label_by_books(&mut tables, &outcome, &lists).unwrap();
    String::from_utf8(tables.last().unwrap().to_csv()).unwrap()
}

fn number(key: &str) -> i128 {
    read(&plan("1"), &format!("{key},1\n")).unwrap().figures[1]
}

#[test]
fn each_bank_gets_its_own_spellings_in_its_own_order() {
    let plan = plan("4");
    let books = ["zenith,-4\nACME-77,7\nAcme 77,1\n", "acme/77,600\n", ""];
    assert_eq!(
        labelled(&plan, &books.map(|rows| read(&plan, rows).unwrap())),
        "bank,party,total\nbank-000,zenith,-4\nbank-000,ACME-77,608\nbank-001,acme/77,608\n"
    );
}

#[test]
fn keys_are_cleaned_alike_and_their_parts_stay_apart() {
    for spelling in ["inv-1", "INV/1", "#Inv. 1", "INV\u{a0}1", "INV\u{2013}1", "ＩＮＶ１", "'inv1"]
    {
        assert_eq!(number(spelling), number("INV1"), "{spelling}");
    }
    assert_eq!(number("Mu\u{308}ller"), number("MÜLLER"));
    let distinct = ["A1|2", "A|12", "A12", "007", "7", "Müller", "Mller"].map(number);
    assert_eq!(BTreeSet::from(distinct).len(), distinct.len());
    let joined = |row: &str| {
        let book = file(&format!("Seller,No,amount\n{row},1\n"), &[("column", "party=Seller+No")]);
        read_book(&plan("1"), &[], &[book]).unwrap().figures[1]
    };
    assert_eq!(["A/1,2", "A,1/2", "A|1,2"].map(joined), ["A1|2", "A|12", "A1|2"].map(number));
}

#[test]
fn every_name_matches_its_own_capitals() {
    for [usual, other] in [
        ["Deniz Tekstil", "DENİZ TEKSTİL"],
        ["Işık Yapı", "IŞIK YAPI"],
        ["Weiß Bau", "WEIẞ BAU"],
        ["Weiß Bau", "WEISS BAU"],
        ["Ελληνικό Λάδι", "ΕΛΛΗΝΙΚΟ ΛΑΔΙ"],
        ["Μάιος", "ΜΑΪΟΣ"],
        ["O\u{2bc}Brien", "O'BRIEN"],
        ["O\u{b4}Brien", "O'BRIEN"],
        ["بن\u{640}ك|٢٠٣", "بنك|203"],
    ] {
        assert_eq!(number(usual), number(other), "{usual} misses {other}");
    }
}

#[test]
fn cleaning_keeps_what_tells_two_keys_apart() {
    for [one, other] in [["ข้าว", "ขาว"], ["क्रम", "करम"], ["Müller", "Muller"]]
    {
        assert_ne!(number(one), number(other), "{one} and {other} are one key");
    }
}

#[test]
fn no_punctuation_between_digits_hides_a_match() {
    for [one, other] in [
        ["12345678-1-23", "12345678123"],
        ["123-4-56789-0", "1234567890"],
        ["+33 1 23 45 67 89", "+33123456789"],
        ["INV-1-0-04", "INV-1004"],
        ["2030-1-15", "2030 / 1 / 15"],
        ["01-23-46", "012346"],
        ["1234-5", "12345"],
    ] {
        assert_eq!(number(one), number(other), "{one} misses {other}");
    }
}

/// Known issue 231.
#[test]
#[should_panic = "two days are one key"]
fn two_days_without_their_zeros_are_two_keys() {
    assert_ne!(number("Acme|2030-1-15"), number("Acme|2030-11-5"), "two days are one key");
}

#[test]
fn two_prints_of_a_key_in_one_book_still_match_another_banks() {
    let plan = plan("3");
    for prints in
        [["12.345.678/0001-95", "12345678/0001-95"], ["1234-5678000195", "12345-678000195"]]
    {
        let own = format!("{},1\n{},20\n", prints[0], prints[1]);
        let books = [&*own, "12345678000195,300\n"].map(|rows| read(&plan, rows).unwrap());
        assert!(labelled(&plan, &books).ends_with("bank-001,12345678000195,321\n"));
    }
}

#[test]
fn a_result_says_how_its_keys_were_cleaned_and_most_keep_their_numbers() {
    let plan = plan("1");
    let mut outcome = plan.evaluate(&[]);
    assert!(Cleaning::of(&outcome) == Cleaning::Present);
    outcome.outputs.retain(|output| output.private);
    let occasion = Occasion { cleaning: Cleaning::of(&outcome), ..Occasion::default() };
    let earlier = |key: &str| {
        let files = vec![file(&format!("party,amount\n{key},1\n"), &[])];
        read_book_for(&plan, &[], files, occasion).unwrap().figures[1]
    };
    for key in
        ["Acme|INV-7", "Müller Weiß", "Łódź Ørsted", "Сбербанк Київ", "ΛΑΔΙ", "삼성 ガス 中国"]
    {
        assert_eq!(earlier(key), number(key), "{key}");
    }
    assert_eq!([earlier("2030-1-15"), earlier("ข้าว")], [number("2030-1-15"), number("ขาว")]);
}

/// The value is from Python's hashlib, by the manual's recipe.
#[test]
fn a_number_is_pinned_and_lasts_one_night() {
    let of = |roster, session| {
        let occasion = Occasion {
            roster: Digest([roster; 32]),
            session: Some(session),
            ..Occasion::default()
        };
        read_book_for(&plan("1"), &[], vec![file("party,amount\nAcme|7,1\n", &[])], occasion)
            .unwrap()
            .figures[1]
    };
    assert_eq!(of(1, "monday"), 456925607856377886);
    assert!(of(2, "monday") != of(1, "monday") && of(1, "tuesday") != of(1, "monday"));
}

#[test]
fn two_keys_with_one_number_are_set_aside_and_the_book_is_filed() {
    let (plan, [one, other]) = (plan("3"), TWINS);
    assert_eq!(number(one), number(other));
    let book = read(&plan, &format!("{one},1\nZENITH,20\n{other},300\n")).unwrap();
    let said = book.totals[0].to_string();
    assert!(
        ["line 2 is NOT matched", "line 4 is NOT matched", "same hash", "net 301"]
            .iter()
            .all(|it| said.contains(it)),
        "{said}"
    );
    assert!(!said.contains(one) && !said.contains(other));
    assert_eq!(labelled(&plan, &[book]), "bank,party,total\nbank-000,ZENITH,20\n");
}

#[test]
fn a_key_that_says_nothing_matches_nothing() {
    for blank in ["", "N/A", "n.a.", "--", "NULL", "None", "#REF!", "ACME|", "NA|7"] {
        let book = read(&plan("1"), &format!("{blank},5\nZENITH,1\n")).unwrap();
        assert_eq!(book.figures[..2], [1, number("ZENITH")], "{blank}");
        assert!(book.totals[0].warnings[0].starts_with("book.csv, line 2 is NOT matched"));
    }
}

#[test]
fn a_workbooks_number_is_the_key_that_it_shows_unless_it_may_have_lost_digits() {
    let read = |key: f64, format: &str| {
        let mut workbook = rust_xlsxwriter::Workbook::new();
        let format = rust_xlsxwriter::Format::new().set_num_format(format);
        let sheet = workbook.add_worksheet().write_row(0, 0, ["party", "amount"]).unwrap();
        sheet.write_with_format(1, 0, key, &format).unwrap().write(1, 1, 5).unwrap();
        let file = Source::new("book.xlsx", workbook.save_to_buffer().unwrap());
        read_book(&plan("1"), &[], &[file]).map(|book| book.figures[1]).map_err(|it| it.to_string())
    };
    assert_eq!(read(4711.0, "0"), Ok(number("4711")));
    assert_eq!(read(4711.0, "00000000"), Ok(number("00004711")));
    for (key, format) in [(4_000_123_412_341_230.0, "0"), (1.1, "0.00")] {
        assert!(read(key, format).unwrap_err().contains("store the column as text"));
    }
}

#[test]
fn a_float_in_any_spelling_is_refused() {
    for float in ["4711.00", "4711,0", "4,711.00", "4711.000", "-4711.0", "1.23457E11", "1,2e-05"] {
        let refusal = read(&plan("1"), &format!("\"{float}\",1\n")).err().expect(float).to_string();
        assert!(refusal.contains("store the column as text"), "{float}: {refusal}");
    }
    for key in ["4,000", "1.234.000", "4711.10", "1.2.0", "12E34", "12E-34", "E.00"] {
        assert_eq!(number(&format!("\"{key}\"")), number(&key.replace(['.', ',', '-'], "")));
    }
}

#[test]
fn a_client_may_be_called_total_if_the_book_has_no_totals() {
    let plan = plan("2");
    let read = |options: &[_]| {
        read_book(&plan, &[], &[file("party,amount\nTotal|7,1\nZENITH|7,20\n", options)])
    };
    assert!(read(&[]).err().unwrap().to_string().contains("--subtotals none"));
    assert!(read(&[("subtotals", "none"), ("footer", "skip")]).is_err());
    assert_eq!(
        labelled(&plan, &[read(&[("subtotals", "none")]).unwrap()]),
        "bank,party,total\nbank-000,Total|7,1\nbank-000,ZENITH|7,20\n"
    );
}

#[test]
fn check_digits_are_tested() {
    for (kind, good, bad) in [
        ("lei", "5493001KJTIIGC8Y1R12", ["5493001KJTIIGC8Y1R13", "5493001KJTIIGC8Y1R1", "ZENITH"]),
        (
            "iban",
            "gb29 nwbk 6016 1331 9268 19",
            ["GB29NWBK60161331926891", "GB29", "GBÜ9NWBK60161331926819"],
        ),
    ] {
        let plan = plan(&format!("2 {kind}"));
        for bad in bad {
            let text = format!("party,amount\n{good},1\n{bad},2\n");
            let refusal = read_book(&plan, &[], &[file(&text, &[])]).err().unwrap().to_string();
            assert!(
                refusal.contains("line 3")
                    && refusal.contains("check digits")
                    && !refusal.contains(bad),
                "{refusal}"
            );
            let book = read_book(&plan, &[], &[file(&text, &[("unknown", "set-aside")])]).unwrap();
            assert!(book.figures[..2] == [0, 1] && book.totals[0].warnings[0].contains("line 3"));
        }
    }
}

#[test]
fn a_refusal_names_the_cause_and_no_key() {
    let unique = compiled(
        "axis party secret 2  input amount[party]: integer in 0 .. 9 unique  output o: integer = sum(amount)",
        &[],
    );
    for (text, cause) in [
        ("party,amount\nZENITH,1\nzenith,2\n", "line 2 already gives the amount of this party"),
        (
            "party,amount\nZENITH,1\nZENITH2,2\nZENITH3,4\n",
            "line 4: with this row the book lists more than 2 keys",
        ),
        ("party,amount\nZENITH,10\n", "must be from 0 to 9"),
        ("party,amount\nZENITH,1\nTotal,1\n", "row of totals"),
        ("party,amount\n1.23457E+11,1\n", "store the column as text"),
        ("party,amount\n1234571.0,1\n", "store the column as text"),
        ("party,amount\n1,ZENITH\n", "amount"),
        ("party,amount\nZENITH,1,ZENITH\n", "line 2"),
        ("ZENITH,1\nZENITH2,2\n", "party"),
        ("ZENITH,1\nparty,amount\nZENITH,2\n", "line 1"),
        ("party,amount,ZENITH,1", "line 1"),
    ] {
        let refusal = read_book(&unique, &[], &[file(text, &[])]).err().unwrap().to_string();
        let quotes = refusal.to_uppercase().contains("ZENITH") || refusal.contains("23457");
        assert!(refusal.contains(cause) && !quotes, "{text}: {refusal}");
    }
    let with_total = file("party,amount\nZENITH,1\nTotal,1\n", &[("footer", "skip")]);
    assert_eq!(read_book(&unique, &[], &[with_total]).unwrap().figures[..3], [0, 1, 0]);
}

#[test]
fn the_axis_is_the_union_of_all_inputs_keys() {
    let plan = compiled(
        "axis party secret 3  axis leg = 2
         input lent[party]: integer in 0 .. 9  input owed[leg, party]: integer in 0 .. 9
         private output parties.net[bank, leg, party]: integer = lent - owed",
        &[],
    );
    let files = [file("party,lent\nA,1\nB,2\n", &[]), file("leg,party,owed\n1,c,4\n0,b,8\n", &[])];
    let rows =
        "0,A,1 1,A,1 0,B,-6 1,B,2 0,c,0 1,c,-4".split(' ').map(|it| format!("bank-000,{it}\n"));
    assert_eq!(
        labelled(&plan, &[read_book(&plan, &[], &files).unwrap()]),
        format!("bank,leg,party,net\n{}", String::from_iter(rows))
    );
}

#[test]
fn another_book_labels_no_row() {
    let (plan, banks) = (plan("2"), bank_names(4));
    let outcome = plan.evaluate(&[Some(read(&plan, "A,1\nB,2\n").unwrap().figures)]);
    let labels = |book: Book| {
        let mut tables = tabulate(plan.job(), &outcome, &banks);
        label_by_books(&mut tables, &outcome, &[(0, &book.keys.unwrap())]).is_ok()
    };
    let books = ["b,5\na,5\n", "A,1\nC,2\n", "A,1\n", ""];
    assert_eq!(books.map(|rows| labels(read(&plan, rows).unwrap())), [true, false, false, false]);
}

/// An identifier with the check digits of ISO 7064 after it.
fn checked(body: String) -> String {
    let digits: String = body.chars().map(|it| it.to_digit(36).unwrap().to_string()).collect();
    format!("{body}{:02}", 98 - digits.parse::<u128>().unwrap() * 100 % 97)
}

#[test]
fn the_shipped_programs_agree_with_a_dictionary() {
    let lei = |id: u32| checked(format!("TEST00{id:012}"));
    let iban = |id: u32| {
        let moved = checked(format!("TEST{id:014}GB"));
        [&moved[18..], &moved[..18]].concat()
    };
    let invoice = |id: u32| format!("Seller {}|INV-{}", id % 7, id / 7);
    type Spell<'a> = &'a dyn Fn(u32) -> String;
    let cases: [(_, _, Spell, &[i32], _, _); 3] = [
        ("large-clients", "party,amount", &lei, &[-501, -500, 3, 500, 501, 900], 500, 3),
        ("invoices", "invoice,amount", &invoice, &[0, 1, 700], 0, 2),
        ("mules", "account,flagged", &iban, &[0, 1, 1], 0, 3),
    ];
    let mut rng = StdRng::seed_from_u64(1);
    for (name, header, spell, amounts, floor, least) in cases {
        let source = EXAMPLES.iter().find(|example| example.0 == name).unwrap().1;
        let floors = Vec::from_iter((floor > 0).then(|| file("floor\n500\n", &[])));
        let plan = compiled(&source.replace("secret 10000", "secret 1000"), &floors);
        let mut own = |_| {
            BTreeMap::from_iter(
                (0..150).map(|_| (rng.random_range(0..200), *amounts.choose(&mut rng).unwrap())),
            )
        };
        let all: [BTreeMap<u32, i32>; 4] = std::array::from_fn(&mut own);
        let counts = |own: &BTreeMap<u32, i32>, id| own.get(id).is_some_and(|it| it.abs() > floor);
        let (mut books, mut wanted) = (Vec::new(), String::new());
        for (bank, own) in all.iter().enumerate() {
            let mut text = format!("{header}\n");
            for (id, amount) in own {
                let key = if bank == 1 { spell(*id).to_lowercase() } else { spell(*id) };
                let hit =
                    counts(own, id) && all.iter().filter(|it| counts(it, id)).count() >= least;
                text += &format!("{key},{amount}\n");
                wanted += &format!("{},{key},{}\n", bank_name(bank), u8::from(hit));
            }
            books.push(read_book(&plan, &[], &[file(&text, &[])]).unwrap());
        }
        assert!(wanted.contains(",1\n") && wanted.contains(",0\n"));
        assert_eq!(labelled(&plan, &books).split_once('\n').unwrap().1, wanted, "{name}");
    }
}

#[test]
fn mutated_books_are_refused_or_filed_in_order() {
    let (plan, mut rng, mut filed) = (plan("3"), StdRng::seed_from_u64(2), 0);
    let pieces = [
        "ZENITH", "zenith", "ß", "|", ",", "\n", "\"", "7", ".0", "E+1", "NA", " ", "Total", ";",
        ",1\n", ",2\n",
    ];
    for _ in 0..5000 {
        let rows = String::from_iter(
            (0..rng.random_range(1..12)).map(|_| *pieces.choose(&mut rng).unwrap()),
        );
        match read(&plan, &rows) {
            Ok(book) => filed += usize::from(labelled(&plan, &[book]).lines().count() > 1),
            Err(refusal) => {
                let refusal = refusal.to_string();
                assert!(
                    !refusal.to_uppercase().contains("ZENITH")
                        && !refusal.contains("of the program"),
                    "{rows:?}: {refusal}"
                );
            }
        }
    }
    assert!(filed > 50, "{filed}");
}
