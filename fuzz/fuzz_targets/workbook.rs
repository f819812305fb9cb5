//! A workbook's sheet, styles and shared strings, with a zero byte between them, as a book.

#![no_main]

use libfuzzer_sys::fuzz_target;
use std::io::{Cursor, Write};
use tidewater_fuzz::books::{let_readers_catch, read};
use zip::{CompressionMethod, ZipWriter, write::SimpleFileOptions};

const FUZZED: [&str; 3] = ["xl/worksheets/sheet1.xml", "xl/styles.xml", "xl/sharedStrings.xml"];
const SHEETS: &str =
    r#"<workbook><sheets><sheet name="a" sheetId="1" r:id="a"/></sheets><calcPr/></workbook>"#;

fn link(kind: &str, target: &str) -> String {
    let kinds = "http://schemas.openxmlformats.org/officeDocument/2006/relationships";
    let link = format!(r#"<Relationship Id="a" Type="{kinds}/{kind}" Target="{target}"/>"#);
    format!("<Relationships>{link}</Relationships>")
}

fuzz_target!(init: let_readers_catch(), |parts: &[u8]| {
    let fixed = [
        ("_rels/.rels", link("officeDocument", "xl/workbook.xml")),
        ("xl/_rels/workbook.xml.rels", link("worksheet", "worksheets/sheet1.xml")),
        ("xl/workbook.xml", SHEETS.into()),
    ];
    let fixed = fixed.iter().map(|(name, part)| (*name, part.as_bytes()));
    let stored = SimpleFileOptions::default().compression_method(CompressionMethod::Stored);
    let mut archive = ZipWriter::new(Cursor::new(Vec::new()));
    for (name, part) in fixed.chain(FUZZED.into_iter().zip(parts.split(|byte| *byte == 0))) {
        archive.start_file(name, stored).unwrap();
        archive.write_all(part).unwrap();
    }
    read(archive.finish().unwrap().get_ref());
});
