//! Walks a program's tree.

use crate::dates::{self, Class};
use crate::heap::{Heap, Outcome, Part, Span, Value};
use crate::iteration::Iteration;
use crate::lists::Form;
use crate::numbers::arithmetic;
use crate::runner::Document;
use crate::tree::{Expression, Function, Kind, Lambda, Method, Op, Statement, Type};
use crate::{Fault, Program};
use smallvec::SmallVec;
use std::sync::Arc;

/// The cost of a node of the tree.
const STEP: u64 = 8;
/// Of all loops together, as in OpenSearch.
const MAX_ITERATIONS: u32 = 1_000_000;
/// Of the trees of all the functions that are running. It bounds the stack.
const MAX_HEIGHT: u32 = 1000;

pub struct Machine<'a> {
    pub program: &'a Program,
    pub heap: &'a mut Heap,
    pub document: Option<Document<'a>>,
    /// The request's time.
    pub now: i64,
    slots: SmallVec<[Value; 24]>,
    /// Where the slots of the running function begin.
    frame: usize,
    height: u32,
    iterations: u32,
}

/// A lambda that runs later, with the slots that its function had when it was made.
pub struct Closure {
    lambda: Arc<Lambda>,
    slots: u32,
}

pub enum Flow {
    Next,
    Break,
    Continue,
    Return(Value),
}

