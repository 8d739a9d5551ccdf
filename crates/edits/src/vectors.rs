//! How a partition keeps a document's vectors apart from its source, so that an edit which leaves them alone copies none.
//!
//! They are one row of the index's [table of vectors](epochal_model::IndexId::vectors), under the seq of the version that last changed
//! them. The document's own row has that seq, a *lean* source with a [`GAP`] for each, and their *filings*:
//!
//! ```text
//! blob of the vectors = id (field:u16 dimension:u16 value:f32*)*     by ascending field, and then as in the source
//! filings             = hash:u128 filing*                            likewise; the hash is of all that follows the id
//! filing              = field:u16 gap:u32 hash:u64 cell:u32 bytes:u16 code
//! ```
//!
//! A filing's gap is its vector's place in the source. Its cell and its code are those that a gateway has [given](epochal_model::Filings)
//! for its hash. Failing that, it goes to the first cell. Several that are in one cell take its [lanes](Cell::lane) in turn. Before
//! cluster version 11 there are none, and all but the first go to no cell.
//!
//! Whoever reads the document gets its *whole* source, which takes no mapping. So does a write that may touch a vector.

use crate::decision::check_bytes;
use crate::documents::{ID_LENGTH, Stored, id_length};
use bytes::Bytes;
use epochal_compat::ClusterVersion;
use epochal_model::cost::CostMeter;
use epochal_model::{self as model, Action, Cell, Error, Field, FieldId, Schema, Seq, Target};
use epochal_source::Analysis;
use epochal_source::vectors::{self as json, GAP};
use epochal_store::{ChangeWriter, Damage, Row, Snapshot};
use epochal_vectors::{Point, floats, put_floats};
use std::collections::BTreeMap;
use std::{borrow::Cow, ops::Range};
use xxhash_rust::xxh3::xxh3_128;

const HASH_BYTES: usize = size_of::<u128>();
/// No float takes more as JSON, with its comma. A vector always counts so towards the limit of a source, since it may come back
/// longer than it was sent.
const MAX_BYTES_OF_A_VALUE: usize = 17;
/// For each byte of a whole source that is put together, and of a code that is passed on.
pub(crate) const SPLICED_BYTE_COST: usize = 4;
const CODE_BYTE_COST: usize = 8;
/// Of looking one field up among the others.
const FIELD_COST: usize = 50;

/// To read and compare so many takes about a millisecond.
const FULL_BYTES: usize = 1 << 20;

/// The seq of vectors that a salvage has taken from a segment which it leaves out. Their next version stores them anew.
pub(crate) const NO_ROW: Seq = Seq::MAX;

/// Those of one version.
#[derive(Clone)]
pub(crate) struct Vectors<'a> {
    /// That of their row.
    pub seq: Seq,
    pub filings: Cow<'a, [u8]>,
    /// What follows the id in that row, if the store does not have it yet.
    pub unstored: Option<Bytes>,
}

#[derive(Clone, Copy)]
struct Filing<'a> {
    field: FieldId,
    gap: usize,
    hash: u64,
    cell: Cell,
    code: &'a [u8],
}

impl Filing<'_> {
    fn put(self, out: &mut Vec<u8>) {
        out.extend(self.field.0.to_le_bytes());
        out.extend((self.gap as u32).to_le_bytes());
        out.extend(self.hash.to_le_bytes());
        out.extend(self.cell.0.to_le_bytes());
        out.extend((self.code.len() as u16).to_le_bytes());
        out.extend_from_slice(self.code);
    }
}

/// What a gateway has said of a write's vectors, and by which rules its epoch files them.
#[derive(Clone, Copy)]
pub(crate) struct Given<'a> {
    pub filings: &'a [model::Filing],
    pub has_lanes: bool,
}

