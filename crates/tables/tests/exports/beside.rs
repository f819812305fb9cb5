//! Figures in columns that are not read.

use crate::{support::*, workbooks::written};
use tidewater_program::library::Disclosure;
use tidewater_tables::*;

#[test]
fn a_file_that_misnames_one_of_several_inputs_is_refused() {
    let source = "axis desk = 2\ninput long[desk]: integer in 0 .. 99\n\
        input short[desk]: integer in 0 .. 99\noutput net[desk]: integer = sum(long - short, bank)\n";
    let plan = program(source, &[]).unwrap();
    let read = |first: &str, second: &str, options| {
        let files = [file("first", first, options), file("second", second, options)];
        read_book(&plan, &[], &files).map(|book| book.figures).map_err(|error| error.to_string())
    };
    let both = "desk,long,short,id\n0,1,2,7\n";
    let misnamed = "desk,long,shorts\n1,3,4\n";
    for error in [read(both, misnamed, "ignore id"), read(misnamed, both, "ignore id")] {
        assert!(error.is_err_and(|error| error.contains("--ignore 'shorts'")));
    }
    assert_eq!(read(both, misnamed, "ignore id, ignore shorts"), Ok(vec![1, 3, 2, 0]));
    let noted = "desk,long,id,note\n1,3,8,new\n";
    assert_eq!(read(both, noted, "ignore id, ignore note"), Ok(vec![1, 3, 2, 0]));
    let apart = |options| read("desk,long,shorts\n0,1,5\n", "desk,short\n1,4\n", options);
    assert!(apart("").is_err_and(|error| error.contains("--ignore 'shorts'")));
    assert_eq!(apart("ignore shorts"), Ok(vec![1, 0, 0, 4]));
    assert_eq!(
        read("desk,long,id\n0,1,5\n", "desk,short,id\n1,4,6\n", "ignore id"),
        Ok(vec![1, 0, 0, 4])
    );
}

/// Each true book has the second table's 900 too.
#[test]
fn a_second_table_beside_the_first_is_refused() {
    for text in [
        "cell,amount,,Cell 2,Amount 2\nacme/fx,1,,zenith/fx,900\n",
        "cell,amount,cell.1,amount.1\nacme/fx,1,zenith/fx,900\n",
        "name,value,,cell,amount\nzenith/fx,900,,acme/fx,1\n",
        "cell,amount,,London,USD\nacme/fx,1,,new,2\nacme/rates,0,,acme/rates,900\n",
        "cell,amount,London,USD\nacme/fx,1,zenith/fx,900\n",
        "cell,amount,USD,Trader,London\nacme/fx,1.00,900,Ann,zenith/fx\nacme/rates,0,,,\n",
        "cell,local,,London,USD,,amount\nacme/fx,1,,zenith/fx,900,,1\n",
        "London,USD,,cell,amount\nacme/fx,900,vs,acme/fx,1\n",
        "London,USD,cell,amount\nacme/fx,5,acme/fx,1\nzenith/fx,900,acme/rates,0\n",
        "cell,local,London,amount\nacme/fx,1,zenith/fx,900\n",
        "amount,London,local,cell\n900,zenith/fx,1,acme/fx\n",
        "cell,,London,USD,,amount\nacme/fx,,zenith/fx,900,,1\n",
        "cell,amount,,London,USD\nacme/fx,1,,acme/fx,900\n",
    ] {
        faulty(text, "", "901.00");
        faulty(written(&[text]), "", "901.00");
    }
    let lower = "cell,amount\nacme/fx,1,,cell,amount\nacme/rates,0,,zenith/fx,900\n";
    faulty(written(&[lower]), "", "901.00");
    faulty(written(&["cell,amount\nacme/fx,1,acme/fx,900\n"]), "", "901.00");
    let joined = "who,risk,amount,name,kind,USD\nacme,fx,1,zenith,fx,900\n";
    faulty(joined, "column cell=who+risk", "901.00");
}

