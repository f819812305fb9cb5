//! The options that say what to compute, and how files spell their numbers.

use crate::{
    context::{Context, names, parse_json, word_parser},
    failure::Kind,
};
use anyhow::{Context as _, Result};
use clap::Args;
use std::path::{Path, PathBuf};
use std::slice;
use tidewater_api::{Nights, Problem, Program, TextFile};
use tidewater_base::{MAX_PARTIES, MIN_PARTIES};
use tidewater_program::{
    Allowance, Job, Plan, admit, declarations,
    kept::Period,
    library::{Disclosure, FilerReport, Floor, with_floor, with_keep, with_report},
};
use tidewater_tables::{
    DateOrder, DecimalMark, Footer, Layout, Reading, Rounding, Source, Splits, Subtotals, Unknown,
    check_limits_currency, check_lookalikes, check_program_currency, clearing_with_readers,
    lookalikes, plan_with_readers, public_columns, read_clearing, read_job,
};

/// The clearing job over a catalogue, or any program with its tables.
#[derive(Args)]
#[command(group = clap::ArgGroup::new("job").required(true))]
pub struct JobArgs {
    /// The clearing job's catalogue, with the columns cell,group,limit
    #[arg(long, value_name = "FILE", group = "job")]
    catalogue: Option<PathBuf>,
    /// What the clearing job reveals: alerts, groups or cells [default: groups, unless the standing order has alerts]
    #[arg(long, value_name = "LEVEL", conflicts_with = "program")]
    disclose: Option<Disclosure>,
    /// Give `concentrated` only for a group in which some position is above this amount or, at the level
    /// groups, which t+3 banks hold. With none, it shows on sparse books which groups are held. New terms
    /// with a publisher or over 4,096 groups must give it [default: the series' own, or none]
    #[arg(long, value_name = "AMOUNT", conflicts_with = "program")]
    concentrated_above: Option<Floor>,
    /// The clearing job's filers, who run no node, with the columns filer,key
    #[arg(long, value_name = "FILE", requires = "catalogue")]
    register: Option<PathBuf>,
    /// What the clearing job reports to each counted filer [default: none]
    #[arg(long, value_name = "LEVEL", conflicts_with = "program")]
    #[arg(value_parser = word_parser::<FilerReport>(&["none", "alerts", "public"]))]
    filer_report: Option<FilerReport>,
    /// Who may fetch the result without a node, with the columns reader,key,gets. Each gets public, group-nets or nets
    #[arg(long, value_name = "FILE")]
    readers: Option<PathBuf>,
    /// The currency of the clearing job's limits and books, such as USD. A new series needs one
    #[arg(long, value_name = "CODE")]
    pub currency: Option<String>,
    /// The MiB of stock that the clearing job makes ahead if it is cold [default: 352]
    #[arg(long, value_name = "MIB", requires = "catalogue", conflicts_with = "program", value_parser = window_parser())]
    window: Option<u32>,
    /// Let groups that only look alike, such as acme and Acme, count as two. It is part of the terms
    #[arg(long, conflicts_with = "program")]
    allow_lookalikes: bool,
    /// Keep the cells' nets and the banks' positions as shares for this long, such as 7d. A quorum can then
    /// run any program on them
    // It is off because a bank cannot hold its figures back from those. See `journal/queries.md`.
    #[arg(long, value_name = "TIME", conflicts_with = "program")]
    keep: Option<Period>,
    /// A program to run instead of the clearing job
    #[arg(long, value_name = "FILE", group = "job")]
    program: Option<PathBuf>,
    /// A CSV file with the program's axes, maps or parameters; may be repeated
    #[arg(long = "table", value_name = "FILE", conflicts_with = "catalogue")]
    tables: Vec<PathBuf>,
    /// A kept night that the program reads; may be repeated
    #[arg(long, value_name = "SESSION", requires = "program", conflicts_with = "catalogue")]
    read: Vec<String>,
    /// Read the newest nights of a series, of those with an earlier cut-off
    #[arg(long, value_name = "N", requires = "program", conflicts_with_all = ["catalogue", "read"])]
    read_last: Option<usize>,
    /// That series' prefix [default: the session's own]
    #[arg(long, value_name = "PREFIX", requires = "read_last", conflicts_with_all = ["catalogue", "read"])]
    of: Option<String>,
}

