//! The methods of lists, sets and maps.

use crate::Fault;
use crate::heap::{Heap, Outcome, Part, Value};
use crate::iteration::Iteration;
use crate::lists::Form;
use crate::machine::{Machine, within};
use crate::sort::sorted;
use crate::tree::{Lambda, Method as M};
use Value::{Boolean, Int, List, Map, Null, View};
use std::sync::Arc;

impl Heap {
    #[inline(never)]
    pub fn of_collection(&mut self, owner: Value, method: M, arguments: &[Value]) -> Outcome<Option<Value>> {
        let len = self.len(owner).unwrap_or(0);
        Ok(Some(match (owner, method, arguments) {
            (Value::Entry(map, place), M::getKey, []) => self.maps[map as usize].entry(place)[0],
            (Value::Entry(map, place), M::getValue, []) => self.maps[map as usize].entries[place as usize].2,
            (Value::Entry(map, place), M::setValue, &[new]) => {
                std::mem::replace(&mut self.map_mut(map)?.entries[place as usize].2, new)
            }
            (Value::Optional(list, _), M::isPresent, []) => Boolean(!self.elements(list).is_empty()),
            (Value::Optional(list, ty), M::orElse, &[other]) => {
                self.elements(list).first().copied().unwrap_or(other.assigned_to(ty)?)
            }
            (Value::Optional(list, _), M::get, []) => {
                *self.elements(list).first().ok_or_else(|| Fault::new("no value is present"))?
            }
            (Value::Builder(list), M::append, &[part]) => {
                let part = self.string_of(part)?;
                self.push(list, part)?;
                owner
            }
            (Value::Builder(_), M::length, []) => Int(self.printed(owner)?.encode_utf16().count() as i32),
            _ if self.len(owner).is_none() => return Ok(None),
            (_, M::size, []) => Int(len as i32),
            (_, M::isEmpty, []) => Boolean(len == 0),
            (Map(map), ..) => return self.of_map(map, method, arguments),

            (_, M::stream | M::count | M::findFirst | M::collect | M::sum | M::distinct | M::sorted, _) => {
                return Ok(None);
            }
            // Unlike `String.join`, it puts no separator before its first character.
            (_, M::join, &[separator]) => self.join(separator, owner, false)?,
            (_, M::contains, &[item]) => Boolean(self.position(owner, item)?.is_some()),
            (_, M::containsAll, &[other]) => {
                let items = self.items(other)?;
                Boolean(
                    items
                        .into_iter()
                        .try_fold(true, |all, it| self.position(owner, it).map(|at| all && at.is_some()))?,
                )
            }
            (_, M::clear, []) => {
                self.remove_where(owner, &vec![true; len])?;
                self.count_change(owner);
                Null
            }
            // Java reads the one while it moves the elements of the other.
            (List(a), M::removeAll | M::retainAll, &[List(b)]) if a != b && self.locate(a).0 == self.locate(b).0 => {
                return Err(Fault::new("the two lists share their elements; copy the [subList] with [new ArrayList]"));
            }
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
                List(self.sub_list(owner, within(from.to_int()?, to + 1)?..to)?)
            }
            (List(list), M::add, &[item]) => self.push(list, item).map(|()| Boolean(true))?,
            (List(list), M::add, &[at, item]) => {
                self.charge(len)?;
                self.edit_list(list, 1, |all| within(at.to_int()?, len + 1).map(|at| all.insert(at, item)))?;
                Null
            }
            (List(list), M::addAll, &[other]) => {
                let items = self.items(other)?;
                self.extend(list, &items)?;
                self.count_change(owner);
                Boolean(!items.is_empty())
            }
            (List(list), M::set, &[at, item]) => {
                std::mem::replace(&mut self.elements_mut(list)?[within(at.to_int()?, len)?], item)
            }
            // Painless has no `remove` of an element.
            (List(list), M::remove, [at]) => {
                self.charge(len)?;
                self.edit_list(list, 0, |all| Ok(all.remove(within(at.to_int()?, len)?)))?
            }
            (List(_), M::reverse, []) if len < 2 => Null,
            (List(list), M::reverse, []) => {
                self.charge(len).and_then(|()| self.elements_mut(list)).map(|it| it.reverse()).map(|()| Null)?
            }
            (List(list), M::sort, [] | [Null]) => {
                let items = sorted(self.items(owner)?, &mut |a, b| self.natural_order(a, b))?;
                self.put_in_order(list, items)?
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

    fn put_in_order(&mut self, list: u32, sorted: Vec<Value>) -> Outcome<Value> {
        // Only a whole list of one element can be sorted without being written to.
        if sorted.len() > usize::from(self.locate(list).0 == list) {
            self.elements_mut(list)?;
        }
        self.edit_list(list, 0, |all| Ok(std::mem::replace(all, sorted)))?;
        self.count_change(List(list));
        Ok(Null)
    }

    /// Tells whether any element was removed.
    pub fn remove_where(&mut self, collection: Value, doomed: &[bool]) -> Outcome<Value> {
        self.charge(4 * doomed.len())?;
        let mut each = doomed.iter();
        match collection {
            _ if self.len(collection) != Some(doomed.len()) => {
                return Err(Fault::new("the lambda changed its collection"));
            }
            List(list) => self.edit_list(list, 0, |all| {
                all.retain(|_| each.next() == Some(&false));
                Ok(())
            })?,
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
    pub fn with_lambda(
        &mut self,
        owner: Value,
        method: M,
        arguments: &[Value],
        lambda: &Arc<Lambda>,
    ) -> Outcome<Value> {
        let changes = self.heap.changes(owner);
        match (owner, method, arguments) {
            (Map(map), M::computeIfAbsent, &[key]) => {
                let Null = self.index(owner, key)? else { return self.index(owner, key) };
                let value = self.apply(lambda, &[key])?;
                self.heap.check_unchanged(owner, changes)?;
                if value == Null { Ok(Null) } else { self.heap.put(map, key, value).map(|_| value) }
            }
            (List(list), M::sort, []) => {
                // Java sorts in place, so what the lambda wrote would land among elements that are on their way.
                let form = self.heap.replace_form(list, Form::Immutable);
                let items = sorted(self.heap.items(owner)?, &mut |a, b| self.apply(lambda, &[a, b])?.to_int())?;
                self.heap.replace_form(list, form);
                self.heap.check_unchanged(owner, changes)?;
                self.heap.put_in_order(list, items)
            }
            (Value::LazyStream(stream), ..) => self.of_stream(stream, method, arguments, Some(lambda)),
            (_, M::forEach, []) => {
                let all = if let Map(map) = owner { View(map, Part::Entries) } else { owner };
                let mut all = Iteration::new(self.heap, all)?;
                while let Some(item) = all.next(self.heap)? {
                    match (owner, item) {
                        (Map(_), Value::Entry(map, at)) => self.apply(lambda, &self.heap.maps[map as usize].entry(at)),
                        _ => self.apply(lambda, &[item]),
                    }?;
                }
                all.check(self.heap).map(|()| Null)
            }
            (List(list), M::removeIf, [])
                if self.heap.form(list) == Form::Immutable && self.heap.len(owner) > Some(0) =>
            {
                Err(crate::lists::cannot_change())
            }
            // A map loses its entries one by one, and a list its elements at the end.
            (_, M::removeIf, []) => {
                let (mut all, mut doomed) = (Iteration::new(self.heap, owner)?, Vec::new());
                while let Some(item) = all.next(self.heap)? {
                    let is_doomed = self.apply(lambda, &[item])?.to_boolean()?;
                    if is_doomed {
                        all.remove(self.heap)?;
                    }
                    doomed.push(is_doomed);
                }
                all.check(self.heap)?;
                if let View(..) = owner {
                    Ok(Boolean(doomed.contains(&true)))
                } else {
                    self.heap.remove_where(owner, &doomed)
                }
            }
            _ => Err(Fault::no_method(&owner.type_name(), method)),
        }
    }
}
