//! Parses expressions, by Java's precedence.

use super::{Parser, returning};
use crate::heap::{Outcome, Span, Value};
use crate::lexer::{Token, number};
use crate::tree::{Expression, Kind, Lambda, Method, Op, Statement, Type};
use crate::{Fault, statics};
use std::sync::Arc;

/// A sum of many terms is as high as it is long.
const MAX_HEIGHT: u32 = 300;

/// With its precedence.
fn operator(symbol: &str) -> Option<(u8, Op)> {
    Some(match symbol {
        "||" => (1, Op::Or),
        "&&" => (2, Op::And),
        "|" => (3, Op::Or),
        "^" => (4, Op::Xor),
        "&" => (5, Op::And),
        "==" => (6, Op::Equal),
        "!=" => (6, Op::Unequal),
        "===" | "instanceof" => (6 + u8::from(symbol == "instanceof"), Op::Same),
        "!==" => (6, Op::NotSame),
        "<" => (8, Op::Less),
        "<=" => (8, Op::AtMost),
        ">" => (8, Op::Greater),
        ">=" => (8, Op::AtLeast),
        "<<" => (9, Op::Left),
        ">>" => (9, Op::Right),
        ">>>" => (9, Op::UnsignedRight),
        "+" => (10, Op::Add),
        "-" => (10, Op::Subtract),
        "*" => (11, Op::Multiply),
        "/" => (11, Op::Divide),
        "%" => (11, Op::Remainder),
        _ => return None,
    })
}

