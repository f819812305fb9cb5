//! Reads a sheet's fields as numbers.

use crate::{
    DecimalMark, Error,
    cells::{COARSE, FieldKind},
    currency::{is_same_money, rules_out},
    decimal::{self, Flaw},
    formats::FormatMarks,
    rounding::Unrounded,
    rows::Rows,
    sheet::Sheet,
    words::{is_currency, is_currency_sign},
};
use std::cell::OnceCell;

/// A column of numbers, all with one decimal mark.
pub(crate) struct Numbers<'a> {
    sheet: &'a Sheet<'a>,
    /// Where the number is, and any other that is subtracted from it.
    places: &'a [usize],
    /// The first sign that a format has shown in each of those, and then the first currency in
    /// either, by its sign and by its code. Each has its row.
    shown: [OnceCell<(&'a str, usize)>; 4],
    /// The currency that the numbers must be in.
    currency: Option<&'a str>,
    /// Which of the workbook's [`FormatMarks`] rule that out.
    foreign: Vec<bool>,
    name: &'a str,
    scale: u32,
    /// Looked for only once a number is text.
    evidence: OnceCell<MarkEvidence>,
    /// Whether a number that shows its mark has three places or more.
    long_places: OnceCell<bool>,
    /// Whether the options' decimal mark is only that of a layout's sample.
    is_inferred: bool,
}

/// What is known of a column's decimal mark.
#[derive(Clone, Copy)]
struct MarkEvidence {
    /// The mark that was given, or that a row shows.
    mark: Option<DecimalMark>,
    /// The offset of that row.
    witness: Option<usize>,
}

impl<'a> Numbers<'a> {
    pub fn new(sheet: &'a Sheet, column: usize, name: &'a str, scale: u32) -> Self {
        let (shown, currency, foreign, evidence, long_places, is_inferred) = Default::default();
        let places = &sheet.places[column];
        Self {
            sheet,
            places,
            shown,
            currency,
            foreign,
            name,
            scale,
            evidence,
            long_places,
            is_inferred,
        }
    }

    /// The same, where only a layout's sample may have given the decimal mark. An English export's
    /// `1,500` is then not taken for one and a half.
    pub fn with_inferred_mark(self, is_inferred: bool) -> Self {
        Self { is_inferred, ..self }
    }

    /// The same, but a format must not show another currency than this.
    pub fn in_currency(self, currency: Option<&'a str>) -> Self {
        let is_foreign =
            |FormatMarks { currency: own, code: named, is_local, sign, .. }: &FormatMarks| {
                let printed = [own, sign, &format!("{sign}{own}")];
                currency.is_some_and(|code| match named {
                    Some(named) => !is_same_money(named, code),
                    None => !is_local && printed.iter().any(|mark| rules_out(mark, code)),
                })
            };
        let foreign = self.sheet.text.kinds.marks.iter().map(is_foreign).collect();
        Self { currency, foreign, ..self }
    }

    fn evidence(&self) -> MarkEvidence {
        *self.evidence.get_or_init(|| {
            let given = self.sheet.reading().decimal;
            if given.is_some() {
                return MarkEvidence { mark: given, witness: None };
            }
            let shown = self.search(|text, offset| Some((DecimalMark::shown_by(text)?, offset)));
            let (mark, witness) = shown.unzip();
            MarkEvidence { mark, witness }
        })
    }

    /// The decimal mark that the numbers so far have shown, and what their formats have printed.
    pub fn seen(&self) -> (Option<DecimalMark>, Vec<String>) {
        let evidence = self.evidence.get().filter(|own| own.witness.is_some());
        // A locale's code has been held to the currency, so only what a reader sees is kept.
        let marks = self.shown[..3].iter().filter_map(|shown| Some(shown.get()?.0));
        let marks = marks.map(|mark| mark.replace(char::is_control, "").trim().to_owned());
        (evidence.and_then(|own| own.mark), marks.filter(|mark| !mark.is_empty()).collect())
    }

    /// Whether a format has named one currency. It has then been held to the one that the amounts must have.
    pub fn names_currency(&self) -> bool {
        self.shown[3].get().is_some()
    }

    pub fn mark(&self) -> DecimalMark {
        self.evidence().mark.unwrap_or(DecimalMark::Point)
    }

    /// The first that `find` makes of a row's text and offset. A malformed row ends the search, and
    /// the caller's own pass reports it.
    fn search<T>(&self, find: impl Fn(&str, usize) -> Option<T>) -> Option<T> {
        let mut rows = self.sheet.rows();
        while let Ok(true) = rows.advance() {
            // A stored number says nothing of the decimal mark.
            let mut texts = self.places.iter().filter(|at| rows.kind_at(**at) == FieldKind::Text);
            if let Some(found) = texts.find_map(|at| find(&rows.number_at(*at), rows.offset)) {
                return Some(found);
            }
        }
        None
    }

    /// The current row's number, rounded if the file's options say so.
    pub fn read(&self, rows: &Rows) -> Result<i128, Error> {
        let value = self.read_unrounded(rows)?;
        let rounded = self.sheet.reading().round.map_or(Some(value.units), |way| value.round(way));
        rounded.ok_or_else(|| rows.error(format!("the {} is too large", self.name)))
    }

    /// Refuses a whole float that is too large to have kept its places. A public limit may be one.
    pub fn check_places(&self, rows: &Rows) -> Result<(), Error> {
        let is_coarse = |place: &usize| {
            matches!(rows.kind_at(*place), FieldKind::Number(_))
                && rows.at(*place).parse().is_ok_and(|number: f64| number.abs() >= COARSE)
        };
        if self.scale > 0
            && self.sheet.reading().round.is_none()
            && self.places.iter().any(is_coarse)
        {
            return Err(rows.error(format!(
                "the {} is a float that is too large to hold cents; store it as text or a decimal, \
                 or give --round half_even",
                self.name
            )));
        }
        Ok(())
    }

    pub fn read_unrounded(&self, rows: &Rows) -> Result<Unrounded, Error> {
        let value = match self.places {
            [_] => self.read_part(rows, 0),
            [plus, minus] if self.sheet.subtracts && rows.are_merged(*plus, *minus) => {
                Err("is merged across both its columns; put it in one".into())
            }
            [plus, minus] if self.sheet.subtracts => {
                // A trial balance leaves one of its two columns blank.
                let is_blank = [plus, minus].map(|place| !rows.has_value(*place));
                let part = |at: usize| match is_blank[at] && !is_blank[1 - at] {
                    true => Ok(0.into()),
                    false => self.read_part(rows, at),
                };
                part(0).and_then(|plus| {
                    plus.checked_add(part(1)?.negated()).ok_or("is too large".into())
                })
            }
            _ => Err("cannot be joined from several columns".into()),
        };
        value.map_err(|cause| rows.error(format!("the {} {cause}", self.name)))
    }

    /// Refuses a workbook's number whose format shows another currency or sign than an earlier one's.
    fn check_marks(&self, rows: &Rows, part: usize) -> Result<(), String> {
        let place = match rows.kind_at(self.places[part]) {
            FieldKind::Number(place) => place.into(),
            _ => 0,
        };
        let Some(FormatMarks { currency, code: named, sign, .. }) =
            self.sheet.text.kinds.marks.get(place)
        else {
            return Ok(());
        };
        if let Some(code) = self.currency.filter(|_| self.foreign.get(place) == Some(&true)) {
            return Err(format!(
                "must be in {code}, and its format shows another currency; convert it, or change \
                 the format if that is wrong"
            ));
        }
        let currency = Some(&**currency).filter(|own| !own.is_empty());
        let shown =
            [("sign", Some(&**sign), part), ("currency", currency, 2), ("currency", *named, 3)];
        for (what, own, at) in shown {
            let Some(own) = own else { continue };
            let (first, offset) = self.shown[at].get_or_init(|| (own, rows.offset));
            if *first != own {
                return Err(format!(
                    "has a format that shows another {what} than that of line {}, and only its bare \
                     number is stored; give all amounts one format, one currency and their own signs",
                    self.sheet.text.line(*offset)
                ));
            }
        }
        Ok(())
    }

    /// Refuses a table whose formats have shown another sign or currency than an earlier table's, as
    /// `Cr` is to `Dr`. `first` has those.
    pub fn check_like_earlier(&self, first: &mut [Option<String>; 3]) -> Result<(), Error> {
        let sign = self.shown[0].get().filter(|_| !self.sheet.subtracts);
        // Where the terms name it, `$` and `USD` have each been held to that.
        let currency = self.shown[2].get().filter(|_| self.currency.is_none());
        let shown = [("sign", sign), ("currency", currency), ("currency", self.shown[3].get())];
        for ((what, own), first) in shown.into_iter().zip(first) {
            if let Some((own, offset)) = own.filter(|(own, _)| !own.is_empty())
                && first.get_or_insert_with(|| own.to_string()) != own
            {
                let cause = format!(
                    "the {} has a format that shows another {what} than an earlier file's; give all \
                     amounts one format, one currency and their own signs",
                    self.name
                );
                return Err(self.sheet.text.error(*offset, cause));
            }
        }
        Ok(())
    }

    fn read_part(&self, rows: &Rows, part: usize) -> Result<Unrounded, String> {
        let text = &*rows.number_at(self.places[part]);
        let stored = || self.read_stored(text).map_err(|flaw| self.explain(flaw, text));
        let value = match rows.kind_at(self.places[part]) {
            FieldKind::Text if rows.was_float(self.places[part]) => stored(),
            FieldKind::Text if rows.has_own_mark(self.places[part]) && decimal::is_twofold(text) => {
                Err("is text whose point or comma may group thousands; give it as a number, or give \
                     decimal=\"point\"".into())
            }
            FieldKind::Text | FieldKind::Date { .. } | FieldKind::Failed => self.read_text(text),
            FieldKind::Affixed(_) => Err("is text beside which its format shows more; store it as a number".into()),
            FieldKind::Number(_) => stored(),
            FieldKind::Exact => self.parse(text, DecimalMark::Point).map_err(|flaw| self.explain(flaw, text)),
            FieldKind::Percent => Err("is formatted as a percentage, so it is stored as a hundredth of \
                                  what is shown; write the number that is meant, without that format"
                .into()),
            FieldKind::Merged => Err("is merged with the row above; give each row its own".into()),
            FieldKind::Uncalculated => Err("is a formula that was never calculated".into()),
        }?;
        if value != 0.into() {
            self.check_marks(rows, part)?;
        }
        Ok(value)
    }

    fn parse(&self, text: &str, mark: DecimalMark) -> Result<Unrounded, Flaw> {
        match self.sheet.reading().round {
            Some(_) => decimal::parse_unrounded(text, mark, self.scale),
            None => decimal::parse(text, mark, self.scale).map(Unrounded::from),
        }
    }

    fn read_text(&self, text: &str) -> Result<Unrounded, String> {
        let value = self.parse(text, self.mark());
        if self.is_ambiguous(text, value.is_ok()) {
            return Err("is ambiguous: its point or comma may mark decimals or thousands, and no \
                        other row shows which; give the decimal mark (--decimal point or comma)"
                .into());
        }
        value.map_err(|flaw| self.explain(flaw, text))
    }

    /// A spreadsheet's arithmetic leaves dust, as in `1000000.1 - 1000000`, which it does not show.
    fn read_stored(&self, text: &str) -> Result<Unrounded, Flaw> {
        let value = self.parse(text, DecimalMark::Point);
        let has_more_places = value.map_or_else(|flaw| flaw == Flaw::TooPrecise, |v| v.rest != 0);
        let Some(number) = has_more_places.then(|| text.parse::<f64>().ok()).flatten() else {
            return value;
        };
        let without_dust = |places: u32, dust: f64| {
            let shown = format!("{number:.*}", places as usize);
            let is_dust = shown.parse().is_ok_and(|shown: f64| (shown - number).abs() < dust);
            is_dust.then(|| self.parse(&shown, DecimalMark::Point))
        };
        // A millionth, or less where that would be over a ten-thousandth of the last place.
        let dust = 10f64.powi(-(self.scale.max(2) as i32) - 4);
        // Dust would also tip a half, or parts of a cent that add up to a whole one.
        without_dust(self.scale, dust)
            .or_else(|| without_dust(self.scale + 1, dust))
            .or_else(|| without_dust(self.scale + 3, dust / 100.0))
            .unwrap_or(value)
    }

    /// Whether a number such as `1.500` or `1,500` may be meant in two ways.
    fn is_ambiguous(&self, text: &str, readable: bool) -> bool {
        let reading = self.sheet.reading();
        let digits = text.trim_end_matches(|c: char| !c.is_ascii_digit()).as_bytes();
        // Only a sign before exactly three digits could group thousands.
        let sign = digits.len().checked_sub(4).map(|at| digits[at]);
        if !matches!(sign, Some(b'.' | b','))
            || (reading.decimal.is_some() && !self.is_inferred)
            || !decimal::is_number(text)
            || DecimalMark::shown_by(text).is_some()
        {
            return false;
        }
        let three_places = self.scale >= 3 || reading.round.is_some();
        match self.evidence().mark {
            // Among amounts with cents, three places are as likely a slip for thousands.
            Some(mark) => {
                readable
                    && !three_places
                    && decimal::places(text, mark) == 3
                    && !self.has_long(mark)
            }
            None if self.sheet.separator != b',' || self.sheet.text.is_typed => true,
            // Where decimals take a comma, spreadsheets separate fields with something else.
            None if sign == Some(b'.') => readable && self.scale < 3,
            None => three_places,
        }
    }

    fn has_long(&self, mark: DecimalMark) -> bool {
        let is_long =
            |text: &str| decimal::places(text, mark) >= 3 && DecimalMark::shown_by(text).is_some();
        *self
            .long_places
            .get_or_init(|| self.search(|text, _| is_long(text).then_some(())).is_some())
    }

    fn explain(&self, flaw: Flaw, text: &str) -> String {
        const ROUND: &str = "give --round half_even";
        match (flaw, DecimalMark::shown_by(text)) {
            (Flaw::Malformed, Some(mark)) => {
                let rival = match self.evidence().witness {
                    Some(offset) => format!("line {} has", self.sheet.text.line(offset)),
                    None => "the file was said to have".into(),
                };
                format!("has a decimal {mark}, but {rival} a decimal {}; use one", mark.other())
            }
            (Flaw::Malformed, None)
                if text.contains(is_currency_sign) || text.split(|c: char| !c.is_alphabetic()).any(is_currency) =>
            {
                "is not a number; if all amounts have one currency's sign, name it, as in --symbol '$'".into()
            }
            (Flaw::Malformed, None) if text == "NaN" => {
                "is NaN, as a failed calculation leaves it; write 0 if it is zero".into()
            }
            (Flaw::Malformed, None) => {
                "is not a number; write only digits, a sign and a decimal mark".into()
            }
            (Flaw::Blank, _) => "is blank; write 0 if it is zero".into(),
            (Flaw::Exponent, _) => format!(
                "has an exponent, so a spreadsheet may have rounded it; write it in full, or {ROUND}"
            ),
            (Flaw::TooPrecise, _) if self.scale == 0 => "must be a whole number".into(),
            (Flaw::TooPrecise, _) => {
                format!("has more than {} decimal places; round it, or {ROUND}", self.scale)
            }
            (Flaw::TooLarge, _) => "is too large".into(),
        }
    }
}