/// Puts all of a field's vectors where a gateway wants them, if that has spoken of each. Tells whether it has.
fn move_all<'a>(own: &mut [Filing<'a>], given: Given<'a>, code_bytes: usize) -> bool {
    let Given { filings: given, has_lanes } = given;
    let given = given
        .iter()
        .rev()
        .filter(|it| it.field == own[0].field && (it.cell == Cell::NONE || it.code.len() == code_bytes));
    let (given, mut taken) = (BTreeMap::from_iter(given.map(|it| (it.hash, it))), BTreeMap::from([(Cell::NONE, 1)]));
    let moved = |filing: &Filing<'a>| {
        let model::Filing { cell, code, .. } = given.get(&filing.hash)?;
        let lane = taken.entry(*cell).and_modify(|lane| *lane += 1).or_insert(0);
        let has_room = *lane == 0 || has_lanes && ![Cell::NONE, Cell::FIRST].contains(cell);
        let (cell, code) = if has_room { (cell.lane(*lane), &code[..]) } else { (Cell::NONE, &[][..]) };
        Some(Filing { cell, code, ..*filing })
    };
    let moved = own.iter().map(moved).collect::<Option<Vec<_>>>().filter(|_| taken.len() > 1);
    moved.map(|moved| own.copy_from_slice(&moved)).is_some()
}

fn take<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    bytes.split_off(..N)?.try_into().ok()
}

/// Each field's values, as they are stored.
fn each_vector(mut bytes: &[u8]) -> impl Iterator<Item = (FieldId, &[u8])> {
    std::iter::from_fn(move || {
        let [field, dimension] = [take(&mut bytes)?, take(&mut bytes)?].map(u16::from_le_bytes);
        Some((FieldId(field), bytes.split_off(..usize::from(dimension) * size_of::<f32>())?))
    })
}

impl Vectors<'_> {
    pub fn borrowed(&self) -> Vectors<'_> {
        Vectors { seq: self.seq, filings: Cow::Borrowed(&self.filings), unstored: self.unstored.clone() }
    }

    pub fn owned(&self) -> Vectors<'static> {
        Vectors { seq: self.seq, filings: self.filings.to_vec().into(), unstored: self.unstored.clone() }
    }

    /// The same, in the cells that a gateway has given.
    pub fn refiled(&self, given: Given) -> Vectors<'static> {
        let mut filings = self.filings[..HASH_BYTES].to_vec();
        for own in Vec::from_iter(self.filings()).chunk_by_mut(|a, b| a.field == b.field) {
            move_all(own, given, own.iter().map(|filing| filing.code.len()).fold(0, usize::max));
            own.iter().for_each(|filing| filing.put(&mut filings));
        }
        Vectors { seq: self.seq, filings: filings.into(), unstored: self.unstored.clone() }
    }

    /// That of each.
    pub fn cells(&self) -> impl Iterator<Item = Cell> {
        self.filings().map(|filing| filing.cell)
    }

    /// The same, with their values. The snapshot is that of the documents.
    pub fn rescued_from(self, snapshot: &Snapshot) -> Self {
        let values = Bytes::copy_from_slice(read(row_of(snapshot, self.seq), &mut Vec::new()));
        Vectors { seq: NO_ROW, unstored: Some(values), ..self }
    }

    fn filings(&self) -> impl Iterator<Item = Filing<'_>> {
        let mut bytes = &self.filings[HASH_BYTES..];
        std::iter::from_fn(move || {
            let field = FieldId(u16::from_le_bytes(take(&mut bytes)?));
            let (gap, hash) = (u32::from_le_bytes(take(&mut bytes)?), u64::from_le_bytes(take(&mut bytes)?));
            let cell = u32::from_le_bytes(take(&mut bytes)?);
            let code_bytes = u16::from_le_bytes(take(&mut bytes)?);
            Some(Filing {
                field,
                gap: gap as usize,
                hash,
                cell: Cell(cell),
                code: bytes.split_off(..usize::from(code_bytes))?,
            })
        })
    }

    /// Gives the analysis of their lean source their postings.
    pub fn file(&self, analysis: &mut Analysis) {
        let mut filed = self.filings().filter(|filing| filing.cell != Cell::NONE).peekable();
        while let Some(&Filing { field, .. }) = filed.peek() {
            let own = std::iter::from_fn(|| filed.next_if(|filing| filing.field == field));
            analysis.add_cells(field, own.map(|filing| (filing.cell, filing.code)));
        }
    }

    /// The whole source. The snapshot is that of the documents.
    pub fn splice(&self, lean: &[u8], snapshot: &Snapshot) -> Vec<u8> {
        let mut blob = Vec::new();
        let stored = self.unstored.as_deref().unwrap_or_else(|| read(row_of(snapshot, self.seq), &mut blob));
        let mut vectors = Vec::from_iter(self.filings().map(|it| it.gap).zip(each_vector(stored).map(|it| it.1)));
        vectors.sort_unstable();
        Self::fill(lean, vectors, |values, out| json::write(floats(values), out))
    }

    /// The source with the same text in each gap.
    pub fn with_marks(&self, lean: &[u8], mark: &str) -> Vec<u8> {
        let mut gaps = Vec::from_iter(self.filings().map(|it| (it.gap, mark.as_bytes())));
        gaps.sort_unstable();
        Self::fill(lean, gaps, |mark, out| out.extend_from_slice(mark))
    }

    fn fill(lean: &[u8], gaps: Vec<(usize, &[u8])>, write: impl Fn(&[u8], &mut Vec<u8>)) -> Vec<u8> {
        let room = gaps.iter().map(|(_, values)| values.len() / size_of::<f32>() * MAX_BYTES_OF_A_VALUE);
        let (mut out, mut copied) = (Vec::with_capacity(lean.len() + room.sum::<usize>()), 0);
        for (gap, values) in gaps {
            out.extend_from_slice(&lean[copied..gap]);
            write(values, &mut out);
            copied = gap + GAP.len();
        }
        out.extend_from_slice(&lean[copied..]);
        out
    }

    /// Adds their row, if the version with this seq is the first to have them.
    pub fn store(&self, rows: &mut ChangeWriter, id: &str, seq: Seq) {
        if let Some(stored) = self.unstored.as_ref().filter(|_| self.seq == seq) {
            rows.row(seq);
            rows.term(id.as_bytes(), 1);
            rows.number(ID_LENGTH, id.len() as i64);
            rows.blob(id.as_bytes());
            rows.blob(stored);
        }
    }
}

