//! The clearing job, on books from a folder or from the generator.

use super::{Book, Contribution, Query, Tables, Workload, plan_for};
use crate::{
    args::QueryArgs,
    bank_name,
    board::file_digest,
    cleartext::{Catalogue, guarded, to_csv},
    filers::{self, Conduct},
    generate::Generator,
};
use anyhow::{Context, Error, Result};
use rayon::prelude::*;
use std::path::{Path, PathBuf};
use tidewater_base::{Committee, Party};
use tidewater_program::{
    Filer, Job, Plan, Reader, ReaderKey, Status,
    kept::Period,
    library::{Disclosure, Floor, Gets, with_filers, with_floor, with_keep, with_readers},
    limits::MAX_KEEP_DAYS,
};
use tidewater_tables::{InputFolder, Source, by_group, read_catalogue};

pub(crate) struct Clearing {
    plan: Plan,
    level: Disclosure,
    floor: Floor,
    catalogue: Source,
    books: Books,
    query: Option<Query>,
}

enum Books {
    Folder(PathBuf, InputFolder),
    Generated(Generator),
}

impl Clearing {
    pub fn open(dir: &Path, level: Disclosure) -> Result<Self> {
        let folder = InputFolder::open(dir)?;
        Self::new(
            Source::open(&dir.join("catalogue.csv"))?,
            folder.banks,
            Books::Folder(dir.to_owned(), folder),
            level,
        )
    }

    pub fn generated(generator: Generator, level: Disclosure) -> Result<Self> {
        let catalogue = Source::new("catalogue.csv", generator.catalogue());
        Self::new(catalogue, generator.banks(), Books::Generated(generator), level)
    }

    fn new(catalogue: Source, banks: usize, books: Books, level: Disclosure) -> Result<Self> {
        let names = match &books {
            Books::Folder(_, folder) => folder.filers()?,
            Books::Generated(generator) => generator.filers(),
        };
        let filer = |name: String| Filer { key: filers::secrets(&name).public_key(), name };
        let register = Vec::from_iter(names.into_iter().map(filer));
        let mut job = read_catalogue(&catalogue, level)?;
        if !register.is_empty() {
            job = with_filers(job, level, &register);
        }
        let plan = plan_for(job, banks);
        Ok(Self {
            plan: plan.with_context(|| catalogue.name.clone())?,
            level,
            floor: Floor::None,
            catalogue,
            books,
            query: None,
        })
    }

    /// The same with any floor under `concentrated`.
    pub fn with_floor(mut self, floor: Option<Floor>) -> Result<Self> {
        if let Some(given) = floor {
            let job = with_floor(Job::clone(self.plan.job()), floor).map_err(Error::msg)?;
            (self.plan, self.floor) = (plan_for(job, self.plan.banks())?, given);
        }
        Ok(self)
    }

    /// The same with a reader of the exact nets, if it is to have one.
    pub fn read_by(mut self, has_reader: bool) -> Result<Self> {
        if has_reader {
            let name = "supervisor".to_owned();
            let reader = Reader { key: ReaderKey::of(&filers::secrets(&name)), name };
            let job = with_readers(Job::clone(self.plan.job()), &[(reader, Gets::Nets)]);
            self.plan = plan_for(job, self.plan.banks())?;
        }
        Ok(self)
    }

    /// The same with the keeping and the query that the arguments ask for.
    pub fn kept_for(mut self, args: &QueryArgs, nights: usize) -> Result<Self> {
        if args.keep || args.query.is_some() || args.stress.is_some() {
            let job = with_keep(Job::clone(self.plan.job()), Period::new(MAX_KEEP_DAYS * 86_400));
            self.plan = plan_for(job, self.plan.banks())?;
            self.query = Query::new(args, &self.plan, nights, &self.catalogue)?;
        }
        Ok(self)
    }

    /// A bank's draft, if it has one, and its book.
    fn files(&self, bank: Party) -> Result<Vec<Source>> {
        let name = format!("{}.csv", bank_name(bank));
        match &self.books {
            Books::Generated(generator) => Ok(vec![Source::new(name, generator.book(bank))]),
            Books::Folder(dir, _) => {
                let draft = Some(dir.join("drafts").join(&name)).filter(|draft| draft.exists());
                draft
                    .into_iter()
                    .chain([dir.join(name)])
                    .map(|path| Ok(Source::open(&path)?))
                    .collect()
            }
        }
    }
}

impl Workload for Clearing {
    fn plan(&self) -> &Plan {
        &self.plan
    }

    fn query(&self) -> Option<&Query> {
        self.query.as_ref()
    }

    fn has_files(&self) -> bool {
        matches!(self.books, Books::Folder(..))
    }

    fn books(&self, bank: Party, _: usize) -> Result<Vec<Book>> {
        Ok(self.files(bank)?.into_iter().map(|file| Book::Files(vec![file])).collect())
    }

