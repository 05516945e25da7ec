//! The replica of one shard, and its writes.
//!
//! A point has the codes of its generated vector, but stores zeros, whose disk blocks are released.

use std::{
    collections::BTreeSet,
    fs::File,
    io::{BufReader, Read},
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::Result;
use liveshard_model::{Error, FieldSchema, Payload, PayloadUpdate, PointChange, PointId};
use liveshard_storage::{
    IndexTargets, PointWrite, ReplicaStore, ShardWrite, StorageContext, StoredCodebook, VectorWrite,
};
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use rustix::fs::{FallocateFlags, fallocate};

use crate::{
    catalog::{FIELDS, Product},
    collection::{Collection, PARAMS, create_random},
    support::split_range,
};

const UPLOAD_BATCH_LEN: usize = 512;
/// As in the load generator. The other writes change a payload.
const UPSERT_SHARE: f64 = 0.1;

pub struct Shard {
    pub store: ReplicaStore,
    directory: PathBuf,
    ids: Range<usize>,
    collection: Arc<Collection>,
    codebook: Arc<StoredCodebook>,
    /// The files without zero blocks.
    visited_paths: BTreeSet<PathBuf>,
    log_index: u64,
    random: ChaCha8Rng,
}

impl Shard {
    pub async fn open(
        context: &Arc<StorageContext>,
        collection: &Arc<Collection>,
        codebook: &Arc<StoredCodebook>,
        data_directory: &Path,
        ids: Range<usize>,
    ) -> Result<Self> {
        let directory = PathBuf::from(format!("replicas/{}", ids.start));
        let store = match ReplicaStore::open(context, &directory).await {
            Err(Error::NotFound(_)) => {
                let schema = [(String::new(), PARAMS)].into();
                ReplicaStore::create(context, &directory, &schema, Default::default()).await?
            }
            result => result?,
        };
        let create_field = |(key, field_type): (&str, _)| {
            let tuning = Payload::default();
            let path = key.parse().expect("the key is a valid path");
            (path, FieldSchema { field_type, tuning })
        };
        store.set_index_targets(IndexTargets {
            payload_schema: FIELDS.map(create_field).into(),
            codebooks: [(String::new(), codebook.get_hash())].into(),
        });
        Ok(Self {
            log_index: store.load_view().get_log_index(),
            store,
            directory: data_directory.join(directory),
            visited_paths: BTreeSet::new(),
            random: create_random(4, ids.start),
            ids,
            collection: collection.clone(),
            codebook: codebook.clone(),
        })
    }

    /// Writes the missing points.
    pub async fn upload_points(&mut self) -> Result<()> {
        let first_id = self.ids.start + self.store.load_view().get_live_rows().len();
        for ids in split_range(first_id..self.ids.end, 128 * UPLOAD_BATCH_LEN) {
            let points: Vec<_> = (ids.into_par_iter())
                .map(|id| self.generate_point(id, &mut create_random(5, id)))
                .collect();
            for batch in points.chunks(UPLOAD_BATCH_LEN) {
                self.apply_write(ShardWrite::Upsert(batch.to_vec())).await?;
            }
            release_zero_blocks(&self.directory, &mut self.visited_paths)?;
        }
        if first_id < self.ids.end {
            self.save_checkpoint().await?;
        }
        Ok(())
    }

    pub async fn save_checkpoint(&mut self) -> Result<()> {
        (self
            .store
            .start_checkpoint(self.log_index, Default::default()))
        .await?;
        release_zero_blocks(&self.directory, &mut self.visited_paths)
    }

    /// Returns the sizes of the manifest and of all files of the last checkpoint.
    pub fn measure_checkpoint(&self) -> (usize, u64) {
        let checkpoint = self.store.get_checkpoint();
        let manifest = checkpoint.get_manifest();
        let sizes = manifest.get_files().iter().map(|file| file.size_bytes);
        (manifest.to_bytes().len(), sizes.sum())
    }

    /// Changes `point_count` points, without changing any exact result.
    pub async fn change_points(&mut self, point_count: usize) -> Result<()> {
        let mut random = create_random(self.random.random(), 0);
        let writes = (0..point_count).map(|_| {
            let id = random.random_range(self.ids.clone());
            if random.random_bool(UPSERT_SHARE) {
                return ShardWrite::Upsert(vec![self.generate_point(id, &mut random)]);
            }
            let payload = Product::new(id).generate_payload(&mut random);
            ShardWrite::Change {
                ids: vec![PointId::Integer(id as u64)],
                filter: None,
                change: PointChange::UpdatePayload(PayloadUpdate::Replace(payload)),
            }
        });
        self.apply_write(ShardWrite::Batch(writes.collect())).await
    }

    async fn apply_write(&mut self, write: ShardWrite) -> Result<()> {
        self.log_index += 1;
        self.store.apply_write(self.log_index, write).await?;
        self.store.publish_view();
        Ok(())
    }

    fn generate_point(&self, id: usize, random: &mut ChaCha8Rng) -> PointWrite {
        let vector = self.collection.generate_vector(id);
        let encoding = self.codebook.get_codebook().encode_vector(&vector);
        let write = VectorWrite {
            vector: vec![0.0; PARAMS.dimension].into(),
            encoding: Some((self.codebook.get_hash(), encoding)),
        };
        PointWrite {
            id: PointId::Integer(id as u64),
            vectors: vec![(String::new(), write)],
            payload: Product::new(id).generate_payload(random),
        }
    }
}

/// Turns the leading zeros of each new file into a hole, which changes no content.
fn release_zero_blocks(directory: &Path, visited_paths: &mut BTreeSet<PathBuf>) -> Result<()> {
    for entry in walkdir::WalkDir::new(directory).into_iter().flatten() {
        // The replica may have deleted the file meanwhile.
        if visited_paths.insert(entry.path().into())
            && let Ok(file) = File::options().read(true).write(true).open(entry.path())
        {
            let (mut reader, mut block) = (BufReader::with_capacity(1 << 18, &file), [0; 4096]);
            let mut zero_count = 0;
            while reader.read_exact(&mut block).is_ok() && block == [0; 4096] {
                zero_count += block.len() as u64;
            }
            if zero_count > 0 {
                let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
                fallocate(&file, flags, 0, zero_count)?;
            }
        }
    }
    Ok(())
}
