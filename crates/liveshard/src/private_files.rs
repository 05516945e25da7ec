//! Closes the node's files to users outside their group. See `journal/decisions/private-files.md`.

use std::path::Path;

use rustix::{
    fs::{Mode, chmod, stat},
    process::umask,
};

/// Extends the umask, which covers all new files and directories.
pub fn deny_access_to_other_users() {
    umask(umask(Mode::RWXO) | Mode::RWXO);
}

/// Covers the files of earlier releases. The sticky bit marks a directory that all users share.
pub fn restrict_data_directory(path: &Path) {
    let result = stat(path).and_then(|status| {
        let mode = Mode::from_raw_mode(status.st_mode);
        match mode.intersects(Mode::RWXO) && !mode.contains(Mode::SVTX) {
            true => chmod(path, mode - Mode::RWXO),
            false => Ok(()),
        }
    });
    if let Err(error) = result {
        tracing::warn!(?path, %error, "cannot close --data-dir to other users; run `chmod o-rwx` on it as its owner");
    }
}
