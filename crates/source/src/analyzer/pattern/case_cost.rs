//! What it costs to parse a pattern that ignores case. The parser visits every character of every class, which takes
//! milliseconds for all of Unicode, and cannot be interrupted.

use regex_syntax::ast::{self, Ast, ClassBracketed, ClassSet, ClassSetItem, Flag, Flags, Span, Visitor};
use regex_syntax::hir::{Class, HirKind};
use std::convert::Infallible;

const ALL_CHARS: usize = char::MAX as usize + 1;

/// About how many characters the parser will visit. If any part of the pattern ignores case, all are taken to.
pub(super) fn chars_to_fold(pattern: &str) -> usize {
    let Ok(tree) = ast::parse::Parser::new().parse(pattern) else { return 0 };
    let Ok(Classes { ignores_case, classes, chars_in_ranges, .. }) = ast::visit(&tree, Classes::default());
    if !ignores_case {
        return 0;
    }
    let visited = |(span, place): (Span, Place)| {
        let width = width(&pattern[span.start.offset..span.end.offset]);
        match (width, place) {
            (None, _) | (_, Place::Inner { is_negated: true }) => ALL_CHARS,
            // A class is folded before it is negated.
            (Some(width), Place::Outer { is_negated: true }) => ALL_CHARS - width,
            (Some(width), _) => width,
        }
    };
    chars_in_ranges + classes.into_iter().map(visited).sum::<usize>()
}

/// How many characters a class has. `None` if it makes no sense apart from its pattern.
fn width(class: &str) -> Option<usize> {
    Some(match regex_syntax::parse(class).ok()?.kind() {
        HirKind::Class(Class::Unicode(class)) => class.iter().map(|range| range.len()).sum(),
        _ => 1,
    })
}

/// Whether it is made only of named classes of ASCII, as Java's `\S` and `\W` are. Those are folded before they are negated,
/// and the parser does not fold their union again.
fn is_of_ascii_classes(class: &ClassBracketed) -> bool {
    fn fits(item: &ClassSetItem) -> bool {
        match item {
            ClassSetItem::Ascii(_) => true,
            ClassSetItem::Bracketed(class) => is_of_ascii_classes(class),
            ClassSetItem::Union(union) => union.items.iter().all(fits),
            _ => false,
        }
    }
    matches!(&class.kind, ClassSet::Item(item) if fits(item))
}

enum Place {
    Outer {
        is_negated: bool,
    },
    /// It is folded by itself, and may be again as a part of the class around it.
    Inner {
        is_negated: bool,
    },
}

#[derive(Default)]
struct Classes {
    ignores_case: bool,
    classes: Vec<(Span, Place)>,
    chars_in_ranges: usize,
    /// The end of the last class whose parts cost nothing.
    free_until: usize,
}

impl Classes {
    fn note(&mut self, flags: Option<&Flags>) {
        self.ignores_case |= flags.and_then(|flags| flags.flag_state(Flag::CaseInsensitive)) == Some(true);
    }
}

impl Visitor for Classes {
    type Output = Classes;
    type Err = Infallible;

    fn finish(self) -> Result<Classes, Infallible> {
        Ok(self)
    }

    fn visit_pre(&mut self, tree: &Ast) -> Result<(), Infallible> {
        match tree {
            Ast::Flags(set) => self.note(Some(&set.flags)),
            Ast::Group(group) => self.note(group.flags()),
            Ast::ClassUnicode(class) => {
                self.classes.push((class.span, Place::Outer { is_negated: class.is_negated() }))
            }
            Ast::ClassBracketed(class) if is_of_ascii_classes(class) => self.free_until = class.span.end.offset,
            Ast::ClassBracketed(class) => self.classes.push((class.span, Place::Outer { is_negated: class.negated })),
            _ => {}
        }
        Ok(())
    }

    fn visit_class_set_item_pre(&mut self, item: &ClassSetItem) -> Result<(), Infallible> {
        let is_negated = match item {
            _ if item.span().start.offset < self.free_until => return Ok(()),
            ClassSetItem::Empty(_) | ClassSetItem::Literal(_) | ClassSetItem::Union(_) => return Ok(()),
            ClassSetItem::Range(range) => {
                self.chars_in_ranges += range.end.c as usize - range.start.c as usize;
                return Ok(());
            }
            ClassSetItem::Ascii(class) => class.negated,
            ClassSetItem::Perl(class) => class.negated,
            ClassSetItem::Unicode(class) => class.is_negated(),
            ClassSetItem::Bracketed(class) => {
                if is_of_ascii_classes(class) {
                    self.free_until = class.span.end.offset;
                }
                class.negated
            }
        };
        self.classes.push((*item.span(), Place::Inner { is_negated }));
        Ok(())
    }
}
