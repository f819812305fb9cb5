//! Reads a bank's secret figures.

use crate::{
    Controls, Error, KeyList, Labels, Layout, Rejects, Salt, Source, Totals,
    control::Control,
    currency::{check_known, check_symbol},
    decimal::is_number,
    entries::{Demands, Entries, Read},
    filter::set_date,
    is_clearing,
    job::{columns, map_columns},
    keys::Keys,
    layout::{Seen, Shape},
    roles::{all_of, check_roles},
    rows::{Fit, Rows, check_cut, check_split, ends_in_quotes},
    secret::{Cleaning, Listing, Notes},
    sheet::outside::{amount_above, check_above, check_unread, is_set_apart},
    sheet::{Sheet, Text, check_filters, decode_for, find, find_all, folder_columns},
    words::{is_faulty_amount, is_name},
};
use std::{ptr, slice};
use tidewater_base::Digest;
use tidewater_program::{InputDeclaration, Plan};

/// A bank's input to a program, within all the program's bounds.
#[derive(Default)]
pub struct Book {
    /// Every input array, flat and in the order of the declarations.
    pub figures: Vec<i128>,
    /// The control totals of each input.
    pub totals: Vec<Totals>,
    /// The rows that were set aside, if the options ask for them.
    pub rejects: Option<Rejects>,
    /// What each table with rows has shown of its shape.
    pub seen: Vec<Seen>,
    /// The book's keys, if the program has a secret axis. Their numbers end the figures.
    pub keys: Option<KeyList>,
}

/// What a book is read for.
#[derive(Clone, Copy, Default)]
pub struct Occasion<'a> {
    /// The session's name, which may have the night's date.
    pub session: Option<&'a str>,
    /// The fingerprint of its roster. The numbers of secret keys depend on both.
    pub roster: Digest,
    /// How its secret keys are cleaned.
    pub cleaning: Cleaning,
    /// The layout of a book whose files name none.
    pub layout: Option<&'a Layout>,
    /// Whether the book was filed earlier, and is only to be compared with its receipt.
    pub was_filed: bool,
}

/// As [`read_book_for`], where no session is known.
pub fn read_book(plan: &Plan, banks: &[String], files: &[Source]) -> Result<Book, Error> {
    read_book_for(plan, banks, files.to_vec(), Occasion::default())
}

/// Reads and checks a bank's input, or a filer's. Rows for one entry add up, and a missing entry is zero.
///
/// Each input is found by its columns, in every file that has them. `banks` are the members'
/// names, which label the axis `peer`.
pub fn read_book_for(
    plan: &Plan,
    banks: &[String],
    mut files: Vec<Source>,
    occasion: Occasion,
) -> Result<Book, Error> {
    if let Some(file) = files.first().filter(|_| plan.declarations().is_query()) {
        return Err(file.error("this session only reads kept nights, and takes no book"));
    }
    let mut layouts = Vec::new();
    let mut currency = plan.declarations().currency.clone();
    for file in &mut files {
        let own = file.reading.layout.take().map(|text| Layout::parse("the layout", &text));
        let mut layout = own.transpose()?.or_else(|| occasion.layout.cloned());
        if let Some(layout) = &mut layout {
            layout.check_terms(plan.declarations()).map_err(|cause| file.error(cause))?;
            layout.apply(&mut file.reading);
        }
        let own = layout.as_ref().and_then(|layout| layout.currency.as_ref());
        if own.is_some_and(|own| currency.get_or_insert_with(|| own.clone()) != own) {
            return Err(file.error("is in another currency than an earlier file, by its layout"));
        }
        set_date(file, occasion.session)?;
        let is_undated = file.reading.date.is_some() && file.reading.expect_date.is_none();
        if is_undated && occasion.session.is_some() && !occasion.was_filed {
            return Err(file.error(
                "must have the night's date, and the session's name does not give one; give \
                 --expect-date",
            ));
        }
        layouts.push(layout.filter(|_| !occasion.was_filed));
    }
    let currency = currency.as_deref().filter(|_| !occasion.was_filed);
    for file in &files {
        check_symbol(&file.reading, currency).map_err(|cause| file.error(cause))?;
    }
    let has_net = files.iter().any(|file| file.reading.expect_net.is_some());
    let demands = Demands { currency, has_net, was_filed: occasion.was_filed };
    let salt = Salt::new(occasion.roster, occasion.session.unwrap_or_default());
    read(plan, banks, &files, &layouts, demands, (&salt, occasion.cleaning))
}

