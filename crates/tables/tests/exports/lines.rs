//! Every line and sheet is read, left out by an option, a title or a notice, or else refused.

use crate::{support::*, workbooks::written};
use tidewater_program::library::Disclosure;
use tidewater_tables::*;

fn catalogue_error(bytes: impl Into<Vec<u8>>) -> String {
    read_catalogue(&Source::new("c", bytes), Disclosure::Cells).unwrap_err().to_string()
}

#[test]
fn an_unquoted_comma_is_no_padding() {
    let book = |rows: &str| format!("cell,amount,comment\n{rows}");
    for rows in [
        "acme/fx,1,900.50,\nacme/rates,400.00,\n",
        "acme/fx,1,900.50,\nacme/rates,-2,000.00,\n",
        "acme/fx,900,50,\n",
        "acme/fx,1,234,900.50,,\n",
        "acme/fx,900.00,x,\nacme/rates,400.00,x\n",
    ] {
        refused(book(rows), "ignore comment", &["line 2", "put quotes around"]);
    }
    refused(
        "cell,qty,amount,note\nacme/fx,1,000,900,\n",
        "ignore qty, ignore note",
        &["put quotes around"],
    );
    refused(
        "cell,name,qty,amount,note\nacme/fx,Acme, Inc,5,900,\n",
        "ignore name, ignore qty",
        &["put quotes around"],
    );
    let limits = "cell,group,limit,note\na,g,1,000.00,\nb,g,500.00,\n";
    let read = read_catalogue(&file("c", limits, "ignore note"), Disclosure::Cells);
    assert!(read.unwrap_err().to_string().contains("line 2: this row has 5 fields"));

    sound(book("acme/fx,900.00,5,\nacme/rates,1.5,,\n"), "", "901.50");
    sound("id,qty,cell,amount\n7,5,acme/fx,900,\n", "", "900.00");
    sound("cell|amount|qty\nacme/fx|900|5|\n", "", "900.00");
    sound("cell,amount,qty,,\nacme/fx,900,5,,\nacme/fx,1,5\n", "", "901.00");
}

#[test]
fn a_nil_return_is_a_bare_header() {
    for text in [
        "cell,amount,currency\nacme/fx,900.00,USD\nacme/rates,400.00,USD\n",
        "amount,cell,note\n9,acme/fx,x\n",
    ] {
        for end in ["", " ", "\\n", "\u{1e}"] {
            refused(text.replace('\n', end), "", &["line 1", "no rows follow"]);
        }
        for end in ["\u{85}", "\u{2028}"] {
            let plan = catalogue(CATALOGUE).unwrap();
            let read = |text: &str| totals(&plan, text, "ignore currency, ignore note").unwrap();
            assert_eq!(read(&text.replace('\n', end)), read(text));
        }
    }
    refused("cell,amount\n\nORA-01555: snapshot too old\n", "", &["only a notice"]);
    refused("\"cell\",\"amount\",\"no", "", &["not closed"]);
    for nil in
        ["cell,amount", "cell,amount,dv01_usd\n", "Exposures\ncell,amount,Label1,Bucket 2,\n\n,,\n"]
    {
        gives(nil, "", "0.00");
    }
    gives("cell,USD 2030\n", "column amount=USD 2030", "0.00");
    sound("cell,amount,note\nacme/fx,900,and so on\u{85}\n", "", "900.00");
}

#[test]
fn a_figure_beside_its_name_is_no_nil_return() {
    let source =
        "input capital: decimal(2) in 0 .. 9999\noutput y: decimal(2) = sum(capital, bank)\n";
    let plan = program(source, &[]).unwrap();
    for text in ["item,value\ncapital,1200.50\n", "capital;12\n", "Capital,USD 12\n", "7,capital"] {
        let error = totals(&plan, text, "").unwrap_err();
        assert!(error.cause.contains("no rows follow"), "{text}: {error}");
    }
    assert!(totals(&plan, written(&["capital,1200.5"]), "").is_err());
    assert_eq!(totals(&plan, "capital\n1200.50\n", "").unwrap().net, "1200.50");
}