fn window_parser() -> clap::builder::RangedI64ValueParser<u32> {
    let (least, most) = tidewater_program::WINDOW_MIB.into_inner();
    clap::value_parser!(u32).range(i64::from(least)..=i64::from(most))
}

impl JobArgs {
    /// The options that are a series' standing terms, whoever gives its tables.
    pub const TERMS: [&str; 11] = [
        "allow_lookalikes",
        "disclose",
        "concentrated_above",
        "currency",
        "window",
        "readers",
        "filer_report",
        "keep",
        "read",
        "read_last",
        "of",
    ];

    /// Whether any of those is given, but for the currency.
    pub fn has_terms(&self) -> bool {
        self.disclose.is_some()
            || self.concentrated_above.is_some()
            || self.window.is_some()
            || self.allow_lookalikes
            || self.readers.is_some()
            || self.filer_report.is_some()
            || self.keep.is_some()
    }

    /// Whether a catalogue or a program is named.
    pub fn is_given(&self) -> bool {
        self.catalogue.is_some() || self.program.is_some()
    }

    /// The job's files, for the node to read.
    pub fn program(&self, format: &Format) -> Result<Option<Program>> {
        self.is_given().then(|| self.program_for_series(format)).transpose()
    }

    /// The same, where the clearing job may lack its catalogue.
    pub fn program_for_series(&self, format: &Format) -> Result<Program> {
        let send = |path: &PathBuf| anyhow::Ok(TextFile::from(&format.open(path)?));
        let readers = self.readers(format)?.as_ref().map(TextFile::from);
        Ok(match (&self.catalogue, &self.program) {
            (path, None) => {
                let register = self.register(format)?.as_ref().map(TextFile::from);
                Program::Clearing {
                    catalogue: path.as_ref().map(send).transpose()?.unwrap_or_default(),
                    disclose: self.disclose,
                    concentrated_above: self.concentrated_above,
                    register,
                    currency: self.currency.clone(),
                    window_mib: self.window,
                    allow_lookalikes: self.allow_lookalikes,
                    readers,
                    filer_report: self.filer_report.unwrap_or_default(),
                    keep: self.keep,
                }
            }
            (_, Some(_)) if self.currency.is_some() => {
                let cause =
                    "a program names its own currency, in a first line such as `currency USD`";
                return Err(Kind::Invalid.because(cause));
            }
            (_, Some(path)) => Program::Custom {
                source: TextFile::from(&Source::open(path)?),
                tables: self.tables.iter().map(send).collect::<Result<_>>()?,
                readers,
                read: match self.read_last {
                    Some(last) => Some(Nights::Last { last, of: self.of.clone() }),
                    None => (!self.read.is_empty()).then(|| Nights::Named(self.read.clone())),
                },
            },
        })
    }

    /// The options for reading a file are the catalogue's, so few apply to this one.
    fn register(&self, format: &Format) -> Result<Option<Source>> {
        self.register.as_deref().map(|path| format.for_another(None).open(path)).transpose()
    }

    fn readers(&self, format: &Format) -> Result<Option<Source>> {
        self.readers.as_deref().map(|path| format.for_another(None).open(path)).transpose()
    }

