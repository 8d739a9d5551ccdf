//! Saves the next [`Segment`] of a continuous backup's stream.

use crate::follow::source::Standing;
use crate::format::*;
use crate::history::Replacements;
use crate::store::{Store, fault, sha256};
use crate::timeline::{Reading, TOLERANCE};
use epochal_compat::ClusterVersion;
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::render::emit;
use epochal_gateway::{ChangePage, Reader, WantedChanges};
use epochal_jobs::Step;
use epochal_model::{
    Account, ChangePosition, ChangeSlice, Document, DocumentChange, Epoch, ErrorKind, Index, IndexId, LogTime,
};
use epochal_platform::in_proportion_to;
use futures::future::try_join4;
use futures::stream::{self, StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use std::collections::BTreeSet;
use std::sync::Arc;

/// While nothing changes, a segment says so this often, in milliseconds.
const BETWEEN_EMPTY_SEGMENTS: Time = 5000;
pub const PAGE_BYTES: usize = 8 << 20;
/// So many are rendered, packed and uploaded at once.
const PAGES_AT_ONCE: usize = 8;
pub const SHARED: &str = "finds in its log the changes of a copy of this cluster";
const LOST_END: &str = "finds that its store has lost or damaged the end of its log";

/// Where a stream ends.
pub struct End {
    pub epoch: Epoch,
    pub time: Time,
    /// The last ones, with the hash of their JSON.
    pub definitions: Option<(String, Object)>,
    pub last: Last,
}

/// Of the last segment, and the last look for changes.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Last {
    /// The epoch that the segment follows.
    after: Option<Epoch>,
    /// The same of the segment before it, until both have been seen in the store together.
    #[serde(default)]
    previous: Option<Epoch>,
    /// All that was acknowledged by this time is saved.
    pub looked: Time,
    /// How far the wall clock was then ahead of log time.
    lead: Option<Time>,
    /// Of the clocks, at that look.
    #[serde(default)]
    reading: Option<Reading>,
}

impl Last {
    /// Whether the stream has one. It may have been written by a try whose answer was lost.
    pub fn is_of_a_segment(&self) -> bool {
        self.after.is_some()
    }
}

pub enum Outcome {
    EndsAt(End),
    /// It cannot go on, for this reason. The next one follows this epoch.
    Broken(String, Epoch),
    /// Nor can it if a copy of the cluster writes it too.
    Shared(Epoch),
}

/// The cluster at a fresh epoch.
struct Survey {
    epoch: Epoch,
    definitions: Definitions,
    /// Those that may have changes, with the deleted ones whose mappings are known.
    changed: Vec<Arc<Index>>,
    unchanged: Vec<IndexId>,
    /// The other indexes that have logs.
    unknown: Vec<IndexId>,
    /// Whether changes have been dropped of an index that exists, and of one that does not.
    is_lost: bool,
    lacks_changes: bool,
    /// `None` if the coordinator does not know them.
    replacements: Option<Replacements>,
    /// See [`Interior::realiased`].
    realiased: BTreeSet<IndexId>,
    times: Option<Vec<(Epoch, LogTime)>>,
    /// From cluster version 10 on.
    standing: Option<Standing>,
}

impl Survey {
    async fn take(step: &Step, after: Epoch) -> Result<Survey> {
        let copies = step.gateway().copies();
        let survey = |reader: Reader| async move { Ok(Survey::by(&reader, after, copies).await) };
        step.gateway().read_for(&step.request().account.part(), step.fresh(), survey).await?.value
    }

