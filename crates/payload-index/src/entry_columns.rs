//! Lossy copies of the field indexes in the order of the entries of a vector index, so that a scan
//! filters its lists with sequential reads. See `journal/decisions/list-ordered-columns.md`.
//!
//! Columns describe the rows as of their creation. A later change of a row only marks its entries,
//! which a search then tests in the field indexes of its own view.

mod code_set;
mod dictionary;
mod selection;

use std::sync::{
    Arc,
    atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
};

use liveshard_model::FieldType;
use liveshard_rows::{Row, RowSet, prefetch_address};

use crate::FieldIndex;
use code_set::CodeLine;
use dictionary::{ABSENT_CODE, KeyDictionary, UNDECIDED_CODE};
pub use selection::{EntryBlock, EntryRun, EntrySelector, EntryWord};

/// A row with more keys is undecided. A field whose rows have more on average gets no column.
const MAX_PLANE_COUNT: usize = 8;
/// A column omits the planes that fewer than one in this many entries need.
const MIN_PLANE_USE_DIVISOR: usize = 128;
/// The number of entries whose cache misses overlap.
const BATCH_LEN: usize = 256;

impl FieldIndex {
    /// Depends only on the points, so that all replicas choose the same plan.
    pub(crate) fn supports_entry_columns(&self) -> bool {
        !matches!(
            self.get_field_type(),
            FieldType::Text(_) | FieldType::PrefixKeyword
        ) && self.postings.get_pair_count() <= MAX_PLANE_COUNT * self.get_row_count()
    }
}

/// The flags of 64 consecutive entries.
#[derive(Debug, Default)]
struct FlagWord {
    live_bits: u64,
    /// Views share these bits. One that a later write has set only causes an exact test.
    changed_bits: AtomicU64,
}

/// Plane `i` has the code of the `i`-th key of each entry's row. There is at least one.
#[derive(Clone, Debug)]
struct FieldColumn {
    dictionary: Arc<KeyDictionary>,
    planes: Vec<Box<[CodeLine]>>,
}

/// The liveness and the field codes of a sequence of entries, each of which belongs to a row.
#[derive(Debug)]
pub struct EntryColumns {
    flags: Box<[FlagWord]>,
    /// A bit for each element of `flags` with a changed entry. Unlike those, it fits in the CPU cache.
    changed_words: Box<[AtomicU64]>,
    changed_count: AtomicUsize,
    fields: Vec<FieldColumn>,
}

impl EntryColumns {
    fn new(flags: Box<[FlagWord]>, fields: Vec<FieldColumn>) -> Self {
        Self {
            changed_words: (0..flags.len().div_ceil(64)).map(|_| 0.into()).collect(),
            changed_count: AtomicUsize::new(0),
            flags,
            fields,
        }
    }

    /// Call it before the publication of a view in which the entry's row has changed or is removed.
    pub fn mark_entry_changed(&self, entry_index: usize) {
        let bit = 1 << (entry_index % 64);
        if self.flags[entry_index / 64]
            .changed_bits
            .fetch_or(bit, Relaxed)
            & bit
            == 0
        {
            self.changed_count.fetch_add(1, Relaxed);
        }
        self.changed_words[entry_index / 4096].fetch_or(1 << (entry_index / 64 % 64), Relaxed);
    }

    pub fn get_changed_count(&self) -> usize {
        self.changed_count.load(Relaxed)
    }

    pub fn get_resident_bytes(&self) -> usize {
        let plane_count: usize = self.fields.iter().map(|field| field.planes.len()).sum();
        self.flags.len() * (size_of::<FlagWord>() + plane_count * size_of::<CodeLine>())
    }

    /// Whether there is a column for each of `indexes` that supports one, and for no other index.
    pub fn covers_indexes<'a>(&self, indexes: impl Iterator<Item = &'a FieldIndex>) -> bool {
        let mut covered_count = 0;
        for index in indexes {
            match self.find_field(index) {
                Some(_) => covered_count += 1,
                None if index.supports_entry_columns() => return false,
                None => {}
            }
        }
        covered_count == self.fields.len()
    }

    #[inline]
    fn find_field(&self, index: &FieldIndex) -> Option<&FieldColumn> {
        (self.fields.iter()).find(|field| field.dictionary.belongs_to(index))
    }

    fn list_changed_entries(&self) -> Vec<usize> {
        let words = self.flags.iter().enumerate();
        let entries = words.flat_map(|(word_index, word)| {
            iterate_bits(word.changed_bits.load(Relaxed)).map(move |bit| 64 * word_index + bit)
        });
        entries.collect()
    }
}