#[test]
fn a_row_with_another_separator_is_no_notice() {
    for row in [
        "\"paris\";\"acme/rates\";\"400.00\"",
        "paris;new/fx;Acme Holdings Ltd and others;400",
        "paris; new/fx; Acme Holdings Ltd; 400",
        "paris  new/fx  Acme Holdings Ltd  400",
        "paris desk two acme/rates 400 spot",
    ] {
        refused(
            format!("desk,cell,amount\nlondon,acme/fx,900\n\n{row}\n"),
            "ignore desk",
            &["line 4"],
        );
    }
    let joined = "a,b,c,d,amount\nacme,fx,1,2y,900\n\nacme\trates\t1\t2y\t400.00\n";
    refused(joined, "column cell=a+b, ignore c, ignore d", &["line 4"]);
    refused("cell;amount\nacme/fx;900\n\nnew/fx, Acme Holdings Ltd, 400\n", "", &["line 4"]);
    let limits = "cell,group,limit\na,g,1\n\nb;Acme Holdings Ltd;500.00\n";
    assert!(catalogue_error(limits).contains("line 4"));

    let framed = "Exposures\n\ncell;amount\nacme/fx;900\n\nGenerated on January 31, 2030\n\
                  Internal, do not share\nPage 1 of 1 | Risk\n";
    let totals = totals(&catalogue(CATALOGUE).unwrap(), framed, "").unwrap().to_string();
    assert!(totals.ends_with("900.00; 4 lines of titles or notices were passed over"), "{totals}");
}

#[test]
fn a_public_table_loses_no_row() {
    let above = "line 1: this looks like a row of data";
    for text in [
        "c,g,5,\ncell,group,limit,group_limit\na,g,5,2\n",
        "c,g,5,\ncell,group,limit,id\na,g,5,2\n",
        "c,g,5\ncell,group,limit,note\na,g,5,x\n",
    ] {
        let read = read_catalogue(&file("c", text, "ignore id, ignore note"), Disclosure::Cells);
        assert!(read.unwrap_err().to_string().contains(above), "{text}");
    }
    let first = "cell,group,limit\na,g,5";
    for second in ["b,g,5", "Limits continued\n\nb,g,5", "name,parent,cap\nb,g,5"] {
        let error = catalogue_error(written(&[first, second]));
        assert!(error.contains("[Sheet2]") && error.contains("--sheet"), "{error}");
        assert!(
            read_catalogue(
                &file("c", written(&[first, second]), "sheet Sheet1"),
                Disclosure::Cells
            )
            .is_ok()
        );
    }
    let noted = written(&[first, "Version,3\nOwner,Risk,London", "cell,note,amount\na,x,7"]);
    assert!(read_catalogue(&Source::new("c", noted), Disclosure::Cells).is_ok());

    let weights = "axis desk\nparam weight[desk]: integer\ninput x[desk]: integer in 0 .. 9\n\
                   output y: integer = sum(x * weight)\n";
    for second in ["desk,weight\nb,2\n", "b,2\n", "desk,wieght\nb,2\n"] {
        let error = program(weights, &["desk,weight\na,1\n", second]).err().unwrap();
        assert!(error.cause.contains("left out"), "{error}");
    }
    assert!(program(weights, &["desk\na\n", "desk,weight\na,1\n"]).is_ok());
    let list = "axis desk\ninput x[desk]: integer in 0 .. 9\noutput y: integer = sum(x)\n";
    assert!(program(list, &["desk\na\ndesk\nb\n"]).err().unwrap().cause.contains("second header"));
}

#[test]
fn a_register_loses_no_filer() {
    let key = |seed: u8| tidewater_base::Secrets::from_seed([seed; 32]).public_key();
    let read = |register: Vec<u8>| {
        let files = [Source::new("c", CATALOGUE), Source::new("r", register)];
        read_clearing(&files[0], Some(&files[1]), Disclosure::Cells, None).map(drop)
    };
    let first = format!("filer,key\na,{}", key(1));
    assert_eq!(read(written(&[&first, "Owner,Risk"])), Ok(()));
    let error = read(written(&[&first, &format!("More\nb,{}", key(2))])).unwrap_err();
    assert_eq!((&*error.file, error.line), ("r [Sheet2]", Some(2)));
    assert!(read(format!("{},b\n\n{first}\n", key(2)).into()).is_err());
    assert!(read(format!("{first}\n\nThe Acme Pension Fund Ltd;{}\n", key(2)).into()).is_err());
}

#[test]
fn a_book_loses_no_sheet() {
    let first = "cell,amount\nacme/fx,900";
    for second in ["Page two\n\nacme/rates,4", "name,value\nnew,1\nacme/rates,4", "4,acme/rates"] {
        refused(written(&[first, second]), "", &["[Sheet2]", "--sheet"]);
        gives(written(&[first, second]), "sheet Sheet1", "900.00");
    }
    gives(written(&[first, "FX rate,1.25", "cell,group,limit\nacme/fx,acme,5"]), "", "900.00");
}

