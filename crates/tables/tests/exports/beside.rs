//! Figures in columns that are not read.

use crate::{support::*, workbooks::written};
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
    for error in [read(both, misnamed, ""), read(misnamed, both, "")].map(Result::unwrap_err) {
        assert!(error.contains("lacks the columns `desk,short`"), "{error}");
    }
    assert_eq!(read(both, misnamed, "ignore shorts"), Ok(vec![1, 3, 2, 0]));
    assert_eq!(read(both, "desk,long,id,note\n1,3,8,new\n", ""), Ok(vec![1, 3, 2, 0]));
    let apart = read("desk,long,qty\n0,1,5\n", "desk,short,price\n1,4,6\n", "");
    assert_eq!(apart, Ok(vec![1, 0, 0, 4]));
}

#[test]
fn a_second_table_beside_the_first_is_refused() {
    for text in [
        "cell,amount,,Cell 2,Amount 2\nacme/fx,1,,zenith/fx,900\n",
        "cell,amount,cell.1,amount.1\nacme/fx,1,zenith/fx,900\n",
        "name,value,,cell,amount\nzenith/fx,900,,acme/fx,1\n",
        "cell,amount,,London,USD\nacme/fx,1,,new,2\nacme/rates,1,,acme/rates,900\n",
    ] {
        refused(text, "", &["a second table"]);
        refused(written(&[text]), "", &["a second table"]);
    }
    let lower = "cell,amount\nacme/fx,1,,cell,amount\nacme/rates,1,,zenith/fx,900\n";
    refused(written(&[lower]), "", &["line 3", "a second table"]);

    gives("cell,amount,,Hedge,Size\nacme/fx,1,,zenith/fx,900\n", "ignore Hedge", "1.00");
    gives("cell,amount,hedge,qty\nacme/fx,1,zenith/fx,900\n", "", "1.00");
    gives(",cell,name,amount,qty\n0,acme/fx,acme/fx,1,900\n", "", "1.00");
    gives(written(&["cell,amount,,Rate,Value\nacme/fx,1,,Growth,900\n"]), "", "1.00");
}