/// Decodes a book's files, and takes any control totals off their ends.
pub(crate) fn decode_book<'a>(plan: &Plan, files: &'a [Source]) -> Result<Vec<Text<'a>>, Error> {
    let inputs = inputs_as_filed(plan);
    let tables: Vec<_> = inputs.iter().map(|input| columns(&input.array)).collect();
    let mut texts = decode_for(plan.declarations(), files, &tables.concat())?;
    for text in &mut texts {
        text.take_control(&tables)?;
        text.take_folders(&tables.concat())?;
    }
    Ok(texts)
}

/// Each input's tables.
pub(crate) fn find_inputs<'a>(
    plan: &Plan,
    texts: &'a [Text],
) -> Result<Vec<Vec<Sheet<'a>>>, Error> {
    inputs_as_filed(plan).iter().map(|input| find_all(texts, &columns(&input.array))).collect()
}

/// `layouts` has each file's, which its options have taken in.
fn read(
    plan: &Plan,
    banks: &[String],
    files: &[Source],
    layouts: &[Option<Layout>],
    demands: Demands,
    numbering: (&Salt, Cleaning),
) -> Result<Book, Error> {
    let labels = Labels { job: plan.job(), declared: plan.declarations(), banks };
    let inputs = &inputs_as_filed(plan);
    let headers: Vec<_> = inputs.iter().map(|input| columns(&input.array)).collect();
    let mut texts = decode_book(plan, files)?;
    excuse_outer_columns(&mut texts, files, layouts, demands.was_filed);
    let parts = find_inputs(plan, &texts)?;
    check_options(&parts)?;
    let is_read = |text: &Text| parts.iter().flatten().any(|sheet| ptr::eq(text, sheet.text));
    let unread: Vec<_> = texts.iter().filter(|text| !is_read(text)).collect();
    let declared = plan.declarations();
    let public_places = |text: &Text| -> Vec<_> {
        let maps = declared.maps.iter().map(|map| text.places_of(&map_columns(map, declared)));
        let params = declared.params.iter().map(|param| text.places_of(&columns(param)));
        maps.chain(params).flatten().collect()
    };
    check_files(files, &parts, &headers)?;
    let list = |axis| Listing::read(axis, numbering, (inputs, &parts), demands.was_filed);
    let listing = declared.secret_axis().map(list).transpose()?;
    let secret = declared.secret_axis().zip(listing.as_ref());
    let listed = secret.map(|(axis, listing)| (axis.name, listing));
    let keys_of = |axes| Keys::of_input(axes, &labels).with_secret(listed);
    let keys = Vec::from_iter(inputs.iter().map(|input| keys_of(&input.array.axes)));
    let tables =
        || keys.iter().zip(&parts).flat_map(|(keys, own)| own.iter().map(move |it| (keys, it)));
    all_of(tables().map(|(keys, sheet)| {
        let beside = parts.iter().flatten().filter(|own| ptr::eq(own.text, sheet.text));
        let mut read = public_places(sheet.text);
        read.extend(beside.flat_map(Sheet::used_places));
        check_roles(sheet, &read, Some(&|label| keys.fit(label)))
    }))?;
    for (file, layout) in files.iter().zip(layouts) {
        let mut own = parts.iter().flatten().filter(|sheet| ptr::eq(sheet.text.source, file));
        layout.iter().try_for_each(|it| own.try_for_each(|sheet| check_end(it, sheet.text)))?;
    }

    let unpinned = Shape::default();
    let is_stated = demands.has_net || files.iter().any(|file| file.reading.expect_rows.is_some());
    let wants_rejects = files.iter().any(|file| file.reading.rejects);
    let rejects = wants_rejects.then(|| Rejects::new(inputs));
    let mut book = Book { rejects, ..Book::default() };
    book.figures.reserve_exact(plan.input_len());
    for ((input, sheets), keys) in inputs.iter().zip(&parts).zip(&keys) {
        let start = book.figures.len();
        book.figures.resize(start + keys.len(), 0);
        let mut entries = Entries::new(input, keys, sheets, demands, &mut book.figures[start..]);
        let mut unread_sheets = Vec::new();
        let mut passed_over = 0;
        let axes = input.array.axes.len();
        for (part, sheet) in sheets.iter().enumerate() {
            passed_over += check_above(sheet, |rows| may_be_entry(rows, keys, axes))?;
            let own = files.iter().position(|file| ptr::eq(file, sheet.text.source));
            let layout = own.and_then(|at| layouts[at].as_ref());
            let shape = layout.map_or(&unpinned, |layout| &layout.shape);
            let mut read = entries.add(part, shape, &mut book.rejects)?;
            let notes = (sheet.secret.is_some() && !demands.was_filed)
                .then(|| Notes::new((sheet, keys, &read), shape.note_lines(), is_stated));
            for other in unread.iter().filter(|other| ptr::eq(other.source, sheet.text.source)) {
                // The job's own tables have labels and numbers too, but only in their own columns.
                let public = public_places(other);
                let has_amount = |rows: &Rows| rows.amounts().any(|at| !public.contains(&at));
                let goes_on = |rows: &Rows| {
                    (axes > 0 && has_amount(rows) && is_entry(rows, keys, axes))
                        || is_faulty_entry(rows, keys, axes)
                };
                // Its own header may have the key's columns in other places.
                let key = &columns(&input.array)[..axes];
                if let Ok(own) = find(slice::from_ref(*other), key) {
                    let is_key = |at| own.places.iter().flatten().any(|place| *place == at);
                    let is_amount = |at| !public.contains(&at) && !is_key(at);
                    check_unread(&own, other, |rows| {
                        axes > 0 && keys.fit_of_row(rows) > Fit::No && rows.amounts().any(is_amount)
                    })?;
                }
                if check_unread(sheet, other, goes_on)? {
                    unread_sheets.extend(other.sheet.clone());
                }
                notes.iter().try_for_each(|notes| notes.check_sheet(other, has_amount))?;
            }
            unread_sheets.extend_from_slice(&sheet.text.hidden);
            if let Some(code) = demands.currency.filter(|_| layout.is_none()) {
                check_known(sheet, &input.array.name, read.seen.open_marks(), code)?;
            }
            if let Some((notes, listing)) = notes.zip(listing.as_ref()) {
                notes.check_titles(demands.vouches_for(sheet))?;
                read.seen.note_lines = notes.into_found();
                read.seen.key_digits.clone_from(&listing.digits);
            }
            // A nil return may be a bare header.
            if read.rows > 0 {
                shape.check(sheet, &read.seen, demands.vouches_for(sheet))?;
            }
            if !demands.vouches_for(sheet) {
                let beside = parts.iter().flatten().filter(|own| ptr::eq(own.text, sheet.text));
                let needed: Vec<_> = beside.flat_map(|own| own.places.concat()).collect();
                check_split(sheet, &needed, &public_places(sheet.text), shape.code_digits())?;
                check_cut(sheet)?;
                check_above(sheet, |rows| may_be_whole_entry(rows, keys, &read))?;
            }
            if read.rows == 0 {
                check_nil_return(sheet, keys, read.notices)?;
                // A blank row of a longer table is a gap, but this one would be all there is.
                let below = sheet.text.content[sheet.header.end..].trim_start();
                let is_stated = sheet.text.control.is_some() || sheet.reading().has_totals();
                if axes == 0 && !below.is_empty() && !is_stated && !demands.was_filed {
                    let name = &input.array.name;
                    let cause = format!("the {name} is blank; write 0 if that is meant");
                    return Err(sheet.text.error(sheet.text.content.len() - below.len(), cause));
                }
            }
            passed_over += read.notices;
            book.seen.extend((read.rows > 0).then_some(read.seen));
        }
        let (totals, [read, aside]) = entries.finish()?;
        let unmatched = secret.filter(|_| aside.rows > 0);
        let warnings = unmatched.map_or(Vec::new(), |(axis, it)| it.warnings(axis, input, sheets));
        book.totals.push(Totals { unread_sheets, passed_over, warnings, ..totals });
        let refuse = |cause| Error::in_all(&texts, cause);
        // The options' totals are those of the whole book, whichever of its files gives them.
        for file in files.iter().filter(|file| file.reading.has_totals()) {
            if inputs.len() > 1 {
                return Err(refuse(
                    "--expect-rows, -net and -gross need a program with one input".into(),
                ));
            }
            let control = Control::of(&file.reading);
            control.check(read, aside, input.array.scale, "--expect-").map_err(refuse)?;
        }
        // Those totals have been met, so a book that they say is empty is a nil return.
        let is_stated =
            |sheet: &Sheet| sheet.text.control.is_some() || sheet.reading().expect_rows.is_some();
        let is_nil = read.rows == 0 && sheets.iter().all(is_stated);
        if !is_nil && !files.iter().any(|file| file.reading.unusual) {
            let ways = [read.gross, read.gross + aside.gross];
            layouts
                .iter()
                .flatten()
                .try_for_each(|it| it.check_gross(plan, input, &ways))
                .map_err(refuse)?;
        }
    }
    drop(keys);
    book.keys = listing.map(|listing| listing.list);
    book.figures.extend(book.keys.iter().flat_map(KeyList::figures));
    plan.check_figures(&book.figures).map_err(|error| {
        Error::in_all(&texts, format!("{} (line {} of the program)", error.cause, error.line))
    })?;
    Ok(book)
}