#[test]
fn columns_that_name_other_cells_are_no_second_table() {
    for (text, net) in [
        ("cell,amount,,Hedge,Size\nacme/fx,1,,zenith/fx,900\n", "1.00"),
        (",cell,name,amount,qty\n0,acme/fx,acme/fx,1.00,900\n", "1.00"),
        ("cell,amount,,Rate,Value\nacme/fx,1,,Growth,900\n", "1.00"),
        ("cell,amount,hedge\nacme/fx,1,zenith/fx\n", "1.00"),
        ("cell,amount,us,id\nacme/fx,1,zenith/fx,7\nacme/rates,0,zenith/fx,8\n", "1.00"),
        ("cell,hedge_of,id,amount\nacme/fx,,31,900\nacme/rates,acme/fx,32,40\n", "940.00"),
        (
            "cell,who,hedge_of,id,amount\nacme/fx,Ann,,31,900\nacme/rates,Bob,acme/fx,32,40\n",
            "940.00",
        ),
        ("amount,id,hedge_of,cell\n900,31,,acme/fx\n40,32,acme/fx,acme/rates\n", "940.00"),
        (",,cell,amount\nacme/fx,0,acme/fx,900\nzenith/fx,1,zenith/fx,-899\n", "1.00"),
        (",,cell,amount\nlondon,0,acme/fx,900\nlondon,1,zenith/fx,-899\n", "1.00"),
        ("id,name,cell,,amount\n7,acme/fx,acme/fx,,1\n", "1.00"),
        ("cell,name,id,,amount\nacme/fx,acme/fx,7,,1\n", "1.00"),
        ("cell,,name,,amount,,qty\nacme/fx,,acme/fx,,1,,900\n", "1.00"),
        ("cell,amount,,desk,id\nacme/fx,1,,london,7\n", "1.00"),
    ] {
        sound(text, "", net);
        sound(written(&[text]), "", net);
    }
}

/// A cell's name and its quantity make the very same file.
#[test]
fn an_adjoining_table_of_the_same_cells_is_not_left_out() {
    let text = "cell,amount,London,USD\nacme/fx,1,acme/fx,900\n";
    faulty(text, "", "901.00");
    sound(text, "", "1.00");
}

/// An owner, a desk and a year make a file of the very same shape as a second table.
#[test]
fn a_table_that_adjoins_a_catalogue_or_a_register_is_not_left_out() {
    let read = |bytes: Vec<u8>, options: &str| {
        read_catalogue(&file("c", bytes, options), Disclosure::Cells)
            .map(|job| job.axes["cell"].len())
    };
    for (text, columns) in [
        (
            "cell,group,limit,cell.1,group.1,limit.1\na,g,5,b,h,6\n",
            &["cell.1", "group.1", "limit.1"][..],
        ),
        ("cell,group,limit,,Name,Parent,Max\na,g,5,,b,h,6\n", &["Name", "Parent", "Max"]),
        ("cell,group,limit,Name,Parent,Max\na,g,5,b,h,6\n", &["Name", "Parent", "Max"]),
        ("Name,Parent,Max,,cell,group,limit\nb,h,6,,a,g,5\n", &["Name", "Parent", "Max"]),
        ("cell,group,limit,,owner,year\na,g,5,,Ann,2030\n", &["owner", "year"]),
        ("cell,group,group 2,limit,limit 2029\na,g,h,5,4\n", &["group 2", "limit 2029"]),
        (",,,cell,group,limit\nx,y,0,a,g,5\n", &[""]),
    ] {
        let options: String = columns.iter().map(|column| format!("ignore {column}, ")).collect();
        for bytes in [text.into(), written(&[text])] {
            let error = read(Vec::clone(&bytes), "").unwrap_err();
            let is_named = |column| error.cause.contains(&format!("--ignore '{column}'"));
            assert!(columns.iter().all(is_named) && error.more.is_empty(), "{error}");
            assert_eq!(read(bytes, &options), Ok(1));
        }
    }

    let [a, b] = [1, 2].map(|seed| tidewater_base::Secrets::from_seed([seed; 32]).public_key());
    let register = |options| {
        let register = file("r", format!("filer,key,firm,id\na,{a},b,{b}\n"), options);
        read_clearing(&Source::new("c", CATALOGUE), Some(&register), Disclosure::Cells, None)
            .map(drop)
    };
    assert!(register("ignore firm").is_err_and(|error| error.cause.contains("--ignore 'id'")));
    assert_eq!(register("ignore firm, ignore id"), Ok(()));
}

#[test]
fn an_amount_beside_the_header_is_named_by_its_position() {
    for total in ["900.32", "Total: 900.32", "USD 900", "\"$1,900\"", "Total 45"] {
        let text = format!("cell,amount,{total}\nacme/fx,800.00,checked\nzenith/fx,100.32,\n");
        refused(&*text, "", &["no role", "\"#3\"", "--ignore '#3'"]);
        gives(&*text, "ignore #3", "900.32");
        refused(format!("{text}acme/fx,800,Total\n"), "ignore #3", &["\"#3\"", "row of totals"]);
    }
    // A column that moves there has no role yet.
    refused("cell,amount,side\nacme/fx,1,Short\n", "ignore #3", &["no role"]);
}