    /// Loads the job's files. A pipe gives its content only once.
    pub fn load(&self, format: &Format) -> Result<JobFiles<'_>> {
        let main = match (&self.catalogue, &self.program) {
            (Some(path), _) => format.open(path)?,
            (None, Some(path)) => Source::open(path)?,
            (None, None) => unreachable!("the argument group requires one"),
        };
        let (register, readers) = (self.register(format)?, self.readers(format)?);
        Ok(JobFiles { args: self, main, tables: format.open_all(&self.tables)?, register, readers })
    }

    /// Reads the job's files, and compiles it for these banks. The files of any book give up each `--column` that only
    /// the job's tables have.
    pub fn plan_for(&self, book: &mut [Source], banks: &[String], format: &Format) -> Result<Plan> {
        let mut job = self.load(format)?;
        let (tables, public) = match self.catalogue {
            Some(_) => (slice::from_mut(&mut job.main), public_columns(None)),
            None => (&mut job.tables[..], public_columns(Some(&job.main.text()?))),
        };
        for file in book {
            for (name, column) in file.reading.take_columns(&public) {
                for table in &mut *tables {
                    table.reading.columns.insert(name.clone(), column.clone());
                }
            }
        }
        let plan = job.plan(banks, self.currency.as_deref())?;
        check_lookalikes(plan.declarations(), plan.job(), Vec::new)
            .map_err(|cause| Kind::Invalid.because(cause))?;
        warn_of_lookalikes(&plan);
        Ok(plan)
    }
}

/// The files that [`JobArgs`] name.
pub struct JobFiles<'a> {
    args: &'a JobArgs,
    /// The catalogue, or else the program.
    main: Source,
    tables: Vec<Source>,
    register: Option<Source>,
    readers: Option<Source>,
}

impl JobFiles<'_> {
    /// Reads the job's tables for these banks, and a series in this currency. A program that names readers
    /// is not compiled, as only the banks have their keys.
    pub fn tables(&self, banks: &[String], currency: Option<&str>) -> Result<Job> {
        if self.args.catalogue.is_none() {
            let source = self.main.text()?;
            check_program_currency(&source, currency).map_err(|it| Kind::Invalid.because(it))?;
            check_limits_currency(&source, banks, &self.tables, currency)?;
            if declarations(&source).is_ok_and(|it| !it.readers.is_empty()) {
                return Ok(read_job(&source, banks, &self.tables)?);
            }
        }
        Ok(Job::clone(self.plan(banks, currency)?.job()))
    }

    fn plan(&self, banks: &[String], currency: Option<&str>) -> Result<Plan> {
        let Self { args, main, tables, register, readers } = self;
        let plan = if args.catalogue.is_some() {
            let level = args.disclose.unwrap_or_default();
            let job = read_clearing(main, register.as_ref(), level, currency)?;
            let mut job = with_floor(job, args.concentrated_above)
                .map_err(|cause| Kind::Invalid.because(cause))?;
            job.source = tidewater_program::library::with_window(&job.source, args.window);
            job.source =
                tidewater_program::library::with_lookalikes(&job.source, args.allow_lookalikes);
            let job = with_report(with_keep(job, args.keep), args.filer_report.unwrap_or_default());
            let job = clearing_with_readers(job, readers.as_ref())?;
            // The program is ours, so only the catalogue can be at fault.
            admit(job.into(), banks, Allowance::default())
                .map_err(|error| tidewater_tables::Error::new(&main.name, None, error.cause))?
        } else {
            plan_with_readers(main, banks, tables, readers.as_ref())?
        };
        Ok(plan)
    }
}

/// Points out identifiers that are probably meant to be one.
pub fn warn_of_lookalikes(plan: &Plan) {
    for warning in lookalikes(plan) {
        eprintln!("warning: {warning}");
    }
}

/// The heading of those options in a command's help.
pub const READING: &str = "Reading a file";