/// A layout of version 0.5 gives no role to a folder around the whole book, such as `date=2030-01-31`,
/// and its job must keep running. No folder needs one in a book that was filed.
fn excuse_outer_columns(
    texts: &mut [Text],
    files: &[Source],
    layouts: &[Option<Layout>],
    was_filed: bool,
) {
    let mut shared = files.first().map_or(Vec::new(), |file| folder_columns(&file.name));
    for file in files {
        let own = folder_columns(&file.name);
        shared.retain(|column| own.contains(column));
    }
    let is_old = layouts.iter().all(|own| own.as_ref().is_some_and(|own| !own.shape.is_pinned()));
    let is_excused =
        |name: &String| was_filed || (is_old && shared.iter().any(|(own, _)| own == name));
    texts.iter_mut().for_each(|text| text.outer_columns.retain(|name| !is_excused(name)));
}

/// Refuses a file that may be cut short, by what its layout says of its end.
fn check_end(layout: &Layout, text: &Text) -> Result<(), Error> {
    let cause = match layout.totals {
        _ if layout.final_newline && !text.is_whole => {
            "ends in mid-line, so it may be cut short; export it again. If such files have no last \
             line end, put `final-newline = false` in the layout"
        }
        Controls::LastLine if text.control.is_none() => {
            "lacks the last line with its control totals, such as rows=3,net=1227.50, so it may be \
             cut short"
        }
        Controls::Options if !text.source.reading.has_totals() => {
            "needs control totals, by its layout; give --expect-rows, --expect-net or --expect-gross"
        }
        _ => return Ok(()),
    };
    Err(text.refusal(cause))
}

