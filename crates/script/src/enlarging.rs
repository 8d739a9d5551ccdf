//! Tells whether the script of an update can make its document much larger, without running it.

use crate::Program;
use crate::tree::{Expression, Kind, Statement};

/// Each may double what the script has been given.
const MAX_USES_OF_PARAMS: usize = 4;

impl Program {
    /// Whether it can add more to a document than a few times its own size and that of its `params`. If in doubt, it says yes.
    ///
    /// It cannot if it runs straight through, and stores nothing that it has read from the document.
    pub fn may_enlarge(&self) -> bool {
        let mut walk = Walk { uses_of_params: 0 };
        let is_modest = matches!(&self.functions[..], [script] if walk.statement(&script.body));
        !is_modest || walk.uses_of_params > MAX_USES_OF_PARAMS
    }
}

/// Its methods tell whether a part of the script is modest.
struct Walk {
    uses_of_params: usize,
}

impl Walk {
    fn statement(&mut self, statement: &Statement) -> bool {
        match statement {
            Statement::Evaluate(it) | Statement::Throw(it) | Statement::Return(Some(it)) => self.expression(it, false),
            Statement::Block(all) => all.iter().all(|it| self.statement(it)),
            Statement::If(branches, last) => {
                branches.iter().all(|(condition, then)| self.expression(condition, false) && self.statement(then))
                    && last.iter().all(|it| self.statement(it))
            }
            Statement::Loop { .. } | Statement::Each { .. } => false,
            Statement::Break | Statement::Continue | Statement::Return(None) => true,
        }
    }

    fn expression(&mut self, expression: &Expression, is_stored: bool) -> bool {
        match &expression.kind {
            Kind::Constant(_) | Kind::BigInteger(_) => true,
            Kind::Variable(slot) => {
                self.uses_of_params += usize::from(*slot == 0);
                *slot == 0 || !is_stored
            }
            Kind::Not(it) | Kind::Cast(_, it) | Kind::InstanceOf(_, it) | Kind::Member { owner: it, .. } => {
                self.expression(it, is_stored)
            }
            Kind::Binary(_, a, b) | Kind::Logical(_, a, b) | Kind::Elvis(a, b) => {
                self.expression(a, is_stored) && self.expression(b, is_stored)
            }
            // A key is stored too, if it is assigned to.
            Kind::Index(owner, key) => self.expression(owner, is_stored) && self.expression(key, true),
            Kind::Conditional(condition, a, b) => {
                self.expression(condition, false) && self.expression(a, is_stored) && self.expression(b, is_stored)
            }
            Kind::List(all) | Kind::Map(all) | Kind::Static(_, _, all) | Kind::New(_, all) => {
                all.iter().all(|it| self.expression(it, true))
            }
            // Such as `replace`, whose result may be as long as the product of its parts.
            Kind::Call { .. } if is_stored => false,
            Kind::Call { owner, arguments, lambda, .. } => {
                lambda.is_none()
                    && self.expression(owner, false)
                    && arguments.iter().all(|it| self.expression(it, true))
            }
            Kind::Assign { target, value, .. } => self.expression(target, is_stored) && self.expression(value, true),
            Kind::Function(..) => false,
        }
    }
}

#[test]
fn a_script_is_modest_only_if_it_runs_straight_through_and_stores_what_it_is_given() {
    let may_enlarge = |script| crate::compile(script).unwrap().may_enlarge();
    for script in [
        "ctx._source.n += 1",
        "if (ctx._source.stock < params.n) { ctx.op = 'none' } else { ctx._source.stock -= params.n }",
        "if (!ctx._source.tags.contains(params.tag)) ctx._source.tags.add(params.tag)",
    ] {
        assert!(!may_enlarge(script), "{script}");
    }
    for script in [
        "ctx._source.text += ctx._source.text",
        "ctx._source.tags.addAll(ctx._source.tags)",
        "def s = 'ab'; s += s; ctx._source.text = s",
        "for (int i = 0; i < 9; i++) { ctx._source.tags.add(1) }",
        "ctx._source.tags.forEach(it -> ctx._source.more.add(1))",
        "ctx._source.text = params.a.replace('a', params.a)",
        "ctx._source.text = params.a + params.a + params.a + params.a + params.a",
    ] {
        assert!(may_enlarge(script), "{script}");
    }
}
