//! Whether a new version is within the limit on what a document may cost, and what its request pays for it.

use crate::budget::ForOutgrown;
use crate::decision::check_size;
use crate::documents::Version;
use crate::panics::read_guarded;
use crate::prices::{self, GroupRows, Quote};
use epochal_compat::ClusterVersion;
use epochal_model::cost::{
    CostMeter, MAX_DOCUMENT_COST, MAX_GROWN_COST, MAX_OUTGROWN_COST, MAX_OUTGROWN_COST_BESIDE_WRITES, is_too_costly,
    too_costly, too_costly_to_be_new, too_far_outgrown, too_far_outgrown_beside_writes,
};
use epochal_model::{Error, ErrorKind, FieldId, Provenance, Schema};
use epochal_source::Analysis;

/// What a copy's original cost when it was accepted is not known. The rest of the limit is for the fields that differ.
const ASSUMED_COST_OF_AN_ORIGINAL: u64 = MAX_DOCUMENT_COST / 16 * 15;
/// An outgrown document that is beyond its grant already may still gain one part in so many, so that it stays editable.
const LEEWAY: u64 = 16;

/// Why a version may cost more than a new document may. More groups and a wider mapping raise the price of what was
/// accepted long ago, and that must stay editable, and come back from a backup.
#[derive(Clone, Copy)]
pub(crate) enum Precedent<'a> {
    /// It replaces a version, which has this source.
    Version(&'a Version<'a>, &'a [u8]),
    Provenance(&'a Provenance),
}

/// What a new source's price depends on, or adds to.
pub(crate) struct Pricing<'a> {
    pub schema: &'a Schema,
    pub group_rows: &'a mut GroupRows,
    pub surcharge: &'a mut u64,
    /// See [`Grant::outgrown`](epochal_model::cost::Grant::outgrown).
    pub for_outgrown: Option<ForOutgrown>,
    pub version: ClusterVersion,
}