    async fn by(reader: &Reader, after: Epoch, copies: usize) -> Result<Survey> {
        let (epoch, history, indexes) = (reader.epoch(), reader.history_after(after).await, reader.indexes());
        let mut definitions = Definitions::read(reader, &indexes, copies, true);
        let revisions = history.revisions.as_deref();
        definitions.rewind_to(epoch, revisions.unwrap_or_default(), copies).map_err(|_| Failure::panic())?;
        let replacements = revisions.map(|revisions| Replacements::find(reader, &indexes, after, revisions));

        let is_cut_short = |index| reader.floor_of_changes(index) > Some(after);
        let is_lost = indexes.iter().any(|index| is_cut_short(index.id));
        let (realiased, had_brief_index) =
            if revisions.is_none() { reader.renamings_after(after) } else { Default::default() };
        let lacks_changes = had_brief_index || reader.indexes_with_changes().any(is_cut_short);
        let mut logs = BTreeSet::from_iter(reader.indexes_with_changes());
        let unchanged = indexes.iter().map(|it| it.id).filter(|it| !logs.contains(it)).collect();
        logs.retain(|&index| !is_cut_short(index));
        let known = indexes.iter().chain(replacements.iter().flat_map(|it| it.deleted.values()));
        let standing = (reader.cluster_version() >= ClusterVersion::V10).then(|| Standing {
            blueprint: reader.blueprint(revisions.unwrap_or_default()),
            replication: reader.replication().clone(),
            version: reader.cluster_version(),
        });
        Ok(Survey {
            standing,
            epoch,
            definitions,
            changed: known.filter(|index| logs.remove(&index.id)).cloned().collect(),
            unchanged,
            unknown: logs.into_iter().collect(),
            is_lost,
            lacks_changes,
            replacements,
            realiased,
            times: history.times,
        })
    }
}

/// What a segment must do besides saving changes.
#[derive(Clone, Copy)]
pub struct Occasion {
    /// It is saved even if nothing has changed, and a follower can begin at it.
    pub is_for_a_beacon: bool,
    /// The definitions that it shares with earlier segments are written again. So damage to those lasts only until the next
    /// snapshot, like any other to the log.
    pub renews: bool,
    /// See [`Segment::is_in_doubt`].
    pub is_in_doubt: bool,
}

