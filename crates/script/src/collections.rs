//! The methods of lists, sets, maps and streams. A stream is a copy of a list, and each of its steps is taken at once.

use crate::Fault;
use crate::heap::{Heap, Outcome, Part, Value};
use crate::machine::{Machine, within};
use crate::numbers::arithmetic;
use crate::tree::{Lambda, Method as M, Op, Type};
use Value::{Boolean, Int, List, Map, Null, Stream, View};

impl Heap {
    #[inline(never)]
    pub fn of_collection(&mut self, owner: Value, method: M, arguments: &[Value]) -> Outcome<Option<Value>> {
        let len = self.len(owner).unwrap_or(0);
        Ok(Some(match (owner, method, arguments) {
            (Value::Entry(map, place), M::getKey, []) => self.maps[map as usize].entries[place as usize].1,
            (Value::Entry(map, place), M::getValue, []) => self.maps[map as usize].entries[place as usize].2,
            (Value::Entry(map, place), M::setValue, &[new]) => {
                std::mem::replace(&mut self.map_mut(map)?.entries[place as usize].2, new)
            }
            (Value::Optional(list), M::isPresent, []) => Boolean(!self.lists[list as usize].is_empty()),
            (Value::Optional(list), M::orElse, &[other]) => self.lists[list as usize].first().copied().unwrap_or(other),
            (Value::Optional(list), M::get, []) => {
                *self.lists[list as usize].first().ok_or_else(|| Fault::new("no value is present"))?
            }
            (Value::Builder(list), M::append, &[part]) => {
                let part = self.printed(part).and_then(|text| self.string(&text))?;
                self.list_mut(list, 1)?.push(part);
                owner
            }
            (Value::Builder(_), M::length, []) => Int(self.printed(owner)?.encode_utf16().count() as i32),
            _ if self.len(owner).is_none() => return Ok(None),
            (_, M::size, []) => Int(len as i32),
            (_, M::isEmpty, []) => Boolean(len == 0),
            (Map(map), ..) => return self.of_map(map, method, arguments),

            (Stream(_), M::count, []) => Value::Long(len as i64),
            (Stream(list), M::findFirst, []) => Value::Optional(list),
            (Stream(_), M::collect, [List(_)]) => self.items(owner).and_then(|items| self.new_list(items)).map(List)?,
            (Stream(_), M::sum, []) => {
                let add = |sum, item| arithmetic(Op::Add, sum, item).ok_or_else(|| Fault::cast(item, "double"));
                self.items(owner)?.into_iter().try_fold(Int(0), add)?
            }
            (Stream(_), M::distinct, []) => {
                let set = View(self.new_map()?, Part::Set);
                self.of_collection(set, M::addAll, &[owner])?;
                return self.of_collection(set, M::stream, &[]);
            }
            (_, M::stream, []) => self.items(owner).and_then(|items| self.new_list(items)).map(Stream)?,
            (_, M::join, &[separator]) => self.join(separator, owner)?,
            (_, M::contains, &[item]) => Boolean(self.position(owner, item)?.is_some()),
            (_, M::containsAll, &[other]) => {
                let items = self.items(other)?;
                Boolean(
                    items
                        .into_iter()
                        .try_fold(true, |all, it| self.position(owner, it).map(|at| all && at.is_some()))?,
                )
            }
            (_, M::clear, []) => self.remove_where(owner, &vec![true; len]).map(|_| Null)?,
            (_, M::removeAll | M::retainAll, &[other]) => {
                let items = self.items(owner)?.into_iter();
                let doomed = items.map(|item| Ok(self.position(other, item)?.is_some() == (method == M::removeAll)));
                let doomed: Vec<bool> = doomed.collect::<Outcome<_>>()?;
                self.remove_where(owner, &doomed)?
            }

            (View(set, Part::Set), M::add, &[item]) => Boolean(self.put(set, item, Null)?.is_none()),
            (View(set, Part::Set), M::addAll, &[other]) => {
                self.items(other)?.into_iter().try_for_each(|item| self.put(set, item, Null).map(drop))?;
                Boolean(self.len(owner) != Some(len))
            }
            (View(map, Part::Set | Part::Keys), M::remove, &[key]) => {
                Boolean(self.find(map, key)?.map(|place| self.remove_entry(map, place)).transpose()?.is_some())
            }
            (View(..), ..) => return Ok(None),

            (_, M::get, [at]) => self.slice(owner).unwrap_or_default()[within(at.to_int()?, len)?],
            (_, M::indexOf, &[item]) => Int(self.position(owner, item)?.map_or(-1, |at| at as i32)),
            (_, M::subList, [from, to]) => {
                let to = within(to.to_int()?, len + 1)?;
                let part = self.slice(owner).unwrap_or_default()[within(from.to_int()?, to + 1)?..to].to_vec();
                List(self.new_list(part)?)
            }
            (List(list), M::add, &[item]) => self.list_mut(list, 1).map(|it| it.push(item)).map(|()| Boolean(true))?,
            (List(list), M::add, &[at, item]) => {
                self.charge(len)?;
                self.list_mut(list, 1)?.insert(within(at.to_int()?, len + 1)?, item);
                Null
            }
            (List(list), M::addAll, &[other]) => {
                let items = self.items(other)?;
                self.list_mut(list, items.len())?.extend(&items);
                Boolean(!items.is_empty())
            }
            (List(list), M::set, &[at, item]) => {
                std::mem::replace(&mut self.list_mut(list, 0)?[within(at.to_int()?, len)?], item)
            }
            // Painless has no `remove` of an element.
            (List(list), M::remove, [at]) => {
                self.charge(len)?;
                self.list_mut(list, 0)?.remove(within(at.to_int()?, len)?)
            }
            (List(list), M::reverse, []) => {
                self.charge(len).and_then(|()| self.list_mut(list, 0)).map(|it| it.reverse()).map(|()| Null)?
            }
            (List(list), M::sort, [] | [Null]) => {
                *self.list_mut(list, 0)? = sorted(self.items(owner)?, &mut |a, b| self.compare(a, b))?;
                Null
            }
            (Stream(_), M::sorted, []) => {
                let items = sorted(self.items(owner)?, &mut |a, b| self.compare(a, b))?;
                Stream(self.new_list(items)?)
            }
            _ => return Ok(None),
        }))
    }

