//! Writes grids as the sheets of an xlsx workbook.
//!
//! A register's workbook has six million rows. A general library keeps a model of each cell and takes minutes over
//! those, so the few parts that plain sheets need are written here. See `journal/long-reports.md`.

use crate::{Field, Grid, cells::SHEET_DIGITS};
use std::{
    fmt::Write as _,
    io::{self, Cursor, Write},
    mem,
    sync::mpsc::{self, Receiver, SyncSender},
    thread,
};
use zip::{ZipWriter, write::SimpleFileOptions};

/// A sheet's rows, with its header.
const SHEET_ROWS: u32 = 1 << 20;
/// A spreadsheet calls a workbook damaged if a cell's text has more units of UTF-16.
const CELL_UNITS: usize = 32_767;
/// The text that is handed over to be compressed at once.
const CHUNK: usize = 256 << 10;
const COMPRESSION_LEVEL: i64 = 2;
/// The places of the styles. That of a number is the last plus its scale.
const BOLD: u32 = 1;
const NUMBERS: u32 = 2;
/// Lower numbers name built-in formats.
const FIRST_FORMAT: u32 = 164;

const XML: &str = r#"<?xml version="1.0" encoding="UTF-8" standalone="yes"?>"#;
const SHEETS: &str = "http://schemas.openxmlformats.org/spreadsheetml/2006/main";
const PACKAGE: &str = "http://schemas.openxmlformats.org/package/2006";
const RELATIONS: &str = "http://schemas.openxmlformats.org/officeDocument/2006/relationships";
const KINDS: &str = "application/vnd.openxmlformats-officedocument.spreadsheetml";

