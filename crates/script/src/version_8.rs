//! The rules of cluster version 8, by which its epochs are applied for as long as a log may hold one.
//!
//! They differ from Painless. A stream is a copy of a list, and each of its steps is taken at once. Loops and lambdas read a
//! copy too, and a whole number beyond a `long` is a double. Smaller differences are where [`Heap::is_version_8`] is read.
//! Nothing here may change its result, its price or its words.

use crate::Fault;
use crate::heap::{Heap, Outcome, Part, Value};
use crate::machine::{Flow, Machine};
use crate::numbers::arithmetic;
use crate::sort::Order;
use crate::streams::element_type;
use crate::tree::{Lambda, Method as M, Op, Type};
use Value::{Boolean, Int, List, Map, Null, Stream, View};

impl Heap {
    pub fn of_eager_stream(&mut self, owner: Value, method: M, arguments: &[Value]) -> Outcome<Option<Value>> {
        Ok(Some(match (owner, method, arguments) {
            (Stream(_), M::count, []) => Value::Long(self.len(owner).unwrap_or(0) as i64),
            (Stream(list), M::findFirst, []) => Value::Optional(list, Type::def),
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
            (Stream(_), M::sorted, []) => {
                let items = sorted(self.items(owner)?, &mut |a, b| self.compare(a, b))?;
                Stream(self.new_list(items)?)
            }
            _ => return Ok(None),
        }))
    }
}

impl Machine<'_> {
    #[inline(never)]
    pub fn with_lambda_on_a_copy(
        &mut self,
        owner: Value,
        method: M,
        arguments: &[Value],
        lambda: &Lambda,
    ) -> Outcome<Value> {
        let items = match (owner, method, arguments) {
            (Map(map), M::forEach, []) => {
                let mut pairs = self.heap.pairs(map)?.into_iter();
                return pairs.try_for_each(|(key, value)| self.apply(lambda, &[key, value]).map(drop)).map(|()| Null);
            }
            (_, _, []) => self.heap.items(owner)?,
            _ => return Err(Fault::no_method(&owner.type_name(), method)),
        };
        let mut kept = Vec::new();
        match (owner, method) {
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
                        _ => Some(result.assigned_to(element_type(method).unwrap_or(Type::def))?),
                    });
                }
            }
            _ => return Err(Fault::no_method(&owner.type_name(), method)),
        }
        self.heap.new_list(kept).map(Stream)
    }

    pub fn each_of_a_copy(
        &mut self,
        collection: Value,
        visit: impl Fn(&mut Self, Value) -> Outcome<Option<Flow>>,
    ) -> Outcome<Flow> {
        let copied = if self.heap.slice(collection).is_some() { Vec::new() } else { self.heap.items(collection)? };
        let len = self.heap.len(collection).unwrap_or(0);
        for place in 0.. {
            // As in Java, a change goes unnoticed if it leaves nothing more to visit.
            match self.heap.len(collection) {
                _ if place == len && !copied.is_empty() => break,
                Some(now) if now == place && (copied.is_empty()) => break,
                Some(now) if now == len => {}
                _ => return Err(Fault::new("the collection was changed inside the loop; use [removeIf]")),
            }
            let item = self.heap.slice(collection).unwrap_or(&copied)[place];
            if let Some(flow) = visit(self, item)? {
                return Ok(flow);
            }
        }
        Ok(Flow::Next)
    }
}

/// A stable merge sort. The library's may panic on an order that contradicts itself, and its comparisons, which are charged
/// for, differ between compilers.
pub fn sorted(mut items: Vec<Value>, compare: Order) -> Outcome<Vec<Value>> {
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