/// Saves all changes up to a fresh epoch. `reader` is for its [`Reading`].
pub async fn save(
    step: &Step,
    (store, stream): (&Store, &str),
    end: End,
    reader: u64,
    occasion: Occasion,
) -> Result<Outcome> {
    let (after, path, folder) = (end.epoch, segment_path(stream, end.epoch), changes_folder(stream, end.epoch));
    let previous = match end.last.after {
        Some(after) => store.sound_segment(stream, after).await?,
        None => None,
    };
    let with_previous = |segment: &Segment, previous: Option<Epoch>| {
        let for_followers = segment.for_followers.as_ref().map(ForFollowers::objects).unwrap_or_default();
        segment.objects().into_iter().chain(for_followers).chain(previous.map(|after| segment_path(stream, after)))
    };
    // It may have been on its way to the store while that was rolled back.
    let previous = match previous {
        Some(segment) if store.has_all(with_previous(&segment, end.last.previous)).await? => Some(segment),
        _ => None,
    };
    let monotonic = || step.gateway().host().now().as_millis() as Time;
    let began = monotonic();
    let mut survey = Survey::take(step, after).await?;
    survey.standing.take_if(|_| occasion.is_in_doubt);
    let (asked, present) = (monotonic(), step.gateway().present(step.time_left()).await?);
    let (epoch, now, answered) = (survey.epoch, present.time.0, monotonic());
    let reading = Reading { time: now, reader, monotonic: answered, took: answered - asked };
    let looked = now - (answered - began);
    // The logs of changes end with the job, and their absence would pass for calm.
    if step.has_ended().await? {
        return Ok(Outcome::EndsAt(end));
    } else if end.last.after.is_some() && previous.is_none() {
        return Ok(Outcome::Broken(LOST_END.into(), epoch));
    } else if survey.is_lost {
        return Ok(match store.sound_segment(stream, after).await? {
            // This run was held up, and another has saved and released them meanwhile.
            Some(saved) if saved.epoch <= epoch => Outcome::EndsAt(end.of_another_run(&saved)),
            _ => Outcome::Broken(format!("lacks the changes of epochs {after} to {epoch}"), epoch),
        });
    } else if epoch <= after {
        return Ok(Outcome::EndsAt(end));
    }

    let set_by = reading.step_since(end.last.reading, end.time.max(end.last.looked));
    let time = if set_by.is_some() { now } else { now.max(end.time) };
    let since = if end.last.looked > 0 { end.last.looked } else { end.time };
    let is_long = time - since > TOLERANCE || set_by.is_some();
    let mut lacks_changes = survey.lacks_changes;
    if survey.replacements.is_none() {
        lacks_changes |= is_long;
        for &index in &survey.unknown {
            lacks_changes = lacks_changes || Pages::new(step, index, after, epoch).next().await?.is_some();
        }
    }

    let text = serde_json::to_vec(&survey.definitions).expect("they serialize");
    let hash = sha256(&text);
    let known = end.definitions.as_ref().filter(|(known, _)| *known == hash).map(|(_, object)| object);
    let is_calm = known.is_some()
        && !lacks_changes
        && survey.realiased.is_empty()
        && survey.replacements.as_ref().is_none_or(Replacements::is_empty);
    // Log time never runs fast, so with this lead no epoch seems earlier than it was.
    let lead = survey.times.iter().flatten().last().map(|(_, newest)| now - newest.0 as Time);
    let last = Last { previous: None, looked, lead, reading: Some(reading), ..end.last };

    // These go side by side, since each upload takes two round trips to the store.
    let changes = save_changes(step, store, &folder, &survey, after);
    let definitions = async {
        match known.filter(|_| previous.is_some() && !occasion.renews) {
            Some(object) => Ok(object.clone()),
            None => store.put_text(&format!("changes/{stream}/definitions"), text).await.map(|(object, _)| object),
        }
    };
    let replaced = async {
        let Some(replacements) = survey.replacements.as_ref().filter(|_| !lacks_changes) else { return Ok(Vec::new()) };
        let mut reserved = survey.definitions.reservations();
        if let Some((_, earlier)) = end.definitions.as_ref().filter(|_| replacements.lacks_reservations()) {
            reserved.extend(Definitions::load(store, earlier).await.iter().flat_map(Definitions::reservations));
        }
        replacements.save(store, &folder, &reserved, step.gateway().copies()).await
    };
    let followed = previous.as_ref().and_then(|it| it.for_followers.as_ref());
    let for_followers = async {
        let Some(standing) = &survey.standing else { return Ok(None) };
        standing
            .save(
                (step, store, stream),
                (after, epoch),
                followed.filter(|_| !occasion.renews),
                occasion.is_for_a_beacon,
            )
            .await
            .map(Some)
    };
    let (changes, definitions, replaced, for_followers) =
        try_join4(changes, definitions, replaced, for_followers).await?;
    let is_quiet = is_calm && changes.is_empty();
    let has_news = for_followers.as_ref().is_some_and(|new| {
        occasion.is_for_a_beacon
            || !new.keys.is_empty()
            || followed.is_some_and(|old| (&old.hash, old.is_last) != (&new.hash, new.is_last))
    });
    if is_quiet && !has_news && set_by.is_none() && time < end.time + BETWEEN_EMPTY_SEGMENTS {
        return Ok(Outcome::EndsAt(End { last, ..end }));
    }
    let are_unchanged = known.is_some() || previous.as_ref().is_some_and(|it| it.definitions == definitions);
    let is_exact = !lacks_changes && (survey.replacements.is_some() || are_unchanged && survey.realiased.is_empty());

    let (mut times, mut untimed) = (Vec::new(), None);
    // Log time stands still while the coordinator has no leader, and nobody knows between which epochs that was.
    match lead.filter(|lead| is_exact && end.last.lead.is_some_and(|former| (lead - former).abs() <= TOLERANCE)) {
        _ if is_quiet || !is_long || set_by.is_some() => {}
        Some(lead) => {
            let within = survey.times.iter().flatten().filter(|it| it.0 <= epoch);
            times.extend(within.map(|&(epoch, time)| (epoch, time.0 as Time + lead)));
        }
        None => untimed = Some(since + TOLERANCE),
    }
    let own = tally(&folder, changes.iter().map(|it| &it.object).chain(&replaced).cloned());
    let tally = previous.iter().flat_map(|it| &it.interior).map(|it| it.tally).fold(own, u64::wrapping_add);
    let series = match previous.and_then(|it| it.interior) {
        Some(Interior { series: (first, place), .. }) if is_exact && untimed.or(set_by).is_none() => (first, place + 1),
        _ => (after, 0),
    };
    let interior = Some(Interior {
        series,
        is_exact,
        lacks_changes,
        replaced,
        times,
        untimed,
        realiased: survey.realiased,
        tally,
    });
    let segment = Segment {
        after,
        epoch,
        time,
        definitions,
        changes,
        interior,
        log_time: Some(present.log_time),
        step: set_by,
        for_followers,
        is_in_doubt: occasion.is_in_doubt,
    };
    let last = Last { after: Some(after), previous: end.last.after, ..last };
    let written = Outcome::EndsAt(End { epoch, time, definitions: Some((hash, segment.definitions.clone())), last });
    if !store.has_all(with_previous(&segment, end.last.after)).await? {
        return Err(fault(&store.name, "has lost files that were just written"));
    } else if store.create_root(&path, &segment).await? {
        return Ok(written);
    }
    // An earlier try may have written it, with another end.
    let (found, survey) = (store.sound_segment(stream, after).await?, Survey::take(step, after).await?);
    let Some(found) = found else { return Ok(Outcome::Broken(LOST_END.into(), survey.epoch)) };
    if serde_json::to_vec(&found).ok() == serde_json::to_vec(&segment).ok() {
        // The store's client has sent it again, for want of an answer.
        return Ok(written);
    } else if found.is_in_doubt && !occasion.is_in_doubt {
        // No follower gets past that one, whatever it holds.
        return Ok(Outcome::Broken(SHARED.into(), survey.epoch));
    }
    Ok(match survey.is_lost || is_own(step, &survey, &found).await? {
        true => Outcome::EndsAt(end.of_another_run(&found)),
        false => Outcome::Shared(survey.epoch),
    })
}