impl Parser<'_> {
    pub(super) fn expression(&mut self) -> Outcome<Expression> {
        self.deeper(|this| {
            let left = this.binary(0)?;
            let (at, symbol) = (this.at(), this.word(0));
            let compound = symbol.strip_suffix('=').and_then(operator).map(|(_, op)| op);
            if this.eat("?") {
                let mut yes = this.expression()?;
                this.expect(":")?;
                let mut no = this.expression()?;
                let ty = if yes.ty == no.ty { yes.ty } else { yes.ty.promoted_with(no.ty) };
                if yes.ty != no.ty && ty != Type::def {
                    yes = this.plain_node(at, ty, Kind::Cast(ty, yes.into()))?;
                    no = this.plain_node(at, ty, Kind::Cast(ty, no.into()))?;
                }
                this.node(at, ty, Kind::Conditional(left.into(), yes.into(), no.into()))
            } else if this.eat("?:") {
                let kind = Kind::Elvis(left.into(), this.expression()?.into());
                this.node(at, Type::def, kind)
            } else if symbol == "=" || compound.is_some() {
                this.next += 1;
                let value = this.expression()?;
                this.assignment(left, compound, value, false)
            } else if matches!(symbol, "=~" | "==~") {
                Err(Fault::new("regular expressions are not supported"))
            } else {
                Ok(left)
            }
        })
    }

    pub(super) fn assignment(
        &mut self,
        target: Expression,
        op: Option<Op>,
        mut value: Expression,
        gives_old: bool,
    ) -> Outcome<Expression> {
        let (at, ty) = match target.kind {
            Kind::Variable(slot) if slot >= self.globals => (target.at, self.variables[slot].1),
            Kind::Member { is_null_safe: false, .. } | Kind::Index(..) => (target.at, Type::def),
            _ => return Err(Fault::new("this cannot be assigned to").at(target.at)),
        };
        if matches!(target.kind, Kind::Variable(slot) if slot < self.captured) {
            self.program.flaw.get_or_insert((at, "a lambda cannot assign to a variable outside it; use a loop"));
        }
        if let (&Kind::Constant(given @ Value::Int(_)), Type::byte | Type::short | Type::char, None) =
            (&value.kind, ty, op)
        {
            if given.cast(ty)?.as_long() != given.as_long() {
                self.program.flaw.get_or_insert((value.at, "the number does not fit the variable's type"));
            }
            value = self.node(at, ty, Kind::Cast(ty, value.into()))?;
        }
        self.node(at, target.ty, Kind::Assign { target: target.into(), ty, op, value: value.into(), gives_old })
    }

    /// Takes the operators of a higher precedence than `floor`.
    fn binary(&mut self, floor: u8) -> Outcome<Expression> {
        let mut left = self.unary()?;
        while let Some((precedence, op)) = operator(self.word(0)).filter(|&(precedence, _)| precedence > floor) {
            let at = self.at();
            if self.eat("instanceof") {
                let kind = Kind::InstanceOf(self.ty()?, left.into());
                left = self.node(at, Type::def, kind)?;
                continue;
            }
            self.next += 1;
            let right = self.deeper(|this| this.binary(precedence))?;
            let ty = match precedence {
                3..=5 | 10.. => left.ty.promoted_with(right.ty),
                9 => left.ty.promoted_with(Type::int),
                _ => Type::def,
            };
            let (a, b) = (left.into(), right.into());
            left = self.node(
                at,
                ty,
                if precedence < 3 { Kind::Logical(op == Op::Or, a, b) } else { Kind::Binary(op, a, b) },
            )?;
        }
        Ok(left)
    }

    fn unary(&mut self) -> Outcome<Expression> {
        let (at, symbol) = (self.at(), self.word(0));
        if let Some((ty, len)) = self.type_at(1).filter(|&(_, len)| symbol == "(" && self.word(1 + len) == ")") {
            self.next += len + 2;
            let mut operand = self.deeper(Self::unary)?;
            // A cast of a `?:` applies to each branch, in place of their promotion.
            if let (Kind::Conditional(_, yes, no), Some(_)) = (&mut operand.kind, ty.rank()) {
                for branch in [yes, no].into_iter().filter(|branch| branch.at == operand.at) {
                    if let Kind::Cast(promoted, _) = &mut branch.kind {
                        *promoted = ty;
                    }
                }
            }
            return self.node(at, ty, Kind::Cast(ty, operand.into()));
        }
        let is_literal = symbol == "-" && matches!(self.peek(1), Token::Number(_));
        if is_literal || !matches!(symbol, "!" | "-" | "+" | "~" | "++" | "--") {
            return self.postfix();
        }
        self.next += 1;
        let operand = self.deeper(Self::unary)?;
        let (op, with) = match symbol {
            "!" => return self.node(at, Type::def, Kind::Not(operand.into())),
            "++" | "--" => return self.increment(symbol, operand, false),
            "-" => (Op::Multiply, -1),
            "+" => (Op::Multiply, 1),
            _ => (Op::Xor, -1),
        };
        let ty = operand.ty.promoted_with(Type::int);
        self.node(at, ty, Kind::Binary(op, operand.into(), self.constant(at, Value::Int(with)).into()))
    }

    fn increment(&mut self, symbol: &str, target: Expression, gives_old: bool) -> Outcome<Expression> {
        // Unlike adding, this is no operation on a string.
        let step = self.constant(target.at, Value::Int(if symbol == "++" { -1 } else { 1 }));
        self.assignment(target, Some(Op::Subtract), step, gives_old)
    }

    fn postfix(&mut self) -> Outcome<Expression> {
        let mut owner = self.primary()?;
        loop {
            let (at, symbol) = (self.at(), self.word(0));
            let is_null_safe = symbol == "?.";
            let kind = if self.eat("[") {
                let index = self.expression()?;
                self.expect("]")?;
                Kind::Index(owner.into(), index.into())
            } else if self.eat("++") || self.eat("--") {
                return self.increment(symbol, owner, true);
            } else if !self.eat(".") && !self.eat("?.") {
                return Ok(owner);
            } else if self.word(1) == "(" {
                let method = self.method()?;
                let (arguments, lambda) = self.arguments()?;
                Kind::Call { owner: owner.into(), method, arguments, lambda, is_null_safe }
            } else {
                let name = self.word(0);
                if !name.starts_with(|it: char| it.is_ascii_alphabetic() || it == '_') {
                    return Err(Fault::new("expected a name"));
                }
                self.next += 1;
                let prefixed = |prefix| Method::named(&format!("{prefix}{}{}", name[..1].to_uppercase(), &name[1..]));
                let getter = if name == "length" { Some(Method::size) } else { prefixed("get").or(prefixed("is")) };
                Kind::Member { owner: owner.into(), key: self.text(name), getter, is_null_safe }
            };
            owner = self.node(at, Type::def, kind)?;
        }
    }

    fn method(&mut self) -> Outcome<Method> {
        let unknown = || Fault::new(format!("the method [{}] is unknown or not supported", self.word(0)));
        let method = Method::named(self.word(0)).ok_or_else(unknown)?;
        self.next += 1;
        Ok(method)
    }

    /// A lambda can only be the last.
    fn arguments(&mut self) -> Outcome<(Vec<Expression>, Option<Arc<Lambda>>)> {
        self.expect("(")?;
        let mut arguments = Vec::new();
        while !self.eat(")") {
            if !arguments.is_empty() {
                self.expect(",")?;
            }
            let closes = || (1..8).find(|&ahead| self.word(ahead) == ")").filter(|_| self.word(0) == "(");
            if self.word(1) == "->" || closes().is_some_and(|ahead| self.word(ahead + 1) == "->") {
                let lambda = self.deeper(Self::lambda)?;
                return self.expect(")").map(|()| (arguments, Some(lambda)));
            }
            arguments.push(self.expression()?);
        }
        Ok((arguments, None))
    }

    fn plain_arguments(&mut self) -> Outcome<Vec<Expression>> {
        match self.arguments()? {
            (arguments, None) => Ok(arguments),
            _ => Err(Fault::new("only the methods of lists, sets, maps and streams take a lambda")),
        }
    }

    fn lambda(&mut self) -> Outcome<Arc<Lambda>> {
        let (scope, loops) = (self.variables.len(), std::mem::take(&mut self.loops));
        let captured = std::mem::replace(&mut self.captured, scope);
        let (is_enclosed, mut parameters) = (self.eat("("), Vec::new());
        while parameters.is_empty() || is_enclosed && self.eat(",") {
            let ty = if matches!(self.word(1), "," | ")" | "->") { Type::def } else { self.ty()? };
            parameters.push((self.declare(ty)?, ty));
        }
        if is_enclosed {
            self.expect(")")?;
        }
        self.expect("->")?;
        let body = if self.eat("{") {
            self.block()?
        } else {
            Statement::Evaluate(self.expression().map(|value| self.expected(value))?)
        };
        self.variables.truncate(scope);
        (self.loops, self.captured) = (loops, captured);
        Ok(Lambda { height: self.height, parameters, body: returning(body) }.into())
    }

    fn primary(&mut self) -> Outcome<Expression> {
        let (at, is_name, sign) = (self.at(), self.is_name(0), if self.eat("-") { "-" } else { "" });
        let fault = |reason: String| Fault::new(reason).at(at);
        let mut ty = Type::def;
        let kind = match self.advance() {
            Token::Number(text) => {
                let value = match number(sign, text) {
                    Some(Value::Double(..)) | None => self.spelled(&format!("{sign}{text}")).or(number(sign, text)),
                    value => value,
                };
                let value = value.ok_or_else(|| fault(format!("invalid number [{text}]")))?;
                let kind = match value {
                    Value::Double(_, start @ 1..) if !text.contains(['.', 'e', 'E']) => Kind::BigInteger(start),
                    _ => Kind::Constant(value),
                };
                return Ok(Expression { kind, ..self.constant(at, value) });
            }
            Token::Text(text) => {
                let mut chars = text.chars();
                let unescaped =
                    std::iter::from_fn(|| chars.next().and_then(|it| if it == '\\' { chars.next() } else { Some(it) }));
                Kind::Constant(self.text(&unescaped.collect::<String>()))
            }
            Token::Word("null") => Kind::Constant(Value::Null),
            Token::Word(word @ ("true" | "false")) => Kind::Constant(Value::Boolean(word == "true")),
            Token::Word("(") => return self.expression().and_then(|inner| self.expect(")").map(|()| inner)),
            Token::Word("[") => self.collection()?,
            Token::Word("new") if self.word(1) == "[" => {
                return Err(fault("use a list in place of a new array".into()));
            }
            Token::Word("new") => Kind::New(self.ty()?, self.plain_arguments()?),
            Token::Word("/") => return Err(fault("regular expressions are not supported".into())),
            Token::Word(name) if is_name && self.word(0) == "(" => {
                let arguments = self.plain_arguments()?;
                match (
                    self.signatures.iter().position(|it| (it.0, it.1) == (name, arguments.len())),
                    Method::named(name),
                ) {
                    (Some(function), _) => Kind::Function(function, arguments),
                    (None, Some(method)) => {
                        self.program.compares_vectors |= crate::vectors::space_of(method).is_some();
                        Kind::Static(Type::def, method, arguments)
                    }
                    _ => return Err(fault(format!("no function [{name}] takes {} arguments", arguments.len()))),
                }
            }
            Token::Word(name) if is_name => {
                match (self.variables.iter().rposition(|it| it.0 == name), Type::named(name)) {
                    (Some(slot), _) => {
                        if slot < self.globals {
                            self.note_global(slot, at);
                        }
                        ty = self.variables[slot].1;
                        Kind::Variable(slot)
                    }
                    // No script has both this and `ctx`, so they share a slot.
                    (None, _) if name == "_value" && self.globals > 0 => {
                        self.program.first_use_of_value.get_or_insert(at);
                        return Ok(Expression { is_def: true, ..self.node(at, ty, Kind::Variable(1))? });
                    }
                    (None, Some(class)) if self.word(0) == "." && self.word(2) == "(" => {
                        self.next += 1;
                        let method = self.method()?;
                        ty = statics::type_of(class, method);
                        match self.arguments()? {
                            (arguments, None) => Kind::Static(class, method, arguments),
                            (mut arguments, lambda) if class == Type::Collections && arguments.len() == 1 => {
                                Kind::Call {
                                    owner: arguments.remove(0).into(),
                                    method,
                                    arguments,
                                    lambda,
                                    is_null_safe: false,
                                }
                            }
                            _ => return Err(fault("this method takes no lambda".into())),
                        }
                    }
                    (None, Some(class)) if self.eat(".") => {
                        let unknown = || fault(format!("[{name}.{}] is unknown or not supported", self.word(0)));
                        let value = statics::constant(class, self.word(0)).ok_or_else(unknown)?;
                        self.next += 1;
                        return Ok(self.constant(at, value));
                    }
                    (None, Some(_)) if self.word(0) == "::" => {
                        return Err(fault("use a lambda in place of [::]".into()));
                    }
                    _ if name == "Collectors" && [".", "toList", "(", ")"].iter().all(|word| self.eat(word)) => {
                        Kind::New(Type::ArrayList, Vec::new())
                    }
                    _ => return Err(fault(format!("cannot resolve symbol [{name}]: it is unknown or not supported"))),
                }
            }
            _ => return Err(fault("expected an expression".into())),
        };
        self.node(at, ty, kind)
    }

    /// Notes which members of `ctx._source` or of `doc` the script can reach from here.
    fn note_global(&mut self, slot: usize, at: u32) {
        self.program.first_uses[slot].get_or_insert(at);
        let member = |ahead| match (self.word(ahead), self.peek(ahead + 1), self.word(ahead + 2)) {
            (".", Token::Word(name), next) if next != "(" => Some((name, 2)),
            ("[", Token::Text(name), "]") if !name.contains('\\') => Some((name, 3)),
            _ => None,
        };
        let name = match (slot, member(0)) {
            (1, Some(("_source", len))) => member(len).map(|(name, _)| name),
            (0 | 3, _) | (1, Some(_)) => return,
            (_, member) => member.map(|(name, _)| name),
        };
        self.program.has_computed_names |= name.is_none();
        self.program.names.extend(name.map(String::from));
    }

    /// What follows a `[`.
    fn collection(&mut self) -> Outcome<Kind> {
        let (mut is_map, mut items) = (self.word(1) == "]" && self.eat(":"), Vec::new());
        while !self.eat("]") {
            if !items.is_empty() {
                self.expect(",")?;
            }
            items.push(self.expression()?);
            is_map |= items.len() == 1 && self.word(0) == ":";
            if is_map {
                self.expect(":")?;
                items.push(self.expression()?);
            }
        }
        Ok(if is_map { Kind::Map(items) } else { Kind::List(items) })
    }

    /// A number that is also one of JSON's is stored as it is spelled, however many digits it has.
    fn spelled(&mut self, json: &str) -> Option<Value> {
        let number: f64 = serde_json::from_str(json).ok()?;
        let start = self.program.text.len() as u32;
        self.program.text.extend([json, " "]);
        Some(json.parse().map_or(Value::Double(number, start), Value::Long))
    }

    fn text(&mut self, text: &str) -> Value {
        self.program.mentions_id |= text == "_id";
        self.program.mentions_source |= text == "_source";
        let span = Span { start: self.program.text.len() as u32, len: text.len() as u32 };
        self.program.text.push_str(text);
        Value::Text(span, 0)
    }

    pub(super) fn constant(&self, at: u32, value: Value) -> Expression {
        Expression { at, height: 1, ty: value.primitive_type(), is_def: false, kind: Kind::Constant(value) }
    }

    pub(super) fn node(&mut self, at: u32, ty: Type, kind: Kind) -> Outcome<Expression> {
        self.plain_node(at, ty, self.with_expectations(kind))
    }

    fn plain_node(&mut self, at: u32, ty: Type, kind: Kind) -> Outcome<Expression> {
        let highest = |all: &[Expression]| all.iter().map(|it| it.height).max().unwrap_or(0);
        let height = 1 + match &kind {
            Kind::Constant(_) | Kind::BigInteger(..) | Kind::Variable(_) => 0,
            Kind::List(all) | Kind::Map(all) | Kind::Static(.., all) | Kind::New(_, all) | Kind::Function(_, all) => {
                highest(all)
            }
            Kind::Not(a) | Kind::Cast(_, a) | Kind::InstanceOf(_, a) | Kind::Member { owner: a, .. } => a.height,
            Kind::Binary(_, a, b) | Kind::Logical(_, a, b) | Kind::Elvis(a, b) | Kind::Index(a, b) => {
                a.height.max(b.height)
            }
            Kind::Assign { target, value, .. } => target.height.max(value.height),
            Kind::Conditional(a, b, c) => a.height.max(b.height).max(c.height),
            // No statement of its lambda is higher than the function so far.
            Kind::Call { owner, arguments, lambda, .. } => {
                let of_lambda = lambda.as_ref().map_or(0, |_| self.height.saturating_sub(self.depth + 1));
                owner.height.max(highest(arguments)).max(of_lambda)
            }
        };
        if height > MAX_HEIGHT {
            return Err(Fault::new("the expression is nested too deeply").at(at));
        }
        self.height = self.height.max(self.depth + height);
        let ty = if ty.rank().is_some() { ty } else { self.type_of(&kind) };
        Ok(Expression {
            at,
            height,
            ty: if ty.rank().is_some() { ty } else { Type::def },
            is_def: ty == Type::def,
            kind,
        })
    }
}