/// In the clearing job a filer's book has the same columns as a bank's.
fn inputs_as_filed(plan: &Plan) -> Vec<InputDeclaration> {
    let mut inputs = plan.inputs().to_vec();
    let declared = plan.declarations();
    if let [input] = &mut inputs[..]
        && is_clearing(declared)
    {
        input.array.name.clone_from(&declared.inputs[0].array.name);
    }
    inputs
}

/// An option that names a column must apply to all of an input's files, or else to another input.
fn check_options(parts: &[Vec<Sheet>]) -> Result<(), Error> {
    let all: Vec<_> = parts.iter().flatten().collect();
    check_filters(&all)?;
    for sheets in parts {
        for sheet in sheets {
            let is_partial = |name: &str| !sheet.has(name) && sheets.iter().any(|s| s.has(name));
            let mut named = sheet.reading().named_columns();
            if let Some((option, name)) = named.find(|(_, name)| is_partial(name)) {
                return Err(sheet.lacks(option, name));
            }
        }
    }
    Ok(())
}

/// Refuses a file that would be left out.
fn check_files(files: &[Source], parts: &[Vec<Sheet>], headers: &[Vec<&str>]) -> Result<(), Error> {
    let is_read = |file: &Source| parts.iter().flatten().any(|own| ptr::eq(file, own.text.source));
    let Some(file) = files.iter().find(|file| !is_read(file)) else { return Ok(()) };
    let headers: Vec<_> = headers.iter().map(|header| header.join(",")).collect();
    let wanted = headers.join("` or `");
    Err(file.error(format!("would be left out: it has no header with `{wanted}`")))
}

