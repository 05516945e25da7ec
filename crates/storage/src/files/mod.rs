//! Immutable, checksummed, reference-counted files that are named by the hash of their content.

mod descriptor;
mod directory;
mod integrity;
mod suspect_markers;
mod unowned;
mod writer;

pub(crate) use descriptor::DescriptorBuilder;
pub use descriptor::FileDescriptor;
pub(crate) use directory::FileDirectory;
pub use directory::StoredFile;
pub(crate) use writer::FileWriter;