impl Pricing<'_> {
    /// Reads a new source and charges for the version that it will make. Gives the part of that cost which is its own,
    /// unless the version is [outgrown](size_if_outgrown), and the cost of its rows' values.
    pub fn analyse(
        &mut self,
        source: &[u8],
        precedent: Option<Precedent>,
        analysis: &mut Analysis,
        meter: &CostMeter,
    ) -> Result<(u64, usize), Error> {
        check_size(source)?;
        let limit = self.limit_if_new(precedent);
        let (mut quote, mut own) =
            self.read_within(limit.map_or(u64::MAX, |it| it + of_storing(source)), source, analysis, meter);
        if let Some(limit) = limit.filter(|it| own.spent() > it + of_storing(source)) {
            let spent = own.spent().min(limit + of_storing(source));
            if !self.has_grown_beyond(limit, precedent, analysis) {
                return meter.charge(spent as usize).and(Err(too_costly_to_be_new(limit)));
            }
            *self.surcharge += spent;
            (quote, own) = self.read_within(u64::MAX, source, analysis, meter);
        }
        // What no smaller bulk would cure has its own error, and costs its request no more than the limit.
        meter.charge(own.spent().min(MAX_DOCUMENT_COST) as usize)?;
        let (quote, cost) = match precedent {
            Some(precedent) if own.is_over() => self.judge_by(precedent, source, analysis)?,
            _ => (quote?, own.spent()),
        };
        meter.charge(quote.places)?;
        self.group_rows.add(analysis, &quote);
        Ok((cost, quote.values))
    }

    fn read_within(
        &self,
        limit: u64,
        source: &[u8],
        analysis: &mut Analysis,
        meter: &CostMeter,
    ) -> (Result<Quote, Error>, CostMeter) {
        let own = CostMeter::new(limit.min(MAX_DOCUMENT_COST).min(meter.left()));
        let quote = self.read(self.schema, source, analysis, &own);
        (quote.and_then(|quote| own.charge(quote.values).map(|()| quote)), own)
    }

    /// The [lower limit](Schema::max_new_document_cost), unless the document is known to have been accepted beyond it.
    fn limit_if_new(&self, precedent: Option<Precedent>) -> Option<u64> {
        self.schema.max_new_document_cost(self.version).filter(|&limit| match precedent {
            Some(Precedent::Version(old, source)) => old.cost <= limit + of_storing(source),
            Some(Precedent::Provenance(_)) => false,
            None => true,
        })
    }

    /// Whether more groups or a wider mapping have taken the old version beyond that limit.
    fn has_grown_beyond(&mut self, limit: u64, precedent: Option<Precedent>, analysis: &mut Analysis) -> bool {
        let Some(Precedent::Version(_, source)) = precedent else { return false };
        let own = CostMeter::new(limit + of_storing(source));
        let _ = self.read(self.schema, source, analysis, &own).and_then(|quote| own.charge(quote.values));
        *self.surcharge += own.spent().min(limit + of_storing(source));
        own.is_over()
    }

    /// For a source that is too costly for any new document.
    fn judge_by(
        &mut self,
        precedent: Precedent,
        source: &[u8],
        analysis: &mut Analysis,
    ) -> Result<(Quote, u64), Error> {
        let schema = self.schema;
        // The source that was accepted, what it cost then, and the fields that the cluster has indexed it in.
        let (accepted, cost, indexed, now) = match precedent {
            Precedent::Provenance(Provenance::Backup) => {
                // It may be read under a later mapping than its own, which adds a little.
                let price = self.price(schema, source, analysis, MAX_OUTGROWN_COST + MAX_DOCUMENT_COST)?;
                let cost = if price.total() > MAX_GROWN_COST { MAX_DOCUMENT_COST + price.size() } else { 0 };
                return Ok(self.accept(price, cost));
            }
            Precedent::Provenance(Provenance::Copy { shared, indexed }) => {
                let only = |fields: &[FieldId]| schema.with_only(|id| fields.binary_search(&id).is_ok());
                let now = self.price(&only(shared), source, analysis, MAX_GROWN_COST);
                (source, ASSUMED_COST_OF_AN_ORIGINAL, only(indexed), now)
            }
            Precedent::Version(old, old_source) => {
                let extent = schema.extent_at(old.stamp.epoch).unwrap_or(schema.extent());
                let indexed = schema.with_only(|id| usize::from(id.0) < extent.fields);
                if let Some(size) = size_if_outgrown(old.cost) {
                    let borne = Borne { source: old_source, schema: &indexed, size };
                    return self.outgrow(self.granted()?, borne, source, analysis);
                }
                let now = self.price(schema, old_source, analysis, MAX_GROWN_COST);
                (old_source, old.cost, indexed, now)
            }
        };
        let rise = match now {
            Ok(now) => (now.total() <= MAX_GROWN_COST).then(|| now.total().saturating_sub(cost)),
            Err(error) => (!is_too_costly(&error)).then_some(0),
        };
        // What the price has risen by is waived. Whatever an edit adds counts in full, and stays in the cost that is kept.
        if let Some(waived) = rise {
            let max_price = MAX_GROWN_COST.min(MAX_DOCUMENT_COST + waived);
            match self.price(schema, source, analysis, max_price) {
                Ok(price) if price.total() <= max_price => {
                    let cost = price.total().saturating_sub(waived);
                    return Ok(self.accept(price, cost));
                }
                Err(error) if !is_too_costly(&error) => return Err(error),
                _ if max_price < MAX_GROWN_COST => return Err(too_costly()),
                _ => {}
            }
        }
        let granted = self.granted()?;
        let size = self.price(&indexed, accepted, analysis, MAX_GROWN_COST).map_or(0, |price| price.size());
        self.outgrow(granted, Borne { source: accepted, schema: &indexed, size }, source, analysis)
    }

    fn granted(&self) -> Result<ForOutgrown, Error> {
        self.for_outgrown.ok_or_else(|| ErrorKind::NoRoom.because("an outgrown document has to come alone"))
    }

    /// To tell what an edit adds to an outgrown document would double the work. So it is held only to what the cluster can
    /// bear: the price that is `granted`, or what it has `borne` before.
    fn outgrow(
        &mut self,
        ForOutgrown { granted, is_beside_writes }: ForOutgrown,
        borne: Borne,
        source: &[u8],
        analysis: &mut Analysis,
    ) -> Result<(Quote, u64), Error> {
        let max_size = (borne.size + borne.size / LEEWAY).min(MAX_OUTGROWN_COST + MAX_DOCUMENT_COST / 2);
        let may_need_a_lull = is_beside_writes && max_size > MAX_OUTGROWN_COST_BESIDE_WRITES;
        let max_size = if may_need_a_lull { MAX_OUTGROWN_COST_BESIDE_WRITES } else { max_size };
        let max_price = granted.max(max_size);
        match self.price(self.schema, source, analysis, max_price) {
            // A few more words would multiply a document that has had a row in only a few of the groups.
            Ok(price)
                if price.total() <= max_price
                    || price.size() <= max_size && price.quote.rows <= self.rows_of(borne) =>
            {
                // The leeway is not kept, or a series of edits would add it again and again.
                let size = if price.total() <= granted { price.size() } else { borne.size };
                let cost = if price.total() > MAX_DOCUMENT_COST { MAX_DOCUMENT_COST + size } else { price.total() };
                Ok(self.accept(price, cost))
            }
            Err(error) if !is_too_costly(&error) => Err(error),
            _ if may_need_a_lull => Err(too_far_outgrown_beside_writes()),
            _ => Err(too_far_outgrown(granted)),
        }
    }

    fn rows_of(&mut self, borne: Borne) -> usize {
        let price = self.price(borne.schema, borne.source, &mut Analysis::default(), 2 * MAX_OUTGROWN_COST);
        price.map_or(0, |price| price.quote.rows)
    }

    /// Gives the cost that is kept.
    fn accept(&mut self, price: Price, cost: u64) -> (Quote, u64) {
        *self.surcharge += price.quote.values as u64;
        // It must not pass for a small document when it is next edited or reissued.
        (price.quote, cost.max(MAX_DOCUMENT_COST / 2))
    }

    fn price(
        &mut self,
        schema: &Schema,
        source: &[u8],
        analysis: &mut Analysis,
        max_reading: u64,
    ) -> Result<Price, Error> {
        let reading = CostMeter::without_lookups(max_reading);
        let quote = self.read(schema, source, analysis, &reading);
        *self.surcharge += reading.spent().min(max_reading);
        Ok(Price { reading: reading.spent(), quote: quote? })
    }

    fn read(&self, schema: &Schema, source: &[u8], analysis: &mut Analysis, meter: &CostMeter) -> Result<Quote, Error> {
        meter.charge(of_storing(source) as usize)?;
        read_guarded(analysis, |it| it.read_metered(schema, source, meter))?;
        Ok(self.group_rows.quote(analysis))
    }
}

/// A version that the cluster has indexed.
#[derive(Clone, Copy)]
struct Borne<'a> {
    source: &'a [u8],
    /// With only the fields that it was indexed in.
    schema: &'a Schema,
    size: u64,
}

/// All that a source costs now.
struct Price {
    reading: u64,
    quote: Quote,
}

impl Price {
    fn total(&self) -> u64 {
        self.reading + self.quote.values as u64
    }

    /// What it would be with one group, which no regrouping changes.
    fn size(&self) -> u64 {
        self.reading + self.quote.values_of_a_row() as u64
    }
}

fn of_storing(source: &[u8]) -> u64 {
    (prices::SOURCE_BYTE * source.len()) as u64
}

/// An outgrown version keeps as its cost the most that any other may, and its [size](Price::size) on top.
pub(crate) fn size_if_outgrown(cost: u64) -> Option<u64> {
    cost.checked_sub(MAX_DOCUMENT_COST).filter(|&size| size > 0)
}

/// Of any write to a version that has cost so much. Reading that and removing its postings is about half the work of making it.
pub(crate) fn cost_of_replacing(old_cost: u64) -> u64 {
    prices::ITEM as u64 + old_cost.min(MAX_DOCUMENT_COST) / 2
}