/// A table without rows files zeros, so its header must be no more than a header. A file that has
/// lost its line ends has all its rows there, and `capital,1200.50` its only one.
fn check_nil_return(sheet: &Sheet, keys: &Keys, notices: u64) -> Result<(), Error> {
    let is_name = |field: &str| {
        let is_label = !field.is_empty() && keys.fit(field).is_label();
        !is_label && !field.contains(char::is_control) && is_name(field)
    };
    let is_used = |place| sheet.used_places().any(|used| used == place);
    let mut others = sheet.fields.iter().enumerate().filter(|(place, _)| !is_used(*place));
    let line = &sheet.text.content[sheet.header.clone()];
    let cause = if !others.all(|(_, field)| is_name(field)) {
        "this line has the columns' names beside what may be data, and no rows follow; put each \
         row on a line of its own below the names (curl keeps line ends with --data-binary), or \
         for a nil return leave out the other columns"
    } else if ends_in_quotes(line, sheet.separator) {
        "a quote opens here and is not closed; the file may be cut short"
    } else if notices > 0 {
        "this header has only a notice below it, which may say that the export failed; for a nil \
         return, remove that"
    } else {
        return Ok(());
    };
    Err(sheet.text.error(sheet.header.start, cause))
}

/// Whether a row has one of the job's labels and a number, whichever columns they are in.
fn is_entry(rows: &Rows, keys: &Keys, column: usize) -> bool {
    (keys.names_a_label(rows) && rows.has_number())
        || (rows.fills_the_header()
            && rows.is_amount(rows.sheet.places[column][0])
            && keys.find(rows).is_some())
}

/// Whether a row has its labels in their places, and an amount that would be refused.
fn is_faulty_entry(rows: &Rows, keys: &Keys, column: usize) -> bool {
    column > 0
        && rows.fills_the_header()
        && is_faulty_amount(rows.field(column))
        && (0..column).all(|at| keys.fit(rows.field(at)).is_label())
}

/// Tells `new/fx,900.00` from an export's detail, such as `Rows,2`.
fn may_be_entry(rows: &Rows, keys: &Keys, column: usize) -> bool {
    let amount = &*rows.number_at(rows.sheet.places[column][0]);
    is_entry(rows, keys, column)
        || is_faulty_entry(rows, keys, column)
        || (rows.fills_the_header() && is_number(amount) && amount.contains(['.', ',']))
}

/// Tells `new/fx,900` from a detail that adjoins the header: a date, or the count of the table's rows.
/// What may be a secret key is left to [`Notes`].
fn may_be_whole_entry(rows: &Rows, keys: &Keys, read: &Read) -> bool {
    amount_above(rows).is_some_and(|amount| match keys.fit_of_row(rows) {
        Fit::No => amount.parse() != Ok(read.rows) && !is_set_apart(rows),
        Fit::Word | Fit::Maybe => false,
        Fit::Alike | Fit::Listed => !read.is_counted_by(rows),
    })
}
