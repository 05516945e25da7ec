//! Append-only logs of records: one for the payloads of a replica, and one per vector name.
//!
//! Each record gets the next sequence number and keeps it, so flushes and garbage collection
//! change no row. [`Layout`] decides which sequences each file holds, from the writes alone;
//! [`RecordLog`] is the actual set of files and buffers, which converges on the layout.

mod ascending_list;
mod file;
mod layout;
mod log;
mod reader;

pub(crate) use file::{RecordFile, RecordSummary, RecordWriter, decode_record_summaries};
pub(crate) use layout::{Extent, Layout, LayoutSnapshot, collect_sequences};
pub(crate) use log::RecordLog;
pub(crate) use reader::ReadPriority;