/// Only a salvage meets a document without it.
pub(crate) fn row_of(snapshot: &Snapshot, seq: Seq) -> Row<'_> {
    let row = snapshot.vectors().and_then(|table| table.row(seq));
    row.unwrap_or_else(|| Damage::new(format!("the vectors of seq {seq} are missing")).raise())
}

/// What follows the id.
pub(crate) fn read<'b>(row: Row, blob: &'b mut Vec<u8>) -> &'b [u8] {
    blob.clear();
    row.blob(blob);
    &blob[id_length(&row)..]
}

/// Where a source has one field's vectors.
type Located = Result<Vec<Range<usize>>, Error>;

/// An index's fields of vectors.
pub(crate) struct VectorFields<'a> {
    schema: &'a Schema,
    fields: Vec<(FieldId, &'a Field)>,
    /// Set if one pass over a source finds them all, as it does from cluster version 11 where there are several.
    by_path: Option<Vec<&'a Field>>,
}

impl<'a> VectorFields<'a> {
    pub fn of(schema: &'a Schema, version: ClusterVersion) -> VectorFields<'a> {
        let fields = Vec::from_iter(schema.iter().filter(|(_, field)| field.vector().is_some()));
        let by_path = (version >= ClusterVersion::V11 && fields.len() > 1).then(|| {
            let mut by_path = Vec::from_iter(fields.iter().map(|&(_, field)| field));
            by_path.sort_unstable_by_key(|field| &field.path);
            by_path
        });
        VectorFields { schema, fields, by_path }
    }

    /// Gives a way to ask where a source has each field's vectors, once for each. A source can grow when it is read back,
    /// so what it costs must not multiply by the fields.
    fn locator(&self, source: &[u8], meter: &CostMeter) -> Result<impl FnMut(&Field) -> Located, Error> {
        let in_one_pass = |by_path: &Vec<&Field>| {
            meter.charge(source.len() + FIELD_COST * by_path.len())?;
            json::locate_each(source, by_path)
        };
        let mut all = self.by_path.as_ref().map(in_one_pass).transpose()?;
        Ok(move |field: &Field| match all.as_mut().zip(self.by_path.as_ref()) {
            Some((all, by_path)) => Ok(std::mem::take(&mut all[by_path.partition_point(|it| it.path < field.path)])),
            None => meter.charge(source.len()).and_then(|()| json::locate(source, field)),
        })
    }

    /// Whether an update makes of a lean source just what it would make of the whole, with the same gaps. The old version
    /// was written when the mapping had so many fields.
    pub fn are_spared_by(&self, action: &Action<&[u8]>, known_fields: usize) -> bool {
        let is_reached = |key: &str| self.fields.iter().any(|(_, field)| json::may_lead_to(key, field));
        self.fields.iter().all(|(id, _)| usize::from(id.0) < known_fields)
            && match action {
                Action::Update(update) => !json::has_key(update.patch, is_reached),
                Action::Script(update) => epochal_script::reaches_only(update.script, |key| !is_reached(key)),
                _ => false,
            }
    }

    /// The filings for a lean source, which an update that [spares](Self::are_spared_by) them has made of an older one.
    pub fn carry(&self, lean: &[u8], old: &Vectors, meter: &CostMeter) -> Result<Vectors<'static>, Error> {
        let (mut filings, mut bytes) = (Vec::with_capacity(old.filings.len()), lean.len());
        filings.extend_from_slice(&old.filings[..HASH_BYTES]);
        let (mut gaps, mut locate) = (Vec::new().into_iter(), self.locator(lean, meter)?);
        for filing in old.filings() {
            let field = self.schema.field(filing.field);
            if gaps.len() == 0 {
                gaps = locate(field)?.into_iter();
            }
            meter.charge(CODE_BYTE_COST * filing.code.len())?;
            let gap = gaps.next().filter(|gap| lean[gap.clone()] == *GAP.as_bytes());
            Filing { gap: gap.expect("the update has spared it").start, ..filing }.put(&mut filings);
            bytes += MAX_BYTES_OF_A_VALUE * field.vector().map_or(0, |options| usize::from(options.dimension));
        }
        check_bytes(bytes)?;
        Ok(Vectors { seq: old.seq, filings: filings.into(), unstored: old.unstored.clone() })
    }