async fn save_changes(step: &Step, store: &Store, folder: &str, survey: &Survey, after: Epoch) -> Result<Vec<Changes>> {
    let (through, has_originals) = (survey.epoch, survey.standing.is_some());
    let pages_of = |index: Arc<Index>| {
        let pages = Pages::new(step, index.id, after, through);
        let pages =
            stream::try_unfold(pages, |mut pages| async move { Result::Ok(pages.next().await?.map(|it| (it, pages))) });
        pages
            .map_ok(move |(page, account)| {
                save_page(step, (store, folder), index.clone(), (page, account), has_originals)
            })
            .boxed()
    };
    let pages = Vec::from_iter(survey.changed.iter().cloned().map(pages_of));
    stream::iter(pages).flatten().try_buffered(PAGES_AT_ONCE).try_collect().await
}

async fn save_page(
    step: &Step,
    (store, folder): (&Store, &str),
    index: Arc<Index>,
    (page, _charged): (Vec<DocumentChange>, Account),
    has_originals: bool,
) -> Result<Changes> {
    let id = index.id;
    let render = move || (digest(&page), render_changes(&index, page, has_originals));
    let (digest, text) = step.gateway().host().blocking(render).await;
    let (text, mappings) = text?;
    Ok(Changes { index: id, object: store.put_text(folder, text).await?.0, mappings, digest: Some(digest) })
}

impl End {
    fn of_another_run(&self, segment: &Segment) -> End {
        let reading = self.last.reading.filter(|_| segment.step.is_none());
        let last =
            Last { after: Some(segment.after), previous: self.last.after, looked: segment.time, reading, ..self.last };
        let definitions = self.definitions.clone().filter(|(_, object)| *object == segment.definitions);
        End { epoch: segment.epoch, time: segment.time, definitions, last }
    }
}

