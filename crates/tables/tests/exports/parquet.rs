//! A Parquet file's columns keep their types.

use crate::support::*;
use parquet::{
    basic::Compression,
    data_type::{ByteArray, ByteArrayType, DataType, DoubleType, FloatType, Int32Type, Int64Type},
    file::{
        properties::WriterProperties,
        writer::{SerializedFileWriter, SerializedRowGroupWriter},
    },
    schema::parser::parse_message_type,
};

type Group<'a> = SerializedRowGroupWriter<'a, Vec<u8>>;

fn add<T: DataType>(group: &mut Group, values: &[T::T], levels: Option<&[i16]>) {
    let mut column = group.next_column().unwrap().unwrap();
    column.typed::<T>().write_batch(values, levels, None).unwrap();
    column.close().unwrap();
}

/// Two row groups with the cells `acme/fx` and `acme/rates`, and the columns that `fill` adds.
fn written(columns: &str, compression: Compression, fill: impl Fn(&mut Group)) -> Vec<u8> {
    let schema = format!("message book {{ required binary cell (STRING); {columns} }}");
    let schema = parse_message_type(&schema).unwrap().into();
    let properties = WriterProperties::builder().set_compression(compression).build();
    let mut file = SerializedFileWriter::new(Vec::new(), schema, properties.into()).unwrap();
    for _ in 0..2 {
        let mut group = file.next_row_group().unwrap();
        add::<ByteArrayType>(&mut group, &["acme/fx", "acme/rates"].map(ByteArray::from), None);
        fill(&mut group);
        group.close().unwrap();
    }
    file.into_inner().unwrap()
}

fn amounts<T: DataType>(kind: &str, values: [T::T; 2]) -> Vec<u8> {
    written(&format!("required {kind};"), Compression::SNAPPY, |it| add::<T>(it, &values, None))
}

#[test]
fn every_type_of_amount_is_exact() {
    gives(
        amounts::<Int64Type>("int64 amount (DECIMAL(18,3))", [1500, -250]),
        "decimal comma",
        "2.50",
    );
    gives(amounts::<Int32Type>("int32 amount (INTEGER(32,false))", [-1, 0]), "", "8589934590.00");
    let wide = [vec![0x01, 0x00], vec![0xff]].map(ByteArray::from);
    gives(amounts::<ByteArrayType>("binary amount (DECIMAL(20,2))", wide), "", "5.10");
    gives(
        amounts::<ByteArrayType>("binary amount (STRING)", ["1,5", "2"].map(Into::into)),
        "",
        "7.00",
    );
    gives(amounts::<DoubleType>("double amount", [0.1 + 0.2, 7.1e-46]), "", "0.60");
    gives(amounts::<FloatType>("float amount", [0.1, 2.0]), "", "4.20");

    let fine = amounts::<Int64Type>("int64 amount (DECIMAL(18,9))", [100_000_001, 0]);
    refused(fine, "", &["line 2", "more than 2 decimal places"]);
    refused(
        amounts::<DoubleType>("double amount", [0.0, 8e13 + 0.02]),
        "",
        &["line 3", "exponent"],
    );
    refused(amounts::<DoubleType>("double amount", [8e13, -8e13]), "", &["to hold cents"]);
    refused(amounts::<FloatType>("float amount", [1_234_567.3, 0.0]), "", &["exponent"]);
    refused(amounts::<DoubleType>("double amount", [f64::NAN, 0.0]), "", &["is NaN"]);
    let null = |group: &mut Group| add::<Int64Type>(group, &[5], Some(&[1, 0]));
    refused(
        written("optional int64 amount;", Compression::UNCOMPRESSED, null),
        "",
        &["line 3", "blank"],
    );
}

fn dated(compression: Compression) -> Vec<u8> {
    let columns = "required int32 amount; required int32 as_of (DATE); \
                   optional int64 run (TIMESTAMP(NANOS,false));";
    written(columns, compression, |group| {
        add::<Int32Type>(group, &[3, 4], None);
        add::<Int32Type>(group, &[21_945; 2], None);
        add::<Int64Type>(group, &[1_896_109_200_000_000_000], Some(&[0, 1]));
    })
}

#[test]
fn other_columns_need_roles_under_every_usual_compression() {
    let [zstd, gzip] =
        [Compression::ZSTD(Default::default()), Compression::GZIP(Default::default())];
    for compression in
        [Compression::UNCOMPRESSED, Compression::SNAPPY, Compression::LZ4_RAW, zstd, gzip]
    {
        sound(dated(compression), "", "14.00");
    }
    let book = dated(Compression::SNAPPY);
    gives(&*book, "where as_of=2030-01-31, where run=2030-01-31 17:00:00, ignore run", "8.00");
    refused(book, "date as_of, expect_date 2030-02-01, ignore run", &["line 2", "old export"]);
}

/// A panic would end the node.
#[test]
fn a_damaged_file_is_read_or_refused() {
    let plan = catalogue(CATALOGUE).unwrap();
    let book = dated(Compression::UNCOMPRESSED);
    refused(&book[..book.len() - 1], "", &["no sound Parquet file", "cut short"]);
    let is_refused = |&(at, byte): &(usize, u8)| {
        let mut damaged = book.clone();
        damaged[at] = byte;
        totals(&plan, damaged, "ignore as_of, ignore run").is_err()
    };
    let changes = (0..book.len()).flat_map(|at| [(at, 0), (at, 0x7f)]);
    assert!(changes.filter(is_refused).count() > 100);
}

#[test]
fn a_dictionary_offset_of_zero_is_no_position() {
    let plan = catalogue("cell,group,limit\na,g,5\nb,g,5\n").unwrap();
    assert_eq!(
        totals(&plan, include_bytes!("../samples/offset-zero.parquet"), "").unwrap().net,
        "879.75"
    );
}