#[test]
fn a_file_that_ends_within_quotes_is_cut_short() {
    for last in ["\"acme/fx\",\"1,900", "acme/fx,\"900", "\"acme/fx\",\"900\"\""] {
        refused(format!("cell,amount\nacme/rates,4\n{last}"), "", &["line 3", "not closed"]);
    }
    refused("cell,amount,note\nacme/fx,900,\"as in", "", &["cut short"]);
    refused("cell, amount, note\nacme/fx, 900, \"as in", "", &["cut short"]);
    assert!(catalogue_error("cell,group,limit\na,g,\"1,000").contains("cut short"));
    gives("cell,amount\n\"acme/fx\",\"1,234\"", "", "1234.00");
    sound("cell,amount,note\nacme/fx,900,5\" pipe", "", "900.00");
}

#[test]
fn a_filter_hides_no_second_header() {
    let first = "as_of,cell,amount,notional\n2030-01-31,acme/fx,900,5\n";
    let day = "where as_of=2030-01-31, ignore notional";
    for second in [
        "as_of,cell,notional,amount\n2030-01-31,acme/rates,7,4\n",
        "Cell,Amount,As of,Notional\nacme/rates,4,2030-01-31,7\n",
        "day,cell,face,mtm\n2030-01-31,acme/rates,7,4\n",
    ] {
        refused(format!("{first}{second}"), day, &["line 3", "second header"]);
    }
    refused(format!("{first}acme/rates,4,2030-01-31,7\n"), day, &["line 3", "cannot tell"]);
    for mark in ["", "\u{feff}"] {
        gives(format!("{first}{mark}{}", first.replace("-31", "-30")), day, "900.00");
    }
}

#[test]
fn ordinary_files_are_read() {
    for text in [
        "cell,amount,\"Trade\nid\"\nacme/fx,900,7\n",
        "\"Notional\r\n2030\",cell,\"Amount\r\n\"\r\n7,acme/fx,900\r\n",
        "cell, note, amount\nacme/fx, \"spot, \"\"swaps\"\", more\", 900\n",
        "cell, amount\nacme/fx, \"1,000.00\"\nacme/fx, -100\n",
        "cell,amount\r\nacme/fx,900\r\n\u{1a}",
    ] {
        gives(text, "ignore Trade id, ignore Notional 2030, ignore note", "900.00");
    }
    sound("cell,amount,\"note\nacme/fx,900,5\"\nacme/fx,1,x\n", "", "901.00");
    let noted = "cell,group,limit,note\na,g,1000,\"FX book\nspot, swaps, options, forwards\"\n";
    assert!(read_catalogue(&file("c", noted, "ignore note"), Disclosure::Cells).is_ok());
    assert!(catalogue_error("cell,group,limit,note\na,g,1,\"\nb,g,2,\"\n").contains("another row"));
}

#[test]
fn a_refusal_quotes_no_amount_as_a_name() {
    refused("amount,cell900.25,acme/fx1900.56,acme/rates", "", &["expected a header"]);
    refused("Amount,USD 900.56\n\nposition,value\nacme/fx,1\n", "", &["expected a header"]);
    for amount in ["USD900", "900USD", "R900", "USD900CR"] {
        refused(format!("cell,amount\n{amount},acme/fx\n"), "", &["unknown cell;"]);
    }
    refused("cell,amount\nc7,1\n", "", &["unknown cell \"c7\""]);
}

#[test]
fn many_rejects_are_all_given_back() {
    let text = format!("cell,amount\nacme/fx,1\n{}", "new,2\n".repeat(10_000));
    let files = [file("b", text, "unknown set-aside, rejects true")];
    let rejects = read_book(&catalogue(CATALOGUE).unwrap(), &[], &files).unwrap().rejects;
    let expected: String = (3..10_003).map(|line| format!("new,2.00,b,{line}\n")).collect();
    assert!(rejects.unwrap().to_csv() == format!("cell,amount,file,line\n{expected}"));

    let text = format!("cell,amount\nacme/fx,1\n{}", "new,2\n".repeat(300_000));
    let files = [file(&"b".repeat(1000), text, "unknown set-aside, rejects true")];
    let error = read_book(&catalogue(CATALOGUE).unwrap(), &[], &files).err().unwrap();
    assert!(error.cause.contains("set aside are over the limit"), "{}", error.cause);
}
