//! Most scripts of searches only calculate with a few of a document's numbers. Such a script is turned into a *formula*, in
//! which its fields and parameters have been looked up, and which needs no heap.
//!
//! A formula has the same arithmetic as the [machine](crate::machine). Wherever that would fail, or do anything but calculate,
//! the formula gives up on the document, and the machine runs the script.

use crate::Program;
use crate::heap::{Heap, Value};
use crate::numbers::arithmetic;
use crate::runner::{DocValues, decode};
use crate::statics::{cost_of_an_angle, math, of_scores};
use crate::tree::{Expression, GLOBALS, Kind, Method, Op, Statement, Type};
use epochal_model::{FieldId, FieldKind, ScriptField};

/// The slots of the [`GLOBALS`].
const PARAMS: usize = 0;
const DOC: usize = 2;
const SCORE: usize = 3;
const MAX_LOCALS: usize = 8;
const MAX_ARGUMENTS: usize = 5;
const COST_OF_A_NODE: u64 = 4;
const COST_OF_A_FUNCTION: u64 = 40;
/// That of two doubles takes as long as their exponents are apart.
const COST_OF_A_REMAINDER: u64 = 1000;
/// It is far below what one document may cost, so a formula need not count its steps.
const MAX_COST: u64 = 4000;

pub struct Formula {
    root: Node,
    /// The most that one document takes.
    pub cost: u64,
}

/// A statement that does not return gives [`Value::Void`].
enum Node {
    Constant(Value),
    Score,
    Local(usize),
    /// A field's first number, and how many it has.
    First(FieldId, FieldKind),
    Size(FieldId),
    Binary(Op, Box<[Node; 2]>),
    /// The second if the first is true, and otherwise the third.
    Choice(Box<[Node; 3]>),
    Cast(Type, Box<Node>),
    Function(fn(Method, &[f64]) -> Option<f64>, Method, Vec<Node>),
    OfDate(Method, Box<Node>),
    Assign(usize, Type, Box<Node>),
    Block(Vec<Node>),
}

impl Formula {
    /// `None` unless the script only calculates. The heap has its `params`.
    pub fn of(program: &Program, fields: &[ScriptField], heap: &mut Heap, params: Value) -> Option<Formula> {
        let script = program.functions.last().filter(|script| script.result == Type::def)?;
        let mut translator = Translator { fields, heap, params, cost: 0 };
        let root = translator.statement(&script.body)?;
        Some(Formula { root, cost: translator.cost })
    }

    /// `None` if the machine must be asked.
    pub fn value(&self, document: &mut dyn DocValues, score: f64) -> Option<Value> {
        Calculation { document, score, locals: [Value::Null; MAX_LOCALS] }.of(&self.root)
    }
}

struct Translator<'a> {
    fields: &'a [ScriptField],
    heap: &'a mut Heap,
    params: Value,
    cost: u64,
}

fn choice(condition: Node, yes: Node, no: Node) -> Node {
    Node::Choice([condition, yes, no].into())
}

fn truth(is_true: bool) -> Node {
    Node::Constant(Value::Boolean(is_true))
}

fn local(slot: usize) -> Option<usize> {
    slot.checked_sub(GLOBALS.len()).filter(|&local| local < MAX_LOCALS)
}

