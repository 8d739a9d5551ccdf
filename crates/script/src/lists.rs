//! Lists, and the views that `subList` gives of them.

use crate::Fault;
use crate::heap::{ELEMENT, Heap, Outcome, Span, Value};
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

pub struct List {
    /// Empty for a view.
    values: Vec<Value>,
    /// Java's `modCount`. A view has that of its root as it last knew it.
    changes: u32,
    form: Form,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Form {
    Growable,
    /// Its elements can only be replaced.
    Array,
    Immutable,
    /// A part of `parent`, whose elements are at `span` in `root`.
    View {
        root: u32,
        parent: u32,
        span: Span,
    },
}

impl Heap {
    pub fn new_list(&mut self, values: Vec<Value>) -> Outcome<u32> {
        self.new_list_as(Form::Growable, values)
    }

    pub fn new_list_as(&mut self, form: Form, values: Vec<Value>) -> Outcome<u32> {
        self.charge(ELEMENT * (4 + values.len()))?;
        self.lists.push(List { values, changes: 0, form });
        Ok(self.lists.len() as u32 - 1)
    }

    pub fn sub_list(&mut self, of: Value, range: Range<usize>) -> Outcome<u32> {
        match of {
            Value::List(parent) => {
                let (root, outer) = self.locate(parent);
                let span = Span { start: (outer.start + range.start) as u32, len: range.len() as u32 };
                let view = self.new_list_as(Form::View { root, parent, span }, Vec::new())?;
                self.lists[view as usize].changes = self.lists[root as usize].changes;
                Ok(view)
            }
            _ => self.new_list(self.slice(of).unwrap_or_default()[range].to_vec()),
        }
    }

    pub fn form(&self, list: u32) -> Form {
        self.lists[list as usize].form
    }

    /// Changes that of the list which holds the elements. One that outlives the run cannot be written to anyway.
    pub fn replace_form(&mut self, list: u32, form: Form) -> Form {
        let root = self.locate(list).0;
        let old = self.form(root);
        if self.check_writable(root).is_ok() {
            self.lists[root as usize].form = form;
        }
        old
    }

    pub fn is_array(&self, value: Value) -> bool {
        matches!(value, Value::List(list) if self.form(list) == Form::Array)
    }

    /// The list that holds the elements, and their places in it.
    #[inline]
    pub fn locate(&self, list: u32) -> (u32, Range<usize>) {
        let List { values, changes, form } = &self.lists[list as usize];
        match *form {
            Form::View { root, span, .. } if self.lists[root as usize].changes == *changes => (root, span.range()),
            Form::View { root, .. } => {
                self.has_read_stale_list.store(true, Relaxed);
                (root, 0..0)
            }
            _ => (list, 0..values.len()),
        }
    }

    pub fn elements(&self, list: u32) -> &[Value] {
        let (root, range) = self.locate(list);
        &self.lists[root as usize].values[range]
    }

    pub fn elements_mut(&mut self, list: u32) -> Outcome<&mut [Value]> {
        self.charge(0)?;
        let (root, range) = self.locate(list);
        self.check_writable(root)?;
        match &mut self.lists[root as usize] {
            List { form: Form::Immutable, .. } => Err(cannot_change()),
            List { values, .. } => Ok(&mut values[range]),
        }
    }

    pub fn push(&mut self, list: u32, item: Value) -> Outcome<()> {
        self.extend(list, &[item])
    }

    pub fn extend(&mut self, list: u32, items: &[Value]) -> Outcome<()> {
        self.edit_list(list, items.len(), |all| {
            all.extend(items);
            Ok(())
        })
    }

    /// For a change that may remove elements, or add so many.
    pub fn edit_list<T>(
        &mut self,
        list: u32,
        added: usize,
        edit: impl FnOnce(&mut Vec<Value>) -> Outcome<T>,
    ) -> Outcome<T> {
        self.charge(ELEMENT * added)?;
        let (root, range) = self.locate(list);
        self.check_writable(root)?;
        if root != list {
            self.charge(ELEMENT * range.len() + self.lists[root as usize].values.len())?;
        }
        let List { values, changes, form } = &mut self.lists[root as usize];
        let before = values.len();
        let result = if root == list {
            edit(values)?
        } else {
            let mut part = values[range.clone()].to_vec();
            let result = edit(&mut part)?;
            values.splice(range, part);
            result
        };
        let growth = values.len() as i32 - before as i32;
        if growth == 0 {
            return Ok(result);
        } else if *form != Form::Growable || self.has_read_stale_list.load(Relaxed) {
            return Err(cannot_change());
        }
        *changes += 1;
        // The views that the change went through stay valid, and no others do.
        let (now, mut view) = (*changes, list);
        while let List { changes, form: Form::View { parent, span, .. }, .. } = &mut self.lists[view as usize] {
            (*changes, span.len, view) = (now, span.len.wrapping_add_signed(growth), *parent);
            self.charge(8)?;
        }
        Ok(result)
    }

    /// Java counts each `sort`, `addAll` and `clear` of a whole list as a change, even if its length stays.
    pub fn count_change(&mut self, of: Value) {
        if let Value::List(list) = of {
            self.lists[list as usize].changes += u32::from(!matches!(self.form(list), Form::View { .. }));
        }
    }

    /// A number that rises whenever a collection gains or loses an element.
    pub fn changes(&self, of: Value) -> usize {
        match of {
            Value::List(list) => self.lists[self.locate(list).0 as usize].changes as usize,
            Value::Map(map) | Value::View(map, _) => self.maps[map as usize].changes(),
            _ => 0,
        }
    }
}

pub fn cannot_change() -> Box<Fault> {
    Fault::new("this array or list cannot be changed so; copy it to a [new ArrayList]")
}
