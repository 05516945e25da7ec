//! The snapshot, migration and cluster-wide operations, which [`RecordingService`] rejects. The process tests
//! of the `liveshard` crate cover their routes.

use async_trait::async_trait;
use liveshard_model::*;

use crate::recording_service::RecordingService;

macro_rules! reject_calls {
    ($service:ident: $($method:ident($($parameter:ty),*) -> $output:ty;)*) => {
        #[async_trait]
        impl $service for RecordingService {
            $(async fn $method(&self, $(_: $parameter),*) -> Result<$output> {
                Err(Error::NotFound(stringify!($method).into()))
            })*
        }
    };
}

reject_calls! {
    OperatorService:
    init_cluster() -> ();
    get_overview() -> ClusterOverview;
    run_operation(ClusterOperation, bool) -> TransferPlan;
}

reject_calls! {
    SplitService:
    split_collection(&str, u32, bool) -> SplitPlan;
    find_split(&str) -> Option<SplitOverview>;
    cancel_split(&str) -> ();
}

reject_calls! {
    MigrationService:
    get_migration_lock(&str) -> Option<MigrationLock>;
    acquire_migration_lock(&str, MigrationLock, Option<MigrationToken>) -> ();
    release_migration_lock(&str, Option<MigrationToken>) -> ();
    write_points_with_token(&str, WriteRequest, MigrationToken) -> u64;
    set_payload_index_with_token(&str, JsonPath, Option<FieldSchema>, MigrationToken) -> ();
}

reject_calls! {
    SnapshotService:
    create_snapshot(SnapshotScope, bool) -> Option<SnapshotInfo>;
    list_snapshots(SnapshotScope) -> Vec<SnapshotInfo>;
    download_snapshot(SnapshotScope, &str) -> (SnapshotInfo, ByteStream);
    delete_snapshot(SnapshotScope, &str) -> ();
    restore_snapshot(SnapshotScope, RestoreInput, RestoreOptions) -> Option<RestoreId>;
    list_restores() -> Vec<RestoreInfo>;
    abort_restore(RestoreId) -> ();
    create_backup(&str, bool, bool) -> BackupInfo;
    preview_backup(&str, bool) -> BackupInfo;
    list_backups() -> Vec<BackupInfo>;
    verify_backup(&str) -> Vec<String>;
    delete_backup(&str) -> ();
    set_backup_schedule(&str, Option<BackupPolicy>) -> ();
    list_restore_windows(ArchiveSource) -> Vec<RestoreWindow>;
    restore_to_time(TimeRestore, RestoreOptions) -> TimeRestoreInfo;
}