    /// Takes the vectors out of a whole source, if it has any, for a version with this seq. They keep the old ones' row if they
    /// are the same.
    pub fn lift(
        &self,
        whole: &[u8],
        seq: Seq,
        (old, given): (Option<&Vectors>, Given),
        meter: &CostMeter,
    ) -> Result<Option<(Vec<u8>, Vectors<'static>)>, Error> {
        let (mut found, mut stored) = (Vec::<(FieldId, Range<usize>, Vec<f32>)>::new(), Vec::new());
        let mut locate = self.locator(whole, meter)?;
        for &(id, field) in &self.fields {
            let spans = locate(field)?;
            json::check_count(self.schema, id, spans.len())?;
            for span in spans {
                let vector = json::read(&whole[span.clone()], field, meter)?;
                stored.extend([id.0, vector.len() as u16].map(u16::to_le_bytes).as_flattened());
                put_floats(&vector, &mut stored);
                found.push((id, span, vector));
            }
        }
        if found.is_empty() {
            return Ok(None);
        }
        let mut by_place = Vec::from_iter(found.iter_mut().map(|(_, span, _)| span));
        by_place.sort_unstable_by_key(|span| span.start);
        let (mut lean, mut copied) = (Vec::new(), 0);
        for span in by_place {
            lean.extend_from_slice(&whole[copied..span.start]);
            (copied, span.start) = (span.end, lean.len());
            lean.extend_from_slice(GAP.as_bytes());
        }
        lean.extend_from_slice(&whole[copied..]);
        check_bytes(lean.len() + MAX_BYTES_OF_A_VALUE * found.iter().map(|it| it.2.len()).sum::<usize>())?;

        let mut filings = xxh3_128(&stored).to_le_bytes().to_vec();
        let vectors = match old.filter(|old| old.filings.starts_with(&filings)) {
            Some(same) => self.carry(&lean, same, meter)?,
            None => {
                let mut hashes = each_vector(&stored).map(|(_, values)| model::Filing::hash_of(values));
                for found in found.chunk_by(|a, b| a.0 == b.0) {
                    let (field, _, first) = &found[0];
                    let unfiled = |((_, span, _), hash): (&(_, Range<usize>, _), u64)| Filing {
                        field: *field,
                        gap: span.start,
                        hash,
                        cell: Cell::NONE,
                        code: &[],
                    };
                    let mut own = Vec::from_iter(found.iter().zip(&mut hashes).map(unfiled));
                    let earlier =
                        Vec::from_iter(old.iter().flat_map(|old| old.filings()).filter(|it| it.field == *field));
                    let codes;
                    if earlier.iter().map(|it| it.hash).eq(own.iter().map(|it| it.hash)) {
                        own.iter_mut()
                            .zip(earlier)
                            .for_each(|(own, earlier)| *own = Filing { gap: own.gap, ..earlier });
                    } else if !move_all(&mut own, given, Point::code_bytes(first.len())) {
                        let has_lanes = given.has_lanes && self.schema.is_nested(*field);
                        let (cell, coded) =
                            if has_lanes { (Cell::FIRST_OF_OBJECTS, found) } else { (Cell::FIRST, &found[..1]) };
                        codes = Vec::from_iter(coded.iter().map(|(_, _, vector)| Point::new(vector).code(None)));
                        for ((own, code), lane) in own.iter_mut().zip(&codes).zip(0..) {
                            *own = Filing { cell: cell.lane(lane), code, ..*own };
                        }
                    }
                    own.iter().for_each(|filing| filing.put(&mut filings));
                }
                drop(hashes);
                Vectors { seq, filings: filings.into(), unstored: Some(stored.into()) }
            }
        };
        Ok(Some((lean, vectors)))
    }
}

