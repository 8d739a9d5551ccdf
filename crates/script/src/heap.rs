//! Values, and the arena in which a run keeps its strings, lists and maps.
//!
//! Nothing is freed before the run ends, and all is charged for as it is made. So a value is a plain copy, a list that holds
//! itself does no harm, and the cost of a run bounds its memory.

use crate::Fault;
use crate::dates::Class;
use crate::lists::List;
use crate::streams::Stream;
use crate::tree::Type;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicBool;
use xxhash_rust::xxh3::xxh3_64;

pub type Outcome<T> = Result<T, Box<Fault>>;

/// Of lists and maps inside each other, wherever they are compared, printed or read. It is that of a document.
pub const MAX_NESTING: u32 = 100;
/// The cost of a place in a list, which may double as it grows.
pub const ELEMENT: usize = 2 * size_of::<Value>();
const _: () = assert!(size_of::<Value>() == 16, "prices depend on it, and they are rules of an epoch");
const ENTRY: usize = 160;
/// A map of more entries has an index.
const MAX_SCANNED: usize = 32;
/// The room that each of a heap's six arrays keeps for the next run.
const SPARE_BYTES: usize = 1 << 10;
pub const MAX_IDLE_BYTES: usize = 6 * SPARE_BYTES;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Span {
    pub start: u32,
    pub len: u32,
}

impl Span {
    pub fn range(self) -> std::ops::Range<usize> {
        self.start as usize..(self.start + self.len) as usize
    }
}

/// A double and a string that were read from JSON know where, unless that is 0. They are stored again as they were spelled.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Value {
    /// The result of what returns none, and the key of an entry that has been removed.
    Void,
    Null,
    Boolean(bool),
    Byte(i8),
    Short(i16),
    Char(u16),
    Int(i32),
    Long(i64),
    Float(f32),
    Double(f64, u32),
    Text(Span, u32),
    /// A string with half of a surrogate pair, in [`Heap::units`].
    Halves(Span, u32),
    /// The digits of a whole number that no `long` can hold.
    BigInteger(Span),
    /// Each of these three names a list.
    List(u32),
    Optional(u32, Type),
    Builder(u32),
    /// One of [`Heap::streams`].
    LazyStream(u32),
    Map(u32),
    /// A set, or a part of a map's entries.
    View(u32, Part),
    Entry(u32, u32),
    /// The milliseconds since 1970, and the nanoseconds beyond those.
    Date(i64, u32, Class),
    /// A `ChronoUnit`, in milliseconds.
    Unit(i64),
    Weekday(i8),
    Point(i64),
    /// The present document's, in this field.
    Vector(epochal_model::FieldId),
    Exception(Span),
    Doc,
    /// Some of [`Heap::doc_values`].
    Field(Span),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Part {
    /// The keys of a map that nothing else has.
    Set,
    Keys,
    Values,
    Entries,
}

impl Value {
    pub fn double(value: f64) -> Value {
        Value::Double(value, 0)
    }

    /// `def` unless it is a number.
    pub fn primitive_type(self) -> Type {
        match self {
            Value::Byte(_) => Type::byte,
            Value::Short(_) => Type::short,
            Value::Char(_) => Type::char,
            Value::Int(_) => Type::int,
            Value::Long(_) => Type::long,
            Value::Float(_) => Type::float,
            Value::Double(..) => Type::double,
            _ => Type::def,
        }
    }

    /// For messages.
    pub fn type_name(self) -> String {
        match self {
            Value::Void | Value::Null => "null".into(),
            Value::Text(..) | Value::Halves(..) => "String".into(),
            Value::LazyStream(_) => "Stream".into(),
            Value::View(..) => "Set".into(),
            other => format!("{other:?}").split('(').next().unwrap_or_default().into(),
        }
    }
}

/// Its entries stay in the order in which they came.
#[derive(Default)]
pub struct Map {
    /// Each with the hash of its key.
    pub entries: Vec<(u64, Value, Value)>,
    pub len: usize,
    index: BTreeSet<(u64, u32)>,
    /// By place. A script may still hold the entry.
    removed_keys: BTreeMap<u32, Value>,
}

impl Map {
    /// The key and the value of an entry, which may have been removed.
    pub fn entry(&self, place: u32) -> [Value; 2] {
        let (_, key, value) = self.entries[place as usize];
        [self.removed_keys.get(&place).copied().unwrap_or(key), value]
    }