/// Grids as the sheets of a workbook. Text stays text, and a number is a number unless a spreadsheet
/// would drop some of its digits. A grid that is too long for one sheet goes on in further ones.
pub fn to_xlsx(grids: &[&dyn Grid]) -> io::Result<Vec<u8>> {
    let (parts, unpacked) = mpsc::sync_channel(4);
    thread::scope(|scope| {
        let packer = scope.spawn(|| pack(unpacked));
        let mut writer = Writer { parts, xml: String::new(), names: Vec::new(), row: 0, scale: 0 };
        grids.iter().for_each(|grid| writer.add(*grid));
        writer.finish();
        packer.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}

enum Piece {
    /// The start of the file with this path.
    File(String),
    Text(String),
}

fn pack(pieces: Receiver<Piece>) -> io::Result<Vec<u8>> {
    let options = SimpleFileOptions::default().compression_level(Some(COMPRESSION_LEVEL));
    let mut zip = ZipWriter::new(Cursor::new(Vec::new()));
    for piece in pieces {
        match piece {
            Piece::File(path) => zip.start_file(path, options)?,
            Piece::Text(text) => zip.write_all(text.as_bytes())?,
        }
    }
    Ok(zip.finish()?.into_inner())
}

struct Writer {
    parts: SyncSender<Piece>,
    /// What is not yet handed over of the present file.
    xml: String,
    /// The names of the sheets so far.
    names: Vec<String>,
    /// The last row of the present sheet.
    row: u32,
    /// The largest of any number.
    scale: u32,
}

impl Writer {
    fn add(&mut self, grid: &dyn Grid) {
        let header = Vec::from_iter(grid.header().into_iter().map(Field::Text));
        let columns = Vec::from_iter((0..header.len()).map(column_name));
        let mut buffer = String::new();
        self.begin_sheet(grid.name(), &columns, &header);
        grid.each_row(&mut |row| {
            if self.row == SHEET_ROWS {
                self.end_sheet();
                self.begin_sheet(grid.name(), &columns, &header);
            }
            self.write_row(&columns, row, &mut buffer);
        });
        self.end_sheet();
    }

    fn begin_sheet(&mut self, name: &str, columns: &[String], header: &[Field]) {
        // A name has 31 characters at most, and a spreadsheet keeps `History` for itself.
        // That leaves seven for a number in brackets.
        let is_fit = |c: char| !c.is_control() && !r"[]:*?/\'".contains(c);
        let stem = cut(name, 24).replace(|c| !is_fit(c), "_");
        let stem = if stem.is_empty() { "_".into() } else { stem };
        let is_free = |name: &String| {
            let mut taken = self.names.iter().map(|own| &**own).chain(["History"]);
            !taken.any(|own| own.to_lowercase() == name.to_lowercase())
        };
        let further = (2..).map(|part| format!("{stem} ({part})"));
        let name = [stem.clone()].into_iter().chain(further).find(is_free);
        self.names.push(name.expect("there is no end of names"));
        let (sheet, width) = (self.names.len(), columns.len().max(1));
        self.begin_file(
            format!("xl/worksheets/sheet{sheet}.xml"),
            format!(
                r#"<worksheet xmlns="{SHEETS}"><sheetViews><sheetView workbookViewId="0"><pane ySplit="1" topLeftCell="A2" activePane="bottomLeft" state="frozen"/></sheetView></sheetViews><cols><col min="1" max="{width}" width="22.7" customWidth="1"/></cols><sheetData>"#
            ),
        );
        self.row = 0;
        self.write_row(columns, header, &mut String::new());
    }

    fn end_sheet(&mut self) {
        self.xml += "</sheetData></worksheet>";
    }

    fn write_row(&mut self, columns: &[String], fields: &[Field], buffer: &mut String) {
        self.row += 1;
        let (mut row, mut style) = (itoa::Buffer::new(), itoa::Buffer::new());
        let (row, xml) = (row.format(self.row), &mut self.xml);
        xml.extend([r#"<row r=""#, row, r#"">"#]);
        for (column, field) in columns.iter().zip(fields) {
            let Some(text) = field.spell(buffer).filter(|text| !text.is_empty()) else { continue };
            xml.extend([r#"<c r=""#, column, row]);
            match *field {
                Field::Number(_, scale) if fits_a_sheet(text) => {
                    self.scale = self.scale.max(scale);
                    let style = style.format(NUMBERS + scale);
                    xml.extend([r#"" s=""#, style, r#""><v>"#, text, "</v></c>"]);
                }
                _ => {
                    if self.row == 1 {
                        xml.extend([r#"" s=""#, style.format(BOLD)]);
                    }
                    xml.push_str(match text.trim().len() == text.len() {
                        true => r#"" t="inlineStr"><is><t>"#,
                        false => r#"" t="inlineStr"><is><t xml:space="preserve">"#,
                    });
                    let kept = cut(text, CELL_UNITS - 1);
                    escape(kept, xml);
                    xml.extend((kept.len() < text.len()).then_some('\u{2026}'));
                    xml.push_str("</t></is></c>");
                }
            }
        }
        xml.push_str("</row>");
        if xml.len() >= CHUNK {
            self.hand_over(String::with_capacity(CHUNK + CHUNK / 8));
        }
    }

    fn begin_file(&mut self, path: String, start: String) {
        self.hand_over(format!("{XML}\n{start}"));
        // If packing has failed, that is the outcome.
        drop(self.parts.send(Piece::File(path)));
    }

    fn hand_over(&mut self, next: String) {
        let text = mem::replace(&mut self.xml, next);
        if !text.is_empty() {
            drop(self.parts.send(Piece::Text(text)));
        }
    }

    /// Writes the files that list the sheets and their styles.
    fn finish(mut self) {
        let [mut kinds, mut sheets, mut relations]: [String; 3] = Default::default();
        for (at, name) in (1..).zip(&self.names) {
            let path = format!("worksheets/sheet{at}.xml");
            kinds += &override_of(&path, "worksheet");
            relations += &relation(at, "worksheet", &path);
            sheets += r#"<sheet name=""#;
            escape(name, &mut sheets);
            sheets += &format!(r#"" sheetId="{at}" r:id="rId{at}"/>"#);
        }
        kinds +=
            &(override_of("workbook.xml", "sheet.main") + &override_of("styles.xml", "styles"));
        relations += &relation(self.names.len() + 1, "styles", "styles.xml");
        let related = |all| {
            format!(r#"<Relationships xmlns="{PACKAGE}/relationships">{all}</Relationships>"#)
        };
        let files = [
            (
                "[Content_Types].xml",
                format!(
                    r#"<Types xmlns="{PACKAGE}/content-types"><Default Extension="rels" ContentType="application/vnd.openxmlformats-package.relationships+xml"/><Default Extension="xml" ContentType="application/xml"/>{kinds}</Types>"#
                ),
            ),
            ("_rels/.rels", related(relation(1, "officeDocument", "xl/workbook.xml"))),
            ("xl/_rels/workbook.xml.rels", related(relations)),
            (
                "xl/workbook.xml",
                format!(
                    r#"<workbook xmlns="{SHEETS}" xmlns:r="{RELATIONS}"><bookViews><workbookView/></bookViews><sheets>{sheets}</sheets></workbook>"#
                ),
            ),
            ("xl/styles.xml", styles(self.scale)),
        ];
        files.into_iter().for_each(|(path, xml)| self.begin_file(path.into(), xml));
        self.hand_over(String::new());
    }
}

fn override_of(path: &str, kind: &str) -> String {
    format!(r#"<Override PartName="/xl/{path}" ContentType="{KINDS}.{kind}+xml"/>"#)
}

fn relation(id: usize, kind: &str, path: &str) -> String {
    format!(r#"<Relationship Id="rId{id}" Type="{RELATIONS}/{kind}" Target="{path}"/>"#)
}

/// The plain style, the bold one, and one for numbers of each scale up to this.
fn styles(scale: u32) -> String {
    let style = |format, font, more| {
        format!(r#"<xf numFmtId="{format}" fontId="{font}" fillId="0" borderId="0"{more}/>"#)
    };
    let (mut formats, base) = (String::new(), style(0, 0, ""));
    let mut styles = style(0, 0, r#" xfId="0""#) + &style(0, 1, r#" xfId="0" applyFont="1""#);
    for (id, places) in (FIRST_FORMAT..).zip(0..=scale as usize) {
        let fraction = if places == 0 { String::new() } else { format!(".{:0places$}", 0) };
        formats += &format!(r##"<numFmt numFmtId="{id}" formatCode="#,##0{fraction}"/>"##);
        styles += &style(id, 0, r#" xfId="0" applyNumberFormat="1""#);
    }
    let font = r#"<sz val="11"/><name val="Calibri"/><family val="2"/></font>"#;
    let (scales, all) = (scale + 1, NUMBERS + scale + 1);
    format!(
        r#"<styleSheet xmlns="{SHEETS}"><numFmts count="{scales}">{formats}</numFmts><fonts count="2"><font>{font}<font><b/>{font}</fonts><fills count="2"><fill><patternFill patternType="none"/></fill><fill><patternFill patternType="gray125"/></fill></fills><borders count="1"><border><left/><right/><top/><bottom/><diagonal/></border></borders><cellStyleXfs count="1">{base}</cellStyleXfs><cellXfs count="{all}">{styles}</cellXfs><cellStyles count="1"><cellStyle name="Normal" xfId="0" builtinId="0"/></cellStyles></styleSheet>"#
    )
}

/// The start of a text, up to so many units of UTF-16.
fn cut(text: &str, mut units: usize) -> &str {
    if text.len() <= units {
        return text;
    }
    let is_over =
        |letter: char| units.checked_sub(letter.len_utf16()).map(|left| units = left).is_none();
    &text[..text.find(is_over).unwrap_or(text.len())]
}

/// As in `A`, `Z` and `AA`, from 0.
fn column_name(at: usize) -> String {
    let letter = char::from(b'A' + (at % 26) as u8);
    if at < 26 { letter.into() } else { format!("{}{letter}", column_name(at / 26 - 1)) }
}

/// Zeros at either end cost a spreadsheet no precision.
fn fits_a_sheet(number: &str) -> bool {
    let digits = || number.trim_matches(['-', '0', '.']).bytes().filter(u8::is_ascii_digit).count();
    number.len() <= SHEET_DIGITS || digits() <= SHEET_DIGITS
}

/// A workbook spells what XML cannot hold as `_x0001_`. So text that looks like that has its underscore spelled too.
fn escape(text: &str, xml: &mut String) {
    if !text.bytes().any(|byte| matches!(byte, ..b' ' | b'&' | b'<' | b'>' | b'"' | b'_' | 0xEF)) {
        return xml.push_str(text);
    }
    for (at, letter) in text.char_indices() {
        let looks_spelled = || match text.as_bytes()[at + 1..].first_chunk::<5>() {
            Some([b'x', digits @ ..]) => digits.iter().all(u8::is_ascii_hexdigit),
            _ => false,
        };
        match letter {
            '&' => xml.push_str("&amp;"),
            '<' => xml.push_str("&lt;"),
            '>' => xml.push_str("&gt;"),
            '"' => xml.push_str("&quot;"),
            '\t' | '\n' => xml.push(letter),
            '_' if !looks_spelled() => xml.push(letter),
            '_' | ..' ' | '\u{FFFE}' | '\u{FFFF}' => {
                write!(xml, "_x{:04X}_", u32::from(letter)).expect("a string takes any text");
            }
            _ => xml.push(letter),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use calamine::{Data, Reader, Xlsx};

    /// So many rows, each of these fields.
    struct Repeated<'a>(u32, &'a [Field<'a>]);

    impl Grid for Repeated<'_> {
        fn name(&self) -> &str {
            "history"
        }

        fn header(&self) -> Vec<&str> {
            vec!["column"; self.1.len()]
        }

        fn each_row(&self, visit: &mut dyn FnMut(&[Field])) {
            (0..self.0).for_each(|_| visit(self.1));
        }
    }

    fn sheets(grid: &dyn Grid) -> Vec<(String, calamine::Range<Data>)> {
        Xlsx::new(Cursor::new(to_xlsx(&[grid]).unwrap())).unwrap().worksheets()
    }

    #[test]
    fn any_text_comes_back_as_it_was() {
        let texts = [
            "a & b <c> \"d\" 'e' ]]>",
            " spaced\t",
            "two\r\nlines",
            "\u{1}\u{1f}",
            "_x0041_ _x004\u{1} _xyz_ _",
            "Société 銀行 \u{feff}😀",
            "=1+1",
        ];
        // Four times over, to reach the columns with two letters.
        let texts = texts.repeat(4);
        let fields = Vec::from_iter(texts.iter().map(|text| Field::Text(text)));
        let read = sheets(&Repeated(1, &fields));
        let texts = Vec::from_iter(texts.iter().map(|text| Data::String(text.to_string())));
        assert_eq!(read[0].1.rows().nth(1).unwrap(), texts);
    }

    #[test]
    fn names_and_texts_stay_within_what_a_spreadsheet_opens() {
        struct Called(&'static str);
        impl Grid for Called {
            fn name(&self) -> &str {
                self.0
            }
            fn header(&self) -> Vec<&str> {
                vec!["column"]
            }
            fn each_row(&self, visit: &mut dyn FnMut(&[Field])) {
                visit(&[Field::Text(&"😀".repeat(20_000))]);
            }
        }
        let bytes =
            to_xlsx(&[&Called("'a/b[c]'"), &Called(""), &Called("É"), &Called("é")]).unwrap();
        let read = Xlsx::new(Cursor::new(bytes)).unwrap().worksheets();
        assert_eq!(Vec::from_iter(read.iter().map(|it| &*it.0)), ["_a_b_c__", "_", "É", "é (2)"]);
        let text = read[0].1.get((1, 0)).unwrap().to_string();
        assert!(text.encode_utf16().count() == CELL_UNITS && text.ends_with('\u{2026}'));
    }

    #[test]
    fn a_grid_that_is_too_long_goes_on_under_the_same_header() {
        let read = sheets(&Repeated(SHEET_ROWS + 1, &[Field::Number(-150, 2)]));
        let shapes = Vec::from_iter(read.iter().map(|(name, rows)| (&**name, rows.height())));
        assert_eq!(shapes, [("history (2)", SHEET_ROWS as usize), ("history (3)", 3)]);
        let rest = Vec::from_iter(read[1].1.rows().flatten().cloned());
        assert_eq!(rest, [Data::String("column".into()), Data::Float(-1.5), Data::Float(-1.5)]);
    }
}