/// How a command reads its files.
#[derive(Args, Default)]
pub struct Format {
    /// Take a column from another, as in amount=AmountUSD; cell=A+B joins two with /, and
    /// amount=Debit-Credit subtracts
    #[arg(long, value_name = "NAME=COLUMN", help_heading = READING)]
    column: Vec<String>,
    /// Keep only the rows with this value, as in as_of=2030-01-31
    #[arg(long, value_name = "COLUMN=VALUE", help_heading = READING)]
    r#where: Vec<String>,
    /// Say that this column has no bearing on the sums; '' names one without a name
    #[arg(long, value_name = "COLUMN", help_heading = READING)]
    ignore: Vec<String>,
    /// Allow exponents and extra places, and round each entry: half_even, half_up, floor or ceiling
    #[arg(long, value_name = "WAY", help_heading = READING)]
    round: Option<Rounding>,
    /// The decimal mark, point or comma. Needed only where the numbers do not show it
    #[arg(long, value_name = "MARK", help_heading = READING)]
    decimal: Option<DecimalMark>,
    /// The order of day, month and year in a date such as 01/02/2030: dmy, mdy or ymd
    #[arg(long, value_name = "ORDER", help_heading = READING)]
    date_order: Option<DateOrder>,
    /// The encoding, such as windows-1252 [default: UTF-8, or what a byte-order mark says]
    #[arg(long, value_name = "NAME", help_heading = READING)]
    encoding: Option<String>,
    /// The sheet of a workbook, if several have the columns
    #[arg(long, value_name = "NAME", help_heading = READING)]
    sheet: Option<String>,
    /// The currency's sign or code that amounts may carry, such as '$'
    #[arg(long, value_name = "SIGN", help_heading = READING)]
    symbol: Option<String>,
    /// What becomes of the lines after the table's last row: refuse or skip [default: refuse]
    #[arg(long, value_name = "WAY", help_heading = READING)]
    footer: Option<Footer>,
    /// With none, a row that says Total or All, or is the sum of its neighbours, is a row like any
    /// other [default: refuse]
    #[arg(long, value_name = "WAY", help_heading = READING)]
    subtotals: Option<Subtotals>,
    /// With none, two fields such as 1,234 are never one number without its quotes [default: refuse]
    #[arg(long, value_name = "WAY", help_heading = READING)]
    splits: Option<Splits>,
}

impl Format {
    /// For another file than the one that these options describe. The ways out of a refusal hold for
    /// all files.
    fn for_another(&self, sheet: Option<String>) -> Self {
        let Self { footer, subtotals, splits, .. } = *self;
        Self { sheet, ignore: self.ignore.clone(), footer, subtotals, splits, ..Self::default() }
    }