    /// How many entries have been added or removed.
    pub fn changes(&self) -> usize {
        2 * self.entries.len() - self.len
    }
}

#[derive(Default)]
pub struct Heap {
    pub text: String,
    pub units: Vec<u16>,
    pub lists: Vec<List>,
    /// Each can be used once.
    pub streams: Vec<Option<Stream>>,
    pub maps: Vec<Map>,
    pub doc_values: Vec<Value>,
    /// How much of the text, the lists, the maps and the units is kept from one run to the next, and so cannot be changed.
    kept: (usize, usize, usize, usize),
    /// Set by reading a `subList` whose list has since been changed. That fails the run once it ends.
    pub has_read_stale_list: AtomicBool,
    pub spent: u64,
    pub limit: u64,
}

impl Heap {
    /// It begins with a program's strings, and has room for so many more bytes.
    pub fn new(strings: &str, room: usize, limit: u64) -> Heap {
        let mut text = String::with_capacity(strings.len() + room);
        text.push_str(strings);
        Heap { text, limit, ..Heap::default() }
    }

    pub fn keep(&mut self) {
        self.kept = (self.text.len(), self.lists.len(), self.maps.len(), self.units.len());
    }

    pub fn begin(&mut self, limit: u64) {
        (self.spent, self.limit) = (0, limit);
    }

    /// Frees what a run has made, but for [`MAX_IDLE_BYTES`].
    pub fn release(&mut self) {
        fn cut<T>(array: &mut Vec<T>, kept: usize) {
            array.truncate(kept);
            array.shrink_to(kept + SPARE_BYTES / size_of::<T>());
        }
        self.text.truncate(self.kept.0);
        self.text.shrink_to(self.kept.0 + SPARE_BYTES);
        cut(&mut self.lists, self.kept.1);
        cut(&mut self.maps, self.kept.2);
        cut(&mut self.units, self.kept.3);
        cut(&mut self.streams, 0);
        cut(&mut self.doc_values, 0);
    }

    /// Does all of a run, from reading its input to writing its result.
    #[inline]
    pub fn run<T>(&mut self, work: impl FnOnce(&mut Heap) -> Outcome<T>) -> Outcome<T> {
        let outcome = crate::guarded(|| work(self));
        if std::mem::take(self.has_read_stale_list.get_mut()) {
            return Err(Fault::new("a [subList] was used after its list had changed; copy it with [new ArrayList]"));
        }
        outcome
    }

    #[inline]
    pub fn charge(&mut self, cost: usize) -> Outcome<()> {
        self.spent += cost as u64;
        if self.spent > self.limit {
            Err(Fault::new("the script takes too many steps or too much memory"))
        } else {
            Ok(())
        }
    }

    pub fn str(&self, span: Span) -> &str {
        &self.text[span.range()]
    }

    pub fn span(&mut self, text: &str) -> Outcome<Span> {
        self.charge(20 + 2 * text.len())?;
        self.text.push_str(text);
        Ok(Span { start: (self.text.len() - text.len()) as u32, len: text.len() as u32 })
    }

    pub fn string(&mut self, text: &str) -> Outcome<Value> {
        self.span(text).map(|span| Value::Text(span, 0))
    }

    pub fn new_map(&mut self) -> Outcome<u32> {
        self.charge(2 * ENTRY)?;
        self.maps.push(Map::default());
        Ok(self.maps.len() as u32 - 1)
    }

    pub fn check_writable(&self, list: u32) -> Outcome<()> {
        if (list as usize) < self.kept.1 { Err(read_only()) } else { Ok(()) }
    }

    pub fn map_mut(&mut self, map: u32) -> Outcome<&mut Map> {
        if (map as usize) < self.kept.2 { Err(read_only()) } else { Ok(&mut self.maps[map as usize]) }
    }