    fn of_map(&mut self, map: u32, method: M, arguments: &[Value]) -> Outcome<Option<Value>> {
        Ok(Some(match (method, arguments) {
            (M::get, &[key]) => self.get(map, key)?.unwrap_or(Null),
            (M::getOrDefault, &[key, default]) => self.get(map, key)?.unwrap_or(default),
            (M::containsKey, &[key]) => Boolean(self.find(map, key)?.is_some()),
            (M::containsValue, &[value]) => Boolean(self.position(View(map, Part::Values), value)?.is_some()),
            (M::put, &[key, value]) => self.put(map, key, value)?.unwrap_or(Null),
            (M::putIfAbsent, &[key, value]) => match self.get(map, key)? {
                None | Some(Null) => self.put(map, key, value).map(|_| Null)?,
                Some(old) => old,
            },
            (M::putAll, &[Map(other)]) => self
                .pairs(other)?
                .into_iter()
                .try_for_each(|(key, value)| self.put(map, key, value).map(drop))
                .map(|()| Null)?,
            (M::remove, &[key]) => self.find(map, key)?.map_or(Ok(Null), |place| self.remove_entry(map, place))?,
            (M::clear, []) => return self.of_collection(View(map, Part::Keys), method, arguments),
            (M::keySet, []) => View(map, Part::Keys),
            (M::values, []) => View(map, Part::Values),
            (M::entrySet, []) => View(map, Part::Entries),
            _ => return Ok(None),
        }))
    }

    fn position(&mut self, collection: Value, item: Value) -> Outcome<Option<usize>> {
        let copied = match collection {
            View(map, Part::Set | Part::Keys) => return self.find(map, item),
            List(_) | Value::Field(_) => Vec::new(),
            _ => self.items(collection)?,
        };
        for place in 0..self.len(collection).unwrap_or(0) {
            if self.equals(item, self.slice(collection).unwrap_or(&copied)[place], 0)? {
                return Ok(Some(place));
            }
        }
        Ok(None)
    }

