//! Request metrics by collection, with a bounded number of series.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::RwLock;
use prometheus::Registry;

use super::request_metrics::{OperationSeries, RequestFamilies};

/// The number of collections that have their own label value.
pub(super) const MAX_LABELED_COLLECTION_COUNT: usize = 50;
/// The label value of all further collections. No collection has this name.
const OVERFLOW_LABEL: &str = "";

pub(super) type CollectionSeries = OperationSeries;

pub(crate) struct CollectionMetrics {
    families: RequestFamilies,
    series_by_name: RwLock<BTreeMap<String, Arc<CollectionSeries>>>,
}

impl CollectionMetrics {
    pub(super) fn new(registry: &Registry) -> Self {
        Self {
            families: RequestFamilies::new(registry, "liveshard_collection", "collection"),
            series_by_name: RwLock::default(),
        }
    }

    pub(super) fn get_series(&self, name: &str) -> Arc<CollectionSeries> {
        let series_by_name = self.series_by_name.read();
        if let Some(series) = series_by_name.get(select_label(&series_by_name, name)) {
            return series.clone();
        }
        drop(series_by_name);
        let mut series_by_name = self.series_by_name.write();
        let label = select_label(&series_by_name, name);
        (series_by_name.entry(label.into()))
            .or_insert_with(|| Arc::new(self.families.resolve_series(label)))
            .clone()
    }

    /// Frees the labels of the collections for which `is_present` is false.
    pub(super) fn retain_collections(&self, is_present: impl Fn(&str) -> bool) {
        self.series_by_name.write().retain(|name, _| {
            let is_retained = name == OVERFLOW_LABEL || is_present(name);
            if !is_retained {
                self.families.remove_series(name);
            }
            is_retained
        });
    }
}

fn select_label<'a, T>(series_by_name: &BTreeMap<String, T>, name: &'a str) -> &'a str {
    let labeled_count =
        series_by_name.len() - usize::from(series_by_name.contains_key(OVERFLOW_LABEL));
    match labeled_count < MAX_LABELED_COLLECTION_COUNT || series_by_name.contains_key(name) {
        true => name,
        false => OVERFLOW_LABEL,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::monitoring::encode_registry;

    #[test]
    fn further_collections_share_a_label_until_one_is_deleted() {
        let registry = Registry::new();
        let metrics = CollectionMetrics::new(&registry);
        let has_label =
            |name: &str| encode_registry(&registry).contains(&format!("collection=\"{name}\""));
        for index in 0..MAX_LABELED_COLLECTION_COUNT + 2 {
            metrics.get_series(&format!("c{index}"));
        }
        assert_eq!(
            ["c0", "c49", "c50", ""].map(has_label),
            [true, true, false, true]
        );

        metrics.retain_collections(|name| name != "c0");
        metrics.get_series("c50");
        metrics.get_series("c51");
        assert_eq!(["c0", "c50", "c51"].map(has_label), [false, true, false]);
    }
}
