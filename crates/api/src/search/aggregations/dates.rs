//! The `date_histogram` aggregation.
//!
//! Only the gateway knows of calendars and zones. It asks for the earliest and the latest date, cuts the time between
//! them into intervals, and has those counted by a second search.

use super::calendar::Calendar;
use super::common::{BUCKET_BYTES, MAX_BUCKETS, WriteInner};
use crate::search::narrowing::{Narrower, Scope};
use epochal_dsl::date_math::End;
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::json::{self, Object};
use epochal_dsl::meter::Meter;
use epochal_dsl::render::{Quoted, emit, separated};
use epochal_dsl::sort::kind_with_doc_values;
use epochal_model::{Aggregated, Aggregation, Arithmetic, Bool, Field, FieldId, FieldKind, Fork, Query};
use epochal_platform::in_proportion_to;

/// Finding where an interval starts is like scanning so many bytes.
const WORK_FOR_AN_INTERVAL: usize = 256;

pub struct Dates {
    field: Option<FieldId>,
    calendar: Calendar,
    pub min_count: u64,
    /// Times that have a bucket even if it is empty.
    extent: Vec<i64>,
    keyed: bool,
    /// As in OpenSearch, the key of a number is not spelled as a date, unless the request asks for that.
    is_spelled: bool,
}

impl Dates {
    pub fn parse(id: Option<FieldId>, field: Option<&Field>, options: &mut Object, meter: Meter) -> Result<Dates> {
        if let Some(field) = field
            && !matches!(kind_with_doc_values(field)?, FieldKind::Date | FieldKind::Long)
        {
            let reason = format!("[date_histogram] needs a date, and [{}] is not one", field.name);
            return Err(Failure::illegal(reason).in_search_phase());
        }
        let date_format = field.and_then(|field| field.date_format());
        let calendar = Calendar::parse(options, date_format)?;
        let is_spelled = field.is_none_or(|field| field.kind == FieldKind::Date) || !calendar.is_plain();
        let min_count = options.read("min_doc_count", json::count)?.unwrap_or(0);
        let mut extent = Vec::new();
        if let Some(bounds) = options.take("extended_bounds") {
            let mut bounds = Object::new("extended_bounds", bounds)?;
            for bound in [bounds.take("min"), bounds.take("max")].into_iter().flatten().filter(|it| !it.is_null()) {
                let time = match bound.as_f64().or_else(|| bound.as_str().filter(|_| !is_spelled)?.parse().ok()) {
                    Some(millis) => millis as i64,
                    None => calendar.reader(meter).read(&bound, End::First)?,
                };
                // As in OpenSearch, the offset moves the bounds with the buckets.
                extent.extend((min_count == 0).then_some(time.saturating_add(calendar.offset())));
            }
            bounds.finish()?;
        }
        if !extent.is_sorted() {
            return Err(Failure::illegal("[extended_bounds] has its [max] below its [min]"));
        }
        if let Some(keys) = options.read(epochal_dsl::merged::SPAN, json::array)? {
            extent = keys.iter().take(2).filter_map(|key| key.as_i64()).collect();
            extent.sort_unstable();
        }
        super::common::allow_order_by_key(options);
        let keyed = options.read("keyed", json::flag)?.unwrap_or(false);
        Ok(Dates { field: id, calendar, min_count, extent, keyed, is_spelled })
    }

    pub fn request(&self) -> Option<Aggregation> {
        Some(Aggregation::Numbers(self.field?, Arithmetic::Stats))
    }

    /// A bucket may show its date twice.
    pub fn bucket_bytes(&self) -> usize {
        BUCKET_BYTES * (2 + usize::from(self.keyed))
    }

    /// The start and the count of each bucket to show, given the answer to the [request](Self::request).
    pub async fn count(
        &self,
        narrower: &Narrower<'_>,
        scope: &Scope<'_>,
        extremes: Option<Aggregated>,
    ) -> Result<Vec<(f64, u64)>> {
        let stats = if let Some(Aggregated::Stats(stats)) = extremes { stats } else { None };
        let times = stats.iter().flat_map(|it| [it.min as i64, it.max as i64]).chain(self.extent.iter().copied());
        let Some((first, last)) = times.clone().min().zip(times.max()) else { return Ok(Vec::new()) };
        let starts = in_proportion_to(WORK_FOR_AN_INTERVAL * MAX_BUCKETS, || self.starts(first, last))?;
        narrower.meter().spend(2 * size_of::<(f64, u64)>() * starts.len())?;

        let mut buckets: Vec<(f64, u64)> = starts.iter().map(|&start| (start, 0)).collect();
        if let Some((field, _)) = self.field.zip(stats) {
            let request = Aggregation::Numbers(field, Arithmetic::Intervals(starts));
            if let [Aggregated::Counts(counts)] = &narrower.count(scope, vec![request]).await?.1[..] {
                counts.iter().for_each(|&(place, count)| buckets[place as usize].1 = count);
            }
            self.recount_around_relapses(narrower, scope, &mut buckets).await?;
        }
        // A relapse may leave a bucket at either end that nothing calls for.
        let relapses = |start: f64, time| self.calendar.relapse(start as i64).is_some_and(|it| it.contains(&time));
        buckets.pop_if(|&mut (start, count)| count == 0 && relapses(start, last));
        if let [(_, 0), (next, _), ..] = buckets[..]
            && first >= next as i64
            && !relapses(next, first)
        {
            buckets.remove(0);
        }
        // The empty buckets stay, if they are not shown, only where they end one that is.
        let mut follows_shown = false;
        buckets.retain(|&(_, count)| std::mem::replace(&mut follows_shown, count >= self.min_count) || follows_shown);
        Ok(buckets)
    }