/// What `make` gives for the stored vectors that each of some versions has in a field. It stops short once it has read [`FULL_BYTES`].
fn map<T>(
    snapshot: &Snapshot,
    seqs: &[Seq],
    field: FieldId,
    mut make: impl FnMut(&mut dyn Iterator<Item = &[u8]>) -> Option<T>,
) -> Vec<Option<T>> {
    /// So many are looked up together, so that their cache misses overlap.
    const AT_ONCE: usize = 32;
    let (mut made, mut blob, mut bytes) = (Vec::with_capacity(seqs.len()), Vec::new(), 0);
    for seqs in seqs.chunks(AT_ONCE) {
        let documents = snapshot.rows(seqs.iter().copied());
        let own = Vec::from_iter(documents.into_iter().map(|row| Stored::of(row?).vectors_seq));
        let mut rows = snapshot.vectors().map(|table| table.rows(own.iter().flatten().copied())).into_iter().flatten();
        for seq in own {
            let row = seq.map(|seq| rows.next().flatten().unwrap_or_else(|| row_of(snapshot, seq)));
            let stored = row.map_or(&[][..], |row| read(row, &mut blob));
            made.push(make(&mut each_vector(stored).filter(|(own, _)| *own == field).map(|(_, values)| values)));
            bytes += stored.len();
            if bytes >= FULL_BYTES {
                return made;
            }
        }
    }
    made
}

/// The [closeness](epochal_model::Space::closeness) to a target of the nearest vector of each of the first of some versions.
pub fn compare(snapshot: &Snapshot, seqs: &[Seq], target: &Target) -> Vec<Option<f64>> {
    let mut vector = Vec::new();
    let mut closeness = |values: &[u8]| {
        vector.clear();
        vector.extend(floats(values));
        target.space.closeness(&target.vector, &vector)
    };
    map(snapshot, seqs, target.field, |own| own.map(&mut closeness).reduce(f64::max))
}

/// The vectors that each of the first of some versions has in a field, one after another and as they are [stored](floats).
pub fn fetch(snapshot: &Snapshot, seqs: &[Seq], field: FieldId) -> Vec<Option<Bytes>> {
    map(snapshot, seqs, field, |own| Some(Vec::from_iter(own).concat()).filter(|all| !all.is_empty()).map(Bytes::from))
}
