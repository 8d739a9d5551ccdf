//! What Painless knows of types before a script runs, as far as that decides a result.
//!
//! It does so in `?:`. Two primitive numbers are promoted to one type there, but only where no type is expected of the whole. So
//! `list.add(true ? 1 : 2.5)` adds 1 if `list` is declared a `List`, whose method has a parameter's type, and 1.0 if it is a `def`.

use super::Parser;
use crate::tree::{Expression, Kind, Method as M, Op, Type};

impl Parser<'_> {
    /// The same expression where a type is expected of it, even if that is `def`.
    pub(super) fn expected(&self, expression: Expression) -> Expression {
        let Expression { at, height, .. } = expression;
        let branch = |branch: Box<Expression>| match branch.kind {
            Kind::Cast(_, inner) if branch.at == at => self.expected(*inner).into(),
            _ => self.expected(*branch).into(),
        };
        let kind = match expression.kind {
            Kind::Conditional(condition, yes, no) => Kind::Conditional(condition, branch(yes), branch(no)),
            Kind::Elvis(first, second) => Kind::Elvis(branch(first), branch(second)),
            _ => return expression,
        };
        Expression { at, height, ty: Type::def, is_def: true, kind }
    }

    /// Passes the parts that have an expected type through [`Self::expected`].
    pub(super) fn with_expectations(&self, mut kind: Kind) -> Kind {
        let arguments = match &mut kind {
            Kind::List(all) | Kind::Map(all) | Kind::Static(.., all) | Kind::New(_, all) | Kind::Function(_, all) => {
                all
            }
            Kind::Call { owner, arguments, .. } if !owner.is_def => arguments,
            _ => &mut Vec::new(),
        };
        *arguments = std::mem::take(arguments).into_iter().map(|it| self.expected(it)).collect();
        let is_part_of_a_def = |target: &Expression| match &target.kind {
            Kind::Member { owner, .. } | Kind::Index(owner, _) => owner.is_def,
            _ => false,
        };
        match kind {
            Kind::Cast(ty, inner) => Kind::Cast(ty, self.expected(*inner).into()),
            Kind::Index(owner, key) if !owner.is_def => Kind::Index(owner, self.expected(*key).into()),
            Kind::Assign { target, ty, op: None, value, gives_old } if !is_part_of_a_def(&target) => {
                Kind::Assign { target, ty, op: None, value: self.expected(*value).into(), gives_old }
            }
            other => other,
        }
    }

    /// The type of an expression that is not plain arithmetic. `Object` stands for any class, and for `boolean`.
    pub(super) fn type_of(&self, kind: &Kind) -> Type {
        let is_string = |it: &Expression| !it.is_def && it.ty == Type::def;
        match kind {
            Kind::Variable(slot) if *slot >= self.globals => self.variables[*slot].1,
            Kind::Variable(slot) if self.variables[*slot].0 == "_score" => Type::double,
            Kind::Function(function, _) => self.signatures[*function].2,
            Kind::Member { owner, .. } | Kind::Call { owner, .. } | Kind::Index(owner, _) if owner.is_def => Type::def,
            Kind::Member { getter: None, .. } => Type::def,
            Kind::Member { is_null_safe: true, .. } | Kind::Call { is_null_safe: true, .. } => Type::Object,
            Kind::Member { owner, .. } if self.is_map(owner) => Type::def,
            Kind::Member { owner, getter: Some(method), .. } | Kind::Call { owner, method, .. } => {
                result_of(*method, owner)
            }
            Kind::Index(owner, _) if last_method(owner) != Some(M::splitOnToken) => Type::def,
            Kind::Binary(Op::Add, a, b) if is_string(a) || is_string(b) => Type::Object,
            Kind::Binary(_, a, b) | Kind::Elvis(a, b) | Kind::Conditional(_, a, b) if a.is_def || b.is_def => Type::def,
            Kind::Assign { target, .. } if target.is_def => Type::def,
            Kind::Cast(ty, _) => *ty,
            Kind::Static(Type::Collections, M::min | M::max, _) => Type::def,
            Kind::Static(Type::def, ..) => Type::double,
            _ => Type::Object,
        }
    }

    fn is_map(&self, expression: &Expression) -> bool {
        let class = match expression.kind {
            Kind::Variable(slot) if slot < self.globals => Type::Map,
            Kind::Variable(slot) => self.variables[slot].1,
            Kind::Function(function, _) => self.signatures[function].2,
            Kind::Map(_) => Type::Map,
            Kind::New(class, _) | Kind::Cast(class, _) => class,
            Kind::Conditional(_, ref part, _) | Kind::Elvis(ref part, _) | Kind::Assign { target: ref part, .. } => {
                return self.is_map(part);
            }
            _ => Type::Object,
        };
        matches!(class, Type::Map | Type::HashMap | Type::LinkedHashMap)
    }
}

fn last_method(expression: &Expression) -> Option<M> {
    match expression.kind {
        Kind::Call { method, .. } => Some(method),
        Kind::Member { getter, .. } => getter,
        _ => None,
    }
}

/// Of a method whose owner's class is known.
fn result_of(method: M, owner: &Expression) -> Type {
    match method {
        M::length | M::size | M::indexOf | M::lastIndexOf | M::compareTo | M::intValue => Type::int,
        M::getYear | M::getMonthValue | M::getDayOfMonth | M::getDayOfYear => Type::int,
        M::getHour | M::getMinute | M::getSecond => Type::int,
        M::getValue if matches!(last_method(owner), Some(M::getDayOfWeek | M::getDayOfWeekEnum)) => Type::int,
        M::count | M::longValue | M::between => Type::long,
        M::getMillis | M::getTime | M::toEpochMilli | M::toEpochSecond | M::getEpochSecond => Type::long,
        M::charAt => Type::char,
        M::floatValue => Type::float,
        M::doubleValue => Type::double,
        M::sum | M::orElse => element_of(owner),
        M::get | M::set | M::remove | M::getKey | M::getValue | M::setValue | M::collect => Type::def,
        M::put | M::putIfAbsent | M::getOrDefault | M::computeIfAbsent => Type::def,
        _ => Type::Object,
    }
}

/// The type of a stream's elements.
fn element_of(stream: &Expression) -> Type {
    let Kind::Call { owner, method, .. } = &stream.kind else { return Type::def };
    crate::streams::element_type(*method).unwrap_or_else(|| element_of(owner))
}
