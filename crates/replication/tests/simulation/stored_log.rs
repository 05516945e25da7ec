//! The export of the log of a former replica.

use std::path::Path;

use liveshard_replication::OrphanLog;

use crate::cluster::{Cluster, get_member, run_cluster_test};

async fn export_log(cluster: &Cluster, directory: &str) -> OrphanLog {
    let (runtime, directory) = (cluster.nodes[0].get_runtime(), Path::new(directory));
    runtime
        .get_disk()
        .create_directory(directory)
        .await
        .unwrap();
    let (replication, replica_id) = (cluster.get_replication(0), get_member(0, 0).replica_id);
    replication.export_log(replica_id, directory).await.unwrap();
    OrphanLog::read_export(&runtime, directory).await.unwrap()
}

#[test]
fn export_records_an_unreadable_entry_and_keeps_the_others() {
    for damaged_position in [3, 5] {
        run_cluster_test(3, 3, async |cluster| {
            cluster.append_values(0, 6).await;
            (cluster
                .get_replication(0)
                .stop_group(get_member(0, 0).replica_id))
            .await;
            let commands = (export_log(cluster, "intact").await.into_commands(None)).unwrap();
            let ((id, command), disk) = (&commands[damaged_position], cluster.nodes[0].get_disk());
            for path in disk.list_files("wal") {
                let content = disk.get_file_content(&path).unwrap();
                for (offset, data) in (0..).zip(content.windows(command.len())) {
                    if data == command {
                        disk.flip_bit(&path, offset);
                    }
                }
            }
            let log = export_log(cluster, "damaged").await;
            assert_eq!(log.find_unreadable_index(0), Some(id.index));
            assert_eq!(log.find_unreadable_index(id.index), None);
            assert!(log.into_commands(None).unwrap() == commands[..damaged_position]);
        });
    }
}