impl<'a> Machine<'a> {
    pub fn new(program: &'a Program, heap: &'a mut Heap, document: Option<Document<'a>>, now: i64) -> Machine<'a> {
        Machine { program, heap, document, now, slots: SmallVec::new(), frame: 0, height: 0, iterations: 0 }
    }

    pub fn run(&mut self, globals: [Value; 4]) -> Outcome<Value> {
        self.slots.extend_from_slice(&globals);
        let result = self.enter(self.program.functions.last().expect("it is the script"), 0)?;
        self.heap.charge(0).map(|()| result)
    }

    /// The arguments are in the slots from `frame` on.
    fn enter(&mut self, function: &Function, frame: usize) -> Outcome<Value> {
        self.heap.charge(20 + 2 * size_of::<Value>() * function.slots)?;
        self.descend(function.height)?;
        self.slots.resize(frame + function.slots, Value::Null);
        let outer = std::mem::replace(&mut self.frame, frame);
        let result = if let Flow::Return(value) = self.execute(&function.body)? { value } else { Value::Void };
        self.slots.truncate(frame);
        (self.frame, self.height) = (outer, self.height - function.height);
        result.assigned_to(function.result)
    }

    fn descend(&mut self, height: u32) -> Outcome<()> {
        self.height += height;
        if self.height > MAX_HEIGHT {
            return Err(Fault::new("the script's functions call each other too deeply"));
        }
        Ok(())
    }

    pub fn capture(&mut self, lambda: &Arc<Lambda>) -> Outcome<Closure> {
        Ok(Closure { lambda: lambda.clone(), slots: self.heap.new_list(self.slots[self.frame..].to_vec())? })
    }

    pub fn call_closure(&mut self, Closure { lambda, slots }: &Closure, arguments: &[Value]) -> Outcome<Value> {
        self.descend(lambda.height)?;
        let outer = std::mem::replace(&mut self.frame, self.slots.len());
        self.slots.extend_from_slice(self.heap.elements(*slots));
        self.heap.charge(20 + self.slots.len() - self.frame)?;
        let result = self.apply(lambda, arguments)?;
        self.slots.truncate(self.frame);
        (self.frame, self.height) = (outer, self.height - lambda.height);
        Ok(result)
    }

    pub fn apply(&mut self, lambda: &Lambda, arguments: &[Value]) -> Outcome<Value> {
        self.heap.charge(20)?;
        if lambda.parameters.len() != arguments.len() {
            return Err(Fault::new(format!("the lambda must have {} parameters", arguments.len())));
        }
        for (&(slot, ty), argument) in lambda.parameters.iter().zip(arguments) {
            self.slots[self.frame + slot] = argument.assigned_to(ty)?;
        }
        Ok(if let Flow::Return(value) = self.execute(&lambda.body)? { value } else { Value::Null })
    }

    fn execute(&mut self, statement: &Statement) -> Outcome<Flow> {
        self.heap.spent += STEP / 2;
        match statement {
            Statement::Evaluate(expression) => _ = self.evaluate(expression)?,
            Statement::Block(statements) => {
                for statement in statements {
                    match self.execute(statement)? {
                        Flow::Next => {}
                        flow => return Ok(flow),
                    }
                }
            }
            Statement::If(branches, otherwise) => {
                for (condition, body) in branches {
                    if self.test(condition)? {
                        return self.execute(body);
                    }
                }
                return otherwise.as_ref().map_or(Ok(Flow::Next), |body| self.execute(body));
            }
            Statement::Loop { at, tests_first, condition, step, body } => {
                let mut tests = *tests_first;
                while condition.as_ref().filter(|_| tests).map_or(Ok(true), |it| self.test(it))? {
                    if let Some(flow) = self.iterate(*at, body)? {
                        return Ok(flow);
                    }
                    step.as_ref().map(|step| self.evaluate(step)).transpose()?;
                    tests = true;
                }
            }
            Statement::Each { slot, ty, over, body } => {
                return self.each(*slot, *ty, over, body).map_err(|it| it.at(over.at));
            }
            Statement::Break => return Ok(Flow::Break),
            Statement::Continue => return Ok(Flow::Continue),
            Statement::Return(None) => return Ok(Flow::Return(Value::Null)),
            Statement::Return(Some(value)) => return self.evaluate(value).map(Flow::Return),
            Statement::Throw(thrown) => {
                let fault = match self.evaluate(thrown)? {
                    Value::Exception(message) => Fault::new(self.heap.str(message)),
                    other => Fault::cast(other, "Exception"),
                };
                return Err(fault.at(thrown.at));
            }
        }
        Ok(Flow::Next)
    }

    /// Runs a loop's body. If that ends the loop, it gives what comes of the whole.
    fn iterate(&mut self, at: u32, body: &Statement) -> Outcome<Option<Flow>> {
        self.iterations += 1;
        if self.iterations > MAX_ITERATIONS {
            return Err(Fault::new(format!("a script's loops are limited to {MAX_ITERATIONS} iterations")).at(at));
        }
        self.heap.charge(4).map_err(|fault| fault.at(at))?;
        Ok(match self.execute(body)? {
            Flow::Next | Flow::Continue => None,
            Flow::Break => Some(Flow::Next),
            flow => Some(flow),
        })
    }

    #[inline(never)]
    fn each(&mut self, slot: usize, ty: Type, over: &Expression, body: &Statement) -> Outcome<Flow> {
        let collection = self.evaluate(over)?;
        let visit = |this: &mut Self, item: Value| {
            this.slots[this.frame + slot] = item.assigned_to(ty)?;
            this.iterate(over.at, body)
        };
        let mut all = Iteration::new(self.heap, collection)?;
        while let Some(item) = all.next(self.heap)? {
            if let Some(flow) = visit(self, item)? {
                return Ok(flow);
            }
        }
        Ok(Flow::Next)
    }

    fn test(&mut self, condition: &Expression) -> Outcome<bool> {
        self.evaluate(condition)?.to_boolean().map_err(|fault| fault.at(condition.at))
    }

    #[inline]
    fn evaluate(&mut self, expression: &Expression) -> Outcome<Value> {
        self.heap.spent += STEP;
        match expression.kind {
            Kind::Constant(value) => Ok(value),
            Kind::Variable(slot) => Ok(self.slots[self.frame + slot]),
            _ => self.compute(&expression.kind).map_err(|fault| fault.at(expression.at)),
        }
    }

    fn compute(&mut self, kind: &Kind) -> Outcome<Value> {
        match kind {
            Kind::BigInteger(start) => {
                let digits = self.heap.spelling(*start);
                self.heap.charge(digits.len as usize).map(|()| Value::BigInteger(digits))
            }
            Kind::Binary(op @ (Op::Same | Op::NotSame), a, b) if a.ty.promoted_with(b.ty) == Type::def => {
                let (a, b) = (self.evaluate(a)?, self.evaluate(b)?);
                self.are_one_object(a, b).map(|it| Value::Boolean(it == (*op == Op::Same)))
            }
            Kind::Binary(op, a, b) => {
                let (a, b) = (self.evaluate(a)?, self.evaluate(b)?);
                self.operate(*op, a, b)
            }
            Kind::Logical(decisive, a, b) => {
                Ok(Value::Boolean(if self.test(a)? == *decisive { *decisive } else { self.test(b)? }))
            }
            Kind::Not(inner) => self.test(inner).map(|it| Value::Boolean(!it)),
            Kind::Conditional(condition, yes, no) => {
                self.test(condition).and_then(|it| self.evaluate(if it { yes } else { no }))
            }
            Kind::Elvis(a, b) => self.evaluate(a).and_then(|a| if a == Value::Null { self.evaluate(b) } else { Ok(a) }),
            Kind::Cast(ty, inner) => self.evaluate(inner).and_then(|value| self.cast(value, *ty)),
            Kind::InstanceOf(ty, inner) => {
                self.evaluate(inner).and_then(|it| self.is_instance(it, *ty)).map(Value::Boolean)
            }
            Kind::Member { owner, key, getter, is_null_safe } => match self.evaluate(owner)? {
                Value::Null if *is_null_safe => Ok(Value::Null),
                owner => self.member(owner, *key, *getter),
            },
            Kind::Index(owner, key) => {
                let (owner, key) = (self.evaluate(owner)?, self.evaluate(key)?);
                self.index(owner, key)
            }
            Kind::Assign { target, ty, op, value, gives_old } => self.assign(target, *ty, *op, value, *gives_old),
            _ => self.invoke(kind),
        }
    }

    /// All that has a list of arguments.
    #[inline(never)]
    fn invoke(&mut self, kind: &Kind) -> Outcome<Value> {
        let (owner, arguments) = match kind {
            Kind::Call { owner, arguments, is_null_safe, .. } => match self.evaluate(owner)? {
                Value::Null if *is_null_safe => return Ok(Value::Null),
                owner => (owner, arguments),
            },
            Kind::List(all) | Kind::Map(all) | Kind::Static(.., all) | Kind::New(_, all) | Kind::Function(_, all) => {
                (Value::Null, all)
            }
            _ => unreachable!("it has no arguments"),
        };
        self.heap.charge(20)?;
        let mut values = SmallVec::<[Value; 4]>::new();
        for argument in arguments {
            values.push(self.evaluate(argument)?);
        }
        match kind {
            Kind::Call { method, lambda: Some(lambda), .. } => self.with_lambda(owner, *method, &values, lambda),
            Kind::Call { method, .. } => self.call(owner, *method, &values),
            Kind::Static(class, method, _) => self.call_static(*class, *method, &values),
            Kind::New(class, _) => self.construct(*class, &values),
            Kind::Function(number, _) => {
                let (function, frame) = (&self.program.functions[*number], self.slots.len());
                for (value, &ty) in values.iter().zip(&function.parameters) {
                    self.slots.push(value.assigned_to(ty)?);
                }
                self.enter(function, frame).map(|it| if it == Value::Void { Value::Null } else { it })
            }
            Kind::Map(_) => {
                let map = self.heap.new_map()?;
                values.chunks(2).try_for_each(|pair| self.heap.put(map, pair[0], pair[1]).map(drop))?;
                Ok(Value::Map(map))
            }
            _ => self.heap.new_list(values.into_vec()).map(Value::List),
        }
    }

    #[inline(never)]
    fn assign(
        &mut self,
        target: &Expression,
        ty: Type,
        op: Option<Op>,
        value: &Expression,
        gives_old: bool,
    ) -> Outcome<Value> {
        let (owner, key) = match &target.kind {
            Kind::Member { owner, key, .. } => (self.evaluate(owner)?, *key),
            Kind::Index(owner, key) => (self.evaluate(owner)?, self.evaluate(key)?),
            _ => (Value::Void, Value::Void),
        };
        let old = match target.kind {
            _ if op.is_none() => Value::Null,
            Kind::Variable(slot) => self.slots[self.frame + slot],
            _ => self.index(owner, key)?,
        };
        let mut new = self.evaluate(value)?;
        if let Some(op) = op {
            // A compound assignment keeps the type of the old value, even in a `def`.
            new = self.operate(op, old, new)?;
            let loses_type = new.is(Type::String) && !old.is(Type::String) && old != Value::Null;
            if loses_type || matches!(old, Value::BigInteger(_)) {
                return Err(Fault::cast(new, &old.type_name()));
            }
            new = if new.as_double().is_some() { new.cast(old.primitive_type())? } else { new };
        }
        new = new.assigned_to(ty)?;
        match (&target.kind, owner) {
            (Kind::Variable(slot), _) => self.slots[self.frame + slot] = new,
            (_, Value::Map(map)) => _ = self.heap.put(map, key, new)?,
            (_, Value::List(list)) => {
                let place = self.place(owner, key)?;
                self.heap.elements_mut(list)?[place] = new;
            }
            _ => return Err(Fault::new(format!("cannot set a member of [{}]", owner.type_name()))),
        }
        Ok(if gives_old { old } else { new })
    }

    #[inline(never)]
    fn operate(&mut self, op: Op, a: Value, b: Value) -> Outcome<Value> {
        let is_equality = matches!(op, Op::Equal | Op::Unequal | Op::Same | Op::NotSame);
        let are_spelled =
            matches!((a, b), (Value::Double(x, 1..), Value::Double(_, 1..)) if is_equality && x.abs() > 9e18);
        // As doubles, the least doc value beyond a `long` would equal the greatest `long`s.
        if let (Value::Double(_, 1..), Value::Long(_)) | (Value::Long(_), Value::Double(_, 1..)) = (a, b)
            && (is_equality || matches!(op, Op::Less | Op::AtMost | Op::Greater | Op::AtLeast))
            && let Some(order) = self.order_by_size(a, b)
        {
            return self.operate(op, Value::Int(order), Value::Int(0));
        }
        // That of two doubles takes as long as their exponents are apart.
        self.heap.spent += if op == Op::Remainder && a.as_long().and(b.as_long()).is_none() { 1000 } else { 0 };
        if let Some(result) = arithmetic(op, a, b).filter(|_| !are_spelled) {
            return Ok(result);
        }
        Ok(Value::Boolean(match (op, a, b) {
            (Op::Add, ..) if a.is(Type::String) || b.is(Type::String) => return self.heap.concat(a, b),
            (_, Value::BigInteger(_), other) | (_, other, Value::BigInteger(_))
                if is_equality && self.heap.big_integer(other).is_some() =>
            {
                self.heap.equals(a, b, 0)? == matches!(op, Op::Equal | Op::Same)
            }
            // Painless would go by its low bits. A search stores nothing, so it may have the right answer.
            (Op::Less | Op::AtMost | Op::Greater | Op::AtLeast, Value::BigInteger(digits), other)
            | (Op::Less | Op::AtMost | Op::Greater | Op::AtLeast, other, Value::BigInteger(digits))
                if self.document.is_some() && other.as_long().is_some() =>
            {
                let is_less = (a == other) != self.heap.str(digits).starts_with('-');
                is_less == matches!(op, Op::Less | Op::AtMost)
            }
            (_, Value::BigInteger(digits), Value::Double(..)) => {
                return self.heap.parse_number(Type::double, digits).and_then(|a| self.operate(op, a, b));
            }
            (_, Value::Double(..), Value::BigInteger(digits)) => {
                return self.heap.parse_number(Type::double, digits).and_then(|b| self.operate(op, a, b));
            }
            (_, Value::BigInteger(digits), other) | (_, other, Value::BigInteger(digits))
                if is_equality && other.is(Type::Number) =>
            {
                self.equals_big_integer(digits, other)? == matches!(op, Op::Equal | Op::Same)
            }
            (Op::Same | Op::NotSame, ..) if self.heap.len(a).is_some() => (a == b) == (op == Op::Same),
            _ if is_equality => self.heap.equals(a, b, 0)? == matches!(op, Op::Equal | Op::Same),
            (Op::And, Value::Boolean(a), Value::Boolean(b)) => a & b,
            (Op::Or, Value::Boolean(a), Value::Boolean(b)) => a | b,
            (Op::Xor, Value::Boolean(a), Value::Boolean(b)) => a ^ b,
            _ if a.as_long().and(b.as_long()).is_some() => return Err(Fault::new("/ by zero")),
            _ => {
                return Err(Fault::new(format!(
                    "cannot apply [{op:?}] to [{}] and [{}]",
                    a.type_name(),
                    b.type_name()
                )));
            }
        }))
    }

    /// Only in a search, which stores nothing.
    fn order_by_size(&mut self, a: Value, b: Value) -> Option<i32> {
        self.document.as_ref().and_then(|_| self.heap.order_by_size(a, b))
    }

    /// Painless compares only as many bits as the other number has, or 32 if that is beyond a `long` too. So this fails where
    /// just those are equal.
    fn equals_big_integer(&mut self, digits: Span, other: Value) -> Outcome<bool> {
        let seems_equal = match other {
            _ if self.heap.equals(Value::BigInteger(digits), other, 0)? => return Ok(true),
            Value::Float(_) => self.heap.parse_number(Type::float, digits)? == other,
            Value::Long(other) => self.heap.low_bits(digits)? == other,
            Value::BigInteger(other) => self.heap.low_bits(digits)? as i32 == self.heap.low_bits(other)? as i32,
            _ => self.heap.low_bits(digits)? as i32 == other.to_int()?,
        };
        if seems_equal {
            return Err(Fault::new("for a number beyond a [long], [==] would miss this difference; use [equals]"));
        }
        Ok(false)
    }

    /// `===`, unless both sides are primitive. Strings, numbers and dates have no identity here, so it fails where only
    /// that would tell.
    #[inline(never)]
    fn are_one_object(&mut self, a: Value, b: Value) -> Outcome<bool> {
        if !(a.is(Type::String) || a.is(Type::Number) || a.is(Type::Date)) {
            return Ok(a == b);
        }
        // Java has one object for each small whole number.
        let is_unique = a.as_long().is_some_and(|it| (-128..128).contains(&it))
            || matches!(a, Value::Text(span, _) if span.len > 0);
        if a == b && is_unique {
            Ok(true)
        } else if self.operate(Op::Equal, a, b)?.to_boolean()? || self.heap.equals(a, b, 0)? {
            Err(Fault::new("[===] and [!==] cannot tell whether two equal values are one object; use [==] or [!=]"))
        } else {
            Ok(false)
        }
    }

    #[inline(never)]
    fn is_instance(&self, value: Value, ty: Type) -> Outcome<bool> {
        Ok(match (value, ty) {
            (Value::Char(_), Type::Number) => false,
            (Value::Date(.., class), Type::Date) => class == Class::Date,
            (Value::Date(.., class), Type::Instant) => class == Class::Instant,
            (Value::Date(.., class), Type::ZonedDateTime) => class == Class::Zoned,
            (Value::View(_, part), Type::HashSet) => part == Part::Set,
            (Value::List(list), Type::ArrayList) => self.heap.form(list) == Form::Growable,
            (_, Type::List | Type::Collection) if self.heap.is_array(value) => {
                return Err(Fault::new("[instanceof] is not supported for an array"));
            }
            _ => value.is(ty),
        })
    }

    #[inline(never)]
    fn cast(&mut self, value: Value, ty: Type) -> Outcome<Value> {
        match (value, ty) {
            (Value::Char(_), Type::String) => self.call(value, Method::toString, &[]),
            (Value::Text(span, _), Type::char) if span.len < 4 && self.heap.str(span).chars().count() == 1 => {
                self.call(value, Method::charAt, &[Value::Int(0)])
            }
            _ => value.cast(ty),
        }
    }

    #[inline(never)]
    fn member(&mut self, owner: Value, key: Value, getter: Option<Method>) -> Outcome<Value> {
        match (owner, getter) {
            (Value::Map(map), Some(Method::isEmpty)) if self.heap.find(map, key)?.is_none() => {
                self.call(owner, Method::isEmpty, &[])
            }
            (Value::Map(_), Some(Method::isEmpty)) if self.heap.printed(key)? == "empty" => Err(Fault::new(
                "the map has a member [empty], which [.empty] does not read; use ['empty'] or [isEmpty()]",
            )),
            (Value::Map(_) | Value::Doc, _) => self.index(owner, key),
            (_, Some(getter)) if owner != Value::Null => self.call(owner, getter, &[]),
            _ => Err(Fault::new(format!("cannot read [{}] of [{}]", self.heap.printed(key)?, owner.type_name()))),
        }
    }

    #[inline(never)]
    pub fn index(&mut self, owner: Value, key: Value) -> Outcome<Value> {
        match owner {
            Value::Map(map) => Ok(self.heap.get(map, key)?.unwrap_or(Value::Null)),
            Value::Doc => self.field(key),
            _ => self.place(owner, key).map(|place| self.heap.slice(owner).unwrap_or_default()[place]),
        }
    }

    /// A negative index counts from the end.
    fn place(&self, list: Value, index: Value) -> Outcome<usize> {
        let len = self
            .heap
            .slice(list)
            .ok_or_else(|| Fault::new(format!("cannot read a member of [{}]", list.type_name())))?
            .len();
        let index = index.to_int()?;
        within(if index < 0 { index + len as i32 } else { index }, len)
    }

    #[inline(never)]
    pub fn call(&mut self, owner: Value, method: Method, arguments: &[Value]) -> Outcome<Value> {
        let found = match (owner, method, arguments) {
            (Value::Null | Value::Void, ..) => return Err(Fault::new(format!("cannot call [{method:?}] on [null]"))),
            (_, Method::toString, []) => Some(self.heap.string_of(owner)?),
            (_, Method::equals, &[other]) => Some(Value::Boolean(self.heap.equals(owner, other, 0)?)),
            (_, Method::compareTo, &[other]) => {
                if let Some(order) = self.order_by_size(owner, other) {
                    return Ok(Value::Int(order));
                }
                let (owner, other) = self.heap.exact_if_both_are_large(owner, other);
                let other = other.assigned_to(owner.primitive_type())?;
                Some(Value::Int(self.heap.compare(owner, other)?))
            }
            (_, Method::stream, []) if owner.is(Type::Collection) => Some(self.stream(owner)?),
            (Value::LazyStream(stream), ..) => Some(self.of_stream(stream, method, arguments, None)?),
            (Value::Halves(..), ..) => Some(self.heap.of_units(owner, method, arguments)?),
            (Value::BigInteger(digits), Method::doubleValue, []) => Some(self.heap.parse_number(Type::double, digits)?),
            (Value::Field(_) | Value::Doc, ..) => self.of_document(owner, method, arguments)?,
            (Value::Text(span, _), ..) => self.heap.of_string(span, method, arguments)?,
            (Value::Date(..), ..) => dates::of_date(owner, method, arguments)?,
            (Value::Unit(unit), Method::between, &[from, to]) => dates::between(from, to, unit),
            (Value::Weekday(day), Method::getValue, []) => Some(Value::Int(day.into())),
            (Value::Point(point), Method::getLat, []) => {
                Some(Value::double(epochal_model::GeoPoint::decode(point).lat))
            }
            (Value::Point(point), Method::getLon, []) => {
                Some(Value::double(epochal_model::GeoPoint::decode(point).lon))
            }
            (Value::Boolean(_), Method::booleanValue, []) => Some(owner),
            (_, Method::intValue, []) => Some(owner.cast(Type::int)?),
            (_, Method::longValue, []) => Some(owner.cast(Type::long)?),
            (_, Method::floatValue, []) => Some(owner.cast(Type::float)?),
            (_, Method::doubleValue, []) => Some(owner.cast(Type::double)?),
            (_, Method::isNaN, []) => Some(Value::Boolean(owner.to_double()?.is_nan())),
            _ => self.heap.of_collection(owner, method, arguments)?,
        };
        found.ok_or_else(|| Fault::no_method(&owner.type_name(), method))
    }

    #[inline(never)]
    fn construct(&mut self, class: Type, arguments: &[Value]) -> Outcome<Value> {
        // A number is only a capacity.
        let contents = if let [Value::Int(_)] = arguments { &[] } else { arguments };
        let (made, method) = match (class, arguments) {
            (Type::ArrayList, _) => (Value::List(self.heap.new_list(Vec::new())?), Method::addAll),
            (Type::StringBuilder, _) => (Value::Builder(self.heap.new_list(Vec::new())?), Method::append),
            (Type::HashSet, _) => (Value::View(self.heap.new_map()?, Part::Set), Method::addAll),
            (Type::HashMap | Type::LinkedHashMap, _) => (Value::Map(self.heap.new_map()?), Method::putAll),
            (Type::Date, []) => return Ok(Value::Date(self.now, 0, Class::Date)),
            (Type::Date, [millis]) => return millis.to_long().map(|it| Value::Date(it, 0, Class::Date)),
            (
                Type::Exception | Type::RuntimeException | Type::IllegalArgumentException | Type::IllegalStateException,
                [] | [_],
            ) => {
                let message = self.heap.printed(arguments.first().copied().unwrap_or(Value::Null))?;
                return self.heap.span(&format!("{class:?}: {message}")).map(Value::Exception);
            }
            _ => return Err(Fault::new(format!("this [new {class:?}] is not supported"))),
        };
        if contents.is_empty() { Ok(made) } else { self.call(made, method, contents).map(|_| made) }
    }
}

pub fn within(index: i32, len: usize) -> Outcome<usize> {
    let place = usize::try_from(index).ok().filter(|&place| place < len);
    place.ok_or_else(|| Fault::new(format!("index {index} is out of bounds")))
}