impl Translator<'_> {
    fn charge(&mut self, cost: u64) -> Option<()> {
        self.cost += cost;
        (self.cost <= MAX_COST).then_some(())
    }

    fn statement(&mut self, statement: &Statement) -> Option<Node> {
        self.charge(COST_OF_A_NODE)?;
        match statement {
            Statement::Return(Some(value)) => self.expression(value),
            Statement::Block(all) => all.iter().map(|it| self.statement(it)).collect::<Option<_>>().map(Node::Block),
            Statement::If(branches, otherwise) => {
                let last = otherwise.as_ref().map_or(Some(Node::Constant(Value::Void)), |it| self.statement(it))?;
                branches.iter().try_rfold(last, |later, (condition, body)| {
                    // Each makes the formula deeper than the script is.
                    self.charge(COST_OF_A_FUNCTION)?;
                    Some(choice(self.expression(condition)?, self.statement(body)?, later))
                })
            }
            Statement::Evaluate(Expression { kind: Kind::Assign { target, ty, op: None, value, .. }, .. }) => {
                let Kind::Variable(slot) = target.kind else { return None };
                Some(Node::Assign(local(slot)?, *ty, self.expression(value)?.into()))
            }
            _ => None,
        }
    }

    fn expression(&mut self, expression: &Expression) -> Option<Node> {
        self.charge(COST_OF_A_NODE)?;
        Some(match &expression.kind {
            Kind::Constant(value) => Node::Constant(*value),
            Kind::Variable(PARAMS) => Node::Constant(self.params),
            Kind::Variable(SCORE) => Node::Score,
            Kind::Variable(slot) => Node::Local(local(*slot)?),
            Kind::Binary(Op::Same | Op::NotSame, ..) => return None,
            Kind::Binary(op, a, b) => {
                self.charge(if *op == Op::Remainder { COST_OF_A_REMAINDER } else { 0 })?;
                Node::Binary(*op, [self.expression(a)?, self.expression(b)?].into())
            }
            Kind::Logical(decisive, a, b) => {
                let (a, b) = (self.expression(a)?, Node::Cast(Type::boolean, self.expression(b)?.into()));
                if *decisive { choice(a, truth(true), b) } else { choice(a, b, truth(false)) }
            }
            Kind::Not(inner) => choice(self.expression(inner)?, truth(false), truth(true)),
            Kind::Conditional(a, b, c) => choice(self.expression(a)?, self.expression(b)?, self.expression(c)?),
            Kind::Cast(ty, inner) => Node::Cast(*ty, self.expression(inner)?.into()),
            Kind::Static(class @ (Type::Math | Type::def), method, all)
                if *method != Method::round && all.len() <= MAX_ARGUMENTS =>
            {
                self.charge(COST_OF_A_FUNCTION + cost_of_an_angle(*method) as u64)?;
                let arguments = all.iter().map(|it| self.expression(it)).collect::<Option<_>>()?;
                Node::Function(if *class == Type::Math { math } else { of_scores }, *method, arguments)
            }
            Kind::Member { owner, key, getter, .. } => self.member(owner, Some(*key), *getter)?,
            Kind::Call { owner, method, arguments, lambda: None, .. } if arguments.is_empty() => {
                self.member(owner, None, Some(*method))?
            }
            Kind::Index(owner, key) => {
                let Node::Constant(key) = self.expression(key)? else { return None };
                self.member(owner, Some(key), None)?
            }
            _ => return None,
        })
    }

    /// What a map has under a key, or else what a method gives.
    fn member(&mut self, owner: &Expression, key: Option<Value>, method: Option<Method>) -> Option<Node> {
        if let Some((field, kind)) = self.field_of_numbers(owner) {
            return match method? {
                Method::getValue => Some(Node::First(field, kind)),
                Method::size => Some(Node::Size(field)),
                Method::isEmpty => {
                    Some(Node::Binary(Op::Equal, [Node::Size(field), Node::Constant(Value::Int(0))].into()))
                }
                _ => None,
            };
        }
        match self.expression(owner)? {
            Node::Constant(Value::Map(map)) if method != Some(Method::isEmpty) => {
                match self.heap.get(map, key?).ok()?.unwrap_or(Value::Null) {
                    // Such numbers are compared as they are spelled.
                    Value::Double(huge, _) if huge.abs() > 9e18 => None,
                    value => Some(Node::Constant(value)),
                }
            }
            date => Some(Node::OfDate(method.filter(|&it| it != Method::toString)?, date.into())),
        }
    }

    /// If the expression is `doc[name]`.
    fn field_of_numbers(&mut self, expression: &Expression) -> Option<(FieldId, FieldKind)> {
        let Kind::Index(owner, name) = &expression.kind else { return None };
        let Kind::Variable(DOC) = owner.kind else { return None };
        let Node::Constant(Value::Text(name, _)) = self.expression(name)? else { return None };
        let field = &self.fields[self.fields.binary_search_by(|it| it.name.as_str().cmp(self.heap.str(name))).ok()?];
        Some((field.id, field.kind.filter(|&kind| kind != FieldKind::Keyword && !field.is_nested)?))
    }
}

struct Calculation<'a> {
    document: &'a mut dyn DocValues,
    score: f64,
    locals: [Value; MAX_LOCALS],
}

impl Calculation<'_> {
    #[inline(always)]
    fn of(&mut self, node: &Node) -> Option<Value> {
        match *node {
            Node::Constant(value) => Some(value),
            Node::First(field, kind) => decode(kind, self.document.first_number(field)?),
            _ => self.of_any(node),
        }
    }

    fn of_any(&mut self, node: &Node) -> Option<Value> {
        match node {
            Node::Constant(_) | Node::First(..) => self.of(node),
            Node::Score => Some(Value::double(self.score)),
            Node::Local(local) => Some(self.locals[*local]),
            Node::Size(field) => Some(Value::Int(self.document.count_numbers(*field) as i32)),
            Node::Binary(op, both) => arithmetic(*op, self.of(&both[0])?, self.of(&both[1])?),
            Node::Choice(all) => {
                let Value::Boolean(is_true) = self.of(&all[0])? else { return None };
                self.of(&all[if is_true { 1 } else { 2 }])
            }
            Node::Cast(ty, inner) => self.of(inner)?.cast(*ty).ok(),
            Node::Function(function, method, arguments) => {
                let mut numbers = [0.0; MAX_ARGUMENTS];
                for (number, argument) in numbers.iter_mut().zip(arguments) {
                    *number = self.of(argument)?.as_double()?;
                }
                function(*method, &numbers[..arguments.len()]).map(Value::double)
            }
            Node::OfDate(method, date) => crate::dates::of_date(self.of(date)?, *method, &[]).ok()?,
            Node::Assign(local, ty, value) => {
                self.locals[*local] = self.of(value)?.assigned_to(*ty).ok()?;
                Some(Value::Void)
            }
            Node::Block(statements) => {
                statements.iter().map(|it| self.of(it)).find(|&it| it != Some(Value::Void)).unwrap_or(Some(Value::Void))
            }
        }
    }
}
