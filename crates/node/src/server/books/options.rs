//! The options of a file that is sent as a request's body.

use crate::api::Problem;
use axum::http::HeaderMap;
use bytes::Bytes;
use std::collections::BTreeMap;
use tidewater_tables::{
    DateOrder, DecimalMark, Footer, Reading, Rounding, Source, Splits, Subtotals, Unknown,
};
use utoipa::IntoParams;

/// Describes a body that is one file. The options that are lists may be repeated.
#[derive(IntoParams)]
#[into_params(parameter_in = Query)]
#[expect(dead_code, reason = "it only describes the pairs that `upload` reads")]
pub(crate) struct FileOptions {
    /// What errors call the file.
    file: Option<String>,
    /// The decimal mark, if the file's is ambiguous.
    decimal: Option<DecimalMark>,
    /// The order of day, month and year in a date such as `01/02/2030`.
    date_order: Option<DateOrder>,
    /// Takes a column from another, as in `amount=AmountUSD`. `A+B` joins two with `/`, and `A-B` subtracts.
    column: Option<Vec<String>>,
    /// Keeps only some rows, as in `as_of=2030-01-31`.
    r#where: Option<Vec<String>>,
    /// A column that has no bearing on the sums. A blank stands for those without a name.
    ignore: Option<Vec<String>>,
    /// Allows exponents and extra places, and rounds each entry once.
    round: Option<Rounding>,
    /// The encoding, such as `windows-1252`.
    encoding: Option<String>,
    /// The sheet of a workbook.
    sheet: Option<String>,
    /// Reverses the sign of some rows, as in `side=Short`.
    negate: Option<Vec<String>>,
    /// Names the other values that this column may have, as in `side=Long`.
    keep_sign: Option<Vec<String>>,
    /// The value that every row must have, as in `currency=USD`.
    constant: Option<Vec<String>>,
    /// The column in which every row must have the night's date.
    date: Option<String>,
    /// The currency's sign or code that amounts may carry.
    symbol: Option<String>,
    /// What becomes of the lines after the table's last row.
    footer: Option<Footer>,
    /// Whether a row that says `Total`, or is the sum of its neighbours, may be a total.
    subtotals: Option<Subtotals>,
    /// Whether two fields such as `1,234` may be one number that lacks its quotes.
    splits: Option<Splits>,
    /// What becomes of a row whose cell the catalogue lacks.
    unknown: Option<Unknown>,
    /// Whether to give back the rows that are set aside.
    rejects: Option<bool>,
    /// How many rows the book must have.
    expect_rows: Option<u64>,
    /// What its net must be.
    expect_net: Option<String>,
    /// What its gross must be.
    expect_gross: Option<String>,
    /// Its date, if that is not the one in the session's name.
    expect_date: Option<String>,
    /// Takes the book although its gross is outside its layout's range. It also goes with JSON.
    unusual: Option<bool>,
    /// The text of its layout, in place of the standing order's. It also goes with JSON.
    layout: Option<String>,
}

pub(crate) type Pairs = Vec<(String, String)>;

/// Describes the header that [`with_header`] reads.
#[derive(IntoParams)]
#[into_params(parameter_in = Header)]
#[expect(dead_code, reason = "it only describes the header")]
pub(crate) struct OptionsHeader {
    /// More options, spelled as in the query. Control totals and a layout belong here, since proxies log a query.
    #[param(rename = "Tidewater-Options")]
    options: Option<String>,
}

/// A query's options, and those that are kept out of it.
pub(crate) fn with_header(mut options: Pairs, headers: &HeaderMap) -> Result<Pairs, Problem> {
    for value in headers.get_all("tidewater-options") {
        let more: Pairs = serde_urlencoded::from_bytes(value.as_bytes())
            .map_err(|_| Problem::invalid("Tidewater-Options is spelled as a query is"))?;
        options.extend(more);
    }
    Ok(options)
}

pub(crate) fn upload(pairs: Pairs, body: Bytes) -> Result<Source, Problem> {
    let mut file = Source::new("the book", body);
    let mut given = BTreeMap::new();
    for (option, value) in &pairs {
        match &**option {
            "file" => file.name.clone_from(value),
            _ => file.reading.set(option, value).map_err(Problem::invalid)?,
        }
        // Only the last would count, so a control total would go unchecked.
        let option = option.replace('_', "-");
        if !Reading::LISTS.contains(&&*option)
            && *given.entry(option.clone()).or_insert(value) != value
        {
            return Err(Problem::invalid(format_args!("`{option}` is given twice")));
        }
    }
    Ok(file)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_option_with_one_value_is_not_given_two() {
        let takes =
            |query| upload(serde_urlencoded::from_str(query).unwrap(), Bytes::new()).is_ok();
        assert!(takes("expect_net=5&expect_net=5&ignore=a&ignore=b&keep_sign=s=a&keep_sign=s=b"));
        assert!(!takes("expect_net=5&expect-net=6") && !takes("decimal=point&decimal=comma"));
    }
}