    fn reading(&self) -> Result<Reading> {
        let reading = Reading {
            decimal: self.decimal,
            date_order: self.date_order,
            ignore: self.ignore.clone(),
            round: self.round,
            encoding: self.encoding.clone(),
            sheet: self.sheet.clone(),
            symbol: self.symbol.clone(),
            footer: self.footer,
            subtotals: self.subtotals,
            splits: self.splits,
            ..Reading::default()
        };
        with_pairs(reading, &[("column", &self.column), ("where", &self.r#where)])
    }

    /// Loads a file.
    pub fn open(&self, path: &Path) -> Result<Source> {
        Ok(Source { reading: self.reading()?, ..Source::open(path)? })
    }

    /// Loads files.
    pub fn open_all(&self, paths: &[PathBuf]) -> Result<Vec<Source>> {
        paths.iter().map(|path| self.open(path)).collect()
    }
}

fn with_pairs(mut reading: Reading, options: &[(&str, &Vec<String>)]) -> Result<Reading> {
    for (option, values) in options {
        for value in *values {
            reading.set(option, value).map_err(|cause| Kind::Invalid.because(cause))?;
        }
    }
    Ok(reading)
}

/// Loads a layout's file, and refuses a faulty one.
pub fn open_layout(path: &Path) -> Result<Layout> {
    Ok(Layout::read(&Source::open(path)?)?)
}

/// How a command reads a book.
#[derive(Args)]
pub struct BookFormat {
    #[command(flatten)]
    format: Format,
    /// Take these options, and the book's currency and size, from a file that `layout new` made
    #[arg(long, value_name = "FILE", help_heading = READING)]
    layout: Option<PathBuf>,
    /// Reverse the sign of the rows with this value, as in side=Short; may be repeated
    #[arg(long, value_name = "COLUMN=VALUE", help_heading = READING)]
    negate: Vec<String>,
    /// Name another value that this column may have, as in side=Long; may be repeated
    #[arg(long, value_name = "COLUMN=VALUE", help_heading = READING)]
    keep_sign: Vec<String>,
    /// Refuse the book unless every row has this value, as in currency=USD
    #[arg(long, value_name = "COLUMN=VALUE", help_heading = READING)]
    constant: Vec<String>,
    /// Refuse the book unless every row has the night's date in this column
    #[arg(long, value_name = "COLUMN", help_heading = READING)]
    date: Option<String>,
    /// What becomes of a row whose cell the catalogue lacks: refuse or set-aside [default: refuse]
    #[arg(long, value_name = "WAY", help_heading = READING)]
    unknown: Option<Unknown>,
    /// Refuse the book unless it has this many rows
    #[arg(long, value_name = "N", help_heading = READING)]
    expect_rows: Option<u64>,
    /// Refuse the book unless its amounts add up to this
    #[arg(long, value_name = "X", allow_negative_numbers = true, help_heading = READING)]
    #[arg(env = "TIDEWATER_EXPECT_NET", hide_env_values = true)]
    expect_net: Option<String>,
    /// Refuse the book unless the sizes of its cells add up to this
    #[arg(long, value_name = "X", help_heading = READING)]
    #[arg(env = "TIDEWATER_EXPECT_GROSS", hide_env_values = true)]
    expect_gross: Option<String>,
    /// The book's date, if it is not the one in the session's name
    #[arg(long, value_name = "DATE", help_heading = READING)]
    expect_date: Option<String>,
    /// Take the book although its gross is outside its layout's range
    #[arg(long, help_heading = READING)]
    unusual: bool,
    /// Each file is a list of the API's files, with their own options. Python sends its frames so
    #[arg(long, hide = true)]
    json_files: bool,
}

impl BookFormat {
    /// How to read the job's files beside the book, with this sheet of their workbook.
    pub fn for_job(&self, sheet: Option<String>) -> Format {
        self.format.for_another(sheet)
    }

    /// Whether the command names a layout.
    pub fn has_layout(&self) -> bool {
        self.layout.is_some()
    }

    /// Loads a book's files. No result's file takes their place from then on.
    pub fn open_all(&self, paths: &[PathBuf]) -> Result<Vec<Source>> {
        self.load(paths).inspect(|files| crate::own_books::note(files))
    }

    fn load(&self, paths: &[PathBuf]) -> Result<Vec<Source>> {
        if self.json_files {
            let list = |path: &PathBuf| parse_json::<Vec<TextFile>>(&Source::open(path)?, "a book");
            let files = paths.iter().map(list).collect::<Result<Vec<_>>>()?.into_iter().flatten();
            let invalid = |it: Problem| Kind::Invalid.because(it.message);
            return files.map(|file| file.try_into().map_err(invalid)).collect();
        }
        let reading = Reading {
            layout: self.layout.as_deref().map(open_layout).transpose()?.map(|it| it.to_string()),
            date: self.date.clone(),
            unknown: self.unknown,
            expect_rows: self.expect_rows,
            expect_net: self.expect_net.clone(),
            expect_gross: self.expect_gross.clone(),
            expect_date: self.expect_date.clone(),
            unusual: self.unusual,
            ..self.format.reading()?
        };
        let pairs = [
            ("negate", &self.negate),
            ("keep-sign", &self.keep_sign),
            ("constant", &self.constant),
        ];
        let reading = with_pairs(reading, &pairs)?;
        paths
            .iter()
            .map(|path| Ok(Source { reading: reading.clone(), ..Source::open(path)? }))
            .collect()
    }
}

/// The banks that an offline command compiles for.
#[derive(Args)]
pub struct Members {
    /// Compile for this many banks, named bank-000 and so on [default: the roster's, or else 4]
    #[arg(long, value_name = "N")]
    #[arg(value_parser = clap::value_parser!(u16).range(MIN_PARTIES as i64..=MAX_PARTIES as i64))]
    banks: Option<u16>,
}

impl Members {
    /// The members' names.
    pub fn names(&self, context: &Context) -> Result<Vec<String>> {
        let folder = context.folder();
        let path = folder.roster_path();
        let unreadable = || format!("cannot read {}", path.display());
        if self.banks.is_none() && path.try_exists().with_context(unreadable)? {
            return Ok(names(&folder.roster()?));
        }
        Ok(tidewater_tables::bank_names(self.banks.map_or(MIN_PARTIES, usize::from)))
    }
}