    fn filers_books(&self, seat: usize) -> Result<Vec<Source>> {
        let name = &self.plan.register()[seat].name;
        let (draft, book) = match &self.books {
            Books::Folder(dir, folder) => {
                let draft = dir.join(format!("filers/drafts/{name}.csv"));
                (
                    draft.exists().then(|| Source::open(&draft)).transpose()?,
                    folder.filers_book(name)?,
                )
            }
            Books::Generated(generator) => {
                let draft = generator.filers_draft(seat).map(|text| Source::new(name, text));
                (draft, Source::new(name, generator.filers_book(seat)))
            }
        };
        Ok(draft.into_iter().chain([book]).collect())
    }

    fn rush(&self) -> Option<std::time::Duration> {
        match &self.books {
            Books::Folder(..) => None,
            Books::Generated(generator) => generator.rush,
        }
    }

    fn conduct(&self, seat: usize) -> Conduct {
        match &self.books {
            Books::Folder(..) => Conduct::default(),
            Books::Generated(generator) => generator.conduct(seat),
        }
    }

    /// Made-up books are summed from the figures that their text was written from.
    /// Plain CSV goes through the lab's own reader. Only a file in another dialect, such as one with
    /// decimal commas, is read by the nodes' reader before the lab's own arithmetic takes over.
    fn expected(&self, _: usize, parts: &[Contribution], filers: &[Status]) -> Result<Vec<Tables>> {
        let mut catalogue =
            Catalogue::parse(&self.catalogue.bytes).unwrap_or_else(|_| as_read(self.plan.job()));
        catalogue.floor = self.floor;
        let figures = |bank, book| {
            if let Books::Generated(generator) = &self.books {
                return Ok(generator.figures(bank));
            }
            let file = self.files(bank)?.swap_remove(book);
            catalogue.figures(&file.bytes).or_else(|_| Book::Files(vec![file]).figures(&self.plan))
        };
        let books = parts.par_iter().enumerate().filter_map(|(bank, part)| match part {
            Contribution::Counted(book) => Some(figures(bank, *book)),
            Contribution::Absent => None,
        });
        let filed = |seat| {
            if let Books::Generated(generator) = &self.books {
                return Ok(generator.filers_figures(seat));
            }
            let file = self.filers_books(seat)?.pop().expect("each filer has a book");
            let theirs = self.plan.for_filers();
            let as_read =
                |_| Book::Files(vec![file.clone()]).figures(&theirs.context("no filers")?);
            catalogue.figures(&file.bytes).or_else(as_read)
        };
        let counted =
            (0..filers.len()).into_par_iter().filter(|seat| filers[*seat] == Status::Counted);
        if let Some(query) = &self.query {
            let (group_of, groups) =
                (&self.plan.job().maps["group_of"], self.plan.job().axes["group"].len());
            let add =
                |a: Vec<i128>, b: Vec<i128>| Ok(a.iter().zip(b).map(|(a, b)| a + b).collect());
            let all = books.clone().chain(counted.clone().map(filed));
            let nets = all.try_reduce(|| vec![0; group_of.len()], add)?;
            let position = |(bank, part): (_, &_)| match part {
                Contribution::Counted(book) => {
                    Ok(by_group(groups, group_of, &figures(bank, *book)?))
                }
                Contribution::Absent => Ok(vec![0; groups]),
            };
            let positions: Vec<_> =
                parts.par_iter().enumerate().map(position).collect::<Result<_>>()?;
            query
                .keep(parts.iter().map(|it| it.status()).collect(), &[nets, positions.concat()])?;
        }
        let [cells, groups] = catalogue.results(
            books,
            counted.map(filed),
            self.level,
            Committee { n: parts.len() }.t(),
        )?;
        let statuses = parts
            .iter()
            .enumerate()
            .map(|(bank, part)| [bank_name(bank), part.status().to_string()]);
        let contributors = to_csv(["bank", "status"], statuses)?;
        let mut files = vec![("contributors", contributors), ("cells", cells), ("groups", groups)];
        if !filers.is_empty() {
            let rows = self.plan.register().iter().zip(filers);
            let rows = rows.map(|(filer, status)| [guarded(&filer.name), status.to_string()]);
            files.push(("filers", to_csv(["filer", "status"], rows)?));
        }
        let tables = files.iter().map(|(name, text)| (name.to_string(), file_digest(text)));
        Ok(vec![tables.collect(); parts.len()])
    }
}

fn as_read(job: &Job) -> Catalogue {
    let mut catalogue = Catalogue::default();
    for ((cell, group), limit) in
        job.axes["cell"].iter().zip(&job.maps["group_of"]).zip(&job.params["limit"])
    {
        catalogue.add(cell, &job.axes["group"][*group as usize], *limit);
    }
    for (group, limit) in
        job.axes["group"].iter().zip(job.params.get("group_limit").into_iter().flatten())
    {
        catalogue.limit_group(group, *limit);
    }
    catalogue
}
