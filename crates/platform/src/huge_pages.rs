//! Lets a heap do without huge pages while mapped files keep theirs.
//!
//! Linux has one switch for a whole process. But a file's huge pages take no more memory than small ones, and a random read
//! of one takes half as long. So the switch is turned back on for the moments in which a file's pages are mapped.

use parking_lot::Mutex;

pub(crate) const HUGE_PAGE_BYTES: usize = 2 << 20;

static SWITCH: Mutex<Switch> =
    Mutex::new(Switch { is_forbidden: false, is_heap_denied: false, mapping_threads: 0, maps_the_program: false });

struct Switch {
    is_forbidden: bool,
    is_heap_denied: bool,
    mapping_threads: usize,
    maps_the_program: bool,
}

impl Switch {
    fn is_on(&self) -> bool {
        self.maps_the_program || !self.is_forbidden && (!self.is_heap_denied || self.mapping_threads > 0)
    }

    fn change(change: impl FnOnce(&mut Switch)) {
        let mut switch = SWITCH.lock();
        let was_on = switch.is_on();
        change(&mut switch);
        if switch.is_on() != was_on {
            set(!was_on);
        }
    }
}

/// Whether the heap gets any.
pub fn are_allowed() -> bool {
    let switch = SWITCH.lock();
    !switch.is_forbidden && !switch.is_heap_denied && is_set()
}

/// Turns them off for good, for files too, but not [for the program](for_the_program). Call it before any thread is started.
pub fn forbid() {
    Switch::change(|switch| switch.is_forbidden |= is_set());
}

/// Those that the heap has stay. Where they are off for good, this does nothing.
pub fn allow_for_the_heap(is_allowed: bool) {
    Switch::change(|switch| switch.is_heap_denied = !is_allowed && (switch.is_heap_denied || is_set()));
}

/// Runs work that maps some pages of a file.
pub(crate) fn for_a_file(map: impl FnOnce()) {
    Switch::change(|switch| switch.mapping_threads += 1);
    map();
    Switch::change(|switch| switch.mapping_threads -= 1);
}

/// Runs work that maps the program's own pages, which all nodes of a machine share. Only one thread may call this.
pub fn for_the_program<T>(map: impl FnOnce() -> T) -> T {
    Switch::change(|switch| switch.maps_the_program = true);
    let output = map();
    Switch::change(|switch| switch.maps_the_program = false);
    output
}

fn is_set() -> bool {
    #[cfg(target_os = "linux")]
    return rustix::thread::transparent_huge_pages_are_disabled() == Ok(false);
    #[cfg(not(target_os = "linux"))]
    false
}

fn set(_is_on: bool) {
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::thread::disable_transparent_huge_pages(!_is_on) {
        tracing::debug!(%error, "could not turn huge pages on or off");
    }
}

#[test]
fn files_get_huge_pages_while_the_heap_is_denied_them_and_the_program_even_where_they_are_forbidden() {
    let (were_allowed, mut for_the_file) = (are_allowed(), false);
    allow_for_the_heap(false);
    for_a_file(|| for_the_file = is_set());
    assert_eq!((are_allowed(), for_the_file), (false, were_allowed));
    allow_for_the_heap(true);
    assert_eq!(are_allowed(), were_allowed);

    forbid();
    for_a_file(|| for_the_file = is_set());
    assert_eq!((for_the_file, for_the_program(|| (is_set(), are_allowed()))), (false, (were_allowed, false)));
    allow_for_the_heap(true);
    assert!(!is_set());
    Switch::change(|switch| switch.is_forbidden = false);
}
