//! Parses functions and statements, and gives each variable its slot.

mod expressions;
mod types;

use crate::heap::{Outcome, Value};
use crate::lexer::{Token, tokens};
use crate::tree::{Expression, Function, GLOBALS, Kind, Statement, Type};
use crate::{Fault, Program};

/// How deeply the parser may recurse.
const MAX_DEPTH: u32 = 100;
const MAX_VARIABLES: usize = 256;
const MAX_FUNCTIONS: usize = 128;
const KEYWORDS: &str =
    "if else while do for in continue break return new try catch throw this instanceof true false null";

pub struct Parser<'a> {
    tokens: Vec<(u32, Token<'a>)>,
    next: usize,
    depth: u32,
    loops: u32,
    /// Those in scope, by slot.
    variables: Vec<(&'a str, Type)>,
    /// How many of them are [`GLOBALS`].
    globals: usize,
    /// How many of them were declared outside of the lambda at hand.
    captured: usize,
    /// Of the function at hand.
    slots: usize,
    height: u32,
    /// Each function's name, number of parameters and result.
    signatures: Vec<(&'a str, usize, Type)>,
    program: Program,
}

pub fn parse(source: &str) -> Outcome<Program> {
    let mut parser = Parser {
        tokens: tokens(source)?,
        next: 0,
        depth: 0,
        loops: 0,
        variables: Vec::new(),
        globals: 0,
        captured: 0,
        slots: 0,
        height: 0,
        signatures: Vec::new(),
        program: Program { source: source.into(), text: " ".into(), ..Program::default() },
    };
    parser.script().map_err(|fault| fault.at(parser.at()))?;
    Ok(parser.program)
}

impl<'a> Parser<'a> {
    fn script(&mut self) -> Outcome<()> {
        // A function may call a later one, so they are all listed first.
        while self.function_head()?.is_some() {
            let mut open = 0;
            while {
                open += i32::from(self.word(0) == "{") - i32::from(self.word(0) == "}");
                !matches!(self.advance(), Token::End) && open > 0
            } {}
        }
        let all = self.signatures.len();
        self.next = 0;
        while let Some(result) = self.function_head()? {
            self.signatures.truncate(all);
            let parameters = self.variables.iter().map(|&(_, ty)| ty).collect();
            self.expect("{")?;
            let body = returning(self.block()?);
            self.program.functions.push(Function { parameters, result, slots: self.slots, height: self.height, body });
        }
        self.variables = GLOBALS.map(|name| (name, Type::def)).into();
        (self.globals, self.slots, self.height) = (GLOBALS.len(), GLOBALS.len(), 0);
        let mut statements = vec![self.statement()?];
        while !matches!(self.peek(0), Token::End) {
            statements.push(self.statement()?);
        }
        let (body, slots, height) = (returning(Statement::Block(statements)), self.slots, self.height);
        self.program.functions.push(Function { parameters: Vec::new(), result: Type::def, slots, height, body });
        Ok(())
    }

    /// Reads up to a function's body, if one begins here, and gives the type of its result.
    fn function_head(&mut self) -> Outcome<Option<Type>> {
        let Some((result, len)) = self.type_at(0).filter(|&(_, len)| self.is_name(len) && self.word(len + 1) == "(")
        else {
            return Ok(None);
        };
        let name = self.word(len);
        self.next += len + 2;
        (self.variables, self.slots, self.height) = (Vec::new(), 0, 0);
        while !self.eat(")") {
            if !self.variables.is_empty() {
                self.expect(",")?;
            }
            let ty = self.ty()?;
            self.declare(ty)?;
        }
        if self.signatures.len() > MAX_FUNCTIONS {
            return Err(Fault::new(format!("a script is limited to {MAX_FUNCTIONS} functions")));
        }
        self.signatures.push((name, self.variables.len(), result));
        Ok(Some(result))
    }

    /// What follows a `{`.
    fn block(&mut self) -> Outcome<Statement> {
        let (scope, mut statements) = (self.variables.len(), Vec::new());
        while !self.eat("}") {
            statements.push(self.statement()?);
        }
        self.variables.truncate(scope);
        Ok(Statement::Block(statements))
    }

    fn body(&mut self) -> Outcome<Statement> {
        let scope = self.variables.len();
        let body = if self.eat("{") { self.deeper(Self::block) } else { self.statement() };
        self.variables.truncate(scope);
        body
    }

    fn loop_body(&mut self) -> Outcome<Box<Statement>> {
        self.loops += 1;
        let body = if self.eat(";") { Statement::Block(Vec::new()) } else { self.body()? };
        self.loops -= 1;
        Ok(body.into())
    }

    fn condition(&mut self) -> Outcome<Expression> {
        self.expect("(")?;
        let condition = self.expression()?;
        self.expect(")").map(|()| condition)
    }

    fn statement(&mut self) -> Outcome<Statement> {
        self.deeper(|this| {
            let at = this.at();
            let statement = match this.word(0) {
                "if" => return this.branches(),
                "for" => return this.for_loop(),
                "while" if this.eat("while") => {
                    let condition = Some(this.condition()?.into());
                    return Ok(Statement::Loop {
                        at,
                        tests_first: true,
                        condition,
                        step: None,
                        body: this.loop_body()?,
                    });
                }
                "do" if this.eat("do") => {
                    let body = this.loop_body()?;
                    this.expect("while")?;
                    Statement::Loop {
                        at,
                        tests_first: false,
                        condition: Some(this.condition()?.into()),
                        step: None,
                        body,
                    }
                }
                "break" | "continue" if this.loops == 0 => return Err(Fault::new("this is outside of a loop")),
                "try" => return Err(Fault::new("[try] is not supported")),
                _ if this.eat("break") => Statement::Break,
                _ if this.eat("continue") => Statement::Continue,
                _ if this.eat("throw") => Statement::Throw(this.expression()?),
                _ if this.eat("return") => {
                    let value = (!this.is_at_end()).then(|| this.expression()).transpose()?;
                    Statement::Return(value.map(|value| this.expected(value)))
                }
                _ => this.simple_statement()?,
            };
            if !this.is_at_end() {
                this.expect(";")?;
            }
            this.eat(";");
            Ok(statement)
        })
    }

    fn is_at_end(&self) -> bool {
        matches!(self.peek(0), Token::End | Token::Word(";" | "}"))
    }

    fn branches(&mut self) -> Outcome<Statement> {
        let mut branches = Vec::new();
        while self.eat("if") {
            branches.push((self.condition()?, self.body()?));
            if !self.eat("else") {
                return Ok(Statement::If(branches, None));
            }
        }
        Ok(Statement::If(branches, Some(self.body()?.into())))
    }

    fn for_loop(&mut self) -> Outcome<Statement> {
        let (at, scope) = (self.at(), self.variables.len());
        self.next += 1;
        self.expect("(")?;
        let typed = self.type_at(0).filter(|&(_, len)| self.word(len + 1) == ":");
        let statement = if let Some((ty, len)) = typed.or((self.word(1) == "in").then_some((Type::def, 0))) {
            let name = self.next + len;
            self.next = name + 2;
            let over = self.expression()?;
            self.expect(")")?;
            let body = std::mem::replace(&mut self.next, name);
            let slot = self.declare(ty)?;
            self.next = body;
            Statement::Each { slot, ty, over, body: self.loop_body()? }
        } else {
            let start = (self.word(0) != ";").then(|| self.simple_statement()).transpose()?;
            self.expect(";")?;
            let mut until = |end| {
                let expression = (self.word(0) != end).then(|| self.expression()).transpose()?;
                self.expect(end).map(|()| expression.map(Box::new))
            };
            let (condition, step) = (until(";")?, until(")")?);
            let rest = Statement::Loop { at, tests_first: true, condition, step, body: self.loop_body()? };
            Statement::Block(start.into_iter().chain([rest]).collect())
        };
        self.variables.truncate(scope);
        Ok(statement)
    }

    /// A declaration or an expression.
    fn simple_statement(&mut self) -> Outcome<Statement> {
        if !self.type_at(0).is_some_and(|(_, len)| self.is_name(len)) {
            if self.is_name(0) && self.is_name(1) {
                self.ty()?;
            }
            return self.expression().map(Statement::Evaluate);
        }
        let (ty, mut statements) = (self.ty()?, Vec::new());
        while statements.is_empty() || self.eat(",") {
            let (at, name) = (self.at(), self.next);
            self.advance();
            let value = match ty {
                _ if self.eat("=") => self.expression()?,
                Type::boolean => self.constant(at, Value::Boolean(false)),
                _ if ty.rank().is_some() => self.constant(at, Value::Int(0)),
                _ => self.constant(at, Value::Null),
            };
            let rest = std::mem::replace(&mut self.next, name);
            let slot = self.declare(ty)?;
            self.next = rest;
            let target = self.node(at, ty, Kind::Variable(slot))?;
            statements.push(Statement::Evaluate(self.assignment(target, None, value, false)?));
        }
        // Unlike an assignment, it has no value to return.
        statements.push(Statement::Block(Vec::new()));
        Ok(Statement::Block(statements))
    }

    /// Reads the name of a new variable.
    fn declare(&mut self, ty: Type) -> Outcome<usize> {
        let name = self.word(0);
        if !self.is_name(0) {
            return Err(Fault::new("expected a name"));
        } else if self.variables[self.globals..].iter().any(|&(other, _)| other == name) {
            return Err(Fault::new(format!("variable [{name}] is already defined")));
        } else if self.variables.len() == MAX_VARIABLES {
            return Err(Fault::new(format!("a function is limited to {MAX_VARIABLES} variables")));
        }
        self.next += 1;
        self.variables.push((name, ty));
        self.slots = self.slots.max(self.variables.len());
        Ok(self.variables.len() - 1)
    }

    /// The type that begins so far ahead, and its number of tokens. An array is a list.
    fn type_at(&self, ahead: usize) -> Option<(Type, usize)> {
        let ty = Type::named(self.word(ahead))?;
        Some(match (self.word(ahead + 1), self.word(ahead + 2)) {
            (".", "Entry") => (Type::Entry, 3),
            ("[", "]") => (Type::List, 3),
            _ => (ty, 1),
        })
    }

    fn ty(&mut self) -> Outcome<Type> {
        let unknown = || Fault::new(format!("the type [{}] is unknown or not supported", self.word(0)));
        let (ty, len) = self.type_at(0).ok_or_else(unknown)?;
        self.next += len;
        Ok(ty)
    }

    fn deeper<T>(&mut self, parse: impl FnOnce(&mut Self) -> Outcome<T>) -> Outcome<T> {
        if self.depth == MAX_DEPTH {
            return Err(Fault::new("the script is nested too deeply"));
        }
        self.depth += 1;
        self.height = self.height.max(self.depth);
        let parsed = parse(self);
        self.depth -= 1;
        parsed
    }

    fn at(&self) -> u32 {
        self.tokens[self.next.min(self.tokens.len() - 1)].0
    }

    fn peek(&self, ahead: usize) -> Token<'a> {
        self.tokens.get(self.next + ahead).map_or(Token::End, |&(_, token)| token)
    }

    fn advance(&mut self) -> Token<'a> {
        let token = self.peek(0);
        self.next += 1;
        token
    }

    fn word(&self, ahead: usize) -> &'a str {
        if let Token::Word(word) = self.peek(ahead) { word } else { "" }
    }

    fn is_name(&self, ahead: usize) -> bool {
        let word = self.word(ahead);
        word.starts_with(|it: char| it.is_ascii_alphabetic() || it == '_') && !KEYWORDS.split(' ').any(|it| it == word)
    }

    fn eat(&mut self, word: &str) -> bool {
        let is_next = self.word(0) == word;
        self.next += usize::from(is_next);
        is_next
    }

    fn expect(&mut self, word: &str) -> Outcome<()> {
        if self.eat(word) { Ok(()) } else { Err(Fault::new(format!("expected [{word}]"))) }
    }
}

/// Has the last expression be the result.
fn returning(statement: Statement) -> Statement {
    match statement {
        Statement::Evaluate(expression) => Statement::Return(Some(expression)),
        Statement::Block(mut statements) => {
            let last = statements.pop().map(returning);
            statements.extend(last);
            if statements.len() == 1 { statements.remove(0) } else { Statement::Block(statements) }
        }
        Statement::If(branches, otherwise) => Statement::If(
            branches.into_iter().map(|(condition, body)| (condition, returning(body))).collect(),
            otherwise.map(|body| returning(*body).into()),
        ),
        other => other,
    }
}
