//! Runs a pass by nearness whose filter, if it has one, tests only columns.
//!
//! Such a pass has hundreds of short lists, and nearly all of its work is their codes. So it takes the closest cells first, and
//! makes no candidate of any posting before it knows which are the best. The ordinary [pass](super::pass) gives the same answer.

use super::candidates::Candidates;
use super::collect::{Memory, TopK};
use super::prefilter::Prefilter;
use super::window::{Companions, DriverList, Presence};
use super::{Peers, dictionary, evaluate};
use crate::condition::{Condition, Truth};
use crate::step::{Goal, Pass, PassResults, Reply};
use crate::tuning::scan::{CODES_PER_ROW, WORK_BETWEEN_PAUSES};
use epochal_model::{Error, Nearness, Seq, SortBy, Term};
use epochal_store::{BLOCK, Masks, Part, Postings, Sieve, Snapshot, Verdict};

/// So many postings of a list are taken at a time.
const WINDOW: usize = 32 * BLOCK;
/// Once so many times the page tie with its last, they are left to the ordinary pass, which tells them apart as it goes.
const MAX_TIES: usize = 8;
/// To find and open a list takes about as long as reading so many rows, and a code's bound a quarter of one.
const WORK_FOR_A_LIST: u64 = 16;
const BOUNDS_PER_ROW: u64 = 4;
/// Shorter runs of codes are put together before their bounds are worked out.
const MIN_RUN_BYTES: usize = 1024;

/// The bounds of postings, with the buffers that they take.
#[derive(Default)]
pub struct Bounds {
    pub each: Vec<f64>,
    gathered: Vec<u8>,
}

impl Bounds {
    /// Replaces them with those of some ascending places in a cell's list.
    pub fn read(&mut self, nearness: &Nearness, (term, cosine): (&Term, f32), postings: &Postings, places: &[u32]) {
        let Bounds { each, gathered } = self;
        each.clear();
        let mut append = |codes: &[u8]| nearness.estimator.append_bounds(cosine, codes, each);
        postings.attachments(term.as_bytes(), places, |codes| {
            if codes.len() >= MIN_RUN_BYTES && gathered.is_empty() {
                return append(codes);
            }
            gathered.extend_from_slice(codes);
        });
        append(gathered);
        gathered.clear();
        assert_eq!(each.len(), places.len(), "a cell drives the search");
        epochal_store::count_values(places.len());
    }
}

/// `None` if the pass is of another kind.
pub async fn answer(snapshot: &Snapshot, pass: &Pass, peers: &impl Peers) -> Result<Option<Reply>, Error> {
    let Goal { sort, after: None, depth: depth @ 1.., aggregations, names_matches: false, presumption: _ } =
        &*pass.goal
    else {
        return Ok(None);
    };
    let (Some(by), [cells]) = (sort.first(), &pass.lists[..]) else { return Ok(None) };
    let SortBy::Nearness(nearness) = &by.by else { return Ok(None) };
    let is_plain = by.descending && aggregations.is_empty() && pass.seqs == (0..Seq::MAX) && cells.is_disjoint;
    if !is_plain || !tests_only_columns(&pass.condition) {
        return Ok(None);
    }

    let (account, bytes) = (peers.account().part(), depth.saturating_mul(MAX_TIES * size_of::<DriverList>()));
    // The ordinary pass holds far less. The hits need room too.
    if bytes > account.limit_of_a_step() / 2 {
        return Ok(None);
    }
    account.charge(bytes)?;
    let (mut best, mut results) =
        (Best { depth: *depth, least: f64::MIN, found: Vec::new(), lists: Vec::new() }, PassResults::default());
    let (mut filter, mut bounds, mut places) = (Filter::new(pass), Bounds::default(), Vec::new());
    let (no_words, mut work) = (Companions::default(), 0);
    let (mut lists, mut next_lists, is_filtered) = (Vec::new(), Vec::new(), filter.is_some());
    open(snapshot, cells.terms.first(), is_filtered, &mut next_lists);
    for (place, term) in cells.terms.iter().enumerate() {
        std::mem::swap(&mut lists, &mut next_lists);
        open(snapshot, cells.terms.get(place + 1), is_filtered, &mut next_lists);
        let cosine = nearness.cosine_of(term);
        results.count += if is_filtered { 0 } else { dictionary::count(snapshot, term) };
        for (part, postings) in lists.drain(..) {
            let (sieve, is_covering) = (Sieve::new(part, postings, Some(nearness.field)), postings.is_covering());
            let list = DriverList { source: best.lists.len(), term, sieve, is_covering, words: no_words.clone() };
            for start in (0..postings.len()).step_by(WINDOW) {
                let window = start..postings.len().min(start + WINDOW);
                places.clear();
                match &mut filter {
                    Some(filter) => filter.matches(&list, Masks::at(window.clone())).append_places(&mut places),
                    None => places.extend(window.start as u32..window.end as u32),
                }
                results.count += if is_filtered { places.len() as u64 } else { 0 };
                if !places.is_empty() {
                    bounds.read(nearness, (term, cosine), &postings, &places);
                    if !best.offer(&list, &places, &bounds.each, is_filtered) {
                        return Ok(None);
                    }
                }
                results.cost.postings_scanned += window.len() as u64;
                work += WORK_FOR_A_LIST + window.len() as u64 / CODES_PER_ROW + places.len() as u64 / BOUNDS_PER_ROW;
                if work >= WORK_BETWEEN_PAUSES {
                    work = 0;
                    peers.pause().await;
                }
            }
        }
    }

    best.trim();
    best.found.sort_unstable_by_key(|it| (it.list, it.place));
    let memory = Memory::new(peers.account());
    let mut top_k = TopK::new(pass, by, &memory);
    for found in best.found.chunk_by(|a, b| a.list == b.list) {
        let postings = Masks::of_places(&Vec::from_iter(found.iter().map(|it| it.place)));
        top_k.collect(Candidates::new(&best.lists[found[0].list as usize], &pass.lists, &postings, true));
    }
    top_k.finish(&mut results);
    memory.check()?;
    Ok(Some(Reply::Passed(results.into())))
}