fn iterate_bits(mut bits: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let bit = std::num::NonZero::new(bits)?.trailing_zeros();
        bits &= bits - 1;
        Some(bit as usize)
    })
}

/// The codes that a `ColumnEncoder` gives to the keys of each field. `clone` is O(1).
#[derive(Clone, Default)]
pub struct Dictionaries(Arc<[Arc<KeyDictionary>]>);

/// Creates columns from one state of a shard.
pub struct ColumnEncoder<'a> {
    live_rows: &'a RowSet,
    fields: Vec<(&'a FieldIndex, Arc<KeyDictionary>)>,
}

impl<'a> ColumnEncoder<'a> {
    /// Keeps those of `previous` that still fit. A search translates its filter once for all columns
    /// that share a dictionary.
    pub fn new(
        live_rows: &'a RowSet,
        indexes: impl Iterator<Item = &'a FieldIndex>,
        previous: &Dictionaries,
    ) -> Self {
        let fit_dictionary = |index| {
            let previous = (previous.0.iter()).find(|dictionary| dictionary.belongs_to(index));
            (index, KeyDictionary::fit_to_index(index, previous))
        };
        let indexes = indexes.filter(|index| index.supports_entry_columns());
        Self {
            live_rows,
            fields: indexes.map(fit_dictionary).collect(),
        }
    }

    pub fn to_dictionaries(&self) -> Dictionaries {
        Dictionaries((self.fields.iter().map(|(_, dictionary)| dictionary.clone())).collect())
    }

    /// `rows` has the row of each entry. Copies the unchanged entries of `previous`, which must be
    /// columns of the same entries.
    pub fn encode_columns(&self, rows: &[Row], previous: Option<&EntryColumns>) -> EntryColumns {
        let word_count = rows.len().div_ceil(64);
        let changed_entries = previous.map_or_else(Vec::new, EntryColumns::list_changed_entries);
        let encode_field = |(index, dictionary): &(&FieldIndex, Arc<KeyDictionary>)| {
            let reusable = (previous.and_then(|columns| columns.find_field(index)))
                .filter(|field| Arc::ptr_eq(&field.dictionary, dictionary));
            if let Some(mut field) = reusable.cloned() {
                field.encode_entries(index, rows, changed_entries.iter().copied());
                return field;
            }
            let mut field = FieldColumn {
                dictionary: dictionary.clone(),
                planes: vec![create_plane(word_count)],
            };
            field.encode_entries(index, rows, 0..rows.len());
            field
        };
        let mut flags: Box<[_]> = (0..word_count).map(|_| FlagWord::default()).collect();
        for (word_index, (word, rows)) in flags.iter_mut().zip(rows.chunks(64)).enumerate() {
            let (mut live_bits, mut unknown_bits) = (0, u64::MAX >> (64 - rows.len()));
            if let Some(previous) = previous.map(|columns| &columns.flags[word_index]) {
                unknown_bits = previous.changed_bits.load(Relaxed);
                live_bits = previous.live_bits & !unknown_bits;
            }
            word.live_bits = iterate_bits(unknown_bits).fold(live_bits, |bits, bit| {
                bits | u64::from(self.live_rows.contains(rows[bit])) << bit
            });
        }
        EntryColumns::new(flags, self.fields.iter().map(encode_field).collect())
    }

