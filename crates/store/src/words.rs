//! One list of all of a field's words in a table, for finding those that a typo stands for.
//!
//! To walk each part's dictionary takes nearly as long as to walk one of all, and a large table has twenty. So a field that is
//! searched for typos gets a *word list*, in memory alone. It has at least the words of all rows below some seq that were alive
//! at any time since some epoch. It may have dead ones too, which their counts tell apart.
//!
//! It knows nothing of parts, so flushes and merges leave it as it is. New words are taken from the memtables, by whoever
//! needs them first, and form small tries that are merged as they grow. A snapshot that it does not cover, such as that of an
//! older pin, walks the dictionaries.

use crate::memtable::Memtable;
use crate::read::{Snapshot, TermCursor};
use crate::store::Store;
use epochal_model::{Epoch, FieldId, IndexId, Seq, Term};
use epochal_segment::trie::{Near, Trie, TrieBuilder};
use epochal_segment::{Allowance, Grant, Run};
use parking_lot::{Mutex, RwLock};
use smallvec::SmallVec;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, binary_heap::PeekMut};
use std::convert::Infallible;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;
use tokio::sync::Notify;

/// A memtable is flushed no sooner than the horizon has passed it, so it is looked at first.
const LOOK_EVERY: Duration = Duration::from_secs(2);
/// A list that no search has asked for in so many looks is dropped.
const MAX_IDLE_LOOKS: u32 = 1800;
/// Each trie has at least so many times as many words as the next.
const TRIE_RATIO: usize = 16;
/// A search merges no larger one.
const MAX_WORDS_MERGED_AT_ONCE: usize = 2048;
/// A list is made anew, and so loses its dead words, when it has grown by this factor.
const MAX_GROWTH: usize = 2;
/// The nodes of a trie are numbered in 32 bits.
const MAX_TRIE_BYTES: usize = 1 << 31;

/// Those of one store.
pub(crate) struct WordLists {
    /// Each field that searches have asked for lately.
    fields: RwLock<BTreeMap<(IndexId, FieldId), Wanted>>,
    has_new_field: Notify,
    allowance: Arc<Allowance>,
    max_bytes: usize,
}

#[derive(Default)]
struct Wanted {
    idle_looks: AtomicU32,
    /// Whether its list has been tried. If there is none then, it does not fit in the allowance.
    is_tried: bool,
    list: Option<Arc<WordList>>,
}

struct WordList {
    prefix: Term,
    since: Epoch,
    /// How many words it had when it was made anew.
    first_len: usize,
    words: RwLock<Arc<Words>>,
    /// How many terms of each stripe of some memtables it has been shown. It is held while `words` are changed.
    seen: Mutex<Vec<(Weak<Memtable>, Vec<usize>)>>,
}

/// At least those of one field that any live row of some snapshot has.
#[derive(Clone, Default)]
pub struct Words {
    /// The largest first. A word may be in several.
    tries: Vec<Arc<(Trie, Grant)>>,
    /// It has those of the rows below this.
    end: Seq,
}

impl Words {
    /// The words within so many edits, in order and with their edits, up to where so many of them count.
    pub fn near(
        &self,
        near: &Near,
        edits: u8,
        wanted: usize,
        mut counts: impl FnMut(&str, usize) -> bool,
    ) -> Vec<(String, usize)> {
        let mut found = Vec::<(String, usize, bool)>::new();
        let mut is_full = false;
        for (trie, _) in self.tries.iter().map(|it| &**it) {
            let (mut own, mut missing) = (Vec::new(), wanted);
            trie.near(near, edits, found.last().filter(|_| is_full).map(|it| it.0.as_bytes()), |word, edits| {
                let counts = counts(word, edits);
                own.push((word.into(), edits, counts));
                missing = missing.saturating_sub(counts.into());
                missing > 0
            });
            found.extend(own);
            found.sort();
            found.dedup();
            let last = (0..found.len()).filter(|&place| found[place].2).nth(wanted.saturating_sub(1));
            found.truncate(last.map_or(found.len(), |last| last + 1));
            is_full = last.is_some();
        }
        found.into_iter().map(|(word, edits, _)| (word, edits)).collect()
    }

    fn len(&self) -> usize {
        self.tries.iter().map(|it| it.0.len()).sum()
    }

    fn contains(&self, word: &[u8]) -> bool {
        self.tries.iter().any(|it| it.0.contains(word))
    }