    fn hash(&mut self, key: Value, depth: u32) -> Outcome<u64> {
        self.charge(8)?;
        Ok(match self.exact(key) {
            Value::Text(span, _) | Value::BigInteger(span) => {
                self.charge(span.len as usize / 8).map(|()| xxh3_64(self.str(span).as_bytes()))?
            }
            Value::List(_) if depth < 2 => {
                let add = |heap: &mut Heap, sum: u64, it| Ok(sum.wrapping_mul(31) ^ heap.hash(it, depth + 1)?);
                self.items(key)?.into_iter().try_fold(1, |sum, it| -> Outcome<u64> { add(self, sum, it) })?
            }
            Value::Date(millis, ..) => millis as u64,
            Value::Float(_) | Value::Double(..) => key.as_double().filter(|it| !it.is_nan()).map_or(0, f64::to_bits),
            _ => key.as_long().unwrap_or(0) as u64,
        })
    }

    /// The place of a key among a map's entries.
    pub fn find(&mut self, map: u32, key: Value) -> Outcome<Option<usize>> {
        let (hash, mut from) = (self.hash(key, 0)?, 0);
        loop {
            let Map { entries, index, .. } = &self.maps[map as usize];
            let (cost, next) = match entries.len() {
                len @ ..=MAX_SCANNED => (len, (from..len).find(|&place| entries[place].0 == hash)),
                _ => (100, index.range((hash, from as u32)..=(hash, u32::MAX)).next().map(|it| it.1 as usize)),
            };
            let found = next.map(|place| (place, entries[place].1));
            self.charge(cost)?;
            match found {
                Some((place, other)) if !self.equals(key, other, 0)? => from = place + 1,
                _ => return Ok(next),
            }
        }
    }

    pub fn get(&mut self, map: u32, key: Value) -> Outcome<Option<Value>> {
        Ok(self.find(map, key)?.map(|place| self.maps[map as usize].entries[place].2))
    }

    /// Gives the value that it replaces.
    pub fn put(&mut self, map: u32, key: Value, value: Value) -> Outcome<Option<Value>> {
        if let Some(place) = self.find(map, key)? {
            return Ok(Some(std::mem::replace(&mut self.map_mut(map)?.entries[place].2, value)));
        }
        self.charge(ENTRY)?;
        let hash = self.hash(key, 0)?;
        let Map { entries, index, len, .. } = self.map_mut(map)?;
        entries.push((hash, key, value));
        *len += 1;
        if entries.len() > MAX_SCANNED {
            let unindexed = if entries.len() == MAX_SCANNED + 1 { 0 } else { entries.len() - 1 };
            index.extend((unindexed..entries.len()).map(|place| (entries[place].0, place as u32)));
        }
        Ok(None)
    }

    pub fn remove_entry(&mut self, map: u32, place: usize) -> Outcome<Value> {
        self.charge(ENTRY)?;
        let Map { entries, index, len, removed_keys } = self.map_mut(map)?;
        let (hash, key, value) = &mut entries[place];
        removed_keys.insert(place as u32, *key);
        *len -= usize::from(std::mem::replace(key, Value::Void) != Value::Void);
        index.remove(&(*hash, place as u32));
        Ok(*value)
    }

    /// The elements of a list or of a document's field.
    pub fn slice(&self, of: Value) -> Option<&[Value]> {
        match of {
            Value::List(list) => Some(self.elements(list)),
            Value::Field(span) => Some(&self.doc_values[span.range()]),
            _ => None,
        }
    }

    pub fn len(&self, of: Value) -> Option<usize> {
        match of {
            Value::Map(map) | Value::View(map, _) => Some(self.maps[map as usize].len),
            _ => self.slice(of).map(<[Value]>::len),
        }
    }

    /// The places of a map's entries.
    pub fn places(&mut self, map: u32) -> Outcome<Vec<usize>> {
        self.charge(20 + ELEMENT * self.maps[map as usize].entries.len())?;
        let entries = &self.maps[map as usize].entries;
        Ok((0..entries.len()).filter(|&place| entries[place].1 != Value::Void).collect())
    }

    pub fn pairs(&mut self, map: u32) -> Outcome<Vec<(Value, Value)>> {
        let places = self.places(map)?.into_iter();
        Ok(places.map(|place| self.maps[map as usize].entries[place]).map(|(_, key, value)| (key, value)).collect())
    }

    /// A copy of a collection's elements.
    pub fn items(&mut self, of: Value) -> Outcome<Vec<Value>> {
        let Value::View(map, part) = of else {
            self.charge(20 + size_of::<Value>() * self.len(of).unwrap_or(0))?;
            return self.slice(of).map(<[Value]>::to_vec).ok_or_else(|| Fault::cast(of, "Collection"));
        };
        let places = self.places(map)?.into_iter();
        Ok(places.map(|place| self.part_of_entry(map, place, part)).collect())
    }