    /// Encodes the output of a merge, which is several times cheaper if its `inputs` have columns.
    /// `origins` has the input index and the entry index of each entry.
    pub fn merge_columns(
        &self,
        rows: &[Row],
        inputs: &[EntryBlock],
        origins: impl Iterator<Item = (usize, usize)> + Clone,
    ) -> EntryColumns {
        let word_count = rows.len().div_ceil(64);
        let inputs = Vec::from_iter(inputs.iter().map(|input| {
            let columns = input.columns?;
            let fields = self.fields.iter().map(|(index, dictionary)| {
                (columns.find_field(index))
                    .filter(|field| Arc::ptr_eq(&field.dictionary, dictionary))
            });
            Some((&columns.flags, fields.collect::<Option<Vec<_>>>()?))
        }));
        let mut flags: Box<[_]> = (0..word_count).map(|_| FlagWord::default()).collect();
        for (entry_index, (input_index, origin)) in origins.clone().enumerate() {
            let input = inputs[input_index]
                .as_ref()
                .map(|(flags, _)| &flags[origin / 64]);
            let (live_bits, changed_bits) = input.map_or((0, u64::MAX), |word| {
                (word.live_bits, word.changed_bits.load(Relaxed))
            });
            let move_bit = |bits: u64| (bits >> (origin % 64) & 1) << (entry_index % 64);
            flags[entry_index / 64].live_bits |= move_bit(live_bits);
            *flags[entry_index / 64].changed_bits.get_mut() |= move_bit(changed_bits);
        }
        let copy_field = |(field_index, (_, dictionary)): (usize, &(_, Arc<KeyDictionary>))| {
            let input_planes = Vec::from_iter(inputs.iter().map(|input| {
                (input.as_ref()).map_or(&[][..], |(_, fields)| &fields[field_index].planes)
            }));
            let copy_plane = |plane_index| {
                let mut plane = create_plane(word_count);
                for (entry_index, (input_index, origin)) in origins.clone().enumerate() {
                    let input: Option<&Box<[CodeLine]>> =
                        input_planes[input_index].get(plane_index);
                    plane[entry_index / 64].0[entry_index % 64] =
                        input.map_or(ABSENT_CODE, |input| input[origin / 64].0[origin % 64]);
                }
                plane
            };
            let plane_count = input_planes
                .iter()
                .map(|planes| planes.len())
                .fold(1, usize::max);
            FieldColumn {
                dictionary: dictionary.clone(),
                planes: (0..plane_count).map(copy_plane).collect(),
            }
        };
        let fields = self.fields.iter().enumerate().map(copy_field).collect();
        self.encode_columns(rows, Some(&EntryColumns::new(flags, fields)))
    }
}

fn create_plane(word_count: usize) -> Box<[CodeLine]> {
    vec![CodeLine([ABSENT_CODE; 64]); word_count].into()
}

impl FieldColumn {
    fn encode_entries(
        &mut self,
        index: &FieldIndex,
        rows: &[Row],
        mut entry_indexes: impl ExactSizeIterator<Item = usize>,
    ) {
        let mut cells = Vec::with_capacity(BATCH_LEN);
        while entry_indexes.len() > 0 {
            cells.extend(entry_indexes.by_ref().take(BATCH_LEN).map(|entry_index| {
                let cell = index.get_cell(rows[entry_index]);
                prefetch_address(cell);
                (entry_index, cell)
            }));
            for (entry_index, cell) in cells.drain(..) {
                let row = rows[entry_index];
                let mut keys = index.decode_cell(row, cell);
                let is_undecided = keys.len() > MAX_PLANE_COUNT
                    || index.partial_rows.contains(row)
                    || keys.is_empty() && index.populated_rows.contains(row);
                if is_undecided {
                    keys = &[];
                }
                while self.planes.len() < keys.len() {
                    self.planes.push(create_plane(self.planes[0].len()));
                }
                for (plane_index, plane) in self.planes.iter_mut().enumerate() {
                    plane[entry_index / 64].0[entry_index % 64] = match keys.get(plane_index) {
                        Some(&key) => self.dictionary.encode_key(key),
                        None if is_undecided => UNDECIDED_CODE,
                        None => ABSENT_CODE,
                    };
                }
            }
        }
        self.remove_sparse_planes(rows.len());
    }

    /// The entries that have a code in a removed plane become undecided.
    fn remove_sparse_planes(&mut self, entry_count: usize) {
        while let [first, .., last] = &mut self.planes[..] {
            let codes = last.iter().flat_map(|line| line.0).enumerate();
            let used_codes = codes.filter(|&(_, code)| code < ABSENT_CODE);
            if used_codes.clone().count() * MIN_PLANE_USE_DIVISOR >= entry_count.max(1) {
                return;
            }
            for (entry_index, _) in used_codes {
                first[entry_index / 64].0[entry_index % 64] = UNDECIDED_CODE;
            }
            self.planes.pop();
        }
    }
}