    /// How many of the last tries are due to be merged, of those that have at most so many words.
    fn due(&self, max_words: usize) -> usize {
        let mut words = 0;
        let is_due = |len: &usize| {
            (words == 0 || *len < TRIE_RATIO * words && *len <= max_words) && {
                words += len;
                true
            }
        };
        self.tries.iter().rev().map(|it| it.0.len()).take_while(is_due).count()
    }
}

impl Snapshot {
    /// `None` if there is no list that covers it. One is then made, unless the field's words take too much memory.
    pub fn words(&self, field: FieldId) -> Option<Arc<Words>> {
        let (lists, index) = &self.word_lists;
        let known = lists.fields.read().get(&(*index, field)).map(|wanted| {
            if wanted.idle_looks.load(Relaxed) > 0 {
                wanted.idle_looks.store(0, Relaxed);
            }
            wanted.list.clone()
        });
        if known.is_none() {
            lists.fields.write().entry((*index, field)).or_default();
            lists.has_new_field.notify_one();
        }
        lists.cover(&*known??, self)
    }

    fn end_of_segments(&self) -> Seq {
        self.parts().filter(|part| !part.is_memtable()).map(|part| part.seqs().end).max().unwrap_or(0)
    }

    fn end(&self) -> Seq {
        self.parts().next_back().map_or(0, |part| part.seqs().end).max(self.end_of_segments())
    }
}

impl WordLists {
    pub fn new(max_bytes: usize) -> Arc<WordLists> {
        let (fields, has_new_field) = Default::default();
        let allowance = Allowance::new(max_bytes);
        Arc::new(WordLists { fields, has_new_field, allowance, max_bytes: max_bytes.min(MAX_TRIE_BYTES) })
    }

    /// A list's words, with the new ones of a snapshot's memtables, unless it lacks others.
    fn cover(&self, list: &WordList, snapshot: &Snapshot) -> Option<Arc<Words>> {
        let (words, end) = (list.words.read().clone(), snapshot.end());
        (list.since <= snapshot.epoch()).then_some(())?;
        if end <= words.end {
            return Some(words);
        }
        let mut seen = list.seen.lock();
        let mut words = Words::clone(&list.words.read());
        (snapshot.end_of_segments() <= words.end).then_some(())?;
        let (mut terms, mut now_seen) = (Run::default(), seen.clone());
        now_seen.retain(|(memtable, _)| memtable.strong_count() > 0);
        for memtable in snapshot.memtables() {
            let place = now_seen.iter().position(|(it, _)| it.as_ptr() == Arc::as_ptr(memtable)).unwrap_or_else(|| {
                now_seen.push((Arc::downgrade(memtable), Vec::new()));
                now_seen.len() - 1
            });
            memtable.add_unseen_terms(list.prefix.as_bytes(), &mut now_seen[place].1, &mut terms);
        }
        let all = (0..terms.len()).filter_map(|place| terms.get(place)).map(|it| &it[list.prefix.as_bytes().len()..]);
        let mut new = Vec::from_iter(all.filter(|word| !words.contains(word)));
        new.sort_unstable();
        if !new.is_empty() {
            words.tries.push(self.trie_of(vec![new.into_iter().map(SmallVec::from_slice)])?);
            let due = words.tries.split_off(words.tries.len() - words.due(MAX_WORDS_MERGED_AT_ONCE));
            words.tries.extend(if due.len() > 1 { vec![self.merge(&due)?] } else { due });
        }
        words.end = words.end.max(end);
        let words = Arc::new(words);
        (*list.words.write(), *seen) = (words.clone(), now_seen);
        Some(words)
    }

    fn merge(&self, tries: &[Arc<(Trie, Grant)>]) -> Option<Arc<(Trie, Grant)>> {
        self.trie_of(tries.iter().map(|it| it.0.words()).collect())
    }

    /// Takes several sequences of words, each in order. `None` if there is no room for it.
    fn trie_of(&self, mut sources: Vec<impl Iterator<Item = SmallVec<[u8; 24]>>>) -> Option<Arc<(Trie, Grant)>> {
        let firsts = sources.iter_mut().enumerate().filter_map(|(place, it)| Some(Reverse((it.next()?, place))));
        let (mut next, mut builder) = (BinaryHeap::from_iter(firsts), TrieBuilder::default());
        while let Some(mut first) = next.peek_mut() {
            builder.push(&first.0.0);
            (builder.bytes() <= self.max_bytes).then_some(())?;
            match sources[first.0.1].next() {
                Some(word) => first.0.0 = word,
                None => _ = PeekMut::pop(first),
            }
        }
        let trie = builder.finish();
        self.allowance.grant(trie.bytes()).map(|grant| Arc::new((trie, grant)))
    }