    /// The buckets on both sides of a [relapse](Calendar::relapse) are each in two pieces, which intervals cannot be.
    async fn recount_around_relapses(
        &self,
        narrower: &Narrower<'_>,
        scope: &Scope<'_>,
        buckets: &mut [(f64, u64)],
    ) -> Result<()> {
        let is_split =
            |&place: &usize| buckets[place].1 > 0 && self.calendar.relapse(buckets[place].0 as i64).is_some();
        let split: Vec<usize> =
            in_proportion_to(WORK_FOR_AN_INTERVAL * buckets.len(), || (1..buckets.len()).filter(is_split).collect());
        for place in split.into_iter().flat_map(|place| [place - 1, place]) {
            let filter = self.filter(buckets, place);
            buckets[place].1 = narrower.count(&scope.and(&filter), Vec::new()).await?.0;
        }
        Ok(())
    }

    fn starts(&self, first: i64, last: i64) -> Result<Vec<f64>> {
        // A later date may belong to an earlier interval.
        let relapsing = self.calendar.start_of(first).filter(|&start| self.calendar.relapse(start).is_some());
        let first = relapsing.map_or(first, |start| start - 1);
        let mut starts = Vec::new();
        let mut time = last;
        while time >= first {
            let Some(start) = self.calendar.start_of(time).filter(|_| starts.len() < MAX_BUCKETS) else {
                let reason = format!(
                    "a [date_histogram] is limited to {MAX_BUCKETS} intervals between its first date and its last, \
                     in years of four digits; filter the dates or widen the interval"
                );
                return Err(Failure::bad_request("too_many_buckets_exception", reason).in_search_phase());
            };
            starts.push(start as f64);
            time = start - 1;
        }
        starts.reverse();
        Ok(starts)
    }

    /// The same buckets, keyed by their places, unless one is in two pieces.
    pub fn fork(&self, buckets: &[(f64, u64)]) -> Option<Fork> {
        let starts = Vec::from_iter(buckets.iter().map(|&(start, _)| start));
        let is_whole = |start: &f64| self.calendar.relapse(*start as i64).is_none();
        in_proportion_to(WORK_FOR_AN_INTERVAL * starts.len(), || starts.iter().all(is_whole))
            .then_some(Fork::Numbers(self.field?, Arithmetic::Intervals(starts)))
    }

    /// What each bucket stands for.
    pub fn filters(&self, buckets: &[(f64, u64)]) -> Vec<Query> {
        let is_wanted = |place: usize| buckets[place].1 >= self.min_count.max(1);
        (0..buckets.len())
            .map(|place| if is_wanted(place) { self.filter(buckets, place) } else { Query::None })
            .collect()
    }

    fn filter(&self, buckets: &[(f64, u64)], place: usize) -> Query {
        let Some(field) = self.field else { return Query::None };
        let start = buckets[place].0 as i64;
        let next = buckets.get(place + 1).map(|next| next.0 as i64);
        let last = next.map_or(i64::MAX, |next| next - 1);
        let mut pieces = match self.calendar.relapse(start) {
            None => vec![Query::NumberRange(field, start, last)],
            Some(gap) => {
                vec![Query::NumberRange(field, start, gap.start - 1), Query::NumberRange(field, gap.end, last)]
            }
        };
        let tail = next.and_then(|next| self.calendar.relapse(next));
        pieces.extend(tail.map(|tail| Query::NumberRange(field, tail.start, tail.end - 1)));
        match pieces.len() {
            1 => pieces.remove(0),
            _ => Query::Bool(Bool { should: pieces, minimum_should_match: 1, ..Bool::default() }),
        }
    }

    pub fn write(&self, out: &mut Vec<u8>, result: &Option<Aggregated>, inner: WriteInner) {
        let buckets = if let Some(Aggregated::Counts(buckets)) = result { &buckets[..] } else { &[] };
        emit!(out, r#""buckets":"#, if self.keyed { "{" } else { "[" });
        let shown = buckets.iter().enumerate().filter(|(_, (_, count))| *count >= self.min_count);
        separated(out, shown, |out, (place, &(start, count))| {
            let name = if self.is_spelled { self.calendar.spell(start as i64) } else { (start as i64).to_string() };
            if self.keyed {
                emit!(out, Quoted(&name), ":");
            }
            out.push(b'{');
            if self.is_spelled {
                emit!(out, r#""key_as_string":"#, Quoted(&name), ",");
            }
            emit!(out, r#""key":"#, Quoted(start as i64), r#","doc_count":"#, count);
            inner(out, place);
            out.push(b'}');
        });
        emit!(out, if self.keyed { "}" } else { "]" });
    }
}