/// Whether a segment has this cluster's changes. One that was started from images of its disks has the same stream.
async fn is_own(step: &Step, survey: &Survey, segment: &Segment) -> Result<bool> {
    if segment.epoch > survey.epoch || segment.changes.iter().any(|it| survey.unchanged.contains(&it.index)) {
        return Ok(false);
    }
    for index in survey.changed.iter().filter(|it| survey.definitions.of(it.id).is_some()) {
        let (mut pages, mut own) = (Pages::new(step, index.id, segment.after, segment.epoch), 0u64);
        while let Some((page, account)) = pages.next().await? {
            own = own.wrapping_add(in_proportion_to(account.charged(), || digest(&page)));
        }
        let mut saved = segment.changes.iter().filter(|it| it.index == index.id);
        if saved.try_fold(0u64, |sum, it| Some(sum.wrapping_add(it.digest?))).is_some_and(|saved| saved != own) {
            return Ok(false);
        }
    }
    Ok(true)
}

fn digest(changes: &[DocumentChange]) -> u64 {
    let of_one = |DocumentChange { id, epoch, source, .. }: &DocumentChange| {
        let hash = Sha256::new().chain_update(epoch.0.to_le_bytes()).chain_update(id);
        let hash = hash.chain_update(source.as_deref().unwrap_or_default()).finalize();
        u64::from_le_bytes(*hash.first_chunk().expect("it has 32 bytes"))
    };
    changes.iter().map(of_one).fold(0, u64::wrapping_add)
}

/// Reads an index's changes between two epochs.
struct Pages<'a> {
    step: &'a Step,
    wanted: WantedChanges,
    through: Epoch,
}

impl Pages<'_> {
    fn new(step: &Step, index: IndexId, after: Epoch, through: Epoch) -> Pages<'_> {
        let (from, max_bytes) = (ChangePosition::after(after), PAGE_BYTES.min(step.gateway().memory() / 256));
        let wanted = WantedChanges { index, from, slice: ChangeSlice::WHOLE, max_count: usize::MAX, max_bytes };
        Pages { step, wanted, through }
    }

    /// The next that is not empty, with the account that it is charged to.
    async fn next(&mut self) -> Result<Option<(Vec<DocumentChange>, Account)>> {
        while self.wanted.from.epoch < self.through {
            let (step, wanted, account) = (self.step, self.wanted, self.step.request().account.part());
            let read = |reader: Reader| async move { reader.changes(wanted).await };
            let ChangePage { mut changes, next, .. } = match step.gateway().read_for(&account, step.fresh(), read).await
            {
                // The next try finds that changes are lost.
                Err(error) if error.kind == ErrorKind::ChangesGone => {
                    return Err(ErrorKind::Unavailable.because(error.reason).into());
                }
                read => read?.value,
            };
            self.wanted.from = next;
            changes.retain(|change| change.epoch <= self.through);
            if !changes.is_empty() {
                return Ok(Some((changes, account)));
            }
        }
        Ok(None)
    }
}

fn render_changes(index: &Index, changes: Vec<DocumentChange>, has_originals: bool) -> Result<(Vec<u8>, Mappings)> {
    let documents = Vec::from_iter(changes.into_iter().map(Document::from));
    let (plain, mappings) = render(index, &documents)?;
    let mut text = Vec::with_capacity(plain.len() + 48 * documents.len());
    for (document, line) in documents.iter().zip(lines(&plain)) {
        emit!(&mut text, r#"{"_epoch":"#, document.epoch.0, ",");
        if has_originals {
            emit!(&mut text, r#""_seq_no":"#, document.seq, ",");
        }
        if let Some(epoch) = document.original_epoch.0 {
            emit!(&mut text, r#""_original_epoch":"#, epoch.0, ",");
        }
        text.extend_from_slice(&line[1..line.len() - "}\n".len()]);
        emit!(&mut text, if document.source.is_some() { "}\n" } else { "null}\n" });
    }
    Ok((text, mappings))
}