/// Appends a cell's lists, and starts loading what will be read of them first. Most are a few lines, far from any others.
fn open<'a>(snapshot: &'a Snapshot, cell: Option<&Term>, is_filtered: bool, out: &mut Vec<(Part<'a>, Postings<'a>)>) {
    let Some(cell) = cell else { return };
    out.extend(snapshot.postings(cell.as_bytes()).filter_map(|(part, it)| Some((part, it?))));
    for (_, postings) in out {
        if is_filtered {
            postings.prefetch_records();
            postings.prefetch();
        } else {
            postings.prefetch_attachments();
        }
    }
}

fn tests_only_columns(condition: &Condition) -> bool {
    match condition {
        Condition::Column { .. } => true,
        Condition::Not(inner) => tests_only_columns(inner),
        Condition::All(clauses) | Condition::AtLeast(_, clauses) => clauses.iter().all(tests_only_columns),
        _ => false,
    }
}

/// A pass's condition, made ready for each part as that is met.
struct Filter<'a> {
    pass: &'a Pass,
    prefilters: Vec<(u32, Prefilter<'a>)>,
    ordinal: Option<u32>,
}

impl<'a> Filter<'a> {
    fn new(pass: &'a Pass) -> Option<Filter<'a>> {
        (pass.condition != Condition::TRUE).then_some(Filter { pass, prefilters: Vec::new(), ordinal: None })
    }

    /// Those of some postings that meet it, and are alive.
    fn matches(&mut self, list: &DriverList<'a>, postings: Masks) -> Masks {
        let (part, condition, presence) = (list.sieve.part, &self.pass.condition, &mut Presence::new(&[]));
        let place = self.prefilters.iter().position(|(id, _)| *id == part.id()).unwrap_or_else(|| {
            self.prefilters.push((part.id(), Prefilter::new(condition, presence, part, &mut self.ordinal)));
            self.prefilters.len() - 1
        });
        let prefilter = &self.prefilters[place].1;
        let mut tested = prefilter.begin(list, presence, postings);
        prefilter.finish(list, presence, &mut tested);
        let Verdict { possible, open } = tested.matching;
        let alive = list.sieve.alive(&possible);
        let open = open & &alive;
        if open.is_empty() {
            return alive;
        }
        let truths = evaluate::all(condition.clauses(), &Candidates::new(list, &self.pass.lists, &open, true));
        alive - &open.filter((0..open.len()).map(|place| truths.get(place) != Truth::Yes))
    }
}

/// The living postings with the highest bounds so far, and all that tie with the last of those.
struct Best<'a> {
    depth: usize,
    least: f64,
    found: Vec<Found>,
    /// Those that any has come from.
    lists: Vec<DriverList<'a>>,
}

#[derive(Clone, Copy)]
struct Found {
    bound: f64,
    list: u32,
    place: u32,
}

impl<'a> Best<'a> {
    /// Takes postings of a list whose `source` is the number of lists that there were before it. False if too many tie.
    fn offer(&mut self, list: &DriverList<'a>, places: &[u32], bounds: &[f64], are_alive: bool) -> bool {
        let least = self.least;
        if !bounds.iter().fold(false, |any, &bound| any | (bound >= least)) {
            return true;
        }
        let first = self.found.len();
        let better = places.iter().zip(bounds).filter(|(_, bound)| **bound >= least);
        self.found.extend(better.map(|(&place, &bound)| Found { bound, list: list.source as u32, place }));
        if !are_alive {
            let postings = Masks::of_places(&Vec::from_iter(self.found[first..].iter().map(|it| it.place)));
            let (alive, mut kept) = (list.sieve.alive(&postings), first);
            alive.each_among(&postings, |place| {
                self.found[kept] = self.found[first + place];
                kept += 1;
            });
            self.found.truncate(kept);
        }
        if self.lists.len() == list.source {
            self.lists.push(DriverList { words: list.words.clone(), ..*list });
        }
        if self.found.len() / 2 >= self.depth {
            self.trim();
        }
        self.found.len() <= MAX_TIES.saturating_mul(self.depth)
    }

    fn trim(&mut self) {
        if self.found.len() > self.depth {
            self.least = self.found.select_nth_unstable_by(self.depth - 1, |a, b| b.bound.total_cmp(&a.bound)).1.bound;
            self.found.retain(|it| it.bound >= self.least);
        }
    }
}