    pub fn part_of_entry(&self, map: u32, place: usize, part: Part) -> Value {
        let entries = &self.maps[map as usize].entries;
        match part {
            Part::Set | Part::Keys => entries[place].1,
            Part::Values => entries[place].2,
            Part::Entries => Value::Entry(map, place as u32),
        }
    }

    /// Java's `equals`, by which an `Integer` is no `Long`.
    pub fn equals(&mut self, a: Value, b: Value, depth: u32) -> Outcome<bool> {
        self.charge(4)?;
        check_nesting(depth)?;
        Ok(match (a, b) {
            (Value::Text(a, _), Value::Text(b, _)) => {
                a.len == b.len && self.charge(a.len as usize / 8).map(|()| self.str(a) == self.str(b))?
            }
            (Value::Double(x, _), Value::Double(y, _)) => match (self.big_integer(a), self.big_integer(b)) {
                (Some(a), Some(b)) => self.str(a) == self.str(b),
                _ => x.to_bits() == y.to_bits() || x.is_nan() && y.is_nan(),
            },
            (Value::Float(x), Value::Float(y)) => x.to_bits() == y.to_bits() || x.is_nan() && y.is_nan(),
            _ if a == b => true,
            (_, Value::Null) => false,
            (Value::BigInteger(a), Value::BigInteger(b)) => self.equals(Value::Text(a, 0), Value::Text(b, 0), depth)?,
            (Value::BigInteger(digits), other @ Value::Double(..))
            | (other @ Value::Double(..), Value::BigInteger(digits)) => {
                self.big_integer(other).is_some_and(|other| self.str(other) == self.str(digits))
            }
            (Value::Halves(..), Value::Halves(..)) => self.units_of(a)? == self.units_of(b)?,
            (Value::Entry(x, i), Value::Entry(y, j)) => {
                let (a, b) = (self.maps[x as usize].entry(i), self.maps[y as usize].entry(j));
                self.equals(a[0], b[0], depth + 1)? && self.equals(a[1], b[1], depth + 1)?
            }
            (Value::Optional(x, _), Value::Optional(y, _)) => self.equals(Value::List(x), Value::List(y), depth + 1)?,
            _ if self.is_array(a) || self.is_array(b) => false,
            _ if self.len(a).is_none() || self.len(a) != self.len(b) => false,
            (Value::View(x, Part::Entries), Value::View(y, Part::Entries)) => {
                self.equals(Value::Map(x), Value::Map(y), depth + 1)?
            }
            (Value::View(_, Part::Entries), Value::View(_, Part::Set))
            | (Value::View(_, Part::Set), Value::View(_, Part::Entries)) => {
                return Err(Fault::new("a set cannot be compared with an [entrySet]; compare the maps"));
            }
            (Value::Map(x), Value::Map(y))
            | (Value::View(x, Part::Set | Part::Keys), Value::View(y, Part::Set | Part::Keys)) => {
                for (key, value) in self.pairs(x)? {
                    let Some(other) = self.get_flat(y, key)? else { return Ok(false) };
                    if matches!(a, Value::Map(_)) && !self.equals(value, other, depth + 1)? {
                        return Ok(false);
                    }
                }
                true
            }
            (Value::List(_) | Value::Field(_), Value::List(_) | Value::Field(_)) => {
                for (a, b) in self.items(a)?.into_iter().zip(self.items(b)?) {
                    if !self.equals(a, b, depth + 1)? {
                        return Ok(false);
                    }
                }
                true
            }
            _ => false,
        })
    }

    /// A key that is a collection could lead back to its map without end.
    fn get_flat(&mut self, map: u32, key: Value) -> Outcome<Option<Value>> {
        if self.len(key).is_some() || matches!(key, Value::Entry(..) | Value::Optional(..)) {
            return Err(Fault::new("maps and sets whose keys are collections cannot be compared"));
        }
        self.get(map, key)
    }
}

pub fn check_nesting(depth: u32) -> Outcome<()> {
    if depth > MAX_NESTING { Err(Fault::new("a value is nested too deeply, or holds itself")) } else { Ok(()) }
}

fn read_only() -> Box<Fault> {
    Fault::new("[params] cannot be changed in a search; change a copy")
}