    /// Tells whether any element was removed.
    fn remove_where(&mut self, collection: Value, doomed: &[bool]) -> Outcome<Value> {
        self.charge(4 * doomed.len())?;
        let mut each = doomed.iter();
        match collection {
            _ if self.len(collection) != Some(doomed.len()) => {
                return Err(Fault::new("the lambda changed its collection"));
            }
            List(list) => self.list_mut(list, 0)?.retain(|_| each.next() == Some(&false)),
            View(map, _) => {
                let mut places = self.places(map)?.into_iter().filter(|_| each.next() == Some(&true));
                places.try_for_each(|place| self.remove_entry(map, place).map(drop))?;
            }
            _ => return Err(Fault::new(format!("a [{}] cannot be changed", collection.type_name()))),
        }
        Ok(Boolean(doomed.contains(&true)))
    }
}

impl Machine<'_> {
    #[inline(never)]
    pub fn with_lambda(&mut self, owner: Value, method: M, arguments: &[Value], lambda: &Lambda) -> Outcome<Value> {
        let items = match (owner, method, arguments) {
            (Map(map), M::computeIfAbsent, &[key]) => {
                let Null = self.index(owner, key)? else { return self.index(owner, key) };
                let value = self.apply(lambda, &[key])?;
                return if value == Null { Ok(Null) } else { self.heap.put(map, key, value).map(|_| value) };
            }
            (Map(map), M::forEach, []) => {
                let mut pairs = self.heap.pairs(map)?.into_iter();
                return pairs.try_for_each(|(key, value)| self.apply(lambda, &[key, value]).map(drop)).map(|()| Null);
            }
            (_, _, []) => self.heap.items(owner)?,
            _ => return Err(Fault::no_method(&owner.type_name(), method)),
        };
        let mut kept = Vec::new();
        match (owner, method) {
            (List(list), M::sort) => {
                *self.heap.list_mut(list, 0)? = sorted(items, &mut |a, b| self.apply(lambda, &[a, b])?.to_int())?;
                return Ok(Null);
            }
            (Stream(_), M::sorted) => kept = sorted(items, &mut |a, b| self.apply(lambda, &[a, b])?.to_int())?,
            (_, M::forEach) => {
                return items.into_iter().try_for_each(|it| self.apply(lambda, &[it]).map(drop)).map(|()| Null);
            }
            (_, M::removeIf) => {
                let doomed = items.into_iter().map(|item| self.apply(lambda, &[item])?.to_boolean());
                let doomed: Vec<bool> = doomed.collect::<Outcome<_>>()?;
                return self.heap.remove_where(owner, &doomed);
            }
            (Stream(_), M::anyMatch | M::allMatch | M::noneMatch) => {
                for item in items {
                    if self.apply(lambda, &[item])?.to_boolean()? != (method == M::allMatch) {
                        return Ok(Boolean(method == M::anyMatch));
                    }
                }
                return Ok(Boolean(method != M::anyMatch));
            }
            (Stream(_), M::filter | M::map | M::mapToInt | M::mapToLong | M::mapToDouble) => {
                for item in items {
                    let result = self.apply(lambda, &[item])?;
                    kept.extend(match method {
                        M::filter => result.to_boolean()?.then_some(item),
                        M::mapToInt => Some(result.assigned_to(Type::int)?),
                        M::mapToLong => Some(result.assigned_to(Type::long)?),
                        M::mapToDouble => Some(result.assigned_to(Type::double)?),
                        _ => Some(result),
                    });
                }
            }
            _ => return Err(Fault::no_method(&owner.type_name(), method)),
        }
        self.heap.new_list(kept).map(Stream)
    }
}

/// A stable merge sort. The library's may panic on an order that contradicts itself, and its comparisons, which are charged
/// for, differ between compilers.
fn sorted(mut items: Vec<Value>, compare: &mut dyn FnMut(Value, Value) -> Outcome<i32>) -> Outcome<Vec<Value>> {
    let mut width = 1;
    while width < items.len() {
        let mut merged = Vec::with_capacity(items.len());
        for pair in items.chunks(2 * width) {
            let (mut left, mut right) = pair.split_at(width.min(pair.len()));
            while let (Some(&a), Some(&b)) = (left.first(), right.first()) {
                let side = if compare(b, a)? < 0 { &mut right } else { &mut left };
                merged.extend(side.split_off_first());
            }
            merged.extend(left.iter().chain(right));
        }
        (items, width) = (merged, 2 * width);
    }
    Ok(items)
}
