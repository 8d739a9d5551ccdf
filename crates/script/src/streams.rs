//! Streams. As in Java, nothing is read before the last step, and then each element goes through all stages in turn.

use crate::Fault;
use crate::heap::{Outcome, Value};
use crate::iteration::Iteration;
use crate::machine::{Closure, Machine};
use crate::sort::sorted;
use crate::tree::{Lambda, Method as M, Type};
use std::sync::Arc;

/// The cost of a stream and of its last stage, each in an array that may double.
const STAGE: usize = 300;

pub struct Stream {
    source: Value,
    stages: Vec<Stage>,
    /// `def`, unless it is a stream of numbers.
    element: Type,
}

enum Stage {
    Filter(Closure),
    Map(Closure, Type),
    /// With the map of those that have passed.
    Distinct(u32),
    Sorted(Option<Closure>),
}

/// A stream that is being read.
struct Flowing<'a> {
    source: Iteration,
    /// None of them sorts.
    stages: &'a [Stage],
}

impl Machine<'_> {
    pub fn stream(&mut self, source: Value) -> Outcome<Value> {
        self.add_stream(Stream { source, stages: Vec::new(), element: Type::def })
    }

    fn add_stream(&mut self, stream: Stream) -> Outcome<Value> {
        self.heap.charge(STAGE)?;
        self.heap.streams.push(Some(stream));
        Ok(Value::LazyStream(self.heap.streams.len() as u32 - 1))
    }

    #[inline(never)]
    pub fn of_stream(
        &mut self,
        stream: u32,
        method: M,
        arguments: &[Value],
        lambda: Option<&Arc<Lambda>>,
    ) -> Outcome<Value> {
        let stream = self.heap.streams[stream as usize].take();
        let mut stream = stream.ok_or_else(|| Fault::new("the stream has already been used"))?;
        let stage = match (method, arguments, lambda) {
            (M::filter, [], Some(lambda)) => Stage::Filter(self.capture(lambda)?),
            (M::map | M::mapToInt | M::mapToLong | M::mapToDouble, [], Some(lambda)) => {
                stream.element = element_type(method).unwrap_or(stream.element);
                Stage::Map(self.capture(lambda)?, stream.element)
            }
            (M::distinct, [], None) => Stage::Distinct(self.heap.new_map()?),
            (M::sorted, [], _) => Stage::Sorted(lambda.map(|lambda| self.capture(lambda)).transpose()?),
            _ => return self.finish(&stream, method, arguments, lambda),
        };
        stream.stages.push(stage);
        self.add_stream(stream)
    }

    fn finish(
        &mut self,
        stream: &Stream,
        method: M,
        arguments: &[Value],
        lambda: Option<&Arc<Lambda>>,
    ) -> Outcome<Value> {
        // Java runs no stage if it can tell the count without.
        let keeps_size = stream.stages.iter().all(|stage| matches!(stage, Stage::Map(..) | Stage::Sorted(_)));
        if let (M::count, [], None, true) = (method, arguments, lambda, keeps_size) {
            return Ok(Value::Long(self.heap.len(stream.source).unwrap_or(0) as i64));
        }
        let flowing = &mut self.open(stream)?;
        let result = match (method, arguments, lambda) {
            (M::count, [], None) => Value::Long(self.drain(flowing)?.len() as i64),
            (M::collect, [Value::List(_)], None) => {
                Value::List(self.drain(flowing).and_then(|items| self.heap.new_list(items))?)
            }
            (M::sum, [], None) => sum(&self.drain(flowing)?, stream.element)?,
            (M::findFirst, [], None) => match self.pull(flowing)? {
                Some(Value::Null) => return Err(Fault::new("the element that [findFirst] found is [null]")),
                first => Value::Optional(self.heap.new_list(Vec::from_iter(first))?, stream.element),
            },
            (M::forEach, [], Some(lambda)) => {
                while let Some(item) = self.pull(flowing)? {
                    self.apply(lambda, &[item])?;
                }
                Value::Null
            }
            (M::anyMatch | M::allMatch | M::noneMatch, [], Some(lambda)) => loop {
                let Some(item) = self.pull(flowing)? else { break Value::Boolean(method != M::anyMatch) };
                if self.apply(lambda, &[item])?.to_boolean()? != (method == M::allMatch) {
                    break Value::Boolean(method == M::anyMatch);
                }
            },
            _ => return Err(Fault::no_method("Stream", method)),
        };
        flowing.source.check(self.heap).map(|()| result)
    }

    /// Runs the stages up to the last that sorts, since that needs all of its elements.
    fn open<'s>(&mut self, stream: &'s Stream) -> Outcome<Flowing<'s>> {
        let (mut source, mut from) = (Iteration::new(self.heap, stream.source)?, 0);
        for (at, stage) in stream.stages.iter().enumerate() {
            let Stage::Sorted(order) = stage else { continue };
            let items = self.drain(&mut Flowing { source, stages: &stream.stages[from..at] })?;
            let items = sorted(items, &mut |a, b| match order {
                Some(order) => self.call_closure(order, &[a, b])?.to_int(),
                None => self.heap.natural_order(a, b),
            })?;
            let list = Value::List(self.heap.new_list(items)?);
            (source, from) = (Iteration::new(self.heap, list)?, at + 1);
        }
        Ok(Flowing { source, stages: &stream.stages[from..] })
    }

    fn pull(&mut self, flowing: &mut Flowing) -> Outcome<Option<Value>> {
        'elements: while let Some(mut item) = flowing.source.next(self.heap)? {
            for stage in flowing.stages {
                match stage {
                    Stage::Filter(test) if !self.call_closure(test, &[item])?.to_boolean()? => continue 'elements,
                    Stage::Distinct(seen) if self.heap.put(*seen, item, Value::Null)?.is_some() => continue 'elements,
                    Stage::Map(change, ty) => item = self.call_closure(change, &[item])?.assigned_to(*ty)?,
                    _ => {}
                }
            }
            return Ok(Some(item));
        }
        Ok(None)
    }

    fn drain(&mut self, flowing: &mut Flowing) -> Outcome<Vec<Value>> {
        let mut items = Vec::new();
        while let Some(item) = self.pull(flowing)? {
            self.heap.charge(size_of::<Value>())?;
            items.push(item);
        }
        flowing.source.check(self.heap).map(|()| items)
    }
}

/// Of the stream that a method gives, if the method decides that.
pub fn element_type(method: M) -> Option<Type> {
    match method {
        M::mapToInt => Some(Type::int),
        M::mapToLong => Some(Type::long),
        M::mapToDouble => Some(Type::double),
        _ => None,
    }
}

fn sum(items: &[Value], element: Type) -> Outcome<Value> {
    match element {
        Type::def => Err(Fault::new("[sum] needs [mapToInt], [mapToLong] or [mapToDouble] before it")),
        // Kahan's summation, as in Java. The plain sum is for infinities, which it would make undefined.
        Type::double => {
            let (mut sum, mut error, mut plain) = (0.0, 0.0, 0.0_f64);
            for number in items.iter().filter_map(|item| item.as_double()) {
                let corrected = number - error;
                let next = sum + corrected;
                (sum, error, plain) = (next, next - sum - corrected, plain + number);
            }
            let sum: f64 = sum - error;
            Ok(Value::double(if sum.is_nan() && plain.is_infinite() { plain } else { sum }))
        }
        _ => Value::Long(items.iter().filter_map(|item| item.as_long()).fold(0, i64::wrapping_add)).cast(element),
    }
}
