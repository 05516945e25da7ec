//! The compact in-memory form of the sequences and offsets of a record file.

use itertools::Itertools;

/// A non-empty ascending list, at 0, 4 or 8 bytes per value.
pub(super) enum AscendingList {
    Arithmetic { first: u64, step: u64 },
    Narrow { first: u64, differences: Box<[u32]> },
    Wide(Box<[u64]>),
}

impl AscendingList {
    pub fn from_increments(increments: impl Iterator<Item = u64>) -> Self {
        let mut sum = 0;
        let values: Box<[u64]> = increments
            .map(|increment| {
                sum += increment;
                sum
            })
            .collect();
        let first = values[0];
        if let Ok(step @ 1..) = values
            .windows(2)
            .map(|pair| pair[1] - pair[0])
            .all_equal_value()
        {
            return Self::Arithmetic { first, step };
        }
        match values
            .iter()
            .map(|value| u32::try_from(value - first))
            .collect()
        {
            Ok(differences) => Self::Narrow { first, differences },
            Err(_) => Self::Wide(values),
        }
    }

    pub fn get_value(&self, index: usize) -> u64 {
        match self {
            Self::Arithmetic { first, step } => first + step * index as u64,
            Self::Narrow { first, differences } => first + u64::from(differences[index]),
            Self::Wide(values) => values[index],
        }
    }

    /// `value` must be in the list.
    pub fn find_index(&self, value: u64) -> usize {
        self.search_value(value).expect("value is in the list")
    }

    /// `value` must lie between the first and the last value of the list.
    pub fn search_value(&self, value: u64) -> Option<usize> {
        let index = match self {
            Self::Arithmetic { first, step } => ((value - first) / step) as usize,
            Self::Narrow { first, differences } => {
                differences.partition_point(|&difference| first + u64::from(difference) < value)
            }
            Self::Wide(values) => values.partition_point(|&other| other < value),
        };
        (self.get_value(index) == value).then_some(index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_list_representation_returns_its_values() {
        for increments in [&[7][..], &[7, 3, 3], &[1 << 40, 1, 5], &[0, 1, 1 << 40]] {
            let list = AscendingList::from_increments(increments.iter().copied());
            for index in 0..increments.len() {
                let expected: u64 = increments[..=index].iter().sum();
                assert_eq!(
                    (list.get_value(index), list.find_index(expected)),
                    (expected, index)
                );
            }
        }
    }
}
