//! What a draft must settle of its sample's dates, so that every later night is read alike.

use crate::{
    DateOrder, Reading,
    days::Moment,
    filter::NIGHT,
    sheet::{Sheet, fold},
};
use jiff::civil::Date;
use std::collections::BTreeSet;

/// How many of a column's dates are told apart.
const MAX_DATES: usize = 4096;

/// A filter for the sample's own day would keep that day for ever. So in the column of the book's
/// date it gets the night's, and keeps its time.
pub(super) fn follow_the_night(options: &mut Reading) -> Result<(), String> {
    let is_dated = |name: &String| options.date.as_ref().is_some_and(|it| fold(it) == fold(name));
    let mut filters = options.filters.iter_mut();
    let Some((name, value)) = filters.find(|(name, it)| is_dated(name) && !it.contains(NIGHT))
    else {
        return Ok(());
    };
    let moment = Moment::of(value.trim(), options.date_order).filter(Moment::ends_with_its_time);
    let split = moment.and_then(|it| Some((it.day.known()?.to_string(), it.time)));
    let is_expected = |day: &String| options.expect_date.as_ref().is_none_or(|own| own == day);
    let Some((day, time)) = split.filter(|(day, _)| is_expected(day)) else {
        return Err(format!(
            "--where does not name the sample's day as a layout can follow it; give --where \
             '{name}={NIGHT}' with any time after it, and that day with --expect-date"
        ));
    };
    *value = format!("{NIGHT} {time}").trim_end().into();
    options.expect_date = Some(day);
    Ok(())
}

/// The orders of day and month that fit the columns which are compared with the night. `options`
/// still have [`NIGHT`] in their filters. There are none if those dates need no order.
pub(super) fn fitting_orders(sheets: &[&Sheet], options: &Reading) -> Vec<DateOrder> {
    let night: Option<Date> = options.expect_date.as_ref().and_then(|day| day.parse().ok());
    let mut orders = DateOrder::ALL.to_vec();
    let mut needs_order = false;
    for sheet in sheets {
        let is_nightly = |place: &usize| {
            let is_it = |name: &str| fold(name) == fold(&sheet.fields[*place]);
            options.filters.iter().any(|(name, value)| value.contains(NIGHT) && is_it(name))
        };
        for place in sheet.filters.iter().map(|it| it.place).filter(is_nightly).chain(sheet.dated) {
            let dates = dates_in_each_order(sheet, place);
            needs_order |= !dates.is_empty();
            orders.retain(|order| dates.iter().all(|own| own[*order as usize].is_some()));
            let has_night = |order: &DateOrder| dates.iter().any(|it| it[*order as usize] == night);
            if orders.iter().any(has_night) {
                orders.retain(has_night);
            }
        }
    }
    if needs_order { orders } else { Vec::new() }
}

/// What a column's fields are in each order, for those where that matters.
fn dates_in_each_order(sheet: &Sheet, place: usize) -> BTreeSet<[Option<Date>; 3]> {
    let mut dates = BTreeSet::new();
    let mut rows = sheet.rows();
    while rows.next_record() == Ok(true) && dates.len() < MAX_DATES {
        let moment = |order| Moment::of(rows.at(place), Some(order)).filter(|it| !it.names_month);
        let own = DateOrder::ALL.map(|order| moment(order)?.day.known());
        dates.extend(own.iter().any(|date| *date != own[0]).then_some(own));
    }
    dates
}
