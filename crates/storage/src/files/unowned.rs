//! Content-named files outside the directory of a replica.

use std::{path::Path, sync::Arc};

use super::{FileDescriptor, FileDirectory, StoredFile};
use crate::StorageContext;

impl StoredFile {
    /// Refers to a file in `directory`, which stays on disk when the reference is dropped.
    pub fn from_unowned_file(
        context: &StorageContext,
        directory: &Path,
        descriptor: FileDescriptor,
    ) -> Arc<Self> {
        FileDirectory::new(&context.runtime, directory, &context.options).reference_file(descriptor)
    }
}