    /// Brings a list up to a fresh snapshot, or makes one. Its segments have all rows that were alive at an epoch.
    fn refresh(
        &self,
        list: Option<Arc<WordList>>,
        field: FieldId,
        snapshot: &Snapshot,
        since: Epoch,
    ) -> Option<Arc<WordList>> {
        let kept =
            list.filter(|list| list.words.read().len() <= MAX_GROWTH * list.first_len + MAX_WORDS_MERGED_AT_ONCE);
        let list = match kept {
            Some(list) if snapshot.end_of_segments() <= list.words.read().end => list,
            kept => {
                let mut words = kept.as_ref().map_or_else(Words::default, |list| Words::clone(&list.words.read()));
                let prefix = Term::new(field, b"");
                let start = prefix.as_bytes();
                let parts = snapshot.parts().filter(|part| !part.is_memtable() && part.seqs().end > words.end);
                let cursors = parts.flat_map(|part| snapshot.term_cursors(part, start, start, None));
                let trie = self.trie_of(
                    cursors.map(|it| words_of(it, start)).map(|it| it.filter(|it| !words.contains(it))).collect(),
                )?;
                words.tries.extend(Some(trie).filter(|it| it.0.len() > 0));
                words.end = snapshot.end_of_segments();
                let mut list =
                    WordList { prefix, since, first_len: 0, words: Arc::new(words).into(), seen: Mutex::default() };
                let len = self.cover(&list, snapshot)?.len();
                list.first_len = kept.map_or(len, |kept| kept.first_len);
                Arc::new(list)
            }
        };
        let words = self.cover(&list, snapshot)?;
        let due = &words.tries[words.tries.len() - words.due(usize::MAX)..];
        if due.len() > 1 {
            let merged = self.merge(due)?;
            let _changing = list.seen.lock();
            let mut words = Words::clone(&list.words.read());
            words.tries.retain(|trie| !due.iter().any(|it| Arc::ptr_eq(it, trie)));
            words.tries.push(merged);
            words.tries.sort_by_key(|it| Reverse(it.0.len()));
            *list.words.write() = words.into();
        }
        Some(list)
    }
}

fn words_of(mut cursor: TermCursor, prefix: &[u8]) -> impl Iterator<Item = SmallVec<[u8; 24]>> {
    std::iter::from_fn(move || {
        let word = SmallVec::from_slice(cursor.term()?.strip_prefix(prefix)?);
        cursor.advance();
        Some(word)
    })
}

impl Store {
    /// Makes the word lists that searches ask for, and keeps them up. Without any, it is never woken.
    pub(crate) async fn keep_word_lists(&self) -> Infallible {
        let lists = &self.0.word_lists;
        loop {
            let is_idle = lists.fields.read().is_empty();
            tokio::select! {
                biased;
                () = lists.has_new_field.notified() => {}
                () = tokio::time::sleep(LOOK_EVERY), if !is_idle => {}
            }
            let tables = Vec::from_iter(self.0.state.read().tables.keys().copied());
            lists.fields.write().retain(|(index, _), wanted| {
                (tables.contains(index) || !wanted.is_tried) && wanted.idle_looks.fetch_add(1, Relaxed) < MAX_IDLE_LOOKS
            });
            let fields = Vec::from_iter(lists.fields.read().keys().copied());
            for (index, field) in fields {
                self.refresh_word_list(index, field).await;
            }
        }
    }

    async fn refresh_word_list(&self, index: IndexId, field: FieldId) {
        let lists = &self.0.word_lists;
        let (is_tried, list) =
            lists.fields.read().get(&(index, field)).map_or((true, None), |it| (it.is_tried, it.list.clone()));
        let Ok(snapshot) = self.snapshot(index, self.applied().0) else { return };
        let is_fresh = |list: &Arc<WordList>| {
            let words = list.words.read();
            snapshot.end() <= words.end && words.due(usize::MAX) <= 1
        };
        if is_tried && list.as_ref().is_none_or(is_fresh) {
            return;
        }
        // No merge has dropped a row that was alive at the checkpoint, which is read after the snapshot was taken.
        let (store, since) = (self.clone(), self.checkpoint().min(snapshot.epoch()));
        let refresh = move || store.read(|| store.0.word_lists.refresh(list, field, &snapshot, since));
        // Searches cost far more until it is done, so it must not give way to them.
        let list = self.0.host.steadily(refresh).await.ok().flatten();
        if let Some(wanted) = lists.fields.write().get_mut(&(index, field)) {
            (wanted.is_tried, wanted.list) = (true, list);
        }
    }
}
